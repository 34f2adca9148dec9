package e2e

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
)

// Virtual time passes only on the links and in timers, so this counts the waits on the way, and not the machine's speed.
func TestEvidenceThatHQPoolsWaitsForNoTick(t *testing.T) {
	if inVirtualTime(t, TestEvidenceThatHQPoolsWaitsForNoTick) {
		return
	}
	const plants = "lab: {link: {rtt: 30ms}}\nplants:\n  - {id: p01, classes: [crack], lines: [{id: l01, nodes: 2}]}\n  - {id: p02, classes: [crack], lines: [{id: l01, nodes: 2}]}\n"
	r := up(t, setup{fleet: plants, traffic: func(o *traffic.Options) {
		noLabels(o)
		o.Rate = 80
	}})
	r.publish("v2", runtime.Sim{Seed: "v1", Recall: 0.6, FalseRejectRate: firstModel.FalseRejectRate})
	r.start("v2", atOnce+neverPassingGate+"max_reinspect_share: off\n")
	r.promoteDespiteHolds("v2")
	promoted := r.view().Epoch
	// Neither plant's labels prove the loss alone.
	r.labelLosses("p01", promoted)
	time.Sleep(10 * time.Second)
	r.awaitRollout("v2", api.Done, 1)
	r.labelLosses("p02", promoted)
	labelled := clock.Now()
	r.awaitRollout("v2", api.RolledBack, 1, "on all lines together")
	r.awaitServing("*", "v1")
	var last time.Duration
	for _, a := range r.verdicts("*", 0) {
		if a.Version == "v2" {
			last = max(last, a.Sent-labelled)
		}
	}
	if t.Logf("the last verdict of v2 came %v after the labels", last); last > 300*time.Millisecond {
		t.Error("that is over 300 ms")
	}
}
