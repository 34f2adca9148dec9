package scoring

import (
	"reflect"
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/knownissue"
)

// behind returns the trials of a line whose node last served v1, and has loaded all of the good versions.
func behind(good ...plan.Release) []Trial {
	p := &plan.Plan{Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{}}
	node := poll.Statement{Served: plan.Release{Version: "v1", Since: 1}}
	good = append(good, node.Served)
	for _, r := range good {
		p.Models[r.Version], node.Works = item(r.Version).Model, append(node.Works, r.Version)
	}
	node.Loaded = node.Works
	p.Lines = []plan.Line{{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}}}, Good: good}}
	return Trials(&fence.Memory{Plan: p}, "p01/l01", []poll.Statement{node})
}

func TestALineScoresAGoodVersionThatItMissed(t *testing.T) {
	v2, v3 := plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	for name, tc := range map[string]struct {
		good        []plan.Release
		missesEvery int
		outcome     health.ReferenceOutcome
		worse       bool
	}{
		"an equal one":                        {[]plan.Release{v2}, 50, health.ReferencesPassed, false},
		"one in doubt":                        {[]plan.Release{v2}, 20, health.ReferencesDoubt, true},
		"one whose doubt was cleared":         {[]plan.Release{{Version: "v2", Since: 2, DoubtCleared: true}}, 20, health.ReferencesDoubt, false},
		"a worse one whose doubt was cleared": {[]plan.Release{{Version: "v2", Since: 2, DoubtCleared: true}}, 2, health.ReferencesLoss, true},
		"a worse one":                         {[]plan.Release{v2}, 2, health.ReferencesLoss, true},
		"one whose file allowed the loss":     {[]plan.Release{{Version: "v2", Since: 2, AllowedLoss: 0.2}}, 10, health.ReferencesPassed, false},
		"a worse one, after another":          {[]plan.Release{v3, v2}, 2, health.ReferencesLoss, true},
	} {
		l, v := newLine(t), tc.good[0].Version
		set := l.trial.Set
		l.trial, l.answer = behind(tc.good...)[0], missesEvery(tc.missesEvery)
		l.trial.Set = set
		if due := l.weigh().Due; !due.Holds(v) || !slices.Equal(due.Unscored, []plan.Version{"v1", v}) {
			t.Fatalf("%s: before any answer: %+v", name, due)
		}
		l.work("n1", reference.Offer{Serving: "v1", Others: []plan.Version{v}})
		s := l.weigh()
		if s.Report.Outcome != tc.outcome || s.Due.Holds(v) != tc.worse || slices.Contains(s.Due.Worse, v) != tc.worse {
			t.Errorf("%s: %+v", name, s)
		}
	}
}

func TestACandidateIsComparedWithTheVersionThatItsLineLeft(t *testing.T) {
	v1, v2, v3 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	line := plan.Line{
		Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}},
		Good: []plan.Release{v2, v1}, Candidate: &plan.Candidate{Release: v3},
	}
	memory := &fence.Memory{Plan: &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}}}
	all := []plan.Version{"v1", "v2", "v3"}
	for name, tc := range map[string]struct {
		nodes []poll.Statement
		want  plan.Version
	}{
		"a mate is off since v1": {[]poll.Statement{{Served: v3, Works: all}, {Served: v1, Works: all[:1]}}, "v2"},
		"v2 was only scored":     {[]poll.Statement{{Served: v3, Works: all, PassedOver: []plan.Release{v2}}}, "v1"},
	} {
		trials := Trials(memory, line.ID, tc.nodes)
		if got := trials[len(trials)-1].Incumbent.Version; got != tc.want {
			t.Errorf("%s: the incumbent is %s, want %s", name, got, tc.want)
		}
	}
}

