package node

import (
	"testing"
	"time"

	"kestrel/internal/health"
)

func TestLatencyRestsOnManyPartsAndEndsWithThem(t *testing.T) {
	var v vitals
	for _, period := range []struct {
		quick, slow int
		want        health.Latency
	}{
		{quick: 60, slow: 2},
		{quick: 38, want: health.Latency{P50Millis: 15, P99Millis: 100}},
		{slow: 1, want: health.Latency{P50Millis: 15, P99Millis: 100}},
		{quick: 99, want: health.Latency{P50Millis: 15, P99Millis: 15}},
		{},
	} {
		for range period.quick {
			v.judged(12 * time.Millisecond)
		}
		for range period.slow {
			v.judged(80*time.Millisecond + time.Microsecond)
		}
		v.measured(health.Disk{}, health.Processor{})
		if got := v.get().Latency; got != period.want {
			t.Errorf("after %+v it is %+v", period, got)
		}
	}
}
