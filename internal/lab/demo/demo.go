// Package demo tells the system's story on a small lab. Nothing in it is staged: it gives ordinary commands,
// the gates decide from real traffic and labels, and the narration reports what HQ and the cameras show.
package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Options say how to run the demo.
type Options struct {
	// Binary is the path of kestrel.
	Binary string
	// Stay keeps the fleet running after the story, until the context ends.
	Stay   bool
	Printf func(format string, args ...any)
}

// The files differ from a real fleet's only in scale and in their times.
const (
	fleetFile = `settings: {health_max_age: 8s}
plants:
  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}
  - {id: p02, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 4}]}
  - {id: p03, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}, {id: l03, nodes: 2, models: [knuckle, shaft, hub]}]}
`
	plantByPlant = `waves:
  - on: [p01/l01, p02/l01]
  - on: [p01]
  - on: [p02]
  - on: [p03]
`
	// Lateness is not judged, since on a busy machine it would roll back the good models too.
	quickGate = "gate: {min_soak: 2s, max_late_fraction: off}\n"
	// This soak outlasts health_max_age, as the default does.
	canaryInP03 = `waves:
  - on: [p01/l01, p03/l01]
  - on: ["*"]
gate: {min_soak: 15s, max_late_fraction: off}
`
	modelSize = 2e6
)

func models() map[plan.Version]runtime.Sim {
	return map[plan.Version]runtime.Sim{
		"v1": {Recall: 0.90, FalseRejectRate: 0.05},
		"v2": {Recall: 0.97, FalseRejectRate: 0.012},
		"v3": {Recall: 0.70, FalseRejectRate: 0.012},
		"v4": {Recall: 0.98, FalseRejectRate: 0.012},
		// Labels must prove this loss for the whole plant. At 0.85, that took up to 100 s of a step's three minutes.
		"v5": {Recall: 0.98, FalseRejectRate: 0.012, Overrides: []runtime.Override{{Scope: weakLine, Recall: new(0.70)}}},
		// The spares.
		"v6": {Recall: 0.998, FalseRejectRate: 0.001},
		"v7": {Recall: 0.70, FalseRejectRate: 0.012},
	}
}

type demo struct {
	Options
	*lab.Watched
	dir     string
	planner traffic.Planner
	// began and spoke are when the demo started, and when it last said something.
	began, spoke time.Time
}

// Run runs the demo in a temporary folder, which it keeps only after a failure. It leaves no process behind.
func Run(ctx context.Context, options Options) error {
	dir, err := os.MkdirTemp("", "kestrel-demo-")
	if err != nil {
		return err
	}
	d := &demo{Options: options, began: time.Now()}
	if d.dir, err = filepath.Abs(dir); err == nil {
		err = d.run(ctx)
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\nthe demo's files are kept in %s", err, dir)
	}
	return errors.Join(err, os.RemoveAll(dir))
}

func (d *demo) run(ctx context.Context) (err error) {
	d.Printf("Starting 3 HQ replicas and 3 plants, each with 2 site agents and 2 or 3 lines of 2 or 4 nodes.\n" +
		"All are real processes, with TLS between them and a 100 Mbps link to each plant.\n")
	options := lab.Options{Binary: d.Binary, Dir: d.dir, Fleet: filepath.Join(d.dir, "fleet.yaml"), Model: d.modelDir(lab.FirstVersion)}
	if err := d.writeFiles(&options); err != nil {
		return err
	}
	l, err := lab.Up(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Down()) }()
	invitation, err := l.Invitation(ctx)
	if err != nil {
		return err
	}
	d.Printf("\n%s\n", invitation)
	if err := d.tellUnderTraffic(ctx, l); err != nil {
		return err
	}
	checked, err := d.Verdicts.Finish()
	if err != nil {
		return err
	}
	d.Printf("\nThe cameras checked all %d verdicts: each was the right answer of an allowed version,\n"+
		"no node's epoch fell, and %s.\n", checked, unjudged(d.Verdicts.TimedOut()))
	if d.Stay {
		return d.stay(ctx)
	}
	return nil
}

