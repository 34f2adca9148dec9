package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Rollback measures the time from the start of a `kestrel rollback` process to the last verdict of the bad version.
// Each run starts with every node serving that version.
type Rollback struct {
	Setup
	Runs int
	// Fault is "kill" or "freeze", to strike HQ's leader and one agent of each plant just before the command, or "none".
	Fault string
	// Download keeps every link full of another rollout's model.
	Download bool
	// OneSlot makes nodes leave service to swap, and Load is the least time that loading a model takes.
	OneSlot bool
	Load    time.Duration
	// Idle is how long the fleet is watched at rest first.
	Idle time.Duration
}

// RollbackResult is what Rollback measured.
type RollbackResult struct {
	Runs     []RollbackRun `json:"runs"`
	MedianMS float64       `json:"median_ms"`
	WorstMS  float64       `json:"worst_ms"`
	// Busy covers download, load, swap and rollback. Idle is the same fleet before them.
	Idle     Missed `json:"idle"`
	Busy     Missed `json:"busy"`
	Verdicts int64  `json:"verdicts_checked"`
	// Rest is the fleet before the runs, and Leader is HQ's first leader through all of them.
	Rest   Rest  `json:"rest"`
	Leader Usage `json:"leader"`
}

// RollbackRun is one rollback. Its times count from the start of the command.
type RollbackRun struct {
	LastBadMS float64 `json:"last_bad_verdict_ms"`
	CommandMS float64 `json:"command_ms"`
	// FaultMS is the most by which the fault came before the command.
	FaultMS float64 `json:"fault_before_ms,omitempty"`
	Census  *Census `json:"census,omitempty"`
	// Rollout is what it took to bring the bad version to every node, and Rollback to take it back.
	Rollout  CPU `json:"rollout_cpu"`
	Rollback CPU `json:"rollback_cpu"`
}

func (r RollbackRun) String() string {
	text := fmt.Sprintf("last bad verdict after %.0f ms, command done after %.0f ms", r.LastBadMS, r.CommandMS)
	if r.FaultMS > 0 {
		text += fmt.Sprintf(", fault at most %.1f ms before", r.FaultMS)
	}
	if r.Census != nil {
		text += ", " + r.Census.String()
	}
	return fmt.Sprintf("%s\n  CPU for each node: the rollout %v; the rollback %v", text, r.Rollout, r.Rollback)
}

const (
	// rest lets a run start from a fleet that has finished its swaps, and end with any straggling verdict seen.
	rest = time.Second
	// downloadTime is the wire time of the model that fills the links.
	downloadTime = 25 * time.Second
)

// Run runs the benchmark.
func (b Rollback) Run(ctx context.Context) (result RollbackResult, err error) {
	if !slices.Contains([]string{"none", "kill", "freeze"}, b.Fault) {
		return result, lab.BadInput("%.80q is not a fault: use none, kill or freeze", b.Fault)
	}
	if b.Runs < 1 || b.Load < 0 || b.Idle < 0 {
		return result, lab.BadInput("there must be at least one run, and times cannot be negative")
	}
	shape := shape{oneSlot: b.OneSlot, extraLine: b.Download}
	result.Verdicts, err = b.with(ctx, shape, model(lab.FirstVersion, b.Load), b.Size, func(ctx context.Context, r *rig) (err error) {
		clock.Sleep(ctx, rest)
		r.Meter.Lap()
		cpu := &cpuMeter{rig: r}
		if _, err := cpu.lap(ctx); err != nil {
			return err
		}
		if result.Rest, err = r.atRest(ctx, b.Idle); err != nil {
			return err
		}
		if err := cpu.calibrate(ctx); err != nil {
			return err
		}
		b.Logf("at rest: CPU for each part, with all upkeep: %v", cpu.perPart)
		result.Idle.add(r.Meter.Lap())
		b.Logf("at rest: at most %.1f kbit/s on a link; HQ's leader %v", result.Rest.WorstLinkKbits, result.Rest.Leader)
		result.Leader, err = leaderUsage(ctx, r.Lab, func() error {
			for n := 1; n <= b.Runs; n++ {
				run, err := b.once(ctx, r, cpu, n)
				if err != nil {
					return fmt.Errorf("run %d: %w", n, err)
				}
				b.Logf("run %d: %v", n, run)
				result.Runs = append(result.Runs, run)
			}
			return nil
		})
		result.Busy.add(r.Meter.Lap())
		return err
	})
	if err != nil {
		return result, err
	}
	times := make([]float64, len(result.Runs))
	for i, run := range result.Runs {
		times[i] = run.LastBadMS
		if run.Census != nil {
			times[i] = max(times[i], run.Census.LastSwitchMS)
		}
	}
	result.MedianMS, result.WorstMS = Timing{MS: times}.Median(), slices.Max(times)
	return result, nil
}

