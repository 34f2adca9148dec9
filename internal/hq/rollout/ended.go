package rollout

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Ended is the trust that HQ has ended. Each replica keeps it apart from its log, so that a restore to empty disks or a
// forced start cannot bring a token, a key or an epoch back. It is never modified.
type Ended struct {
	Tokens   map[plan.Digest]api.Token `json:"tokens,omitempty"`
	Machines map[plan.KeyID]Revocation `json:"machines,omitempty"`
	// Barred and SignedOut are those of State.
	Barred    map[string]plan.Epoch `json:"barred,omitempty"`
	SignedOut map[string]plan.Epoch `json:"signed_out,omitempty"`
	// PlanKey is the number of the oldest plan key that has not been retired.
	PlanKey int `json:"plan_key,omitempty"`
	// Epoch is less than epochStride below the highest that the replica has seen.
	Epoch plan.Epoch `json:"epoch,omitempty"`
}

// With adds what the state has ended, and reports whether any of that is new.
func (e Ended) With(s *State) (_ Ended, grown bool) {
	tokens := map[plan.Digest]api.Token{}
	for _, t := range s.Tokens {
		if _, known := e.Tokens[t.Hash]; !known && !t.Revoked.IsZero() {
			tokens[t.Hash] = t
		}
	}
	barred, signedOut := laterThan(s.Barred, e.Barred), laterThan(s.SignedOut, e.SignedOut)
	next := Ended{
		overlay(e.Tokens, tokens), overlay(e.Machines, missing(s.Revoked, e.Machines)), overlay(e.Barred, barred),
		overlay(e.SignedOut, signedOut), max(e.PlanKey, s.PlanKey), e.Epoch,
	}
	if s.Epoch >= e.Epoch+epochStride {
		next.Epoch = s.Epoch
	}
	return next, len(tokens)+len(barred)+len(signedOut) > 0 || len(next.Machines) > len(e.Machines) || next.PlanKey > e.PlanKey || next.Epoch > e.Epoch
}

// laterThan returns those of the epochs that are later than the known ones.
func laterThan[K comparable](epochs, known map[K]plan.Epoch) map[K]plan.Epoch {
	later := map[K]plan.Epoch{}
	for name, epoch := range epochs {
		if epoch > known[name] {
			later[name] = epoch
		}
	}
	return later
}

// EndsSession is State.SessionEnded.
func (e Ended) EndsSession(person string, at plan.Epoch) bool {
	return at < e.SignedOut[strings.ToLower(person)]
}

// Due returns the request, if any, by which a state from an old disk catches up with the endings. An empty one waits for
// its restore or its plants.
func (e Ended) Due(s *State) []Request {
	if due, _ := e.beyond(s); !due || s.Blank() {
		return nil
	}
	return []Request{{By: api.ByGate, Command: remember{e}}}
}

// beyond reports whether the state trusts something that has been ended, and whether it must thus have lost a part of its history.
func (e Ended) beyond(s *State) (due, lost bool) {
	lost = e.PlanKey > s.PlanKey || len(missing(e.Machines, s.Revoked))+len(laterThan(e.Barred, s.Barred))+len(laterThan(e.SignedOut, s.SignedOut)) > 0
	for _, t := range e.Tokens {
		if held := s.Tokens[t.Name]; held.Hash == t.Hash && held.Revoked.IsZero() && !s.lastAdmin(held) {
			due, lost = true, lost || t.Hash != s.recovery().Spared
		}
	}
	return due || lost, lost
}

// remember goes on as after a restore. No plant may ever show HQ that it is behind: all may have missed the lost epochs.
type remember struct{ Ended Ended }

func (c remember) decide(d *draft) error { //nolint:unparam // Command needs the result
	const what = "found to be behind its identity folders"
	d.say(api.ActionRevokeToken, "", "repeated a revocation from a part of the history that HQ has lost")
	due, lost := c.Ended.beyond(&d.State)
	if lost {
		d.say(api.ActionMerge, "", "HQ was %s at epoch %d", what, d.Epoch)
		d.leapPast(c.Ended.Epoch, d.Epoch, what)
	}
	if due {
		d.endAgain(c.Ended)
	}
	return nil
}

// maxEndedInPlan bounds what a plan says of the tokens that only HQ takes, and of sessions. A backup has the older ones.
const maxEndedInPlan = 100

