package rollout

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
	"kestrel/internal/platform/prose"
)

// keepAdditions carries over the versions, tokens and webhooks that only a replaced state has. They need no choice between
// the two histories, unless both have given one name to different things.
func (d *draft) keepAdditions(replaced *State) {
	before := d.State
	namesakes := d.keepTokens(replaced)
	d.keepVersions(replaced, namesakes)
	d.keepWebhooks(replaced, namesakes)
	sayKept(d, "tokens", missing(d.Tokens, before.Tokens))
	sayKept(d, "versions", missing(d.Models, before.Models))
	sayKept(d, "webhooks", missing(d.LiveWebhooks(), before.LiveWebhooks()))
}

func sayKept[Name ~string, V any](d *draft, kind string, kept map[Name]V) {
	if len(kept) > 0 {
		d.detail("HQ keeps these %s of its own: %s", kind, prose.List(slices.Sorted(maps.Keys(kept)), mostNamed))
	}
}

// disowns reports whether this history had ended the authority with which the replaced one made a change, as when an
// empty HQ has taken a revoked token. namesakes has the tokens that are dropped only for their names, and so had that authority.
func (d *draft) disowns(replaced *State, namesakes []string, by string, at time.Time) bool {
	theirs, isToken := replaced.Tokens[by]
	if !isToken {
		return d.SignedOut[by] > replaced.SignedOut[by]
	}
	ours, known := d.TokenWith(theirs.Hash)
	return !known && !slices.Contains(namesakes, by) || !ours.Revoked.IsZero() && ours.Revoked.Before(at)
}

// making returns the entry or note by which a token or webhook was made. Only the summary names it in a note, in a webhook's
// entry and in one of release 4.
func (s *State) making(name string, at time.Time) api.Entry {
	for _, e := range s.History {
		if e.Time.Equal(at) && slices.Contains(strings.Fields(e.Summary), name) {
			return *e
		}
	}
	return api.Entry{}
}

// keepTokens goes in the order of their making, so that a token falls with its maker.
func (d *draft) keepTokens(replaced *State) (namesakes []string) {
	oldestFirst := func(a, b api.Token) int { return cmp.Or(a.Created.Compare(b.Created), cmp.Compare(a.Name, b.Name)) }
	for _, t := range slices.SortedFunc(maps.Values(replaced.Tokens), oldestFirst) {
		if _, known := d.TokenWith(t.Hash); known {
			continue
		}
		e := replaced.making(t.Name, t.Created)
		switch _, taken := d.Tokens[t.Name]; {
		case d.disowns(replaced, namesakes, e.By, e.Time):
			d.detail("token %s is dropped, since %s had no right to make it", t.Name, e.By)
		case taken:
			namesakes = append(namesakes, t.Name)
			d.detail("the token that HQ had under the name %s is dropped, since another has that name", t.Name)
		default:
			// Epochs of two histories do not compare, so it counts as older than any machine's revocation.
			t.Since = 0
			if d.Fleet.Settings.TwoPeople && t.Person == "" && trust.CountsAsPerson(t.Role) {
				t.Person, t.Login = e.By, e.Login
				d.detail("token %s counts as %s until another person vouches for it", t.Name, e.By)
			}
			d.trust().SaveToken(t)
		}
	}
	return namesakes
}

func (d *draft) keepVersions(replaced *State, namesakes []string) {
	for _, v := range slices.Sorted(maps.Keys(replaced.Models)) {
		m := replaced.Models[v]
		ours, known := d.Models[v]
		publishedAgain := ours.Deleted && !m.Deleted && !m.Published.Equal(ours.Published)
		switch same := known && d.Files(v).Same(replaced.Files(v)); {
		case same && !publishedAgain:
		case known && !same:
			d.detail("the files that HQ had under the name %s are dropped, since others have that name", v)
		case d.disowns(replaced, namesakes, m.By, m.Published):
			d.detail("%s is dropped, since %s had no right to publish it", v, m.By)
		case same:
			m.Proven, m.Stopgap, m.Generation, m.Used = ours.Proven, ours.Stopgap, ours.Generation, d.entry.Seq
			d.saveModel(m)
		default:
			// Its rollouts are gone, so it has passed no gate.
			m.Proven, m.Stopgap, m.Used = false, false, d.entry.Seq
			d.saveModel(m)
		}
	}
	d.buryWithdrawals(nil, nil, "") // for those whose files this history has rolled back
}

func (d *draft) keepWebhooks(replaced *State, namesakes []string) {
	theirs := replaced.LiveWebhooks()
	for _, name := range slices.Sorted(maps.Keys(theirs)) {
		hook, added := theirs[name], replaced.making(name, theirs[name].Created)
		switch ours, taken := d.Webhooks[name]; {
		case ours.Created.Equal(hook.Created):
		case taken && !ours.Removed:
			d.detail("the webhook that HQ had under the name %s is dropped, since another has that name", name)
		case d.disowns(replaced, namesakes, added.By, added.Time):
			d.detail("webhook %s is dropped, since %s had no right to add it", name, added.By)
		default:
			hook.Since, hook.Told = d.entry.Seq, 0
			d.put(Patch{Records: trust.Records{Webhooks: map[string]trust.Webhook{name: hook}}})
		}
	}
}
