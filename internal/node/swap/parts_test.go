package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func (s *script) report() health.Node { return s.node.Poll(s.now, 0).Poll.Report }

// judged plays parts that one version judges after another has failed on them, if any has.
func (s *script) judged(parts int, by, failed plan.Version) {
	for range parts {
		if s.track().Judged(s.now, by, failed) {
			s.step()
		}
	}
}

func (s *script) unjudged(parts int, failed plan.Version) {
	for range parts {
		if s.track().Unjudged(s.now, failed) {
			s.step()
		}
	}
}

func TestReportTellsOfPartsWithoutVerdictsOnlyInARun(t *testing.T) {
	s := serving(t, twoSlots)
	seq := s.orders.Seq
	for _, c := range []struct {
		event func()
		want  health.Parts
		news  uint64
	}{
		{func() { s.judged(1, "v1", "") }, health.PartsJudged, 0},
		{func() { s.unjudged(longRun-1, "v1") }, health.PartsJudged, 0},
		{func() { s.unjudged(1, "v1") }, health.PartsUnjudged, 1},
		{func() { s.judged(1, "v1", "") }, health.PartsJudged, 2},
		{func() { s.wait(judgedFor) }, "", 2},
	} {
		c.event()
		s.confirm()
		if got := s.report().Parts; got != c.want || s.orders.Seq != seq+c.news {
			t.Fatalf("the node reports %q after %d new statements, want %q after %d", got, s.orders.Seq-seq, c.want, c.news)
		}
	}
	s.serves("v1") // frames that no version reads are the station's fault
}

func TestVersionThatLeavesEveryPartToItsFallbackIsGivenUp(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	s.judged(longRun-1, "v1", "v2")
	s.serves("v2")
	s.judged(1, "v1", "v2")
	s.serves("v1")
	s.reports(health.LoadFailed)
}

func TestVersionThatFailsOnSomePartsIsReportedUntilItStops(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	for range 2 * longRun {
		s.judged(1, "v1", "v2")
		s.judged(partsPerPardon, "v2", "")
	}
	if failing := s.report().Failing; failing != "" {
		t.Fatalf("%s is failing after rare failures", failing)
	}
	for range 2 * longRun {
		s.judged(1, "v1", "v2")
		s.judged(1, "v2", "")
	}
	s.serves("v2")
	if s.report().Failing != "v2" {
		t.Fatal("v2 is not reported")
	}
	s.judged(2*longRun*partsPerPardon, "v2", "")
	if s.report().Failing != "" {
		t.Fatal("v2 is still reported")
	}
}

func TestOnlyAGoodVersionThatIsNoNewerMayStampBesideTheServingOne(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	if got := s.track().EpochFor("v1"); got != s.orders.Duties[""].Epoch {
		t.Errorf("v1 may stamp under epoch %d", got)
	}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Good, line.Candidate, p.Withdrawn = []plan.Release{line.Candidate.Release}, nil, []plan.Version{"v1"}
	})
	s.confirm()
	s.try("v3")
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Candidate = nil })
	s.confirm()
	s.serves("v2")
	for _, v := range []plan.Version{"v1", "v3"} {
		if s.track().EpochFor(v) != 0 {
			t.Errorf("%s may stamp", v)
		}
	}
}

func TestVersionLostToAFrameLoadsAgainAtOnce(t *testing.T) {
	s := serving(t, twoSlots)
	s.track().Lost("v1")
	s.step()
	s.loads("v1")
	s.serves("v1")
}

// promotedOnOneSlot returns a one-slot node that has swapped to the good version v2, which has seen no part.
func promotedOnOneSlot(t *testing.T, judgedByV1 int) *script {
	s := serving(t, oneSlot)
	s.judged(judgedByV1, "v1", "")
	s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Good = append([]plan.Release{{Version: "v2", Since: p.Epoch}}, line.Good...)
	})
	s.confirm()
	s.loads("v2")
	s.confirm()
	s.serves("v2")
	return s
}

func TestRestartedOneSlotNodeLeavesAVersionThatHasNeverReadAFrame(t *testing.T) {
	for _, judgedByV1 := range []int{0, 1} {
		s := promotedOnOneSlot(t, judgedByV1)
		s.boot()
		s.loads("v2")
		s.unjudged(longRun, "v2")
		s.loads("v1")
		s.serves("v1")
	}
}

