package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// keepAdditions carries over the versions, tokens and webhooks that only a replaced state has. They need no choice between
// the two histories, unless both have given one name to different things.
func (d *draft) keepAdditions(replaced *State) {
	before := d.State
	void := replaced.partingFrom(d.before, d.lastRun()).usurped()
	d.keepTokens(replaced, void)
	d.keepVersions(replaced, void)
	d.keepWebhooks(replaced, void)
	sayKept(d, "tokens", missing(d.Tokens, before.Tokens))
	sayKept(d, "versions", missing(d.Models, before.Models))
	sayKept(d, "webhooks", missing(d.LiveWebhooks(), before.LiveWebhooks()))
}

func sayKept[Name ~string, V any](d *draft, kind string, kept map[Name]V) {
	if len(kept) > 0 {
		d.detail("HQ keeps these %s of its own: %s", kind, prose.List(slices.Sorted(maps.Keys(kept)), mostNamed))
	}
}

// maker returns the author of a token, or the zero author.
func (s *State) maker(t api.Token) author {
	if i := slices.IndexFunc(s.History, func(e *api.Entry) bool { return records(e, api.ActionCreateToken, t.Name, t.Created) }); i >= 0 {
		return authorOf(s.History[i])
	}
	return author{}
}

func (d *draft) keepTokens(replaced *State, void usurped) {
	for _, name := range slices.Sorted(maps.Keys(replaced.Tokens)) {
		t := replaced.Tokens[name]
		if _, known := d.TokenWith(t.Hash); known {
			continue
		}
		switch _, taken := d.Tokens[t.Name]; {
		case void.makers[name] != "":
			d.detail("token %s is dropped, since %s had no right to make it", name, void.makers[name])
		case taken:
			d.detail("the token that HQ had under the name %s is dropped, since another has that name", t.Name)
		default:
			// Epochs of two histories do not compare, so it counts as older than any machine's revocation.
			t.Since = 0
			if d.Fleet.Settings.TwoPeople && t.Person == "" && trust.CountsAsPerson(t.Role) {
				maker := replaced.maker(t)
				t.Person, t.Login = maker.name, maker.login
				d.detail("token %s counts as %s until another person vouches for it", t.Name, t.Person)
			}
			d.trust().SaveToken(t)
		}
	}
}

func (d *draft) keepVersions(replaced *State, void usurped) {
	for _, theirs := range slices.Sorted(maps.Keys(replaced.Models)) {
		m, v := replaced.Models[theirs], d.nameFor(theirs, replaced.Files(theirs))
		m.Version = v
		ours, known := d.Models[v]
		publishedAgain := ours.Deleted && !m.Deleted && !m.Published.Equal(ours.Published)
		switch left, _ := archived(&d.State, v, plan.Files{}); {
		case left, known && !publishedAgain:
		case void.has(m.By, m.Published):
			d.detail("%s is dropped, since %s had no right to publish it", v, m.By)
		case known:
			m.Proven, m.Stopgap, m.Generation, m.Used = ours.Proven, ours.Stopgap, ours.Generation, d.entry.Seq
			m.Bases = ours.Bases
			d.saveModel(m)
		default:
			// Its rollouts are gone, so it has passed no gate.
			m.Proven, m.Stopgap, m.Bases, m.Used = false, false, nil, d.entry.Seq
			d.saveModel(m)
			if v != theirs {
				d.detail("the files that HQ had under the name %s are now %s, since others have that name", theirs, v)
			}
		}
	}
	d.buryWithdrawals(nil, nil, "") // for those whose files this history has rolled back
}

func (d *draft) keepWebhooks(replaced *State, void usurped) {
	theirs := replaced.LiveWebhooks()
	for _, name := range slices.Sorted(maps.Keys(theirs)) {
		hook := theirs[name]
		by, usurped := void.author(hook.Created)
		switch ours, taken := d.Webhooks[name]; {
		case ours.Created.Equal(hook.Created):
		case taken && !ours.Removed:
			d.detail("the webhook that HQ had under the name %s is dropped, since another has that name", name)
		case usurped:
			d.detail("webhook %s is dropped, since %s had no right to add it", name, by)
		default:
			hook.Since, hook.Told = d.entry.Seq, 0
			d.put(Patch{Records: trust.Records{Webhooks: map[string]trust.Webhook{name: hook}}})
		}
	}
}
