package fence

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestATrackWeighsNoOrderOfAnotherName(t *testing.T) {
	m, set := Memory{Plan: onV4(5)}, &plan.OrderSet{Request: "one"}
	suspend := func(v plan.Version, model fleet.ModelName) {
		m.Obey(plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: v}, Model: model, Digest: plan.Digest{9}, Epoch: 5, Set: set}))
	}
	for i := range 500 {
		suspend(plan.Version(fmt.Sprint("bore-", i)), "bore")
	}
	f := m.Line(line)
	if f = f.Of(f.Recent(nil)); len(f.orders()) > 1 || f.Suspended("v4") {
		t.Errorf("the track weighs %d orders", len(f.orders()))
	}
	if suspend("v4", ""); !f.Suspended("v4") {
		t.Error("the track has missed an order that came later")
	}
}

func TestLeavingOutOtherNamesOrdersChangesNoAnswer(t *testing.T) {
	random, stopped := rand.New(rand.NewPCG(1, 2)), 0
	sets := []*plan.OrderSet{nil, {Request: "a"}, {Request: "b"}}
	for round := range 20000 {
		m := Memory{Plan: &plan.Plan{Plant: "p01", Epoch: 9, Lines: []plan.Line{{Line: fleet.Line{ID: line}}}, Models: map[plan.Version]plan.Model{}}}
		var track plan.Track
		for i := range 3 {
			r := plan.Release{Version: plan.Version(fmt.Sprint("v", i)), Since: plan.Epoch(5 - i)}.WithTaken(true)
			track.Good, m.Plan.Models[r.Version] = append(track.Good, r), plan.Model{Digest: plan.Digest{byte(1 + random.IntN(5))}}
		}
		m.Plan.Lines[0].SetTrack(track)
		for range random.IntN(9) {
			d := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: plan.Version(fmt.Sprint("v", random.IntN(8)))}, Set: sets[random.IntN(3)]}
			d.Model, d.Digest = []fleet.ModelName{"", "bore", "bore"}[random.IntN(3)], plan.Digest{byte(random.IntN(7))}
			if kind := random.IntN(8); kind == 0 {
				d.Kind, d.Set = plan.OperatorRollback, nil
			} else if r := track.Good[random.IntN(3)]; kind == 1 {
				d.Local, d.Set = plan.Hold{Version: r.Version, Since: r.Since, Scope: "p01"}.Local(plan.GroundRecall), nil
			}
			m.Orders = append(m.Orders, plan.Order{Decision: d})
		}
		whole := m.Line(line)
		for _, r := range track.Good {
			answers := func(f Fence) [3]bool { return [3]bool{f.Suspended(r.Version), f.Withdrawn(r.Version), f.Held(r)} }
			if got, want := answers(whole.Of(track)), answers(whole); got != want {
				t.Fatalf("round %d: %s has %v, want %v", round, r.Version, got, want)
			} else if want[0] {
				stopped++
			}
		}
	}
	if stopped < 5000 {
		t.Errorf("only %d versions were suspended", stopped)
	}
}
