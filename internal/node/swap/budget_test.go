package swap

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// servingNames returns a node alone on a line that lists so many names, each with two releases, and uses the first few.
func servingNames(t testing.TB, listed, used int) *script {
	line := plan.Line{Line: fleet.Line{ID: self.Line(), Nodes: []fleet.Node{{ID: self, Slots: used}}}}
	p := &plan.Plan{Epoch: 2, Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{}}
	for i := range listed {
		track := plan.Track{Model: fleet.ModelName(fmt.Sprintf("m%03d", i))}
		for _, since := range []plan.Epoch{2, 1} {
			v := plan.Version(fmt.Sprint(track.Model, "-", since))
			track.Good = append(track.Good, plan.Release{Version: v, Since: since})
			p.Models[v] = plan.Model{Digest: modelOf(v).Digest, Name: track.Model}
		}
		line.Models, line.Tracks = append(line.Models, track.Model), append(line.Tracks, track)
	}
	p.Lines = []plan.Line{line}
	s := &script{TB: t, plan: p, lineMate: &poll.LineMate{}}
	s.boot()
	for i := range used {
		track := line.Tracks[i*listed/used]
		s.node.Arrived(s.now, track.Model)
		s.step()
		s.loads(track.Good[0].Version)
	}
	return s
}

func TestAStepLooksAtNoParkedName(t *testing.T) {
	looks := func(listed int) (count int) {
		s := servingNames(t, listed, 8)
		s.node.Step(s.now, func(plan.Digest) bool { count++; return true })
		if said := s.node.Poll(s.now, 0).Poll; len(said.Report.Tracks) != 8 || len(said.Report.OnDisk) != 16 || len(s.node.LineMate().Tracks) != 8 {
			t.Errorf("with %d names listed, the node says %+v", listed, said)
		}
		return count
	}
	if few, many := looks(9), looks(100); few != many {
		t.Errorf("a Step looks for %d models with one name parked, and for %d with 92", few, many)
	}
}

func BenchmarkStepWithNames(b *testing.B) {
	for _, c := range []struct{ listed, used int }{{3, 1}, {100, 1}, {9, 8}, {100, 8}} {
		b.Run(fmt.Sprint(c.used, "of", c.listed), func(b *testing.B) {
			s := servingNames(b, c.listed, c.used)
			for b.Loop() {
				s.step()
			}
		})
	}
}

func TestARetiredNodeKeepsItsSlotsUntilItsTurn(t *testing.T) {
	s := servingNames(t, 4, 3)
	p := *s.plan
	p.Epoch, p.Lines = p.Epoch+1, slices.Clone(p.Lines)
	p.Lines[0].Nodes, s.plan = []fleet.Node{{ID: mate}}, &p
	s.confirm()
	if len(s.orders.Duties) != 3 || s.node.listed() {
		t.Errorf("while its mate is down, the node has the duties %+v", s.orders.Duties)
	}
}

func TestAFailedVersionsRestGoesOnWhileItsNameIsParked(t *testing.T) {
	s := servingNames(t, 3, 2)
	runs := func(d time.Duration, models ...fleet.ModelName) {
		for range d / time.Second {
			for _, model := range models {
				s.node.Arrived(s.now, model)
			}
			s.wait(time.Second)
			if v := s.orders.Load.Version; v != "" {
				s.loads(v)
			}
		}
	}
	s.node.Track("m000").fail(s.now, "m000-2")
	runs(20*time.Second, "m000", "m001")
	runs(2*time.Minute, "m001", "m002")
	runs(10*time.Second, "m000", "m001")
	if s.node.Track("m000").resting("m000-2") {
		t.Error("its rest of a minute has begun anew")
	}
}

func TestADownloadThatStallsGivesWayToAnotherNames(t *testing.T) {
	for _, trouble := range []health.Cause{health.DiskFull, health.SourceFailing} {
		s := servingNames(t, 2, 2)
		s.lacks = []plan.Version{"m000-1", "m001-1"}
		s.hear(poll.Answer{OnDisk: s.lacks}, nil)
		fetches := func(want plan.Version) {
			t.Helper()
			if got := s.orders.Fetch.Version; got != want {
				t.Fatalf("with %s, the node fetches %q, want %s", trouble, got, want)
			}
		}
		fetches("m000-1")
		s.node.Fetching(health.Fetch{Version: "m000-1", Trouble: trouble})
		s.step()
		s.wait(20 * time.Second)
		fetches("m001-1")
		s.lacks = s.lacks[:1]
		s.step()
		fetches("m000-1")
	}
}
