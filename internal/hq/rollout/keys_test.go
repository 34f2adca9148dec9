package rollout

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

const seat = "p1/l1/n1"

func spareFor(key plan.KeyID, ends ...plan.KeyID) Ratify {
	return Ratify{Node: seat, Key: key, Token: joinToken.Hash, Ends: ends}
}

// laterToken is one to make after a revocation, and laterSpare a spare that shows it.
var laterToken = CreateToken{Name: "later", Role: plan.JoinNode, Plant: "p1", Hash: plan.Digest{8}, Life: time.Hour}

func laterSpare(key plan.KeyID, ends ...plan.KeyID) Ratify {
	return Ratify{Node: seat, Key: key, Token: laterToken.Hash, Ends: ends}
}

// wantKeys checks which keys get a certificate for the seat, and which the plant must refuse.
func wantKeys(t *testing.T, s *State, standing, revoked []plan.KeyID) {
	t.Helper()
	var held []plan.KeyID
	for _, r := range append([]api.Rival{{Key: s.Machines[seat].Key}}, s.Machines[seat].Rivals...) {
		if _, revoked := s.Revoked[r.Key]; !revoked {
			held = append(held, r.Key)
		}
	}
	if slices.Sort(held); !slices.Equal(held, standing) || !slices.Equal(s.Plan("p1").Revoked, revoked) {
		t.Errorf("the name is held by %v, and the plan revokes %v", held, s.Plan("p1").Revoked)
	}
	for _, key := range slices.Concat(standing, revoked) {
		if _, err := s.Trust().Admit(trust.Applicant{Name: seat, Role: plan.JoinNode, Key: key}, time.Time{}); (err == nil) != slices.Contains(standing, key) {
			t.Errorf("the key %s gives %v", key, err)
		}
	}
}

type keys = []plan.KeyID

func TestASpareEndsTheKeyOfANodeThatHQHasForgotten(t *testing.T) {
	wantKeys(t, commit(t, founded(t, grid(1, 1)), joinToken, spareFor("spare", "forgotten")), keys{"spare"}, keys{"forgotten"})
}

func TestALateReportOfAnEarlierSpareChangesNothing(t *testing.T) {
	before := commit(t, founded(t, grid(1, 1)), joinToken, applying("old", seat), enrolled("p1/l1/n2", "the mate's"))
	first, second := spareFor("first", "old"), spareFor("second", "old", "first", "the mate's")
	wantKeys(t, commit(t, before, first, second), keys{"second"}, keys{"first", "old"})
	wantKeys(t, commit(t, before, second, first), keys{"second"}, keys{"first", "old"})
}

func TestALateReportOfASpareThatTheOtherAgentNeverKnewShutsOutNobody(t *testing.T) {
	empty := commit(t, founded(t, grid(1, 1)), joinToken)
	wantKeys(t, commit(t, empty, spareFor("working"), spareFor("dead")), keys{"dead", "working"}, nil)
	replaced := commit(t, empty, applying("old", seat), RevokeMachines{[]string{seat}}, enrolled(seat, "working"))
	wantKeys(t, commit(t, replaced, laterToken, laterSpare("dead")), keys{"dead", "working"}, keys{"old"})
}

func TestHQNamesTheKeyThatHasNotAskedForItsCertificateAndAPersonEndsIt(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), joinToken, spareFor("dead", "old"), spareFor("working", "old"), applying("working", seat))
	if found := s.Rivalries("p1"); len(found) != 1 || !strings.Contains(found[0].Reason, "machine revoke p1/l1/n1 --key=dead") || s.Rivalries("p2") != nil {
		t.Errorf("status has %v", found)
	}
	wantKeys(t, commit(t, s, RevokeMachines{[]string{seat}}), nil, keys{"dead", "old", "working"})
	wantKeys(t, commit(t, s, RevokeKey{seat, "working"}), keys{"dead"}, keys{"old", "working"})
	says(t, s, RevokeKey{"p1/l1/n2", "dead"}, ErrBadInput, "has no key")
	s = commit(t, s, RevokeKey{seat, "dead"})
	wantKeys(t, s, keys{"working"}, keys{"dead", "old"})
	if change, _, err := s.Decide(request(RevokeKey{seat, "dead"})); change != nil || err != nil || s.Rivalries("p1") != nil {
		t.Errorf("a repeat gives %v and %v, and status has %v", change, err, s.Rivalries("p1"))
	}
}

func TestARevocationEndsAKeyThatOnlyThePlantKnew(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), enrolled(seat, "old"), enrolled("p1/l1/n2", "the mate's"))
	seen := Seen{Holders: map[fleet.NodeID][]plan.KeyID{seat: {"stolen", "the mate's"}}}
	s = commit(t, s, seen, RevokeMachines{[]string{seat}})
	wantKeys(t, s, nil, keys{"old", "stolen"})
	if change, _, _ := s.Decide(request(seen)); change != nil || len(s.Barred) > 0 {
		t.Errorf("a repeat gives %v, and HQ bars %v", change, s.Barred)
	}
}

func TestTheBarsOfRelease3StillHold(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), joinToken)
	s.Barred = map[string]plan.Epoch{seat: 7}
	late := spareFor("late")
	late.Bar = 7
	s = commit(t, says(t, s, spareFor("early"), nil, "early"), late)
	wantKeys(t, s, keys{"late"}, keys{"early"})
	if _, err := s.Trust().Admit(trust.Applicant{Name: seat, Role: plan.JoinNode, Key: "forgotten", Certified: true}, time.Time{}); err == nil {
		t.Error("a certificate from before the bar is renewed")
	}
}

