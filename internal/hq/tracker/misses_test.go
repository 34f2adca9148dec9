package tracker

import (
	"testing"
	"time"

	"kestrel/internal/health"
)

func TestANewMissBringsTheGatesNextLookForward(t *testing.T) {
	for pause, want := range map[time.Duration]time.Duration{200 * time.Millisecond: 0, 8 * time.Second: 2 * time.Second} {
		h := shopOnV1(t)
		r := h.starts("v2")
		w := h.tracker.watch(r)
		w.gate.pause, w.gate.next = pause, h.now+pause
		a := Arrival{Plant: "p01", Agent: 1, Report: health.Report{NewMisses: true, Tallies: []health.Tally{{Key: health.Key{Rollout: r.Since}}}}}
		for range 2 {
			if h.tracker.take(h.s, a, h.now); w.gate.next-h.now != want {
				t.Errorf("a gate with a pause of %v looks in %v", pause, w.gate.next-h.now)
			}
		}
	}
}
