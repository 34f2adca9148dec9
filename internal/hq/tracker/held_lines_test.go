package tracker

import (
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestAPlantsHoldNamesNoLineThatLacksTheModel(t *testing.T) {
	h := newShop(t)
	for i, v := range []plan.Version{"v1", "hub-1", "hub-2"} {
		model := plan.Model{Digest: plan.Digest{byte(i + 1)}}
		if i > 0 {
			model.Name = "hub"
		}
		h.do(rollout.Publish{Version: v, Model: model})
	}
	file, err := fleet.Parse("fleet.yaml", []byte("plants: [{id: p01, lines: [{id: l01, nodes: 2, models: [hub]}, {id: l02, nodes: 2}]}]"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.ApplyFleet{File: file, Initial: "v1", Initials: []plan.Version{"hub-1"}})
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: hub-2, waves: [{on: p01}]}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	r := h.s.Rollouts["hub-2"].Release
	h.do(rollout.Judgement{Rollout: r, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Taken: map[fleet.LineID]plan.Epoch{"p01/l01": r.Since}})
	h.do(rollout.Heard{Plant: "p01", Local: plan.Hold{Version: r.Version, Since: r.Since, Scope: "p01"}.Local(plan.GroundSurge)})
	if holds := h.tracker.standingHolds(h.s, h.now); len(holds) != 1 || strings.Contains(holds[0].Reason, "p01/l02") {
		t.Errorf("the holds are %+v", holds)
	}
}
