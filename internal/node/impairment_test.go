package node

import (
	"testing"
	"time"

	"kestrel/internal/health"
)

func TestOnlyManyLatePartsAreReportedAndOnlyWhileTheyLast(t *testing.T) {
	var i impairments
	var now time.Duration
	for _, c := range []struct {
		parts, lateEvery int
		want             health.Impairment
	}{
		{10, 1, ""}, {1000, 1000, ""}, {1000, 20, ""}, {200, 6, health.LateVerdicts}, {1000, 1, health.LateVerdicts}, {400, 1000, ""}, {20, 1, health.LateVerdicts},
	} {
		for part := range c.parts {
			now += 50 * time.Millisecond
			i.add(now, (part+1)%c.lateEvery == 0, false)
		}
		if got := i.worst(now); got != c.want {
			t.Errorf("after %+v: %q", c, got)
		}
	}
	if got := i.worst(now + 2*sharesLast); got != "" {
		t.Errorf("a line at rest: %q", got)
	}
}
