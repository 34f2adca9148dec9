package rollout

import (
	"errors"
	"fmt"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// startOn starts a rollout whose one wave is the given scopes.
func startOn(t fataler, v plan.Version, on string) Start {
	t.Helper()
	return start(t, fmt.Sprintf("version: %s\nwaves: [{on: [%s]}]", v, on))
}

func pass(t fataler, s *State, v plan.Version) *State {
	t.Helper()
	return commit(t, s, judgement(s, v, gate.Advance))
}

// ship makes a version good on the scopes, and publishes it first if it is new.
func ship(t fataler, s *State, v plan.Version, on string) *State {
	t.Helper()
	if _, known := s.Models[v]; !known {
		s = commit(t, s, publish(v))
	}
	return pass(t, commit(t, s, startOn(t, v, on)), v)
}

func twinOfV2(name plan.Version) Publish { return Publish{Version: name, Model: publish("v2").Model} }

func candidate(s *State, line fleet.LineID) *plan.Candidate {
	return s.Plan(line.Plant()).Line(line).Candidate
}

// skippedAndOvertaken has v2 good on p1/l1, where v3 has since replaced it, and in its second run on p1/l2.
func skippedAndOvertaken(t *testing.T) *State {
	all := startOn(t, "v2", "'*'")
	s := pass(t, commit(t, founded(t, grid(1, 2)), all, Skip{"v2", "p1/l2"}), "v2")
	return pass(t, commit(t, s, publish("v3"), startOn(t, "v3", "p1/l1"), all), "v3")
}

func TestOnlyALineThatTheFleetFileAddsJoinsARunningRollout(t *testing.T) {
	s := commit(t, skippedAndOvertaken(t), ApplyFleet{File: fleetFile(t, grid(1, 3)), Initial: "v1"})
	s = pass(t, s, "v2")
	wantServes(t, s, "v1", "p1/l3") // until its own labels have come
	s = commit(t, s, Lift{Version: "v2", Scope: "p1/l3"})
	wantServes(t, s, "v3", "p1/l1")
	wantServes(t, s, "v2", "p1/l2", "p1/l3")
}

func TestAnOldJobSendsNoLineBackWithoutAReason(t *testing.T) {
	twoFiles := ship(t, ship(t, ship(t, founded(t, grid(2, 1)), "v2", "p1"), "v2", "p2"), "v3", "'*'")
	for name, c := range map[string]struct {
		s     *State
		start Start
	}{
		"the first of two files": {twoFiles, startOn(t, "v2", "p1")},
		"after a second run":     {pass(t, skippedAndOvertaken(t), "v2"), startOn(t, "v2", "'*'")},
		"under a new name":       {commit(t, twoFiles, twinOfV2("again")), startOn(t, "again", "p1")},
	} {
		if _, _, err := c.s.Decide(Request{By: "job", Command: c.start}); !errors.Is(err, ErrRefused) {
			t.Errorf("%s: %v", name, err)
		}
		wantServes(t, commit(t, c.s, c.start), c.start.Spec.Version, "p1/l1")
	}
}

func TestOnlyTheLinesThatGoBackAreSparedTheirProofs(t *testing.T) {
	s := ship(t, ship(t, founded(t, grid(2, 1)), "v2", "p1"), "v3", "p1")
	s = commit(t, s, startOn(t, "v2", "'*'"))
	if back, forward := candidate(s, "p1/l1"), candidate(s, "p2/l1"); !back.Back || forward.Back || !back.SentBack {
		t.Errorf("the candidates are %+v and %+v", back, forward)
	}
	if s = pass(t, s, "v2"); s.Good[""]["p1/l1"][0].Compared() || !s.Good[""]["p2/l1"][0].Compared() {
		t.Errorf("only the line that went forward is to be watched: %+v", s.Good)
	}
}

func TestALineThatWentBackGoesForwardAgain(t *testing.T) {
	onV2 := ship(t, founded(t, grid(1, 1)), "v2", "p1")
	for name, s := range map[string]*State{
		"by a rollout":  ship(t, onV2, "v1", "p1"),
		"by a rollback": commit(t, ship(t, onV2, "v3", "p1"), Rollback{Version: "v3", To: "v1"}),
	} {
		if c := candidate(commit(t, s, startOn(t, "v2", "p1")), "p1/l1"); c.SentBack || c.Back {
			t.Errorf("after going back %s: %+v", name, c)
		}
	}
}

func TestAGateWithdrawsNoVersionThatALineGoesBackToOrHasAlone(t *testing.T) {
	standIn := ship(t, commit(t, founded(t, grid(1, 2)), Rollback{Version: "v1", To: "v2"}), "v3", "p1")
	longAgo := ship(t, founded(t, grid(1, 2)), "v2", "p1")
	for _, v := range []plan.Version{"v3", "v4", "v5"} {
		longAgo = ship(t, longAgo, v, "p1/l1")
	}
	alone := withShaftLine(t)
	later := ship(t, founded(t, grid(1, 2)), "v2", "p1/l2")
	later = commit(t, later, publish("v0"), ApplyFleet{File: fleetFile(t, grid(1, 3)), Initial: "v0"}, startOn(t, "v2", "p1/l3"))
	for name, s := range map[string]*State{
		"a stand-in":                   commit(t, standIn, startOn(t, "v2", "p1/l1")),
		"off the list":                 commit(t, longAgo, startOn(t, "v2", "p1/l1")),
		"another line's only one":      commit(t, alone, startOn(t, "v2", "p1/l1")),
		"a twin of that":               commit(t, alone, twinOfV2("again"), startOn(t, "again", "p1/l1")),
		"the only one since the start": commit(t, later, Rollback{Version: "v1", WithoutFallback: true}),
	} {
		r := s.Active()[0]
		if !s.Plan("p1").Rollouts[0].SentBack {
			t.Errorf("%s: the plant's counts could withdraw it", name)
		}
		if s = commit(t, s, judgement(s, r.Version, gate.RollBack)); s.IsWithdrawn("v2") || len(s.Active()) > 0 {
			t.Errorf("%s: the rollout is %s", name, s.Rollouts[r.Version].Phase)
		}
	}
}

func TestALineThatHasTheFilesTakesNoPartInATwinsRollout(t *testing.T) {
	s := commit(t, ship(t, founded(t, grid(1, 2)), "v2", "p1/l1"), twinOfV2("again"))
	says(t, s, startOn(t, "again", "p1/l1"), ErrBadInput, "already has")
	s = ship(t, s, "again", "p1")
	wantGood(t, s, "p1/l1", "v2", "v1")
	wantGood(t, s, "p1/l2", "again", "v1")
}

func TestAPublishersOwnLimitsWithdrawNoGoodVersion(t *testing.T) {
	onV2 := ship(t, founded(t, grid(2, 1)), "v2", "p1")
	for limits, withdraws := range map[string]bool{"{min_soak: 1h}": true, "{min_recall: 0.9999}": false, "{max_false_reject_rate: 0.00001}": false} {
		c := start(t, "version: v2\nwaves: [{on: p2}]\ngate: "+limits)
		c.Spec.ByPublisher = true
		s := commit(t, onV2, c)
		if s = commit(t, s, judgement(s, "v2", gate.RollBack)); s.IsWithdrawn("v2") != withdraws {
			t.Errorf("with %s the rollout is %s", limits, s.Rollouts["v2"].Phase)
		}
	}
}

// afterCancelledTrial has v2 good everywhere, as a hotfix that overtook the first trial of v3.
func afterCancelledTrial(t *testing.T) *State {
	return ship(t, commit(t, founded(t, grid(2, 1)), publish("v3"), startOn(t, "v3", "p1"), Cancel{"v3"}), "v2", "'*'")
}

func TestVersionsAreOrderedByWhenTheirFilesFirstBecameGood(t *testing.T) {
	onV2 := ship(t, founded(t, grid(2, 1)), "v2", "'*'")
	inBoth := ship(t, onV2, "v3", "'*'")
	for name, s := range map[string]*State{
		"a cancelled trial":          ship(t, afterCancelledTrial(t), "v3", "p1"),
		"a plant that follows later": ship(t, ship(t, ship(t, founded(t, grid(2, 1)), "v2", "p1"), "v3", "p1"), "v2", "p2"),
		"a way back under a twin":    ship(t, commit(t, inBoth, twinOfV2("again")), "again", "p2"),
	} {
		if c := candidate(commit(t, s, startOn(t, "v3", "p2")), "p2/l1"); c.Back || c.SentBack {
			t.Errorf("after %s, going forward counts as going back", name)
		}
	}
	// A hotfix that overtook a slow rollout may be the older model or the newer. So references count, and the gate only cancels.
	s := pass(t, ship(t, commit(t, founded(t, grid(2, 1)), publish("v3"), startOn(t, "v3", "p1")), "v2", "p2"), "v3")
	if c := candidate(commit(t, s, startOn(t, "v3", "p2")), "p2/l1"); c.Back || !c.SentBack {
		t.Errorf("after a slow rollout and its hotfix, the candidate is %+v", c)
	}
}

func TestAnOldJobNeedsAReasonAfterACancelledTrial(t *testing.T) {
	s := pass(t, commit(t, afterCancelledTrial(t), start(t, "version: v3\nwaves: [{on: '*'}]\ngate: {max_recall_drop: off, min_recall: 0.5}")), "v3")
	fromRelease2 := *s
	fromRelease2.FirstGood = nil
	for _, s := range []*State{s, &fromRelease2} {
		if _, _, err := s.Decide(Request{By: "job", Command: startOn(t, "v2", "'*'")}); !errors.Is(err, ErrRefused) {
			t.Errorf("the start gives %v", err)
		}
	}
}

func TestALineThatOnlyMayBeGoingBackIsHeldByItsReferences(t *testing.T) {
	overtaken := pass(t, ship(t, commit(t, founded(t, grid(1, 2)), startOn(t, "v2", "p1/l2")), "v3", "p1/l1"), "v2")
	retooled := commit(t, New("test", plan.Digest{1}), publishFor("k1", "knuckle"), publishFor("s1", "shaft"),
		ApplyFleet{File: linesFor(t, "knuckle"), Initial: "k1"}, ApplyFleet{File: linesFor(t, "knuckle", "shaft"), Initial: "s1"},
		ApplyFleet{File: linesFor(t, "knuckle", "knuckle")})
	for name, c := range map[string]struct {
		s *State
		v plan.Version
	}{
		"tried later and promoted first": {overtaken, "v3"},
		"there and back again":           {ship(t, overtaken, "v3", "p1/l2"), "v2"},
		"a retooled line":                {retooled, "k1"},
	} {
		widen := startOn(t, c.v, "p1/l2")
		if got := candidate(commit(t, c.s, widen), "p1/l2"); got.Back || !got.SentBack {
			t.Errorf("%s: Back is %t and SentBack is %t", name, got.Back, got.SentBack)
		}
		if _, _, err := c.s.Decide(Request{By: "job", Command: widen}); c.s != retooled && !errors.Is(err, ErrRefused) {
			t.Errorf("%s: a start without a reason gives %v", name, err)
		}
	}
}

func TestALineThatIsCertainlyGoingBackIsSparedItsReferences(t *testing.T) {
	onV3 := ship(t, ship(t, founded(t, grid(2, 1)), "v2", "p2"), "v3", "p2")
	for name, c := range map[string]struct {
		s *State
		v plan.Version
	}{
		"by its own list":    {ship(t, afterCancelledTrial(t), "v3", "p2"), "v2"},
		"under another name": {commit(t, onV3, twinOfV2("again")), "again"},
		"a second step back": {ship(t, onV3, "v2", "p2"), "v1"},
	} {
		if got := candidate(commit(t, c.s, startOn(t, c.v, "p2")), "p2/l1"); !got.Back {
			t.Errorf("%s: the candidate is %+v", name, got)
		}
	}
}

func TestALineIsHeldByItsReferencesAgainstFilesThatItNeverHad(t *testing.T) {
	baseline := commit(t, ship(t, founded(t, grid(1, 1)), "v2", "p1"), publish("v0"), ApplyFleet{File: fleetFile(t, grid(1, 2)), Initial: "v0"})
	retagged := commit(t, New("test", plan.Digest{1}), publishFor("v2", "knuckle"), publish("any"),
		ApplyFleet{File: linesFor(t, "knuckle"), Initial: "v2"}, ApplyFleet{File: linesFor(t, "knuckle", "shaft"), Initial: "any"},
		ApplyFleet{File: linesFor(t, "knuckle", "knuckle")})
	// The later v2 became good after v3, but release 2 noted only its cancelled first trial.
	fromRelease2 := ship(t, ship(t, commit(t, founded(t, grid(1, 2)), startOn(t, "v2", "p1"), Cancel{"v2"}), "v3", "p1"), "v2", "p1/l1")
	fromRelease2.FirstGood = nil
	passedOver := ship(t, shipWithout(t, founded(t, grid(1, 2)), "v2", "p1/l2"), "v3", "p1")
	for name, s := range map[string]*State{
		"one that it passed over":        passedOver,
		"an old first version":           baseline,
		"new tags, and an untagged one":  retagged,
		"versions from release 2":        fromRelease2,
		"an older one from another line": ship(t, ship(t, founded(t, grid(1, 2)), "v2", "p1/l1"), "v3", "p1/l2"),
	} {
		s = commit(t, s, startOn(t, "v2", "p1/l2"))
		if got := candidate(s, "p1/l2"); got.Back || !got.SentBack {
			t.Errorf("with %s, Back is %t and SentBack is %t", name, got.Back, got.SentBack)
		}
		if got := pass(t, s, "v2").Good[""]["p1/l2"][0]; !got.Compared() {
			t.Errorf("with %s, the promoted %+v is not watched", name, got)
		}
	}
}