// buryTrust is what HQ does with the keys and sessions of another history.
type buryTrust struct{ other *State }

func (c buryTrust) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.trust().BuryKeys(&c.other.Records)
	d.trust().BuryEndings(&c.other.Records)
	return nil
}

func TestAnotherHistorysRevocationEndsNoSpareThatItNeverKnew(t *testing.T) {
	revoke := RevokeMachines{[]string{seat}}
	old := commit(t, founded(t, grid(1, 1)), enrolled(seat, "old"), joinToken)
	lost := commit(t, old, revoke, enrolled(seat, "second"), revoke, enrolled(seat, "third"))
	spare := laterSpare("spare", "old", "third")
	wantKeys(t, commit(t, old, revoke, buryTrust{lost}, laterToken, spare), keys{"spare"}, keys{"old", "second", "third"})
	wantKeys(t, commit(t, old, revoke, laterToken, spare, buryTrust{lost}), keys{"spare"}, keys{"old", "second", "third"})
	s := commit(t, old, buryTrust{lost})
	wantKeys(t, s, keys{"third"}, keys{"old", "second"})
	if change, _, _ := s.Decide(request(buryTrust{lost})); change != nil {
		t.Errorf("a repeat gives %+v", change.Patches)
	}
}

func TestNoSessionOutlivesAnEndingInEitherHistory(t *testing.T) {
	const ann = "ann@example.com"
	old := founded(t, grid(1, 1))
	one, other := commit(t, old, RevokeToken{ann}), commit(t, old, publish("v3"), RevokeToken{ann})
	if one.SignedOut[ann] == other.SignedOut[ann] {
		t.Fatal("two histories have given their endings one number")
	}
	if one.SignedOut[ann] > other.SignedOut[ann] {
		one, other = other, one
	}
	s := commit(t, one, buryTrust{other})
	if !s.SessionEnded(ann, one.SignedOut[ann]) || !s.SessionEnded(ann, other.SignedOut[ann]) {
		t.Error("a session has outlived the other history's ending")
	}
	if change, _, _ := s.Decide(request(buryTrust{other})); change != nil {
		t.Error("the same ending ends her next session too")
	}
}

func TestAJoinTokenOfRelease3StillGivesAnyHost(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), CreateToken{Name: "agents", Role: plan.JoinSite, Plant: "p1", Hash: plan.Digest{9}, Life: time.Hour})
	stored := s.Tokens["agents"]
	stored.Hosts = nil
	s.Tokens = overlay(s.Tokens, map[string]api.Token{"agents": stored})
	s = commit(t, s, Enrol{Applicants: []trust.Applicant{{Name: "p1/site/1", Role: plan.JoinSite, Key: "key", Token: stored.Hash, Host: "site1"}}})
	if host := s.Machines["p1/site/1"].Host; host != "site1" {
		t.Errorf("it has the host %q", host)
	}
}

func TestEachPlanListsTheAgentsThatAreEnrolled(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), enrolled("p1/site/1", "one"), enrolled("p2/site/2", "other"), enrolled(seat, "node"))
	for _, step := range []struct {
		Command
		want []string
	}{
		{enrolled("p1/site/2", "two"), []string{"p1/site/1", "p1/site/2"}},
		{RevokeMachines{[]string{"p1/site/1"}}, []string{"p1/site/2"}},
		{enrolled("p1/site/1", "new"), []string{"p1/site/1", "p1/site/2"}},
	} {
		before := s.Epoch
		if s = commit(t, s, step.Command); !slices.Equal(s.Plan("p1").Agents, step.want) || s.Epoch == before {
			t.Errorf("after %+v, the plan of epoch %d lists %v", step.Command, s.Epoch, s.Plan("p1").Agents)
		}
	}
}

// repeatEndings is what HQ does with an identity folder that is ahead of its log.
type repeatEndings struct{ Ended }

func (c repeatEndings) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.endAgain(c.Ended)
	return nil
}

func TestARevocationThatOnlyTheIdentityFolderHasLeavesTheNameToTheOtherKey(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), joinToken, spareFor("dead"), spareFor("working"))
	ended, _ := Ended{}.With(commit(t, old, RevokeKey{seat, "dead"}))
	if s := commit(t, old, repeatEndings{ended}); s.Machines[seat].Key != "working" || s.Rivalries("p1") != nil {
		t.Errorf("HQ has %+v", s.Machines[seat])
	}
}

func TestRevokingAnAgentEndsAKeyThatEveryCopyOfTheLogHasLost(t *testing.T) {
	const agent = "p1/site/1"
	replacement := trust.Applicant{Name: agent, Role: plan.JoinSite, Key: "its replacement", Certified: true}
	s := commit(t, founded(t, grid(1, 1)), enrolled(agent, "first"), Trust(trust.Seen{Agents: []trust.Applicant{replacement}}), RevokeMachines{[]string{agent}})
	if _, err := s.Trust().Admit(replacement, time.Time{}); err == nil {
		t.Error("the replacement gets its certificate")
	}
}

func TestASparesTokenIsCheckedOnceThoughItsKeyWasReportedFirst(t *testing.T) {
	before := commit(t, founded(t, grid(1, 1)), joinToken)
	seen, revoke := Seen{Holders: map[fleet.NodeID][]plan.KeyID{seat: {"spare"}}}, RevokeToken{Name: joinToken.Name}
	wantKeys(t, commit(t, before, revoke, seen, spareFor("spare", "old")), nil, keys{"old", "spare"})
	wantKeys(t, commit(t, before, seen, spareFor("spare", "old"), revoke, spareFor("spare", "old")), keys{"spare"}, keys{"old"})
}
