package sim

import (
	"testing"
	"time"

	"kestrel/internal/hq/rollout"
)

func TestOnlyAPauseThatStopsTheBootClockLengthensACandidatesLife(t *testing.T) {
	// afterPause returns what a cut-off node serves after a long pause, in which HQ has rolled its candidate back.
	afterPause := func(clockStops bool) (onCandidate bool) {
		s := newShop(1, nil)
		s.open(1, 2, 2)
		v := s.publish(loads)
		s.start(v, "{on: [p2]}", "off")
		s.awaitServing(v, time.Minute)
		s.cutOff(s.plants[1], true)
		s.runFor(time.Second)
		s.must(rollout.Rollback{Version: v})
		n, pause := s.line[0], 2*s.settings.HealthMaxAge
		n.pausedUntil = s.now + pause
		s.runFor(pause)
		if s.breach != "" {
			t.Fatal(s.breach)
		}
		if clockStops {
			n.offset -= pause
		}
		s.runFor(time.Second)
		return n.serving() == v
	}
	if afterPause(false) {
		t.Fatal("the node keeps its candidate although its clock has run")
	}
	if !afterPause(true) {
		t.Error("the node has noticed a pause that no clock saw, so docs/limits.md is out of date")
	}
}
