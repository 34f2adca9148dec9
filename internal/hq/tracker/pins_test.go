package tracker

import (
	"fmt"
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestALaggingLineOnACandidateKeepsTheVersionThatItRanBefore(t *testing.T) {
	s := rollout.New("test", plan.Digest{})
	enact := func(c rollout.Command, err error) {
		t.Helper()
		if err == nil {
			s, _, err = s.Enact(rollout.Request{Command: c})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	enact(rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}}}, nil)
	file, err := fleet.Parse("fleet.yaml", []byte("plants: [{id: p01, lines: [{id: l01, nodes: 1}]}]"))
	enact(rollout.ApplyFleet{File: file, Initial: "v1"}, err)
	for i := byte(2); i <= 4; i++ {
		v := plan.Version(fmt.Sprint("v", i))
		enact(rollout.Publish{Version: v, Model: plan.Model{Digest: plan.Digest{i}}}, nil)
		spec, err := rollout.ParseSpec("rollout.yaml", fmt.Appendf(nil, "{version: %s, waves: [{on: p01}]}", v))
		enact(rollout.Start{Spec: spec}, err)
		if i < 4 {
			enact(rollout.Judgement{Rollout: s.Rollouts[v].Release, Wave: 1, Seq: s.Seq, Decision: gate.Decision{Outcome: gate.Advance}}, nil)
		}
	}
	// Neither v2 nor v3 loads on the node, which has v3 on its disk to try again.
	tracker := New([32]byte{}, 0)
	arrival := Arrival{Plant: "p01", Agent: 1}
	beacon := tracker.Exchange(s, arrival, 0).Beacon
	arrival.Report.Nodes = []health.Node{{ID: "p01/l01/n1", Boot: 1, Seq: 1, Beacon: beacon, Serving: "v4", Holds: []plan.Version{"v1", "v3", "v4"}}}
	tracker.Exchange(s, arrival, 0)
	if pinned := tracker.pins(s, s.Rollouts["v4"], 0)["p01/l01"]; !slices.Contains(pinned, "v1") {
		t.Errorf("the promotion would keep only %v", pinned)
	}
}
