//go:build !race

package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/lab/virtual"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
)

// The settings are the defaults. With few machines and few parts, the six hours take about four minutes of a core.
// The race detector would make that half an hour.
func TestAPlantThatIsCutOffForSixHoursSkipsTheWaveThatWasRolledBack(t *testing.T) {
	if virtual.Ran(t, TestAPlantThatIsCutOffForSixHoursSkipsTheWaveThatWasRolledBack) {
		return
	}
	const (
		twoLines = "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}]\n"
		rate     = 0.2
	)
	first := t.TempDir()
	must(t, runtime.WriteSim(first, seeded(firstModel, "v1"), smallModel))
	r := up(t, setup{fleet: twoLines, defaults: true, model: first})
	options := r.Traffic()
	options.Rate = rate
	var judged atomic.Int64
	var err error
	r.Watched, err = r.Watch(first, options, traffic.Observer{Part: func(p traffic.Part) {
		if p.Error == "" {
			judged.Add(1)
		}
	}})
	must(t, err)
	t.Cleanup(func() {
		must(t, r.Stop())
		_, err := r.Verdicts.Finish()
		must(t, err)
	})

	r.publish("v2", goodModel)
	epoch := r.start("v2", "waves: [{on: [p01/l01]}, {on: [p01/l02], approve: true}]\n"+neverPassingGate)
	must(t, r.AwaitServing(t.Context(), time.Hour, r.Nodes("p01/l01"), "v2", epoch))
	r.advance("v2")
	r.awaitRollout("v2", api.Running, 1, "approv")

	// The plant misses the start of the second wave, and then the rollback.
	r.cut("p01")
	cut := clock.Now()
	r.run("rollout", "approve", "v2")
	r.awaitRollout("v2", api.Running, 2)
	epoch = r.rollBack("v2")
	for hour := 1; hour <= 6; hour++ {
		before := judged.Load()
		time.Sleep(time.Hour)
		if parts := judged.Load() - before; parts < 2*rate*3600/2 {
			t.Fatalf("in hour %d the plant judged only %d parts", hour, parts)
		}
		s := r.awaitNodes("p01", health.Unknown)
		if s.Totals.Unknown != 4 || s.Nodes[0].Age < float64(hour*3600) {
			t.Fatalf("silence must count as unknown, with its age: %+v, %+v", s.Totals, s.Nodes[0])
		}
		r.exits(3, "rollback", "v2", "--wait", "--timeout", "3s").says("p01")
	}
	// With no word from HQ, the candidate has expired.
	if last := r.Verdicts.Last("p01/l01", "v2"); last > cut+10*time.Minute {
		t.Errorf("p01/l01 judged with v2 until %v after the cut", last-cut)
	}

	r.heal("p01")
	r.run("rollback", "v2", "--wait")
	must(t, r.AwaitServing(t.Context(), time.Hour, r.Nodes("p01"), "v1", epoch))
	r.awaitWhole()
	if r.Verdicts.Last("p01/l02", "v2") != 0 {
		t.Error("p01/l02 has applied the wave that was rolled back")
	}
}
