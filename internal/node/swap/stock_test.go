package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// fill has the node find that a version does not fit on its disk.
func (s *script) fill(v plan.Version) {
	s.Helper()
	if s.orders.Fetch.Version != v {
		s.Fatalf("the node fetches %q, want %q", s.orders.Fetch.Version, v)
	}
	s.node.Fetching(health.Fetch{Version: v, Trouble: health.DiskFull})
	s.step()
}

func (s *script) keeps(v plan.Version) bool { return slices.Contains(s.orders.Keep, modelOf(v)) }

// onV2 returns a two-slot node that serves v2, which has been promoted.
func onV2(t *testing.T) *script {
	s := serving(t, twoSlots)
	s.try("v2")
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Good, line.Candidate = []plan.Release{line.Candidate.Release, line.Good[0]}, nil
	})
	s.confirm()
	return s
}

func TestFullDiskRefusesTheCandidateAndKeepsTheFallback(t *testing.T) {
	s := onV2(t)
	s.lacks = []plan.Version{"v3"}
	s.rollOut("v3")
	s.fill("v3")
	s.serves("v2")
	if report := s.node.Poll(s.now, 0).Poll.Report; report.State != health.Refused || !s.keeps("v1") || !s.keeps("v2") {
		t.Fatalf("the node is %s, and keeps %v", report.State, s.orders.Keep)
	}
}

func TestNodeWithNoRoomForItsFallbackStopsToMakeRoom(t *testing.T) {
	s := serving(t, twoSlots)
	s.lacks = []plan.Version{"v0"}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: 1}}
	})
	s.lineMate.Serving = false
	s.confirm()
	s.fill("v0")
	s.wait(refuseAfter)
	s.serves("v1")
	s.reports(health.LineMinimum)

	s.lineMate.Serving = true
	s.wait(askLater)
	s.serves("")
	s.confirm()
	if s.keeps("v1") {
		t.Fatal("the withdrawn version still takes the room")
	}
	s.lacks = nil
	s.step()
	s.loads("v0")
	s.serves("v0")
}

func TestNodeWhoseDiskHangsLeavesAWithdrawnVersion(t *testing.T) {
	s := serving(t, twoSlots)
	s.lineMate.Version = "v1"
	s.lacks, s.frozen = []plan.Version{"v0"}, true
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = []plan.Version{"v1"}, []plan.Release{{Version: "v0", Since: 1}}
	})
	s.confirm()
	s.serves("v1")
	s.wait(diskPatience)
	s.serves("")
	s.reports(health.DiskFull)
	if s.node.LineMate().Leaving {
		t.Error("it holds up its mates' swaps")
	}
}

func TestAFallbackThatCrashedOnceIsKeptAndLoadedAgain(t *testing.T) {
	s := onV2(t)
	s.track().Crashed(s.now, "v1")
	s.step()
	if !s.keeps("v1") {
		t.Fatal("the node deletes its only fallback")
	}
	s.wait(time.Minute)
	s.loading("v1")
}

func TestANewOrderOfTheRosterEndsTheOldFeeders(t *testing.T) {
	s := serving(t, twoSlots)
	s.lacks = []plan.Version{"v2"}
	s.rollOut("v2")
	old := s.confirmation()
	old.Feeders = map[plan.Version][]string{"v2": {"the mate"}}
	s.hear(old, nil)
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Nodes = []fleet.Node{line.Nodes[1], line.Nodes[0]} })
	s.confirm()
	s.hear(old, nil) // from an agent that is behind
	if feeders := s.node.Feeders("v2"); len(feeders) > 0 {
		t.Errorf("the node still waits for %v", feeders)
	}
}

func TestANodeKeepsTheVersionThatItCameFromThroughItsRest(t *testing.T) {
	crashed := func(promoted bool) *script {
		s := onV2(t)
		s.try("v3")
		if promoted {
			s.commit(func(_ *plan.Plan, line *plan.Line) {
				line.Good, line.Candidate = slices.Insert(slices.Clone(line.Good), 0, line.Candidate.Release), nil
			})
			s.confirm()
		}
		s.crashForGood("v2")
		s.wait(preloadDelay)
		s.loads("v1")
		if d := s.orders.Duties[""]; !slices.Contains(s.orders.Keep, modelOf("v2")) || promoted && d.Second != "" || d.Fallback != "v1" {
			t.Errorf("promoted %v: while v2 rests, the node keeps %d models, with the duty %+v", promoted, len(s.orders.Keep), d)
		}
		return s
	}
	for _, promoted := range []bool{false, true} {
		s := crashed(promoted)
		s.wait(time.Minute)
		s.loads("v2")
		if d := s.orders.Duties[""]; d.Version != "v3" || d.Second != "v2" {
			t.Errorf("promoted %v: after the rest it has the duty %+v", promoted, d)
		}

		s = crashed(promoted)
		s.commit(func(p *plan.Plan, line *plan.Line) {
			p.Withdrawn, line.Good, line.Candidate = []plan.Version{"v3"}, line.Good[len(line.Good)-2:], nil
		})
		s.hearCutOff()
		s.serves("v1")
		s.wait(s.plan.Settings.HealthMaxAge)
		s.loads("v2")
		s.serves("v2")
	}
}

