package relay

import (
	"testing"
	"time"

	"kestrel/internal/plan"
)

func TestPlanWaitsForADiskThatIsBusyButNotForOneThatHasFailed(t *testing.T) {
	a := New(0, 1, 2, 1, Memory{})
	take := func(now time.Duration, epoch plan.Epoch) { a.Take(now, &plan.Plan{Epoch: epoch}, &plan.Signed{}) }
	relays := func(now time.Duration, want plan.Epoch) {
		t.Helper()
		if got := a.Tell(now, 2).Epoch; got != want {
			t.Fatalf("at %s the agent passes on epoch %d, want %d", now, got, want)
		}
	}

	// Each write takes a second, and a newer plan arrives during each.
	take(0, 1)
	for epoch := plan.Epoch(1); epoch <= 5; epoch++ {
		now, writing := time.Duration(epoch)*time.Second, a.Unsaved()
		take(now, epoch+1)
		a.Saved(writing)
		relays(now, epoch)
	}

	// The disk stops, and further plans do not prolong the wait.
	take(6*time.Second, 7)
	relays(5*time.Second+syncPatience-1, 5)
	relays(5*time.Second+syncPatience, 7)
}