func TestNoReferencesHoldALinesReturnFromACancelledOlderVersion(t *testing.T) {
	v1, v2 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	line := plan.Line{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}}}, Good: []plan.Release{v2, v1}}
	memory := &fence.Memory{Plan: &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}}}
	// The node left v2 for the rollout of v1 that began at epoch 9, and the agent has not heard the other since its start.
	node := poll.Statement{Served: plan.Release{Version: "v1", Since: 9}, Works: []plan.Version{"v1", "v2"}}
	trial := Trials(memory, line.ID, []poll.Statement{node})[0]
	trial.Partial = true
	due := New().Weigh(0, &trial).Due
	if due.Holds("v2") {
		t.Errorf("the references ask for %+v", due)
	}
}

func TestAVersionThatARollbackChoseIsNotScored(t *testing.T) {
	if trials := behind(plan.Release{Version: "v0", Since: 9, Unwatched: true}); len(trials) != 1 || trials[0].Candidate.Version != "" {
		t.Errorf("got %+v", trials)
	}
}

func TestADoubtHoldsEveryLineUntilThePlanClearsIt(t *testing.T) {
	l := newLine(t)
	l.answer, l.trial.Offered.Cleared = missesEvery(20), true
	l.want(health.ReferencesScoring, "v2")
	l.trial.Offered.Cleared = false
	l.work("n1", inShadow)
	l.want(health.ReferencesDoubt, "v2")
	l.trial.Offered.Wave++
	l.want(health.ReferencesDoubt, "v2")
	l.trial.Offered.Cleared = true
	l.want(health.ReferencesDoubt, "")
}

func TestAnAgentThatMayLackReferencesHoldsTheLineAndSaysWhy(t *testing.T) {
	l := newLine(t)
	l.trial.Set, l.trial.Partial = reference.Set{}, true
	l.want(health.ReferencesScoring, "v2")
	l.now += stallAfter
	if s := l.want(health.ReferencesScoring, "v2"); l.Outgoing(s.Report).Waits != health.ReferencesCopying || s.Report.Rollout != 7 {
		t.Errorf("got %+v", s.Report)
	}
	l.trial.Criteria.MaxRecallDrop = nil
	l.want(health.ReferencesTooFew, "")
}

func TestLostMasterImagesLeaveADoubt(t *testing.T) {
	l := newLine(t)
	l.trial.Set = reference.Set{Lost: 300}
	l.want(health.ReferencesDoubt, "v2")
}

func TestAnImageCountsByTheFilesThatChoseIt(t *testing.T) {
	var none health.ReferenceCounts
	caught := health.ReferenceGroup{Defective: health.Opinions{Both: 1}}
	gained := health.ReferenceGroup{Defective: health.Opinions{OnlyCandidate: 1}}
	for _, tc := range []struct {
		caughtBy, missedBy plan.Version
		want               health.ReferenceCounts
	}{
		{"v1", "", health.ReferenceCounts{Incumbent: caught}},
		{"twin-of-v1", "", health.ReferenceCounts{Incumbent: caught}},
		{"v0", "v1", health.ReferenceCounts{Earlier: gained}},
		{"cancelled", "", health.ReferenceCounts{Earlier: caught}},
		{"cancelled", "v1", none},
		{"cancelled", "twin-of-v1", none},
		{"v2", "v1", none},
		{"twin-of-v2", "", none},
	} {
		l := newLine(t)
		l.trial.Earlier, l.trial.Models = []plan.Version{"v0"}, map[plan.Version]plan.Model{"twin-of-v1": item("v1").Model, "twin-of-v2": item("v2").Model}
		l.trial.Set.References = []reference.Reference{{Key: "0", Defective: true, Origin: reference.Collected, CaughtBy: tc.caughtBy, MissedBy: tc.missedBy}}
		l.weigh()
		l.work("n1", inShadow)
		if got := l.weigh().Report.Counts; !reflect.DeepEqual(got, tc.want) {
			t.Errorf("caught by %s and missed by %q: %+v", tc.caughtBy, tc.missedBy, got)
		}
	}
}