func TestRestartedOneSlotNodeKeepsAVersionThatHasReadFrames(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	s.judged(1, "v2", "")
	s.boot()
	s.loads("v2")
	s.unjudged(2*longRun, "v2")
	s.serves("v2")
}

func TestAFrameIsTheStationsFaultOnlyIfNoMateMayHaveAnOlderVersion(t *testing.T) {
	if serving(t, oneSlot).track().LineMateMayRead() {
		t.Error("the line has only one version")
	}
	s := promotedOnOneSlot(t, 1)
	s.judged(1, "v2", "")
	if !s.track().LineMateMayRead() {
		t.Error("the mate has two slots")
	}
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: self, OneSlot: true}, {ID: mate, OneSlot: true}}
	})
	s.confirm()
	if s.track().LineMateMayRead() {
		t.Error("the mate has one slot")
	}
	s.unjudged(longRun, "v2")
	if !s.track().LineMateMayRead() {
		t.Error("the mate may have gone back")
	}
}

func TestPartsThatWereSentOnInASwapAreNotReported(t *testing.T) {
	s := serving(t, oneSlot)
	s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	s.rollOut("v2")
	s.unjudged(2*longRun, "")
	if got := s.report().Parts; got != "" {
		t.Errorf("while it is out, the node reports %q", got)
	}
	s.loads("v2")
	s.confirm()
	s.track().Lost("v2")
	s.step()
	s.unjudged(2*longRun, "")
	s.loads("v1")
	if got := s.report().Parts; got != "" {
		t.Errorf("once it is back, the node reports %q", got)
	}
}

func TestANodeLagsWhileAMateMayServeANewerVersion(t *testing.T) {
	s := serving(t, twoSlots)
	lags := func(when string, want bool) {
		t.Helper()
		if s.confirm(); s.track().Lags() != want {
			t.Errorf("%s, Lags is %v", when, !want)
		}
	}
	lags("at rest", false)
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v2", Since: p.Epoch}, Shadow: true}
	})
	lags("in shadow", false)
	s.rollOut("v2")
	lags("while it loads the candidate", true)
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Good, line.Candidate = []plan.Release{line.Candidate.Release, line.Good[0]}, nil
	})
	lags("while it loads the good version", true)
	s.loads("v2")
	lags("once it serves that", false)
}

func TestDamagedFramesDoNotCountAgainstAnUntriedVersion(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	for range 2 * longRun {
		s.track().Undecoded(s.now, "v2")
		s.unjudged(1, "")
	}
	if s.serves("v2"); !s.track().FailedUntried() {
		t.Error("a mate may rely on a version that has read no frame")
	}
	if s.judged(1, "v2", ""); s.track().FailedUntried() {
		t.Error("no mate may rely on it after its first verdict")
	}
}

func TestAnUntriedVersionThatDecodesNothingIsGivenUp(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	for range 2 * longRun {
		s.track().Undecoded(s.now, "v2")
	}
	s.wait(undecodedFor)
	s.serves("v2")
	s.track().Undecoded(s.now, "v2")
	s.step()
	s.loading("v1")
}

func TestAStandbyThatGetsOnlyBrokenFramesKeepsAVersionThatItsMateJudgesWith(t *testing.T) {
	busy, standby := promotedOnOneSlot(t, 1), promotedOnOneSlot(t, 1)
	busy.hear(poll.Answer{LineMates: map[fleet.NodeID]string{mate: "standby"}}, nil)
	if busy.judged(1, "v2", ""); len(busy.track().LineMatesToTry()) > 0 {
		t.Fatal("the node sends copies although it has sent no frame on")
	}
	// The station asks the busy node first, so the standby gets from it only the frames that neither can read.
	for range 2 * longRun {
		for _, s := range []*script{busy, standby} {
			s.track().SentOn()
			s.unjudged(1, "")
			s.track().Undecoded(s.now, "v2")
			s.wait(undecodedFor / longRun)
			s.confirm()
		}
		if busy.judged(1, "v2", ""); slices.Contains(busy.track().LineMatesToTry(), "standby") {
			standby.judged(1, "v2", "")
		}
		standby.serves("v2")
	}
	busy.track().SentOn()
	if busy.judged(1, "v2", ""); len(busy.track().LineMatesToTry()) > 0 {
		t.Error("the node sends copies without a pause")
	}
}

