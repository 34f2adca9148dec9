package tracker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// promotes makes a new version good, whatever the line's nodes serve.
func (h *shop) promotes(v plan.Version, serving ...plan.Version) {
	h.Helper()
	h.publish(v, "shaft")
	spec, err := rollout.ParseSpec("rollout.yaml", fmt.Appendf(nil, "{version: %s, waves: [{on: p01}]}", v))
	if err != nil {
		h.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.serves(serving...)
	r := h.s.Rollouts[v]
	h.do(rollout.Judgement{Rollout: r.Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Pins: h.tracker.pins(h.s, r, h.now)})
}

func (h *shop) wantPassedOver(want ...plan.Version) {
	h.Helper()
	var got []plan.Version
	for _, r := range h.s.Fallbacks("p01/l01") {
		if r.PassedOver {
			got = append(got, r.Version)
		}
	}
	if !slices.Equal(got, want) {
		h.Errorf("the plan says that the line has passed over %v, want %v", got, want)
	}
}

// passingOverV2 returns a shop whose line stays on v1, and the report by which its nodes say so.
func passingOverV2(t *testing.T) (*shop, health.Node) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	h.promotes("v2", "v1", "v1")
	h.wantPassedOver()
	passing := health.Node{Epoch: h.s.Epoch, Serving: "v1", PassedOver: []plan.Version{"v2"}}
	h.reports(passing, passing)
	h.wantPassedOver("v2")
	return h, passing
}

func TestAPlanSaysThatALinePassedAVersionOverUntilItServesIt(t *testing.T) {
	h, passing := passingOverV2(t)
	epoch := h.s.Epoch
	h.reports(passing, passing)
	h.serves("v1", "v1") // on new disks
	h.reports(passing, health.Node{Serving: "v2"})
	if h.wantPassedOver("v2"); h.s.Epoch != epoch {
		t.Error("the epoch has risen")
	}
	h.serves("v2", "v2")
	h.wantPassedOver()
}

func TestAVersionThatALinePassedOverTakesNoFallbacksPlace(t *testing.T) {
	h, _ := passingOverV2(t)
	h.promotes("v3", "v3", "v3")
	h.promotes("v4", "v4", "v4")
	h.wantGood("[v4 v3 v2 v1]")
	h.promotes("v5", "v5", "v5")
	h.wantGood("[v5 v4 v3]")
}

func TestARollbackToAVersionThatALinePassedOverBringsIt(t *testing.T) {
	for _, from := range []plan.Version{"v1", "v3"} {
		h, passing := passingOverV2(t)
		if from == "v3" {
			h.promotes("v3", "v3", "v3")
		}
		h.do(rollout.Rollback{Version: from, To: "v2"})
		h.reports(passing, passing) // they have yet to hear of it
		if newest := h.s.Fallbacks("p01/l01")[0]; newest.Version != "v2" || newest.Compared() || newest.PassedOver {
			t.Errorf("after the rollback of %s, references still hold %+v", from, newest)
		}
	}
}

func TestALineIsStuckAlsoWhileItsNodesWaitForSomethingElse(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	h.promotes("v2", "v1", "v1")
	waiting := health.Node{Serving: "v1", State: health.Pending, Cause: health.NoCopy, FailedOn: "v2"}
	h.reports(waiting, waiting)
	if stuck := h.tracker.Stuck(h.s, "v1", h.now); len(stuck) != 1 {
		t.Errorf("the stuck lines are %v", stuck)
	}
}

func TestARollbackBringsANewVersionToALineThatHasPassedOverAllOthers(t *testing.T) {
	h, _ := passingOverV2(t)
	h.publish("f1", "shaft")
	h.do(rollout.Rollback{Version: "v1", To: "f1", Stuck: h.tracker.Stuck(h.s, "v1", h.now)})
	h.wantGood("[f1 v2]")
}

func TestAVersionThatALineIsLeftWithStaysPassedOverUntilARollbackNamesIt(t *testing.T) {
	for _, heardBefore := range []bool{true, false} {
		for _, to := range []plan.Version{"v2", "f1"} {
			h := newShop(t)
			h.publish("v1", "shaft")
			h.publish("f1", "shaft")
			h.makes("shaft", "v1")
			h.promotes("v2", "v1", "v1")
			report := health.Node{Epoch: h.s.Epoch, Serving: "v1", PassedOver: []plan.Version{"v2"}}
			if heardBefore {
				h.reports(report, report)
			}
			h.do(rollout.Rollback{Version: "v1"})
			report.Serving = "v2"
			h.reports(report, report)
			h.wantPassedOver("v2")
			status, err := h.tracker.Status(h.s, fleet.Everything, h.now)
			if held := status.Held; err != nil || len(held) != 1 || !strings.Contains(held[0].Reason, "kestrel rollback v1 --to") {
				t.Errorf("status holds %+v", held)
			}
			h.do(rollout.Rollback{Version: "v1", To: to, Stuck: h.tracker.Stuck(h.s, "v1", h.now)})
			h.reports(report, report)
			if newest := h.s.Fallbacks("p01/l01")[0]; newest.Version != to || newest.PassedOver || h.s.LeftWithPassedOver("p01/l01") {
				t.Errorf("--to %s leaves the line with %+v", to, newest)
			}
		}
	}
}