// tellUnderTraffic excuses a part that ran out of time on a busy machine, but not one that a node sat on.
func (d *demo) tellUnderTraffic(ctx context.Context, l *lab.Lab) (err error) {
	cameras, hangs := busyDay(l.Traffic()), traffic.NewHangs()
	cameras.Schedule = d.planner.Next
	if d.Watched, err = l.Watch(d.modelDir(lab.FirstVersion), cameras, hangs.Observer()); err != nil {
		return err
	}
	d.Verdicts.Patient.Store(true)
	watching, stop := context.WithCancel(ctx)
	var pulses errgroup.Group
	pulses.Go(func() error { return hangs.Watch(watching, cameras.Plants) })
	err = errors.Join(d.tell(ctx), d.Stop())
	stop()
	return errors.Join(err, pulses.Wait())
}

func unjudged(timedOut int) string {
	if timedOut == 0 {
		return "no part went unjudged but in the unannounced changeover"
	}
	return fmt.Sprintf("no node hung.\nBut %s ran out of time and got no verdict, which happens when this machine is too busy\n"+
		"for a whole fleet and its cameras. A real station sets such parts aside", prose.Count(timedOut, "part"))
}

// busyDay has far more defects and quicker labels than a real plant, so that gates decide in seconds.
func busyDay(options traffic.Options) traffic.Options {
	options.DefectRate = 0.3
	options.Rejects = traffic.Labelling{Share: 1, Delay: 300 * time.Millisecond}
	options.Passes = traffic.Labelling{Share: 0.9, Delay: 500 * time.Millisecond}
	return options
}

func (d *demo) modelDir(version plan.Version) string {
	return filepath.Join(d.dir, "models", string(version))
}

func (d *demo) writeFiles(options *lab.Options) error {
	err, versions := os.WriteFile(options.Fleet, []byte(fleetFile), 0o644), models()
	options.Models = map[fleet.ModelName]string{}
	for _, name := range products {
		first := lab.FirstVersionOf(name)
		versions[first], options.Models[name] = runtime.Sim{Recall: 0.97, FalseRejectRate: 0.012, LoadMS: productLoadMS}, d.modelDir(first)
	}
	for version, sim := range versions {
		sim.Seed = string(version)
		err = errors.Join(err, runtime.WriteSim(d.modelDir(version), sim, modelSize))
	}
	return err
}

// stay prints commands to try, and sends traffic until ctx ends.
func (d *demo) stay(ctx context.Context) error {
	// The binary may have a long, passing name, as under `go run`.
	kestrel := filepath.Join(d.dir, "kestrel")
	good, err1 := d.WriteRollout("v6", plantByPlant+quickGate)
	bad, err2 := d.WriteRollout("v7", plantByPlant+quickGate)
	if err := errors.Join(err1, err2, os.Symlink(d.Binary, kestrel)); err != nil {
		return err
	}
	for _, version := range []plan.Version{"v6", "v7"} {
		if err := d.Publish(ctx, d.modelDir(version), version); err != nil {
			return err
		}
	}
	operator := func(args ...string) string {
		return prose.ShellLine(slices.Concat([]string{kestrel}, args, []string{"--config", d.OperatorConfig()})...)
	}
	fault := func(args ...string) string {
		return prose.ShellLine(slices.Concat([]string{kestrel, "lab"}, args, []string{"--dir", d.dir})...)
	}
	d.Printf("\nThe fleet keeps running under traffic, with two spare models published. In another terminal, try:\n")
	for _, try := range [][]string{
		{"Look around (status also has --watch)", operator("status"), operator("history")},
		{"Get a link to HQ's control room, or to a plant's own", operator("web"), prose.ShellLine(kestrel, "web", "--config", d.PlantConfig("p02"))},
		{"Roll out v6, which is good, and then take it back", operator("rollout", "start", good), operator("rollout", "wait", "v6"), operator("rollback", "v6", "--wait")},
		{"Start v7, which is bad, and see what the gate makes of it", operator("rollout", "start", bad), operator("rollout", "explain", "v7")},
		{"Break things", fault("cut", "p02"), fault("heal", "p02"), fault("kill", lab.LeaderName), fault("start", "hq")},
	} {
		d.Printf("\n%s:\n  %s\n", try[0], strings.Join(try[1:], "\n  "))
	}
	d.Printf("\nCtrl-C ends the demo and removes %s.\n", d.dir)
	return traffic.Run(ctx, busyDay(d.Traffic()))
}