func TestAStandbyThatCannotLoadAVersionDoesNotKeepItsMateFromIt(t *testing.T) {
	s := serving(t, oneSlot)
	s.judged(1, "v1", "")
	s.lineMate = &poll.LineMate{ID: mate, Serving: true, Version: "v1", Untried: true, Works: []plan.Version{"v1"}, Failed: []plan.Version{"v2"}}
	s.rollOut("v2")
	s.serves("v1")
	if s.judged(1, "v1", ""); len(s.track().LineMatesToTry()) != 1 {
		t.Fatal("the node sends no part to the standby that it waits for")
	}
	s.lineMate.Untried = false
	s.wait(askLater)
	s.loading("v2")
}

func TestAReportNamesAFailedVersionWhateverTheNodeWaitsFor(t *testing.T) {
	s := serving(t, twoSlots)
	s.promoteUnseen("v2")
	s.confirm()
	s.node.Loaded(s.now, s.orders.Load.ID, Failed)
	s.step()
	check := func(cause health.Cause) {
		t.Helper()
		if s.reports(cause); s.report().FailedOn != "v2" {
			t.Errorf("as %s, the node reports a failure of %q", cause, s.report().FailedOn)
		}
	}
	check(health.LoadFailed)
	s.commit(func(*plan.Plan, *plan.Line) {})
	uncopied := s.confirmation()
	uncopied.Copied = 0
	s.hear(uncopied, s.plan)
	check(health.NoCopy)
	s.wait(2 * time.Minute)
	s.confirm()
	check(health.Loading)
	if s.loads("v2"); s.report().FailedOn != "" {
		t.Error("the failure outlasts a load")
	}
}

func TestAOneSlotNodeDoesNotServeAnOlderCandidateThatWasCancelledAsItLoaded(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	s.rollOut("v1")
	s.loads("v1")
	s.serves("")
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Candidate = nil })
	s.confirm()
	s.serves("")
	s.loads("v2")
	s.serves("v2")
}

func TestNoMateStopsOnTheWordOfANodeThatReadsNoFrame(t *testing.T) {
	other := serving(t, twoSlots)
	other.wait(handover)
	other.unjudged(2*longRun, "")
	answer := other.node.Asked(other.now, poll.LineMate{ID: mate, Serving: true, Leaving: true, Quitting: true})
	answer.ID = mate
	for _, reads := range []bool{true, false} {
		s := serving(t, twoSlots)
		if s.judged(1, "v1", ""); !reads {
			s.unjudged(2*longRun, "")
		}
		s.lineMate = &answer
		s.node.Quit(s.now)
		if s.step(); s.orders.Quit == reads {
			t.Errorf("whether it reads the frames: %t; whether it stops: %t", reads, s.orders.Quit)
		}
	}
}

func TestAFallbackMarksItsVerdictsWhileTheGoodVersionRestsForFailingOnParts(t *testing.T) {
	s := onV2(t)
	s.judged(longRun, "v1", "v2")
	s.marks("v1", true)
	s.boot()
	s.loads("v1")
	s.marks("v1", true)
	if !slices.Contains(s.report().Impairments, health.StandIn) {
		t.Error("the node does not report its marks")
	}
	s.wait(time.Minute)
	s.loads("v2")
	s.marks("v2", false)
	s.judged(1, "v2", "")
	s.crashForGood("v2")
	s.marks("v1", false)
}

func TestAFallbackMarksNothingOnceTheVersionThatFailedOnPartsIsRolledBack(t *testing.T) {
	s := onV2(t)
	s.judged(longRun, "v1", "v2")
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v2"}, line.Good[1:] })
	s.confirm()
	s.marks("v1", false)
}

func TestARunOfPartsForNoNameShowsUntilAnyNameIsJudged(t *testing.T) {
	s := servingNames(t, 2, 2)
	s.node.Track("m000").Judged(s.now, "m000-2", "")
	for range 40 {
		if s.node.Nameless(s.now) {
			s.step()
		}
	}
	if got := s.node.Standing("m000").Parts; got != health.PartsUnjudged {
		t.Errorf("the node reports its parts as %q", got)
	}
	s.node.Track("m001").Judged(s.now, "m001-2", "")
	if s.step(); s.node.Standing("m000").Parts == health.PartsUnjudged {
		t.Error("the former product still shows as stalled")
	}
}
