package traffic

import (
	"testing"
	"time"
)

func TestAStallIsHalfASecondWithPartsAndNoVerdictInTime(t *testing.T) {
	var m Meter
	for i, step := range []struct {
		dueMS, doneMS int64
		want          int64
	}{
		{0, 10, 0}, {5000, 5100, 0}, // a pause of the line, and one late part
		{5900, 5910, 0}, {5200, 6000, 0}, // a straggler among parts that are in time
		{6000, 6500, 1}, {6100, 7500, 1}, {7600, 7610, 1}, {7700, 8300, 2},
	} {
		p := Part{Line: "p01/l01", Due: time.Duration(step.dueMS) * time.Millisecond, Done: time.Duration(step.doneMS) * time.Millisecond, Late: step.doneMS-step.dueMS > 80}
		if m.Observer().Part(p); m.Total().Stalls != step.want {
			t.Errorf("%d stalls after part %d, want %d", m.Total().Stalls, i, step.want)
		}
	}
}
