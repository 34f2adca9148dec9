package tracker_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// bytesOfAPromotion returns what the step allocates that promotes a version, after each line has had a hold lifted.
func bytesOfAPromotion(t *testing.T, plants int) uint64 {
	var text strings.Builder
	text.WriteString("plants:\n")
	for p := range plants {
		fmt.Fprintf(&text, "- id: p%d\n  lines:\n", p)
		for l := range 20 {
			fmt.Fprintf(&text, "  - {id: l%d, nodes: 2}\n", l)
		}
	}
	w := newWorld()
	do := func(commands ...rollout.Command) {
		for _, c := range commands {
			must[api.Result](t)(w.commit(rollout.Request{Reason: "a reason", Command: c}))
		}
	}
	file := must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(text.String())))
	spec := must[rollout.Spec](t)(rollout.ParseSpec("rollout.yaml", []byte("version: v2\nwaves: [{on: p0/l0}, {on: '*'}]\ngate: {min_soak: 30d}")))
	do(publish("v1", "v1"), publish("v2", "v2"), rollout.ApplyFleet{File: file, Initial: "v1"}, rollout.Start{Spec: spec}, rollout.Advance{Version: "v2"})
	if err := w.run(20 * time.Second); err != nil || len(w.state.Holds) < 19*plants {
		t.Fatalf("%d holds, and %v", len(w.state.Holds), err)
	}
	do(rollout.Advance{Version: "v2"})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	due := w.tracker.Step(w.state, w.now)
	runtime.ReadMemStats(&after)
	if len(due) != 1 || len(due[0].Command.(rollout.Judgement).Taken) != 20*plants {
		t.Fatalf("the step asks for %+v", due)
	}
	return after.TotalAlloc - before.TotalAlloc
}

// Reports and scrapes wait for a step. With 20,000 lines, one that went through all holds for each took over 8 s.
func TestAPromotionsWorkGrowsNoFasterThanTheFleet(t *testing.T) {
	if small, large := bytesOfAPromotion(t, 10), bytesOfAPromotion(t, 40); large > 8*small {
		t.Errorf("four times the lines take %d bytes instead of %d", large, small)
	}
}
