package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func (s *script) crash(v plan.Version) {
	s.node.Crashed(s.now, v)
	s.step()
}

func (s *script) failsToLoad(v plan.Version) {
	s.Helper()
	s.loading(v)
	s.node.Loaded(s.now, s.orders.Load.ID, Failed)
	s.step()
}

// compares checks the two versions whose opinions go to the gate.
func (s *script) compares(verdict, second plan.Version) {
	s.Helper()
	if d := s.orders.Duty; d.Version != verdict || d.Second != second {
		s.Fatalf("the node has the duty %+v, want %q and %q", d, verdict, second)
	}
}

// crashedTwice returns a node on which v1 stands in for v2.
func crashedTwice(t *testing.T) *script {
	s := onV2(t)
	s.crash("v2")
	s.wait(time.Minute)
	s.confirm()
	s.loads("v2")
	s.serves("v2")
	s.crash("v2")
	s.serves("v1")
	return s
}

func TestAStandInIsNotTheIncumbentAfterASecondCrashEither(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, shadow := range []bool{false, true} {
			s := crashedTwice(t)
			if restarts {
				s.boot()
				s.loads("v1")
			}
			s.offerV3(shadow)
			s.loading("")
			s.compares("v1", "")
			s.reports(health.NoIncumbent)

			s.wait(time.Minute)
			s.confirm()
			s.loads("v2")
			s.loads("v3")
			if s.confirm(); shadow {
				s.compares("v2", "v3")
			} else {
				s.compares("v3", "v2")
			}
			s.reports("")
		}
	}
}

func TestACandidateIsComparedWithWhatANodeRunsOnceTheGoodVersionHasFailedItsTry(t *testing.T) {
	for name, fail := range map[string]func(*script){
		"it does not load": func(s *script) { s.failsToLoad("v2") },
		"it keeps crashing soon after its load": func(s *script) {
			s.loads("v2")
			s.crash("v2")
			s.loads("v1")
			s.reports(health.NoIncumbent)
			s.wait(time.Minute)
			s.confirm()
			s.loads("v2")
			s.crash("v2")
			s.loads("v1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := onV2(t)
			s.crash("v2")
			s.offerV3(true)
			s.reports(health.NoIncumbent)
			s.wait(time.Minute)
			s.confirm()
			fail(s)
			s.loads("v3")
			s.compares("v1", "v3")
			s.reports("")
		})
	}
}

func TestANodeThatServesTheCandidateDoesWithoutASecondOpinionOnlyForTwoRests(t *testing.T) {
	for _, scores := range []bool{false, true} {
		s := onV2(t)
		s.try("v3")
		for i := range 3 {
			s.wait(2 * time.Minute)
			s.confirm()
			if i > 0 {
				s.loads("v2")
			}
			s.compares("v3", "v2")
			if s.wait(time.Minute); scores {
				s.crash("v2")
			} else {
				s.node.CrashedUnused(s.now, "v2")
				s.step()
			}
			if s.loads("v1"); scores || i < 2 {
				s.compares("v3", "")
			} else {
				s.compares("v3", "v1")
			}
		}
	}
}

func TestAShadowBringsANodeNoVersionThatItsPlantHasMissed(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v2", Since: p.Epoch}, Wave: 1, Shadow: true}
	})
	s.confirm()
	s.loads("v2")
	s.crash("v2")
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		missed := line.Candidate.Release
		missed.Missed = true
		line.Good = []plan.Release{missed, line.Good[0]}
	})
	s.offerV3(true)
	s.wait(time.Minute)
	s.confirm()
	s.serves("v1")
	if s.orders.Load.Version == "v2" {
		t.Error("it loads v2")
	}
}

func TestAVersionThatCannotReadTheFramesHoldsUpNoShadowAfterARestartEither(t *testing.T) {
	s := onV2(t)
	for range longRun {
		s.node.Judged(s.now, "v1", "v2")
	}
	s.step()
	s.boot()
	s.loads("v1")
	s.offerV3(true)
	s.loads("v3")
	s.compares("v1", "v3")
}

func TestAVersionThatReadsTheFramesAgainIsTheIncumbentAgain(t *testing.T) {
	s := onV2(t)
	for range longRun {
		s.node.Judged(s.now, "v1", "v2")
	}
	s.step()
	s.wait(time.Minute)
	s.confirm()
	s.loads("v2")
	s.crash("v2")
	s.offerV3(true)
	s.reports(health.NoIncumbent)
}

func TestAStandInDoesNotSpeakForTheOldHalfOfASplitLine(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v3", Since: p.Epoch}, Wave: 1}
		line.Candidate.Kept = append(line.Candidate.Kept, self)
	})
	s.confirm()
	if d := s.orders.Duty; d.Version != "v2" || d.Rollout == 0 {
		t.Fatalf("the node has the duty %+v", d)
	}
	s.crash("v2")
	s.loads("v1")
	if d := s.orders.Duty; d.Version != "v1" || d.Rollout != 0 {
		t.Errorf("after the crash it has the duty %+v", d)
	}
	s.reports(health.NoIncumbent)
}

func TestAnIncumbentThatWasSuspendedGetsItsSlotBack(t *testing.T) {
	s := onV2(t)
	s.try("v3")
	order := plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v2"}, Epoch: s.plan.Epoch})
	s.hear(poll.Answer{View: poll.View{Epoch: s.plan.Epoch}, Orders: plan.Orders{order}}, nil)
	s.wait(spareDelay)
	s.loads("v1")
	s.node.memory.Orders = nil // as when HQ refuses the order
	s.step()
	s.compares("v3", "")
	s.loads("v2")
	s.compares("v3", "v2")
}

func TestAMissingIncumbentHoldsUpNoWayOut(t *testing.T) {
	for name, way := range map[string]struct {
		change          func(*plan.Plan, *plan.Line)
		verdict, second plan.Version
	}{
		"the incumbent is rolled back": {func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good = []plan.Version{"v2"}, line.Good[1:]
		}, "v3", "v1"},
		"the candidate is rolled back": {func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Candidate = []plan.Version{"v3"}, nil }, "v1", ""},
		"the rollout is cancelled":     {func(_ *plan.Plan, line *plan.Line) { line.Candidate = nil }, "v1", ""},
		"it is promoted by a waiver": {func(_ *plan.Plan, line *plan.Line) {
			line.Good, line.Candidate = slices.Insert(slices.Clone(line.Good), 0, line.Candidate.Release), nil
		}, "v3", ""},
		"max_recall_drop is off": {func(_ *plan.Plan, line *plan.Line) {
			c := *line.Candidate
			c.Unwatched, line.Candidate = true, &c
		}, "v3", "v1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := onV2(t)
			s.try("v3")
			s.crash("v2")
			s.wait(spareDelay)
			s.loads("v1")
			s.reports(health.NoIncumbent)
			s.commit(way.change)
			s.confirm()
			s.compares(way.verdict, way.second)
			if s.report().Cause == health.NoIncumbent {
				t.Error("the node still waits for its incumbent")
			}
		})
	}
}