func TestASavedPartThatIsAddedAgainIsNoMasterImage(t *testing.T) {
	caught := health.ReferenceGroup{Defective: health.Opinions{Both: 1}}
	for caughtBy, want := range map[plan.Version]health.ReferenceCounts{
		"": {Imported: caught}, "v0": {Earlier: caught}, "v1": {Incumbent: caught}, "v2": {}, "long-retired": {Earlier: caught},
	} {
		l := newLine(t)
		l.trial.Earlier = []plan.Version{"v0"}
		l.trial.Set.References = []reference.Reference{{Key: "0", Defective: true, Origin: reference.Imported, CaughtBy: caughtBy}}
		l.weigh()
		l.work("n1", inShadow)
		if got := l.weigh().Report.Counts; !reflect.DeepEqual(got, want) {
			t.Errorf("caught by %q: %+v", caughtBy, got)
		}
	}
}

func TestALineThatNeverReachedAVersionDoesNotGoBackToIt(t *testing.T) {
	v1, v2, v3 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	again := plan.Release{Version: "v2", Since: 4}
	line := plan.Line{
		Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}},
		Good: []plan.Release{v3, v2, v1}, Candidate: &plan.Candidate{Release: again, Back: true},
	}
	memory := &fence.Memory{Plan: &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}, Rollouts: []plan.Rollout{{Release: again}}}}
	memory.Plan.Models = map[plan.Version]plan.Model{"v1": {Digest: plan.Digest{1}}, "v2": {Digest: plan.Digest{2}}, "v3": {Digest: plan.Digest{3}}}
	for served, back := range map[plan.Release]bool{v1: false, v2: true, v3: true} {
		trials := Trials(memory, line.ID, []poll.Statement{{Served: served, Works: []plan.Version{"v1", served.Version}}})
		if got := trials[len(trials)-1].Offered; got.Release != again || got.Back != back {
			t.Errorf("a line that runs %s is offered %+v", served.Version, got)
		}
	}
}

func TestASpareThatStartsAloneBringsItsLineNoUnscoredVersion(t *testing.T) {
	v1, v2 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	line := plan.Line{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}, Good: []plan.Release{v2, v1}}
	memory := &fence.Memory{Plan: &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}}}
	spare := poll.Statement{}
	if !Trials(memory, line.ID, []poll.Statement{spare, {Served: v1}})[0].Promoted {
		t.Fatal("the spare would take v2 unscored although its mate is heard")
	}
	knownissue.Expect(t, Trials(memory, line.ID, []poll.Statement{spare})[0].Promoted, "the line has no trial of v2")
}

func TestTheWayBackFromACancelledOlderVersionIsNotHeld(t *testing.T) {
	v1, v2 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	line := plan.Line{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}, Good: []plan.Release{v2, v1}}
	memory := &fence.Memory{Plan: &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}}}
	onCancelled := poll.Statement{Served: plan.Release{Version: "v1", Since: 3}, Works: []plan.Version{"v1", "v2"}}
	if Trials(memory, line.ID, []poll.Statement{onCancelled})[0].Promoted {
		t.Error("the line must score the version that it ran before the rollout")
	}
	onCancelled.PassedOver = []plan.Release{v2}
	if !Trials(memory, line.ID, []poll.Statement{onCancelled})[0].Promoted {
		t.Error("the line would take a version that it had passed over")
	}
}

