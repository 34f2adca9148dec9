package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// Relearn takes back what a plant's machines remember HQ to have ended. They keep that in their identity folders, so it may
// have outlived every plan and every copy of the log that had it.
type Relearn struct {
	Revoked plan.Revocations
	PlanKey int
}

func (c Relearn) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionBury, "", "took the revocations of another history, which %s remembers", c.Revoked.Plant)
	var tokens []plan.EndedToken
	for hash := range c.Revoked.Tokens {
		tokens = append(tokens, plan.EndedToken{Hash: hash, Plant: c.Revoked.Plant})
	}
	d.endAgain(c.ended(d, tokens))
	return nil
}

// ended makes up the records that HQ may lack. Without one, a backup that has the token or key would bring it back.
func (c Relearn) ended(d *draft, tokens []plan.EndedToken) Ended {
	e := Ended{Tokens: map[plan.Digest]api.Token{}, Machines: map[plan.KeyID]trust.Revocation{}, Barred: c.Revoked.Barred, PlanKey: c.PlanKey}
	for key := range c.Revoked.Keys {
		e.Machines[key] = trust.Revocation{Plant: c.Revoked.Plant, Epoch: d.Epoch + 1, Time: d.entry.Time}
	}
	for _, t := range tokens {
		nameless := plan.Token{Name: fmt.Sprintf("~%.12s", t.Hash), Hash: t.Hash}
		e.Tokens[t.Hash] = api.Token{Token: nameless, Plant: t.Plant, Revoked: cmp.Or(t.Time, d.entry.Time)}
	}
	return e
}

// endAsIn ends the trust that the plan of another history has ended.
func (d *draft) endAsIn(p *plan.Plan) {
	before := d.State
	if len(laterThan(p.Ended.SignedOut, d.SignedOut)) > 0 {
		d.raise()
		d.trust().BuryEndings(&trust.Records{SignedOut: p.Ended.SignedOut})
	}
	ended := Relearn{p.Revocations(), p.Key}.ended(d, p.Ended.Tokens)
	ended.SignedOut = p.Ended.SignedOut
	d.endAgain(ended)
	d.revokeMadeSince(ended, &before, before.unknownTo(p))
}

// unknownTo returns the entries that follow the last plan which the other plan's history shares with this one.
func (s *State) unknownTo(p *plan.Plan) []*api.Entry {
	shared, theirs := plan.Epoch(0), unite(p.Runs, plan.Runs{p.Run: p.Epoch})
	for run, last := range unite(s.Runs.Earlier, plan.Runs{s.Runs.OfEpoch: s.Epoch}) {
		shared = max(shared, min(last, theirs[run]))
	}
	i, found := s.opening(shared)
	if found {
		i++
	}
	return s.History[i:]
}

// revokeMadeSince ends the tokens that some entries of a history have had from a token or session which another history had
// ended, and what those made in turn. Nothing dates the end of a session, so all that such a one has made there counts.
func (d *draft) revokeMadeSince(elsewhere Ended, history *State, entries []*api.Entry) {
	void := map[string]bool{}
	for _, e := range without(entries, func(e *api.Entry) bool { return e.Action != api.ActionCreateToken || e.Token == "" }) {
		revoked := elsewhere.Tokens[history.Tokens[e.By].Hash].Revoked
		// Within one history the order of entries says which came first, whatever the leaders' clocks did.
		isOwn := func(other *api.Entry) bool { return other.Action == api.ActionRevokeToken && other.Time.Equal(revoked) }
		late := !revoked.IsZero() && revoked.Before(e.Time) && !slices.ContainsFunc(entries, isOwn)
		if late && d.replacedLastAdmin(e.By, entries) {
			d.detail("another history had revoked %s before it made the token %s: revoke that unless you know who holds it", e.By, e.Token)
			late = false
		}
		signedOut := sessionEndedIn(elsewhere.SignedOut, e) && !sessionEndedIn(history.SignedOut, e)
		void[e.Token] = void[e.By] || late || signedOut
		made := history.Tokens[e.Token]
		if held, _ := d.TokenWith(made.Hash); void[e.Token] && held.Revoked.IsZero() {
			d.detail("%s has made the token %s after its own access was ended", e.By, e.Token)
			made.Revoked = e.Time
			d.revokeAgain(made)
		}
	}
}

// replacedLastAdmin reports whether one of the entries has the token revoked by itself, or by a token that it has made, and
// no other admin is in force. An admin whose new token HQ has lost does just that, and nobody could let her in again.
func (s *State) replacedLastAdmin(name string, entries []*api.Entry) (replaced bool) {
	own := map[string]bool{name: true}
	for _, e := range entries {
		if e.Action == api.ActionCreateToken && e.Token != "" {
			own[e.Token] = own[e.Token] || own[e.By]
		}
		replaced = replaced || e.Action == api.ActionRevokeToken && own[e.By] && e.Token == name
	}
	for _, t := range s.Tokens {
		if t.Role == plan.Admin && t.Revoked.IsZero() && !own[t.Name] {
			return false
		}
	}
	return replaced
}

func sessionEndedIn(endings map[string]plan.Epoch, e *api.Entry) bool {
	records := trust.Records{SignedOut: endings}
	return records.SessionEnded(e.By, e.Login.Ending) || records.SessionEnded(e.Login.Claimed, e.Login.Ending)
}

// PlanKeyFor returns the oldest plan key that a new machine of the plant is to take. If the plant may have the plan of
// another history, the machine must take that too.
func (s *State) PlanKeyFor(plant fleet.PlantID) int {
	if s.HasDiverged(plant) || s.Unreached(plant) {
		return s.Unconfirmed[plant].PlanKey
	}
	return s.PlanKey
}
