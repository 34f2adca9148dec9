package rollout

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestParkedLinesLeaveNoWaveWithoutEvidence(t *testing.T) {
	cells := strings.ReplaceAll(grid(3, 5), "nodes: 5", "nodes: 2, slots: 4, models: [inspect, shaft]")
	first := commit(t, founded(t, grid(3, 5)), Publish{Version: "s1", Model: plan.Model{Name: "shaft", Digest: plan.Digest{9, 9}}})
	first = commit(t, first, ApplyFleet{File: fleetFile(t, cells), Initials: []plan.Version{"s1"}, Retire: everything})
	parked := 0
	rapid.Check(t, func(t *rapid.T) {
		begin := start(t, "version: v2\n"+rapid.SampledFrom([]string{"", `waves: [{on: p1/l1, shadow: true}, {on: p1}, {on: "*", require: [p2, p3/l1]}]`}).Draw(t, "waves"))
		begin.Spec.Running = map[fleet.LineID]bool{}
		for line := range first.Fleet.Lines(fleet.Everything) {
			begin.Spec.Running[line.ID] = true
		}
		for s := commit(t, first, begin); s.Rollouts["v2"].Phase.Active(); {
			r := s.Rollouts["v2"]
			var c Command = judgement(s, "v2", gate.Advance)
			if required := s.Targets["v2"].RequiredLines(r.Wave()); len(required) > 0 && rapid.IntRange(0, 7).Draw(t, "parks") > 0 {
				c = ParkLine{r.Release, r.Wave(), rapid.SampledFrom(required).Draw(t, "line")}
			}
			next, _, err := s.Enact(request(c))
			if err != nil {
				continue
			}
			checkChange(t, s, next)
			checkHolds(t, s, c, next)
			if park, ok := c.(ParkLine); ok {
				parked++
				checkParked(t, next, park.Line)
			}
			s = next
		}
	})
	if parked == 0 {
		t.Error("no line was parked")
	}
}

func checkParked(t *rapid.T, s *State, parked fleet.LineID) {
	r, targets := s.Rollouts["v2"], s.Targets["v2"]
	if c := candidate(s, parked); c != nil || slices.ContainsFunc(slices.Concat(targets.Required...), func(n fleet.NodeID) bool { return n.Line() == parked }) {
		t.Fatalf("%s is offered %+v, and the waves require %v", parked, c, targets.Required)
	}
	firstServing := slices.IndexFunc(r.Spec.Waves, func(w WaveSpec) bool { return !w.Shadow })
	if len(targets.Required[0]) == 0 || len(targets.Required[firstServing]) == 0 {
		t.Fatalf("no canary is left: %v", targets.Required)
	}
	for line, place := range targets.Lines {
		inPlant := func(n fleet.NodeID) bool { return n.Plant() == line.Plant() }
		if place.Live == r.Wave() && !slices.ContainsFunc(targets.Required[r.Wave()-1], inPlant) {
			t.Fatalf("%s serves in wave %d, which requires no node of its plant", line, r.Wave())
		}
	}
}
