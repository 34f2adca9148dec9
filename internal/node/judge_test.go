package node

import (
	"errors"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/host"
	"kestrel/oip"
)

const self, mate fleet.NodeID = "p01/l01/n1", "p01/l01/n2"

// onALineOfTwo returns a node that has judged parts with the first of its line's good versions.
func onALineOfTwo(good ...plan.Release) *node {
	p := &plan.Plan{Epoch: 3, Settings: fleet.DefaultSettings(), Lines: []plan.Line{{
		Line: fleet.Line{ID: self.Line(), Nodes: []fleet.Node{{ID: self}, {ID: mate}}}, Good: good,
	}}, Models: map[plan.Version]plan.Model{}}
	for _, r := range good {
		p.Models[r.Version] = plan.Model{}
	}
	memory := swap.Memory{Memory: fence.Memory{Plan: p}, Served: good[0], Judge: good[0].Version}
	n := &node{Machine: &host.Machine{}, id: self, rules: swap.New(0, self, 1, 2, memory)}
	n.rules.Step(0, func(plan.Digest) bool { return true })
	return n
}

func TestANodeInShadowLeavesToItsMatesTheFramesThatItCannotRead(t *testing.T) {
	v1, v2 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	shadow := swap.Duty{Version: "v2", Second: "v3", Newer: "v3", Rollout: 3}
	for name, c := range map[string]struct {
		good     []plan.Release
		duty     swap.Duty
		badInput bool
	}{
		"the shadow has the fallback's slot": {[]plan.Release{v2, v1}, shadow, false},
		"the line has no older version":      {[]plan.Release{v2}, shadow, true},
		"the fallback has failed too":        {[]plan.Release{v2, v1}, swap.Duty{Version: "v2", Fallback: "v1", Second: "v1", Newer: "v2"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			j := &job{duty: c.duty}
			j.first, j.second = j.ask(&slot{version: c.duty.Version}), j.ask(&slot{version: c.duty.Second})
			for _, o := range j.opinions {
				o.err = runtime.ErrBadInput
				close(o.done)
			}
			if err := onALineOfTwo(c.good...).giveUp(j); err == nil || errors.Is(err, oip.ErrBadInput) != c.badInput {
				t.Errorf("the station gets %v", err)
			}
		})
	}
}
