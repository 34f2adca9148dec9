package tracker

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestARefusalFromBeforeALineGotAnotherVersionEndsNoWait(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.publish("v2", "shaft")
	h.publish("v3", "shaft")
	h.makes("shaft", "v1")
	before := h.s.Epoch
	refuses := func(v plan.Version) {
		report := health.Node{Default: health.Track{Epoch: before, Serving: "v1", State: health.Refused, Cause: health.LineMinimum, About: v}}
		h.reports(report, report)
	}
	want := func(when string, refused int) {
		t.Helper()
		if r, err := h.tracker.Rollback(h.s, "v1", h.now); err != nil || len(r.Refused) != refused || len(r.Waiting) != 1-refused {
			t.Errorf("%s, the rollback is %+v: %v", when, r, err)
		}
	}
	h.serves("v1", "v1")
	h.do(rollout.Rollback{Version: "v1", To: "v2"})
	h.now += confirmationPace * 10
	refuses("v2")
	want("at first", 1)
	h.do(rollout.Rollback{Version: "v1", To: "v3", Stuck: []fleet.LineID{"p01/l01"}})
	want("before the nodes have heard of v3", 0)
	refuses("v3")
	want("afterwards", 1)
}
