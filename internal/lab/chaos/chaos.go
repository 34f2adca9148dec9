package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Options say which run to make.
type Options struct {
	// Binary is the path of kestrel.
	Binary string
	// Dir is the folder in which the run makes its own; the system's temporary folder if empty.
	Dir  string
	Seed uint64
	// Duration is for how long new storms begin. The last one, and the closing rollout, come on top.
	Duration time.Duration
	// Logf hears of progress.
	Logf func(format string, args ...any)
}

// Result is what a run found.
type Result struct {
	Seed     uint64 `json:"seed"`
	Replicas int    `json:"replicas"`
	Storms   int    `json:"storms"`
	// Faults counts the faults by kind.
	Faults   map[string]int  `json:"faults"`
	Findings []check.Finding `json:"findings"`
	// Trouble says why the run ended early: the fleet did not converge, or a process crashed.
	Trouble string `json:"trouble,omitempty"`
	// Kept is the folder with the record and the lab's files. It is removed if all was well.
	Kept string `json:"kept,omitempty"`
}

// Passed reports whether the fleet always converged, and every promise was tested and held.
func (r Result) Passed() bool {
	for _, f := range r.Findings {
		if !f.Kept() {
			return false
		}
	}
	return r.Trouble == ""
}

// run is one run's state.
type run struct {
	Options
	lab    *lab.Lab
	roster *fleet.File
	// processes is the lab's, as they were at the start.
	processes []lab.Process
	record    *recorder
	desk      *desk
	planner   *traffic.Planner
	// hqEmptied is set in a last act that has emptied every replica's disk.
	hqEmptied bool

	mu     sync.Mutex
	busy   map[string]bool
	result Result
	goals  []check.Goal
	// revoked has what HQ has acknowledged as revoked in each plant.
	revoked map[fleet.PlantID]plan.Revocations
}

// Run makes a run. An error means that it could not be made; what the system did wrong is in the result.
func Run(ctx context.Context, options Options) (_ Result, err error) {
	if options.Duration <= 0 {
		return Result{}, lab.BadInput("the duration must be positive")
	}
	dir, err := os.MkdirTemp(options.Dir, "kestrel-chaos-")
	if err != nil {
		return Result{}, err
	}
	r := &run{Options: options, busy: map[string]bool{}, revoked: map[fleet.PlantID]plan.Revocations{}}
	r.result = Result{Seed: options.Seed, Replicas: replicasFor(options.Seed), Faults: map[string]int{}, Kept: dir}
	if r.record, err = newRecorder(filepath.Join(dir, "record.jsonl.gz")); err != nil {
		return r.result, err
	}
	if err := r.up(ctx, dir); err != nil {
		return r.result, errors.Join(err, r.record.close(), os.RemoveAll(dir))
	}
	trouble := r.underLoad(ctx)
	trouble = errors.Join(trouble, r.recordHistory(ctx))
	if trouble == nil {
		trouble = r.putHQBack(ctx)
	}
	if err := errors.Join(r.lab.Down(), r.record.close(), ctx.Err()); err != nil {
		return r.result, fmt.Errorf("%w; the run's files are in %s", err, dir)
	}
	if trouble = errors.Join(trouble, r.searchDisks()); trouble != nil {
		r.result.Trouble = trouble.Error()
	}
	if r.result.Findings = append(r.record.Findings(), r.record.Slowness(r.goals)); !r.result.Passed() {
		return r.result, nil
	}
	r.result.Kept = ""
	return r.result, os.RemoveAll(dir)
}

// underLoad keeps taps and traffic running around the storms and the closing rollout.
func (r *run) underLoad(ctx context.Context) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	stopTaps := background(ctx, fail, r.followTaps)
	defer stopTaps()
	stopTraffic := r.startTraffic(ctx, fail)
	defer stopTraffic()
	defer background(ctx, fail, r.desk.read)()
	defer background(ctx, fail, r.restartKilled)()

	stopOperators := background(ctx, fail, r.desk.operate)
	stopRevoking := background(ctx, fail, r.keepRevoking)
	err = r.storms(ctx)
	stopRevoking()
	if stopOperators(); err == nil {
		err = r.strainHQsDisks(ctx)
	}
	if err == nil {
		err = r.slowDown(ctx)
	}
	if err == nil {
		err = r.close(ctx)
	}
	if stopTraffic(); err == nil {
		err = r.awaitLabels(ctx)
	}
	stopTaps()
	return errors.Join(err, context.Cause(ctx))
}

// startTraffic lets the cameras change over at random, until the run's planner gives an order.
func (r *run) startTraffic(ctx context.Context, fail func(error)) (stop func()) {
	r.planner = &traffic.Planner{Until: traffic.RandomRuns(meanRun, 0.5)}
	options := r.traffic()
	return background(ctx, fail, func(ctx context.Context) error { return traffic.Run(ctx, options, r.record.observer()) })
}

// background runs work until stop is called, which waits for it. An error ends the whole run.
func background(ctx context.Context, fail func(error), work func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() {
		if err := work(ctx); err != nil {
			fail(err)
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

// storms alternates calm spells and storms. The fleet must be whole after each storm, which is also what makes it safe
// for the next to take further disks.
func (r *run) storms(ctx context.Context) error {
	weather := newWeather(rand.New(rand.NewPCG(r.Seed, 0)), r.processes)
	overloads := rand.New(rand.NewPCG(r.Seed, math.MaxUint64))
	cells := rand.New(rand.NewPCG(r.Seed, math.MaxUint64-1))
	for end := clock.Now() + r.Duration; r.result.Storms == 0 || clock.Now() < end; {
		s := weather.next()
		s.faults = append(s.faults, weather.overloadOfALine(overloads))
		s.faults = weather.withCellFaults(cells, s.faults)
		if !clock.Sleep(ctx, s.calm) {
			return nil
		}
		r.result.Storms++
		if err := r.storm(ctx, s); err != nil {
			return err
		}
		healed := clock.Now()
		if err := r.converge(ctx); err != nil {
			return fmt.Errorf("no convergence after storm %d: %w", r.result.Storms, err)
		}
		r.Logf("storm %d is over, and the fleet was whole %.1f s later", r.result.Storms, (clock.Now() - healed).Seconds())
	}
	return nil
}
