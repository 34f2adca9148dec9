package hq

import (
	"testing"
	"time"

	"kestrel/internal/hq/catchup"
)

func TestAgentsWaitOnlyWhileManyPlantsChange(t *testing.T) {
	var r rush
	exchanges := func(changing int, now time.Duration) (gap time.Duration) {
		for n := range 2000 {
			gap = r.gap(catchup.Agent{Plant: "p01", Number: n}, n < changing, now)
		}
		return gap
	}
	few, again, all, after := exchanges(48, 0), exchanges(48, time.Second), exchanges(2000, 2*time.Second), exchanges(2, time.Minute)
	if few != 0 || again != 0 || all < 3*time.Second || after != 0 {
		t.Errorf("the gap is %v and %v for a few, %v for all, and %v afterwards", few, again, all, after)
	}
}
