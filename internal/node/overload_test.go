package node

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
)

// busyModel has a fixed workload.
type busyModel struct {
	runtime.Model
	rate    float64
	perPart time.Duration
}

func (m busyModel) Workload() runtime.Workload {
	return runtime.Workload{Rate: m.rate, PerPart: m.perPart, MeanPerPart: m.perPart}
}

func TestARefusalCountsAgainstACandidateUnlessTheIncumbentIsNoFaster(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		rate                 float64
		candidate, incumbent time.Duration
		twoSlots, charged    bool
	}{
		"one slot, as fast":                         {30, 50 * ms, 50 * ms, false, false},
		"one slot, slower, with retries":            {30, 55 * ms, 50 * ms, false, true},
		"one slot, as fast, but the line is calm":   {10, 50 * ms, 50 * ms, false, true},
		"one slot, and the incumbent was not timed": {30, 50 * ms, 0, false, true},
		"two slots, as fast":                        {30, 52 * ms, 50 * ms, true, false},
		"two slots, slower, with retries":           {30, 63 * ms, 50 * ms, true, true},
		"two slots, slower, in a stall":             {30, 8 * ms, 5 * ms, true, false},
	} {
		n := &node{streams: map[fleet.ModelName]*stream{"": {speeds: speeds{unloaded: map[plan.Version]time.Duration{"v1": c.incumbent}}}}}
		j := &job{duty: swap.Duty{Version: "v2", Newer: "v2", Incumbent: "v1", Deadline: 200 * ms}}
		refuse := func(v plan.Version, perPart time.Duration) *opinion {
			o := j.ask(&slot{version: v, model: busyModel{rate: c.rate, perPart: perPart}})
			o.err = runtime.ErrBusy
			close(o.done)
			return o
		}
		j.first = refuse("v2", c.candidate)
		if c.twoSlots {
			j.duty.Second, j.second = "v1", refuse("v1", c.incumbent)
		}
		j.overload = n.causeOfOverload(j)
		if r, kept := j.fullRecord(); (kept && r.Failed && !r.IncumbentFailed) != c.charged {
			t.Errorf("%s: the record is %+v, and kept: %t", name, r, kept)
		}
	}
}

func TestShortSpellsOfSlownessDoNotAddUp(t *testing.T) {
	var s speeds
	for now := time.Hour; now < 2*time.Hour; now += 100 * time.Millisecond {
		if now%(4*time.Second) < 2*time.Second && s.staysSlow(now) {
			t.Fatalf("it gives up after %s", now-time.Hour)
		}
	}
}
