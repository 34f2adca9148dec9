package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"kestrel/internal/lab"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Crowd measures whether nodes and agents that nearly fill their cores get through a rollout and its rollback, and recover.
type Crowd struct {
	Setup
	// Cores is how many they get. HQ and the cameras have the others.
	Cores int
	Runs  int
	// Patience is how long a rollout or a rollback may take before the next stage begins all the same.
	Patience time.Duration
}

// CrowdResult is what Crowd measured.
type CrowdResult struct {
	Stages   []Stage `json:"stages"`
	Verdicts int64   `json:"verdicts_checked"`
}

// Stage is a stretch of a Crowd's run.
type Stage struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// Unfinished says that some node had not done what the stage asks when the patience ended.
	Unfinished bool   `json:"unfinished,omitempty"`
	Missed     Missed `json:"missed"`
	// Cores is what nodes and agents took, and Switches how often one node's threads left a core.
	Cores    float64 `json:"cores"`
	Switches float64 `json:"switches"`
	// Parts is how many one node had.
	Parts float64 `json:"parts"`
}

func (s Stage) String() string {
	text := fmt.Sprintf("%-9s %5.1f s, %.2f cores, %.1f switches a node and second", s.Name, s.Seconds, s.Cores, s.Switches/s.Seconds)
	if s.Missed.Parts > 0 {
		text += fmt.Sprintf(" or %.1f a part; missed %v", s.Switches/s.Parts, s.Missed)
	}
	if s.Unfinished {
		text += "; not finished"
	}
	return text
}

// recovery is the time that a plant gets after a rollback, and the length of each stage in which nothing is commanded.
const recovery = 5 * time.Second

// Run runs the benchmark.
func (b Crowd) Run(ctx context.Context) (result CrowdResult, err error) {
	theirs, ours, err := splitCores(b.Cores)
	if err != nil || b.Runs < 0 || b.Patience <= 0 {
		return result, lab.BadInput("%w", errors.Join(err, errors.New("give at least one core, and leave one; runs and times cannot be negative")))
	}
	result.Verdicts, err = b.with(ctx, shape{}, model(lab.FirstVersion, 0), b.Size, func(ctx context.Context, r *rig) error {
		r.Verdicts.Overloaded.Store(true)
		c := &crowd{rig: r}
		// The first shipments and labels open their connections before the cores are taken away.
		clock.Sleep(ctx, recovery)
		if err := c.confine(ctx, theirs, ours); err != nil {
			return err
		}
		defer func() { result.Stages = c.stages }()
		clock.Sleep(ctx, rest)
		if err := c.stage(ctx, "before", c.wait); err != nil {
			return err
		}
		for run := 1; run <= b.Runs; run++ {
			if err := c.rollOutAndBack(ctx, plan.Version(fmt.Sprintf("bad%d", run)), b.Patience); err != nil {
				return err
			}
		}
		if err := r.Stop(); err != nil {
			return err
		}
		clock.Sleep(ctx, recovery)
		return c.stage(ctx, "no parts", func(ctx context.Context) bool { return clock.Sleep(ctx, 3*recovery) })
	})
	return result, err
}

// crowd is a Crowd's lab.
type crowd struct {
	*rig
	nodePIDs, agentPIDs []int
	stages              []Stage
}

func (c *crowd) confine(ctx context.Context, theirs, ours []int) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	for _, p := range status.Processes {
		cores := theirs
		switch p.Role {
		case pki.Node:
			c.nodePIDs = append(c.nodePIDs, p.PID)
		case pki.Site:
			c.agentPIDs = append(c.agentPIDs, p.PID)
		default:
			cores = ours
		}
		if err := pin(p.PID, cores); err != nil {
			return err
		}
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	return pin(self.PID, ours)
}

func (c *crowd) wait(ctx context.Context) bool { return clock.Sleep(ctx, recovery) }

func (c *crowd) rollOutAndBack(ctx context.Context, bad plan.Version, patience time.Duration) error {
	if err := c.publish(ctx, bad, 0, c.Size); err != nil {
		return err
	}
	var refused error
	err := c.stage(ctx, "rollout", func(ctx context.Context) bool {
		started, err := c.StartRollout(ctx, bad, c.rolloutText(nil))
		refused = err
		return err == nil && c.AwaitServing(ctx, patience, c.nodes(), bad, started.Epoch) == nil
	})
	if err := errors.Join(err, refused); err != nil {
		return err
	}
	err = c.stage(ctx, "rollback", func(ctx context.Context) bool {
		done, err := c.Rollback(ctx, bad, why)
		refused = err
		return err == nil && c.AwaitServing(ctx, patience, c.nodes(), lab.FirstVersion, done.Epoch) == nil
	})
	return errors.Join(err, refused, c.stage(ctx, "recovery", c.wait), c.stage(ctx, "after", c.wait))
}

// stage measures the work, which reports whether it has finished.
func (c *crowd) stage(ctx context.Context, name string, work func(context.Context) bool) error {
	cpu, switches, err1 := c.used()
	began := clock.Now()
	c.Meter.Lap()
	s := Stage{Name: name, Unfinished: !work(ctx)}
	s.Missed.add(c.Meter.Lap())
	s.Seconds = (clock.Now() - began).Seconds()
	cpuAfter, switchesAfter, err2 := c.used()
	nodes := float64(len(c.nodePIDs))
	s.Cores, s.Switches, s.Parts = (cpuAfter-cpu).Seconds()/s.Seconds, float64(switchesAfter-switches)/nodes, float64(s.Missed.Parts)/nodes
	c.stages = append(c.stages, s)
	c.Logf("%v", s)
	return errors.Join(err1, err2, ctx.Err())
}

// used returns the processor time of the nodes and agents, and the nodes' context switches.
func (c *crowd) used() (cpu time.Duration, switches uint64, _ error) {
	for _, pid := range slices.Concat(c.nodePIDs, c.agentPIDs) {
		took, err := cpuTime(pid)
		if err != nil {
			return 0, 0, err
		}
		cpu += took
	}
	for _, pid := range c.nodePIDs {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return 0, 0, err
		}
		for _, thread := range threads {
			if stat, err := thread.Schedstat(); err == nil { // a thread may have ended
				switches += stat.RunTimeslices
			}
		}
	}
	return cpu, switches, nil
}
