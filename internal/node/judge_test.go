package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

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
	memory := swap.Memory{Memory: fence.Memory{Plan: p}, History: swap.History{Served: good[0], Judge: good[0].Version}}
	memory.Addresses = map[fleet.NodeID]string{mate: "mate"}
	n := &node{Machine: &host.Machine{}, id: self, rules: swap.New(0, self, 1, 2, memory), streams: map[fleet.ModelName]*stream{}}
	n.rules.Step(0, func(plan.Digest) bool { return true })
	return n
}

var (
	v1, v2   = plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	inShadow = swap.Duty{Version: "v2", Second: "v3", Newer: "v3", Rollout: 3}
)

// failedTwice returns the answer to a part on which both of the duty's versions have failed.
func (n *node) failedTwice(duty swap.Duty, err error) error {
	j := &job{duty: duty, track: n.rules.Track("")}
	j.first, j.second = j.ask(&slot{version: duty.Version}), j.ask(&slot{version: duty.Second})
	for _, o := range j.opinions {
		o.err = err
		close(o.done)
	}
	return n.giveUp(j)
}

func TestAFrameThatNoVersionOfTheLineReadsIsBadInput(t *testing.T) {
	for name, c := range map[string]struct {
		good []plan.Release
		duty swap.Duty
		err  error
	}{
		"the file is damaged":           {[]plan.Release{v2, v1}, inShadow, errors.Join(runtime.ErrBadInput, runtime.ErrDamagedFrame)},
		"the line has no older version": {[]plan.Release{v2}, inShadow, runtime.ErrBadInput},
		"the fallback has failed too":   {[]plan.Release{v2, v1}, swap.Duty{Version: "v2", Fallback: "v1", Second: "v1", Newer: "v2"}, runtime.ErrBadInput},
	} {
		t.Run(name, func(t *testing.T) {
			err := onALineOfTwo(c.good...).failedTwice(c.duty, c.err)
			if !errors.Is(err, oip.ErrBadInput) {
				t.Errorf("the station gets %v", err)
			}
		})
	}
}

func TestANodeInShadowLeavesToItsMatesAFrameThatOnlyTheirFallbackReads(t *testing.T) {
	err := onALineOfTwo(v2, v1).failedTwice(inShadow, runtime.ErrBadInput)
	if errors.Is(err, oip.ErrBadInput) || !errors.Is(err, oip.ErrLineMateMayRead) {
		t.Errorf("the station gets %q", err)
	}
}

func TestAPartThatWasInHandAtAFreezeWaitsForTheAgentsWord(t *testing.T) {
	before := swap.Duty{Version: "v2", Epoch: 3, Fallback: "v1", Second: "v1"}
	for name, after := range map[string]swap.Duty{
		"nothing has changed":         before,
		"the version was rolled back": {Version: "v1", Epoch: 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, j := onALineOfTwo(v2, v1), &job{duty: before, frame: runtime.NewFrame(oip.Bytes([]byte("x")))}
				j.first, j.second = j.ask(&slot{version: "v2"}), j.ask(&slot{version: "v1"})
				j.track = n.rules.Track("")
				close(j.first.done)
				close(j.second.done)
				n.orders = swap.Orders{Thawing: true, Wake: swap.Never}
				n.thawing.Set(true)
				go func() {
					synctest.Wait()
					n.update(func(time.Duration) {
						n.orders = swap.Orders{Duties: map[fleet.ModelName]swap.Duty{"": after}, Wake: swap.Never}
						n.thawing.Set(false)
					})
				}()
				if v, err := n.decide(j); err != nil || v.Version != string(after.Version) || v.Epoch != uint64(after.Epoch) {
					t.Errorf("the part gets %+v, %v", v, err)
				}
			})
		})
	}
}