// Only the counts against the baseline decide, so a node goes back to that as soon as it has rested.
func TestANodeOnAStandInTriesItsBaselineAgainDuringARollout(t *testing.T) {
	for _, shadow := range []bool{false, true} {
		s := onV2(t)
		s.crashForGood("v2")
		s.offerV3(shadow)
		s.loads("v3")
		s.confirm()
		if d := s.orders.Duties[""]; d.Version != "v1" && d.Second != "v1" || !s.keeps("v2") {
			t.Errorf("while v2 rests, the node has the orders %+v", s.orders)
		}
		s.wait(time.Minute)
		if s.loads("v2"); shadow {
			s.loads("v3")
		}
		if d := s.orders.Duties[""]; d.Newer != "v3" || d.Version != "v2" && d.Second != "v2" {
			t.Errorf("after the rest it has the duty %+v", d)
		}
	}
}

func (s *script) offerV3(shadow bool) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: "v3", Since: p.Epoch}, Wave: 1, Shadow: shadow}
	})
	s.confirm()
}

func TestAShadowKeepsTheVersionThatReadsTheLinesFrames(t *testing.T) {
	for name, part := range map[string]func(*script){
		"a fifth fail": func(s *script) {
			s.track().Judged(s.now, "v1", "v2")
			for range 4 {
				s.track().Judged(s.now, "v2", "")
			}
		},
		"all are doubtful": func(s *script) {
			s.track().RefusedDoubtfulFrame("v2")
			s.track().Judged(s.now, "v1", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := onV2(t)
			for range 100 {
				part(s)
			}
			s.step()
			s.serves("v2")
			s.offerV3(true)
			s.loads("v3")
			s.confirm()
			s.wait(time.Minute)
			s.confirm()
			s.loading("")
			s.serves("v1")
		})
	}
}

func TestANodeOnANewDiskReturnsToAFallbackThatHasRested(t *testing.T) {
	crashed := func() *script {
		s := serving(t, twoSlots)
		s.promoteUnseen("v2")
		s.promoteUnseen("v3")
		s.node = New(s.now, self, 2, 2, Memory{})
		s.confirm()
		s.loads("v3")
		s.confirm()
		s.wait(preloadDelay)
		s.loads("v2")
		s.crashForGood("v2")
		s.loads("v1")
		return s
	}
	s := crashed()
	s.wait(time.Minute)
	if s.loads("v2"); s.orders.Duties[""].Fallback != "v2" {
		t.Errorf("it keeps %s as its fallback", s.orders.Duties[""].Fallback)
	}

	s = crashed()
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v3"}, line.Good[1:] })
	s.hearCutOff()
	s.serves("v1")
	s.wait(s.plan.Settings.HealthMaxAge)
	s.loads("v2")
	s.serves("v2")
}

func TestAStandInGivesTheSecondOpinionIfTheLostVersionWillHaveNoTry(t *testing.T) {
	s := onV2(t)
	s.crashForGood("v2")
	s.track().versions.setRecord("v2", Strike{Release: s.track().newestPlace("v2"), Count: failure}) // as after two boots that were cut short
	s.step()
	s.offerV3(false)
	s.loads("v3")
	s.confirm()
	if s.serves("v3"); s.orders.Duties[""].Second != "v1" {
		t.Errorf("the second opinion is that of %q", s.orders.Duties[""].Second)
	}
	s.wait(2 * time.Minute)
	s.loading("") // it may be the line's last node
}

func TestANodeChangesItsFeedersOnlyForATreeWithMoreLaggards(t *testing.T) {
	s := serving(t, twoSlots)
	s.lacks = []plan.Version{"v2"}
	s.rollOut("v2")
	for _, step := range []struct {
		heard    []string
		laggards int
		want     []string
	}{
		{[]string{"slow"}, 0, []string{"slow"}},
		{[]string{"another"}, 0, []string{"slow"}},
		{nil, 1, nil},
		{[]string{"slow"}, 0, nil}, // from the agent that has yet to hear of it
	} {
		a := s.confirmation()
		a.Feeders, a.Laggards = map[plan.Version][]string{"v2": step.heard}, map[plan.Version]int{"v2": step.laggards}
		if s.hear(a, nil); !slices.Equal(s.node.Feeders("v2"), step.want) {
			t.Fatalf("after %+v the feeders are %v", step, s.node.Feeders("v2"))
		}
	}
}
