package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
)

const (
	// maxAge is health_max_age. Faults must be able to outlast it, and a loaded machine must be able to keep to it.
	maxAge = 8 * time.Second
	// rollbackLimit stands for the promised five minutes, which a short run could never exceed.
	rollbackLimit   = time.Minute
	verdictDeadline = time.Second
	modelSize       = 300_000
	// loadMS keeps a one-slot node out for longer than a station waits.
	loadMS = 300
)

// canaries are the lines of which any can be a first wave.
var canaries = []fleet.Scope{"p01/l01", "p02/l01", "p03/l01"}

func replicasFor(seed uint64) int { return 5 - 2*int(seed%2) }

// fleetText has lines with two slots, with one, and with both. Three more make several products.
// Operators vary the retention, which alters no rule.
func fleetText(replicas, retentionDays int) string {
	return fmt.Sprintf(`settings: {health_max_age: %s, verdict_deadline: %s}
lab: {hq_replicas: %d, lan: 1Gbps, link: {rate: 20Mbps, rtt: 30ms}}
plants:
  - id: p01
    retention: %dd
    lines:
      - {id: l01, nodes: 2}
      - {id: l02, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, slots: 1}]}
      - {id: l03, nodes: 2, slots: 8, models: [inspect, shaft, hub, flange, knuckle]}
  - id: p02
    lines:
      - {id: l01, nodes: [n1, {id: n2, slots: 1}]}
      - {id: l02, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}
      - {id: l03, nodes: 2, slots: 1, models: [shaft, hub, flange, knuckle]}
      - {id: l04, nodes: 2, slots: 4, models: [bore, shaft, hub, flange, knuckle, broken]}
  - id: p03
    lines:
      - {id: l01, nodes: 1}
      - {id: l02, nodes: [n1, n2, {id: n3, slots: 1}]}
`, maxAge, verdictDeadline, replicas, retentionDays)
}

func model(version string, recall float64) runtime.Sim {
	return runtime.Sim{Seed: version, Recall: recall, FalseRejectRate: 0.005, LoadMS: loadMS, Overrides: []runtime.Override{oddFrames}}
}

// up starts the lab with its taps on, and with a snapshot of every disk.
func (r *run) up(ctx context.Context, dir string) (err error) {
	options := lab.Options{Binary: r.Binary, Dir: dir, Fleet: filepath.Join(dir, "fleet.yaml"), Model: filepath.Join(dir, "first"), Logf: r.Logf}
	text, first := []byte(fleetText(r.result.Replicas, 7)), model(string(lab.FirstVersion), goodRecall)
	r.roster, err = fleet.Parse(options.Fleet, text)
	if err := errors.Join(err, os.WriteFile(options.Fleet, text, 0o644), runtime.WriteSim(options.Model, first, modelSize)); err != nil {
		return err
	}
	firsts, err := r.writeFirsts(&options)
	if err != nil {
		return err
	}
	if r.lab, err = lab.Up(ctx, options); err != nil {
		return err
	}
	status, err := r.lab.Status(ctx)
	r.processes = status.Processes
	for _, p := range r.roster.Plants {
		_, tapErr := r.lab.Tap(ctx, p.ID, math.MaxInt)
		err = errors.Join(err, tapErr)
	}
	err = errors.Join(err, r.addReferences(ctx, filepath.Join(dir, "masters")))
	// The checks cannot date a beacon that left HQ before the taps were on, so the run begins once all of those are stale.
	clock.Sleep(ctx, maxAge)
	setup := check.Setup{
		Format: check.Format, Lines: slices.Collect(r.roster.Lines(fleet.Everything)), First: lab.FirstVersion, MaxAge: maxAge, RollbackLimit: rollbackLimit,
	}
	for _, release := range firsts {
		setup.Firsts = append(setup.Firsts, release.Version)
	}
	r.record.add(check.Event{Setup: &setup})
	for _, release := range firsts {
		r.record.add(check.Event{Release: &release})
	}
	r.record.add(check.Event{Release: &check.Release{Version: lab.FirstVersion, Model: first}})
	if err = errors.Join(err, r.lab.Snapshot(ctx, string(fleet.Everything))); err == nil {
		r.desk, err = newDesk(r)
	}
	if err != nil {
		return errors.Join(err, r.lab.Down())
	}
	return nil
}

// traffic has so many defects and labels that a gate can decide within a calm spell.
func (r *run) traffic() traffic.Options {
	options := r.lab.Traffic()
	options.Rate, options.DefectRate, options.Deadline = 30, 0.4, fleet.DefaultSettings().VerdictDeadline
	options.Rejects = traffic.Labelling{Share: 0.9, Delay: 200 * time.Millisecond}
	options.Passes = traffic.Labelling{Share: 0.6, Delay: 400 * time.Millisecond}
	r.addProducts(&options)
	return options
}

// addReferences gives each canary line master images for the search for leaks to look for. They are too few to decide a rollout.
func (r *run) addReferences(ctx context.Context, dir string) error {
	err := traffic.WriteReferences(dir, traffic.ReferencePrefix, 5, true)
	for _, line := range canaries {
		config := r.lab.PlantConfig(fleet.LineID(line).Plant())
		_, addErr := r.lab.Run(ctx, "plant", "references", "add", dir, "--line", string(line), "--defective", "--config", config)
		err = errors.Join(err, addErr)
	}
	return err
}
