package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Goal is what some nodes must reach with nobody's help, beside machines that stay slow or after a slowness of their own.
// Slow machines are no Fault, so they excuse nothing in the other checks.
//
// A run makes the wrong way take far longer than Limit, or never end. So a busy machine does not blur the two.
type Goal struct {
	Kind  GoalKind       `json:"kind"`
	Nodes []fleet.NodeID `json:"nodes"`
	// AnyOne says that one of them is enough, since stations then send it all of the line's parts.
	AnyOne bool `json:"any_one,omitempty"`
	// Each must give goalRun verdicts in a row with Version under the default name, each within Under, between From and Limit later.
	Version plan.Version  `json:"version"`
	Under   time.Duration `json:"under_ns"`
	From    time.Duration `json:"from_ns"`
	Limit   time.Duration `json:"limit_ns"`
}

// GoalKind says what the nodes have met.
type GoalKind string

// The kinds of goal. A run must have each.
const (
	BesideSlowMachines GoalKind = "beside slow machines"
	AfterOverload      GoalKind = "after an overload"
	AfterSlowingDown   GoalKind = "after a model slowed down"
	AfterGrowing       GoalKind = "after a model outgrew its memory"
)

const goalRun = 5

// Reached returns an error until the goal is reached.
func (r *Record) Reached(g Goal) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, err := r.reach(g)
	return err
}

// reach returns how long the goal took.
func (r *Record) reach(g Goal) (time.Duration, error) {
	var times []time.Duration
	var behind []fleet.NodeID
	for _, id := range g.Nodes {
		if took, reached := r.reaches(g, id); reached {
			times = append(times, took)
		} else {
			behind = append(behind, id)
		}
	}
	switch {
	case g.AnyOne && len(times) > 0:
		return slices.Min(times), nil
	case len(behind) == 0:
		return slices.Max(append(times, 0)), nil
	}
	return 0, fmt.Errorf("%v did not judge with %s at full speed within %v of %s, %s", behind, g.Version, g.Limit, stamped(g.From), g.Kind)
}

func (r *Record) reaches(g Goal, id fleet.NodeID) (took time.Duration, reached bool) {
	var since []judged
	for _, v := range r.tracks[nodeTrack{id, ""}].verdicts {
		if v.sent >= g.From && v.received <= g.From+g.Limit {
			since = append(since, v)
		}
	}
	slices.SortFunc(since, func(a, b judged) int { return cmp.Compare(a.sent, b.sent) })
	run := 0
	for _, v := range since {
		if run++; v.version.Value() != g.Version || v.received-v.sent >= g.Under {
			run = 0
		}
		if run == goalRun {
			return v.received - g.From, true
		}
	}
	return 0, false
}

// Slowness checks that sound machines keep their times beside slow ones, and that the fleet recovers by itself.
func (r *Record) Slowness(goals []Goal) Finding {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := Finding{Promise: "slow machines hold up no others, and slowness ends"}
	for _, kind := range []GoalKind{BesideSlowMachines, AfterOverload, AfterSlowingDown, AfterGrowing} {
		nodes, slowest := 0, time.Duration(0)
		for _, g := range goals {
			if g.Kind != kind {
				continue
			}
			took, err := r.reach(g)
			if nodes, slowest = nodes+len(g.Nodes), max(slowest, took); err != nil {
				f.breach("%v", err)
			}
		}
		f.count(nodes, fmt.Sprintf("nodes %s (%v at most)", kind, slowest.Round(100*time.Millisecond)))
	}
	return f
}
