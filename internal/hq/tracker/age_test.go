package tracker

import (
	"testing"
	"time"

	"kestrel/internal/hq/rollout"
)

// The gate heeds weak hints only in a young rollout, and may relax its limits in an old one.
func TestARolloutsAgeOutlivesItsLeaderAndIgnoresTheWallClock(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.publish("v2", "shaft")
	h.makes("shaft", "v1")
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: v2, waves: [{on: p01}]}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.serves("v1", "v1")
	h.now += 2 * time.Hour
	h.serves("v1", "v1")
	h.tracker = New([32]byte{1}, h.now)
	h.tracker.SetWall(h.s.Rollouts["v2"].Started.Add(10*time.Hour), h.now)
	h.serves("v1", "v1")
	if age := h.tracker.gateInput(h.s, h.s.Rollouts["v2"], h.now).Age; age.Round(time.Minute) != 2*time.Hour {
		t.Errorf("the gate takes the rollout to be %s old", age)
	}
}