func (b Rollback) once(ctx context.Context, r *rig, cpu *cpuMeter, n int) (run RollbackRun, err error) {
	bad := plan.Version(fmt.Sprintf("bad%d", n))
	var spares []string
	if b.Download {
		for _, p := range r.fleet.Plants {
			spares = append(spares, extraLineOf(p.ID))
		}
	}
	// Thousands of nodes that download and load at the same moment can swamp one machine. The result counts what that
	// costs. During the rollback itself, a stalled line voids the figure, unless the nodes' logs vouch for it.
	r.Verdicts.Overloaded.Store(true)
	if _, err := cpu.lap(ctx); err != nil {
		return run, err
	}
	if err := b.serveEverywhere(ctx, r, bad, spares); err != nil {
		return run, err
	}
	filler := plan.Version(fmt.Sprintf("filler%d", n))
	if b.Download {
		if err := r.fillLinks(ctx, filler, spares); err != nil {
			return run, err
		}
	}
	if run.Rollout, err = cpu.lap(ctx); err != nil {
		return run, err
	}
	r.Verdicts.Overloaded.Store(b.ShareProcesses)
	victims, struck, err := b.strike(ctx, r, n)
	if err != nil {
		return run, err
	}

	start := clock.Now()
	result, err := r.Rollback(ctx, bad, "benchmark")
	if err != nil {
		return run, err
	}
	run.CommandMS = milliseconds(clock.Now() - start)
	if run.Census, err = r.takeCensus(ctx, bad, start); err != nil {
		return run, err
	}
	if err := r.AwaitServing(ctx, r.patience(), r.nodes(), lab.FirstVersion, result.Epoch); err != nil {
		return run, err
	}
	clock.Sleep(ctx, rest)
	run.LastBadMS = milliseconds(max(0, r.Verdicts.Last(fleet.Everything, bad)-start))
	if run.Rollback, err = cpu.lap(ctx); err != nil {
		return run, err
	}

	r.Verdicts.Overloaded.Store(true)
	if victims != nil {
		run.FaultMS = milliseconds(start - struck)
		err = b.revive(ctx, r, victims)
	}
	if b.Download && err == nil {
		_, err = r.Rollback(ctx, filler, "it has served its purpose")
	}
	return run, err
}

func (b Rollback) serveEverywhere(ctx context.Context, r *rig, bad plan.Version, except []string) error {
	if err := r.publish(ctx, bad, b.Load, b.Size); err != nil {
		return err
	}
	result, err := r.StartRollout(ctx, bad, r.rolloutText(except))
	if err != nil {
		return err
	}
	if err := r.AwaitServing(ctx, r.patience(), r.nodes(), bad, result.Epoch); err != nil {
		return err
	}
	if err := r.awaitQuietNodes(ctx, bad); err != nil {
		return err
	}
	clock.Sleep(ctx, rest)
	if err := r.awaitCalm(ctx); err != nil {
		return err
	}
	if i := slices.IndexFunc(r.nodes(), func(node fleet.NodeID) bool { return !r.Verdicts.Serves(node, bad, 0) }); i >= 0 {
		return fmt.Errorf("%s left %s before the rollback", r.nodes()[i], bad)
	}
	return nil
}

// fillLinks rolls a large model out to the spare lines, and returns once it is under way on every link.
func (r *rig) fillLinks(ctx context.Context, filler plan.Version, spares []string) error {
	size := int64(r.linkRate() * downloadTime.Seconds())
	if err := r.publish(ctx, filler, 0, size); err != nil {
		return err
	}
	before, err := r.Links(ctx)
	if err != nil {
		return err
	}
	if _, err := r.StartRollout(ctx, filler, fmt.Sprintf("waves: [{on: [%s]}]\n%s", strings.Join(spares, ", "), neverPassingGate)); err != nil {
		return err
	}
	if err := r.awaitCalm(ctx); err != nil {
		return err
	}
	var furthest int64
	err = lab.Await(ctx, r.patience(), func(ctx context.Context) error {
		links, err := r.Links(ctx)
		for plant, link := range links {
			got := link.BytesToPlant - before[plant].BytesToPlant
			if furthest = max(furthest, got); got < size/10 {
				err = fmt.Errorf("the download to %s is not under way", plant)
			}
		}
		return err
	})
	if err == nil && furthest > size*8/10 {
		return errors.New("the downloads are too far out of step to fill all links at once")
	}
	return err
}

// strike applies the fault, and returns its victims and a moment just before it. The agents take turns,
// since one of the two may matter more.
func (b Rollback) strike(ctx context.Context, r *rig, run int) (victims []string, before time.Duration, err error) {
	action, faulty := map[string]keeper.Action{"kill": keeper.Kill, "freeze": keeper.Pause}[b.Fault]
	if !faulty {
		return nil, 0, nil
	}
	if victims, err = r.Resolve(ctx, lab.LeaderName); err != nil {
		return nil, 0, err
	}
	for _, p := range r.fleet.Plants {
		victims = append(victims, pki.AgentName(p.ID, 2-run%2).ID)
	}
	before = clock.Now()
	return victims, before, r.Strike(ctx, action, victims...)
}

func (b Rollback) revive(ctx context.Context, r *rig, victims []string) error {
	revive := r.Start
	if b.Fault == "freeze" {
		revive = r.Resume
	}
	if err := revive(ctx, victims...); err != nil {
		return err
	}
	return r.AwaitWhole(ctx)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
