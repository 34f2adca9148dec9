// Package products runs a lab with many model names through many rollouts at once, on uneven traffic with changeovers.
// Nobody steers: the gate must ship each good version and stop each bad one.
package products

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// Options say which run to make.
type Options struct {
	// Binary is the path of kestrel.
	Binary string
	// Dir is the folder in which the run makes its own; the system's temporary folder if empty.
	Dir string
	// Lines counts those of all plants. Each has two nodes, lists Listed of the Names, and uses up to Cameras of them at a time.
	Plants, Lines, Names, Listed, Cameras int
	Rollouts                              int
	// Rate is the mean number of parts a second at a line's first camera, and MeanRun the mean time between a camera's changeovers.
	Rate    float64
	MeanRun time.Duration
	// Timeout bounds the wait for the rollouts, and then that for the lines.
	Timeout time.Duration
	// Logf hears of progress.
	Logf func(format string, args ...any)
}

// Result describes a run that has passed.
type Result struct {
	// Shipped and Stopped have the time that each good and each bad rollout took.
	Shipped     []time.Duration   `json:"shipped_ns"`
	Stopped     []time.Duration   `json:"stopped_ns"`
	AtOnce      int               `json:"most_rollouts_at_once"`
	Verdicts    int64             `json:"verdicts"`
	TimedOut    int               `json:"timed_out_parts"`
	Changeovers check.Changeovers `json:"changeovers"`
}

const (
	modelSize = 2000
	loadMS    = 100
	// One rollout in badEvery is of a bad version.
	badEvery = 4
	// announced is the share of changeovers that are.
	announced = 0.7
	// After randomRuns times the mean run, the cameras return to their first products. A rollout waits while its name is parked.
	randomRuns = 3
)

// The models differ so much that a few hundred parts decide. The quietest camera sends under two a second.
var (
	firstModel = runtime.Sim{Recall: 0.8, FalseRejectRate: 0.1}
	goodModel  = runtime.Sim{Recall: 0.95, FalseRejectRate: 0.002}
	badModel   = runtime.Sim{Recall: 0.5, FalseRejectRate: 0.002}
)

type run struct {
	Options
	*lab.Watched
	dir      string
	lines    catalogue
	rollouts []*rollout
	planner  traffic.Planner
	result   Result
}

func (o Options) check() error {
	if min(o.Plants, o.Cameras, o.Rollouts) < 1 || o.Lines < o.Plants || o.Listed < o.Cameras || o.Listed > fleet.MaxModelsPerLine {
		return lab.BadInput("a run needs a rollout, a line for each plant, and on each line a camera, a name for each camera and at most %d names", fleet.MaxModelsPerLine)
	}
	if o.MeanRun <= 0 || o.Timeout <= 0 {
		return lab.BadInput("the time between changeovers and the timeout must be positive")
	}
	if err := o.shape(traffic.Defaults()).Check(); err != nil {
		return lab.BadInput("%w", err)
	}
	return nil
}

// shape gives the traffic far more defects and quicker labels than a real plant's, so that a quiet name's gate decides in minutes.
func (o Options) shape(t traffic.Options) traffic.Options {
	t.Rate, t.Spread, t.DefectRate, t.ImageSize = o.Rate, 0.25, 0.4, 100
	t.Rejects = traffic.Labelling{Share: 1, Delay: 300 * time.Millisecond}
	t.Passes = traffic.Labelling{Share: 0.9, Delay: 500 * time.Millisecond}
	return t
}

// Run makes a run in a folder of its own, which it keeps only after a failure.
func Run(ctx context.Context, options Options) (_ Result, err error) {
	if err := options.check(); err != nil {
		return Result{}, err
	}
	r := &run{Options: options, planner: traffic.Planner{Until: traffic.RandomRuns(options.MeanRun, announced)}}
	if r.lines, err = options.catalogue(); err != nil {
		return Result{}, err
	}
	names, err := options.toRollOut(r.lines)
	if err != nil {
		return Result{}, err
	}
	for i, name := range names {
		r.rollouts = append(r.rollouts, &rollout{name: name, version: lab.VersionOf(name, 2), bad: i%badEvery == 1})
	}
	if r.dir, err = os.MkdirTemp(options.Dir, "kestrel-products-"); err != nil {
		return Result{}, err
	}
	if err = r.inLab(ctx); err != nil && ctx.Err() == nil {
		return r.result, fmt.Errorf("%w\nthe lab's files are kept in %s", err, r.dir)
	}
	return r.result, errors.Join(err, os.RemoveAll(r.dir))
}

func (r *run) inLab(ctx context.Context) (err error) {
	options, err := r.writeFiles()
	if err != nil {
		return err
	}
	l, err := lab.Up(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Down()) }()
	r.Logf("the lab is up: look at it with --config %s", l.OperatorConfig())
	cameras := r.shape(l.Traffic())
	cameras.Schedule = r.planner.Next
	if r.Watched, err = l.Watch(options.Model, cameras); err != nil {
		return err
	}
	r.Verdicts.Patient.Store(true)
	if err := errors.Join(r.UntilBreach(ctx, r.rollOut), r.Stop()); err != nil {
		return err
	}
	r.result.TimedOut, r.result.Changeovers = r.Verdicts.TimedOut(), r.Verdicts.Changeovers()
	r.result.Verdicts, err = r.Verdicts.Finish()
	return err
}

func (r *run) writeFiles() (options lab.Options, err error) {
	options = lab.Options{Binary: r.Binary, Dir: r.dir, Fleet: filepath.Join(r.dir, "fleet.yaml"), Models: map[fleet.ModelName]string{}, Logf: r.Logf}
	for number := range r.Names {
		name := nameOf(number)
		if options.Models[name], err = r.writeModel(lab.FirstVersionOf(name), firstModel); err != nil {
			return options, err
		}
	}
	options.Model, err = r.writeModel(lab.FirstVersion, firstModel)
	return options, errors.Join(err, os.WriteFile(options.Fleet, []byte(r.fleetText(r.lines)), 0o644))
}

// writeModel writes a version that judges like no other, and returns its folder.
func (r *run) writeModel(v plan.Version, model runtime.Sim) (string, error) {
	dir := filepath.Join(r.dir, "models", string(v))
	model.Seed, model.LoadMS = string(v), loadMS
	return dir, runtime.WriteSim(dir, model, modelSize)
}
