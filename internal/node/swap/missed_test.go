package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
)

// miss makes the version the line's newest good one, in a plant that has missed its promotion.
func (s *script) miss(v plan.Version) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Good = slices.Concat([]plan.Release{{Version: v, Since: p.Epoch, Missed: true}}, line.Good)
	})
}

func TestANodeTakesAMissedVersionOnlyOnceItsPlanSaysSo(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		s := serving(t, slots)
		s.lacks = []plan.Version{"v2"}
		s.miss("v2")
		s.confirm()
		if s.reports(health.Downloading); s.orders.Fetch.Version != "v2" {
			t.Errorf("it downloads %q", s.orders.Fetch.Version)
		}
		s.lacks = nil
		s.rollOut("v3")
		s.wait(time.Minute)
		s.confirm()
		s.serves("v1")
		s.loading("")
		s.reports(health.WaitingForWindow)

		s.commit(func(_ *plan.Plan, line *plan.Line) { line.Good[0].Missed = false })
		s.confirm()
		if about := s.report().About; about != "v2" || s.report().Cause == health.WaitingForWindow {
			t.Errorf("in its window the node reports %+v", s.report())
		}
	}
}

func TestAMissedVersionHoldsUpNoVersionThatARollbackHasNamed(t *testing.T) {
	s := onV2(t)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v2"}, []plan.Release{{Version: "fix", Since: p.Epoch, Unwatched: true}, line.Good[1]}
	})
	s.miss("v3")
	s.confirm()
	s.serves("v1")
	s.loads("fix")
	s.confirm()
	s.serves("fix")
}

func TestANodeFallsBackToAMissedVersionForWantOfAnother(t *testing.T) {
	s := serving(t, twoSlots)
	s.miss("v2")
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v1"}, line.Good[:1] })
	s.confirm()
	s.loads("v2")
	s.serves("v2")
}

func TestANodeLeavesAWithdrawnFallbackForAMissedVersionIfItsOwnHasFailed(t *testing.T) {
	s := onV2(t)
	s.crash("v2")
	s.serves("v1")
	s.miss("v3")
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v1"}, line.Good[:2] })
	s.confirm()
	s.loads("v3")
	s.serves("v3")
}

func TestANodeThatWasOffLeavesAWithdrawnFallbackForTheVersionThatItsPlantWaitsOn(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v2", Since: p.Epoch}}
	})
	s.miss("v3")
	s.confirm()
	loads := s.orders.Load.Version
	if loads != "v2" && loads != "v3" {
		t.Fatalf("it loads %q", loads)
	}
	knownissue.Expect(t, loads == "v2", "it loads %s, whose promotion its plant has missed", loads)
}

func TestANodeOnAnEmptyDiskJoinsMatesThatWaitForAMissedVersion(t *testing.T) {
	s := serving(t, twoSlots)
	s.miss("v2")
	s.node = New(s.now, self, 2, 2, Memory{})
	s.confirm()
	s.loads("v1")
	s.confirm()
	s.serves("v1")
}

func TestANodeStillReportsAFailureOnceItsPlantHasMissedThatVersion(t *testing.T) {
	s := serving(t, twoSlots)
	s.rollOut("v2")
	s.confirm()
	s.failsToLoad("v2")
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		promoted := line.Candidate.Release
		promoted.Missed = true
		line.Candidate, line.Good = nil, slices.Concat([]plan.Release{promoted}, line.Good)
	})
	s.confirm()
	if r := s.report(); r.State != health.Pending || r.Cause != health.LoadFailed || r.About != "v2" {
		t.Errorf("the node reports %+v", r)
	}
}

func TestANodeShowsThatItRefusesAMissedVersion(t *testing.T) {
	for _, slots := range []bool{twoSlots, oneSlot} {
		s := serving(t, slots)
		s.lacks = []plan.Version{"v2"}
		s.miss("v2")
		s.confirmWith(poll.Scoring{Worse: []plan.Version{"v2"}})
		if r := s.report(); r.State != health.Refused || r.Cause != health.WorseOnReferences || r.About != "v2" {
			t.Errorf("it reports %+v", r)
		}
		// The references are removed.
		s.confirm()
		s.reports(health.Downloading)
	}
}
