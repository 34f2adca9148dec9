package tracker

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestOnlyAPlantsWordCoversAMixedLineAndOnlyAFreshOnePassesAVariant(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	file, err := fleet.Parse("fleet.yaml", []byte("plants: [{id: p01, tags: {product: shaft}, lines: [{id: l01, nodes: [n1, {id: n2, tags: {hw: arm}}]}]}]"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.ApplyFleet{File: file, Initial: "v1"})
	h.do(rollout.PublishChecked{
		Publish: rollout.Publish{Version: "v2", Model: plan.Model{Digest: plan.Digest{2}}},
		Needs: api.ModelNeeds{Variants: []api.VariantNeeds{
			{Name: "arm", Tags: fleet.TagFilter{"hw": {"arm"}}, Model: plan.Model{Digest: plan.Digest{2, 1}}},
			{Name: "cpu", Model: plan.Model{Digest: plan.Digest{2, 2}}},
		}},
	})
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("version: v2"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	r := h.s.Rollouts["v2"]
	owesAfter := func(found health.VariantEvidence) bool {
		h.now += confirmationPace
		arrival := Arrival{Plant: "p01", Agent: 1}
		arrival.Report.Agent.Beacon = h.tracker.Exchange(h.s, arrival, h.now).Beacon
		arrival.Report.Agent.Variants = []health.VariantEvidence{found}
		h.tracker.Exchange(h.s, arrival, h.now)
		h.tracker.Step(h.s, h.now)
		return h.tracker.gateInput(h.s, r, h.now).Lines[0].OwesVariants
	}
	covered := []fleet.LineID{"p01/l01"}
	if !owesAfter(health.VariantEvidence{Version: "v2", Since: r.Since - 1, Covered: covered}) {
		t.Error("the labels of an earlier rollout cover the line")
	}
	if owesAfter(health.VariantEvidence{Version: "v2", Since: r.Since, Covered: covered, Passed: []plan.VariantName{"arm"}}) {
		t.Error("the plant's word does not cover the line")
	}
	for age, want := range map[time.Duration]int{0: 1, time.Hour: 0} {
		if due := h.tracker.variantPassesDue(h.s, h.now+age); len(due) != want {
			t.Errorf("%s after the report, these passes are due: %+v", age, due)
		}
	}
}
