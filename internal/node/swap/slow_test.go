package swap

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plant/poll"
)

func TestAOneSlotNodeLeavesASlowCandidateOnlyInItsTurn(t *testing.T) {
	s := serving(t, oneSlot)
	s.mate = &poll.Mate{ID: mate, Serving: true}
	s.try("v2")
	s.mate.Serving = false
	if !s.track().TooSlow(s.now, "v2") || s.track().TooSlow(s.now, "v2") {
		t.Fatal("it does not give the candidate up exactly once")
	}
	s.wait(10 * time.Second)
	s.confirm()
	s.marks("v2", true)
	s.mate.Serving = true
	s.wait(time.Second)
	s.wait(time.Second)
	s.loads("v1")
	s.confirm()
	s.marks("v1", false)
	s.reports(health.LoadFailed)
}