func TestAPromotedWayBackIsTriedOnALineThatNeverReachedItsVersion(t *testing.T) {
	v1, v3, back := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v3", Since: 6}, plan.Release{Version: "v2", Since: 9, SentBack: true, Before: 4}
	roster := fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}
	for name, c := range map[string]struct {
		node          poll.Statement
		inPlan, tried bool
	}{
		"it has stayed on v1":               {node: poll.Statement{Served: v1}, tried: true},
		"it has yet to come back from v3":   {node: poll.Statement{Served: v3}},
		"it has passed v2 over for v3":      {node: poll.Statement{Served: v3, PassedOver: []plan.Release{back}}, tried: true},
		"the plan says that it has done so": {node: poll.Statement{Served: v3}, inPlan: true, tried: true},
	} {
		listed := back
		listed.PassedOver = c.inPlan
		p := &plan.Plan{
			Lines:  []plan.Line{{Line: roster, Good: []plan.Release{listed, v3, v1}}},
			Models: map[plan.Version]plan.Model{"v1": {Digest: plan.Digest{1}}, "v2": {Digest: plan.Digest{2}}, "v3": {Digest: plan.Digest{3}}},
		}
		trials := Trials(&fence.Memory{Plan: p}, roster.ID, []poll.Statement{c.node})
		if tried := trials[0].Candidate.Version == "v2"; tried != c.tried {
			t.Errorf("where %s, the first trial is of %q", name, trials[0].Candidate.Version)
		}
	}
}

func TestOneNodeDoesNotEndItsLinesTrialOfAMissedVersion(t *testing.T) {
	v1, v2, v3 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	passed := v3
	passed.PassedOver = true
	for name, tc := range map[string]struct {
		newest plan.Release
		nodes  []poll.Statement
		trial  bool
	}{
		"it was scoring when v2 was withdrawn": {v3, []poll.Statement{{Served: v2, Works: []plan.Version{"v1", "v2", "v3"}}}, true},
		"it had nothing else":                  {passed, []poll.Statement{{Served: passed}, {Served: v1}}, true},
		"its own version has failed":           {v3, []poll.Statement{{Served: v3, PassedOver: []plan.Release{v3}}}, true},
		"all have taken it":                    {passed, []poll.Statement{{Served: passed}, {Served: passed}}, false},
	} {
		line := plan.Line{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}, Good: []plan.Release{tc.newest, v1}}
		memory := &fence.Memory{Plan: &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}}}
		if got := Trials(memory, line.ID, tc.nodes)[0].Promoted; got != tc.trial {
			t.Errorf("%s: v3 is on trial: %v", name, got)
		}
	}
}

func TestAMissedVersionIsTriedWhileTheLinesOwnIsRolledOutAgain(t *testing.T) {
	v1, v2, again := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v1", Since: 3}
	line := plan.Line{
		Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}},
		Good: []plan.Release{v2, v1}, Candidate: &plan.Candidate{Release: again, Shadow: true, Back: true},
	}
	memory := &fence.Memory{Plan: &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}, Rollouts: []plan.Rollout{{Release: again}}}}
	for served, want := range map[plan.Release]bool{v1: true, v2: false, again: false} {
		first := Trials(memory, line.ID, []poll.Statement{{Served: served, Works: []plan.Version{"v1", "v2"}}})[0]
		if tried := first.Promoted && first.Candidate.Version == "v2" && first.Incumbent.Version == "v1"; tried != want {
			t.Errorf("a line that serves %+v first tries %q against %q", served, first.Candidate.Version, first.Incumbent.Version)
		}
	}
}

func TestAReturningLinesReferencesWithdrawNoOtherLinesOnlyVersion(t *testing.T) {
	v1, v2 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	p := &plan.Plan{Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{"v1": item("v1").Model, "v2": item("v2").Model}}
	p.Lines = []plan.Line{
		{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}}}, Good: []plan.Release{v2, v1}},
		{Line: fleet.Line{ID: "p01/l02", Nodes: []fleet.Node{{ID: "p01/l02/n1"}}}, Good: []plan.Release{v2}},
	}
	l := newLine(t)
	set := l.trial.Set
	l.trial = Trials(&fence.Memory{Plan: p}, "p01/l01", []poll.Statement{{Served: v1, Loaded: []plan.Version{"v1", "v2"}}})[0]
	l.trial.Set, l.answer = set, missesEvery(2)
	l.weigh()
	l.work("n1", reference.Offer{Serving: "v1", Others: []plan.Version{"v2"}})
	if s := l.weigh(); !slices.Contains(s.Due.Worse, "v2") {
		t.Errorf("got %+v", s)
	}
}

