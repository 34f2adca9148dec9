package tracker

import (
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestVariantsDoNotGoToMachinesOfAnEarlierRelease(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	h.do(rollout.PublishChecked{
		Publish: rollout.Publish{Version: "v2", Model: plan.Model{Digest: plan.Digest{2}}},
		Needs:   api.ModelNeeds{Variants: []api.VariantNeeds{{Name: "cpu", Model: plan.Model{Digest: plan.Digest{2, 1}}}}},
	})
	refusal := func(agent, node int) error {
		arrival := Arrival{Plant: "p01", Agent: 1}
		arrival.Report.Agent.Level = agent
		arrival.Report.Nodes = []health.Node{{
			ID: "p01/l01/n1", Boot: 1, Seq: uint64(1 + agent + node), Build: "5", Level: node, Beacon: h.tracker.Exchange(h.s, arrival, h.now).Beacon,
		}}
		h.tracker.Exchange(h.s, arrival, h.now)
		spec, err := rollout.ParseSpec("rollout.yaml", []byte("version: v2"))
		if err != nil {
			t.Fatal(err)
		}
		return h.tracker.Unmet(h.s, spec).Refusal
	}
	for level, want := range []string{"p01/site/1", "runs on p01/l01/n1: upgrade"} {
		if err := refusal(level, 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the start gives %v, want %q", err, want)
		}
	}
	if err := refusal(1, 1); err != nil {
		t.Error(err)
	}
}