// lastRevoked returns the latest of the chosen tokens that are revoked.
func (s *State) lastRevoked(chosen func(api.Token) bool) (ended []plan.EndedToken) {
	var tokens []api.Token
	for _, t := range s.Tokens {
		if chosen(t) && !t.Revoked.IsZero() {
			tokens = append(tokens, t)
		}
	}
	slices.SortFunc(tokens, func(a, b api.Token) int { return cmp.Or(b.Revoked.Compare(a.Revoked), cmp.Compare(a.Name, b.Name)) })
	for _, t := range first(tokens, maxEndedInPlan) {
		ended = append(ended, plan.EndedToken{Token: t.Token, Plant: t.Plant, Revoked: t.Revoked})
	}
	return ended
}

// endedForPlan returns the latest of HQ's revoked tokens, of the plant's, and of the ended sessions. The plants keep them
// for an HQ that has lost its identity folders too.
func (s *State) endedForPlan(plant fleet.PlantID) (ended plan.Ended) {
	ended.Tokens = slices.Concat(
		s.lastRevoked(func(t api.Token) bool { return !inPlans(t) }),
		s.lastRevoked(func(t api.Token) bool { return inPlans(t) && t.Plant == plant }),
	)
	people := slices.SortedFunc(maps.Keys(s.SignedOut), func(a, b string) int {
		return cmp.Or(cmp.Compare(s.SignedOut[b], s.SignedOut[a]), cmp.Compare(a, b))
	})
	ended.SignedOut = maps.Clone(s.SignedOut)
	for _, person := range people[min(len(people), maxEndedInPlan):] {
		delete(ended.SignedOut, person)
	}
	return ended
}

// withPlan adds what a plan says that HQ has ended.
func (e Ended) withPlan(p *plan.Plan) Ended {
	tokens := map[plan.Digest]api.Token{}
	for _, t := range p.Ended.Tokens {
		tokens[t.Hash] = api.Token{Token: t.Token, Plant: t.Plant, Revoked: t.Revoked}
	}
	e.Tokens, e.SignedOut = overlay(tokens, e.Tokens), overlay(e.SignedOut, laterThan(p.Ended.SignedOut, e.SignedOut))
	return e
}

// Ends reports whether the state's token of that name has been revoked. As in a restore, the state's last admin token is
// spared, or nobody could bring HQ back.
func (e Ended) Ends(s *State, name string) bool {
	t := s.Tokens[name]
	_, revoked := e.Tokens[t.Hash]
	return revoked && !s.lastAdmin(t)
}

// leavesNoOtherAdmin reports whether t is the state's last admin token once the endings have been repeated.
func (e Ended) leavesNoOtherAdmin(s *State, t api.Token) bool {
	left := State{Tokens: maps.Clone(s.Tokens)}
	for _, ended := range e.Tokens {
		if left.Tokens[ended.Name].Hash == ended.Hash {
			delete(left.Tokens, ended.Name)
		}
	}
	return left.lastAdmin(t)
}

// endAgain repeats the revocations and rotations that the state has lost.
func (d *draft) endAgain(e Ended) {
	machines := missing(e.Machines, d.Revoked)
	if len(machines) > 0 {
		d.detail("the revocation of %s still holds", prose.Count(len(machines), "machine"))
	}
	d.put(Patch{Revoked: machines, Barred: laterThan(e.Barred, d.Barred), SignedOut: laterThan(e.SignedOut, d.SignedOut), PlanKey: e.PlanKey})
	// The caller's token comes last, so that it is the one to be spared.
	tokens := slices.SortedFunc(maps.Values(e.Tokens), func(a, b api.Token) int {
		return cmp.Or(trueFirst(a.Name != d.entry.By, b.Name != d.entry.By), cmp.Compare(a.Name, b.Name), slices.Compare(a.Hash[:], b.Hash[:]))
	})
	unknown := map[string]api.Token{}
	for _, t := range tokens {
		switch held, known := d.Tokens[t.Name]; {
		case !known:
			unknown[t.Name] = t // or the plan of a plant that was cut off would bring it back
		case held.Hash != t.Hash || !held.Revoked.IsZero():
		case d.lastAdmin(held):
			r := d.recovery()
			r.Spared = t.Hash
			d.put(Patch{Recovery: &r})
			d.detail("token %s had been revoked, but is the last admin token: create another, and revoke it again", t.Name)
		default:
			held.Revoked = t.Revoked
			d.saveToken(held)
			d.detail("token %s stays revoked", t.Name)
		}
	}
	d.put(Patch{Tokens: unknown})
}