func TestAPromotedWayBackIsTriedOnALineThatGotItsVersionsInAnotherOrder(t *testing.T) {
	// The fleet had v2 before v3. The line had v3 first, and was off for both of its rollouts of v2.
	v3, back := plan.Release{Version: "v3", Since: 6}, plan.Release{Version: "v2", Since: 12, SentBack: true, Before: 8}
	roster := fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}
	p := &plan.Plan{
		Lines:  []plan.Line{{Line: roster, Good: []plan.Release{back, {Version: "v4", Since: 10}, v3}}},
		Models: map[plan.Version]plan.Model{"v2": {Digest: plan.Digest{2}}, "v3": {Digest: plan.Digest{3}}, "v4": {Digest: plan.Digest{4}}},
	}
	trials := Trials(&fence.Memory{Plan: p}, roster.ID, []poll.Statement{{Served: v3, Works: []plan.Version{"v3"}}})
	if !slices.ContainsFunc(trials, func(t Trial) bool { return t.Candidate.Version == "v2" }) {
		t.Error("the line has no trial of v2, which it never had")
	}
}

func TestALineThatLagsOnAVersionHasNothingToScoreWhenThatIsRolledOutAgain(t *testing.T) {
	v1, v2, again := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v1", Since: 3}
	line := plan.Line{
		Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}},
		Good: []plan.Release{v2, v1}, Candidate: &plan.Candidate{Release: again, Back: true},
	}
	p := &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}, Rollouts: []plan.Rollout{{Release: again, Criteria: plan.DefaultCriteria()}}}
	p.Models = map[plan.Version]plan.Model{"v1": item("v1").Model, "v2": item("v2").Model}
	for name, c := range map[string]struct {
		nodes []poll.Statement
		held  bool
	}{
		"v2 does not load there":           {nodes: []poll.Statement{{Served: v1, Works: []plan.Version{"v1"}}}},
		"it serves v1 as the candidate":    {nodes: []poll.Statement{{Served: again, Works: []plan.Version{"v1"}}}},
		"it is on its way back from v2":    {nodes: []poll.Statement{{Served: again, Works: []plan.Version{"v1", "v2"}}}, held: true},
		"one node lags, and one is on v2":  {nodes: []poll.Statement{{Served: v1}, {Served: v2}}, held: true},
		"none of its nodes has been heard": {held: true},
	} {
		l := newLine(t)
		set, trials := l.trial.Set, Trials(&fence.Memory{Plan: p}, line.ID, c.nodes)
		l.trial = trials[len(trials)-1]
		l.trial.Set = set
		if s := l.weigh(); s.Due.Holds("v1") != c.held || (s.Report.Outcome == health.ReferencesScoring) != c.held {
			t.Errorf("where %s: %+v", name, s)
		}
	}
}

func TestALineWhoseLastVersionIsRolledBackVouchesForNoneThatItMissed(t *testing.T) {
	v1, v2 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	held := func(withdrawn []plan.Version, good ...plan.Release) bool {
		line := plan.Line{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}}}, Good: good}
		p := &plan.Plan{Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}, Withdrawn: withdrawn}
		p.Models = map[plan.Version]plan.Model{"v1": item("v1").Model, "v2": item("v2").Model}
		l := newLine(t)
		set := l.trial.Set
		l.trial = Trials(&fence.Memory{Plan: p}, line.ID, []poll.Statement{{Served: v1, Works: []plan.Version{"v1"}}})[0]
		l.trial.Set = set
		return l.weigh().Due.Holds("v2")
	}
	if !held(nil, v2, v1) {
		t.Fatal("the references do not hold v2 while v1 is good")
	}
	knownissue.Expect(t, held([]plan.Version{"v1"}, v2), "no node is told that v2 is unscored")
}
