package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Setup is what both benchmarks need.
type Setup struct {
	// Binary is the path of kestrel.
	Binary string
	// Dir is where the lab's folder is made, and removed afterwards. Empty means the folder for temporary files.
	Dir string
	// Nodes is the number in all plants together.
	Plants, Nodes int
	// Size is the size of a model.
	Size int64
	// The rates are written as in a fleet file. Empty means no limit, except for Link.
	Link, LAN, Uplink string
	// The caps are those of the fleet file, the same for every plant.
	LinkCap, LANCap, UplinkCap string
	RTT, Queue                 time.Duration
	// Rate is the parts a second on each line.
	Rate      float64
	ImageSize int64
	// Quiet is the share of lines that get no traffic.
	Quiet float64
	// ShareProcesses runs each plant's nodes in one process.
	ShareProcesses bool
	// Logf hears of progress.
	Logf func(format string, args ...any)
}

// Missed counts the parts that got no verdict within the deadline.
type Missed struct {
	Parts  int64 `json:"parts"`
	Missed int64 `json:"missed"`
	// Unjudged is how many of the missed parts got no verdict at all.
	Unjudged int64 `json:"unjudged"`
	Stalls   int64 `json:"stalls"`
}

func (m *Missed) add(s traffic.Summary) {
	m.Parts += s.Parts
	m.Missed += s.Late + s.Unjudged
	m.Unjudged += s.Unjudged
	m.Stalls += s.Stalls
}

func (m Missed) String() string {
	return fmt.Sprintf("%d of %d (%d unjudged, %d stalls)", m.Missed, m.Parts, m.Unjudged, m.Stalls)
}

// neverPassingGate keeps a rollout in its first wave. Its floor on recall is for one-slot nodes, which give no second opinion.
const neverPassingGate = "gate: {min_soak: 24h, min_recall: 0.5, max_late_fraction: off}\n"

// rig is a lab under traffic, in a folder of its own.
type rig struct {
	Setup
	*lab.Watched
	dir   string
	fleet *fleet.File
	// quiet has the camera ports of the nodes without traffic.
	quiet map[fleet.NodeID]string
	// thin cuts the traffic to a tenth.
	thin atomic.Bool
}

// with runs measure on a new lab for the shape, and returns the number of verdicts that it has checked.
// The lab's folder stays if something failed, for its logs.
func (s Setup) with(ctx context.Context, shape shape, first runtime.Sim, firstSize int64, measure func(context.Context, *rig) error) (checked int64, err error) {
	text, file, err := s.fleetFile(shape)
	if err != nil {
		return 0, err
	}
	// One process plays every camera. Its collections, and its idle threads' search for work, would be charged to the fleet.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	defer goruntime.GOMAXPROCS(goruntime.GOMAXPROCS(max(2, goruntime.GOMAXPROCS(0)/2)))
	r := &rig{Setup: s, fleet: file}
	if r.dir, err = os.MkdirTemp(s.Dir, "kestrel-bench-"); err != nil {
		return 0, err
	}
	checked, err = r.run(ctx, text, first, firstSize, measure)
	if err != nil && ctx.Err() == nil {
		return checked, fmt.Errorf("%w\nthe lab's files are kept in %s", err, r.dir)
	}
	return checked, errors.Join(err, os.RemoveAll(r.dir))
}

func (r *rig) run(ctx context.Context, text string, first runtime.Sim, firstSize int64, measure func(context.Context, *rig) error) (checked int64, err error) {
	options := lab.Options{Binary: r.Binary, Dir: r.dir, Fleet: filepath.Join(r.dir, "fleet.yaml"), Model: r.modelDir(lab.FirstVersion), Logf: r.Logf}
	if err := errors.Join(os.WriteFile(options.Fleet, []byte(text), 0o644), runtime.WriteSim(options.Model, first, firstSize)); err != nil {
		return 0, err
	}
	if r.ShareProcesses {
		options.Nodes = lab.SharedProcesses
	}
	l, err := lab.Up(ctx, options)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, l.Down()) }()
	cameras := r.thinTraffic(r.shapeTraffic(l.Traffic()))
	cameras.Thin = r.thin.Load
	if r.crowded() {
		r.Logf("this machine is crowded, so lines get a tenth of their parts while all nodes start")
		r.thin.Store(true)
	}
	if r.Watched, err = l.Watch(options.Model, cameras); err != nil {
		return 0, err
	}
	r.Verdicts.Overloaded.Store(true)
	if err := errors.Join(r.untilBreach(ctx, measure), r.Stop()); err != nil {
		return 0, err
	}
	return r.Verdicts.Finish()
}

// untilBreach ends the measurement at the first breach. It can then give no figure, and the cause may be
// a machine that is too small for the fleet, which more traffic would only bury deeper.
func (r *rig) untilBreach(ctx context.Context, measure func(context.Context, *rig) error) error {
	return r.UntilBreach(ctx, func(ctx context.Context) error {
		if err := r.AwaitServing(ctx, r.patience(), r.nodes(), lab.FirstVersion, 0); err != nil {
			return err
		}
		if err := r.awaitFullTraffic(ctx); err != nil {
			return err
		}
		// Nodes that share a process stall together when the machine is busy. That shows in the count of missed parts.
		r.Verdicts.Overloaded.Store(r.ShareProcesses)
		return measure(ctx, r)
	})
}

// crowded reports whether so many nodes share each core that it takes them seconds to start together.
// Under full traffic, the parts that piled up meanwhile would use up the cameras' open files.
func (s Setup) crowded() bool {
	const nodesPerCore = 48
	return float64(s.Nodes)*(1-s.Quiet) > nodesPerCore*float64(goruntime.NumCPU())
}

// awaitFullTraffic ends the thinning, and waits until the machine keeps up.
func (r *rig) awaitFullTraffic(ctx context.Context) error {
	if r.thin.Load() {
		// Nodes ship their records every few seconds, and the first shipment opens its connections.
		const shipments = 3 * time.Second
		clock.Sleep(ctx, shipments)
		r.thin.Store(false)
		clock.Sleep(ctx, shipments)
	}
	return r.awaitCalm(ctx)
}

// awaitCalm waits for a second in which the machine keeps up with the traffic, after the whole fleet has started or swapped.
func (r *rig) awaitCalm(ctx context.Context) error {
	return lab.Await(ctx, time.Minute, func(ctx context.Context) error {
		before := r.Meter.Total()
		clock.Sleep(ctx, time.Second)
		after := r.Meter.Total()
		parts, late, unjudged := after.Parts-before.Parts, after.Late-before.Late, after.Unjudged-before.Unjudged
		// A node that shares its process waits for hundreds of others, so some of its parts are always late.
		if unjudged > 0 || late > parts/100 && !r.ShareProcesses {
			return fmt.Errorf("this machine does not keep up: %d of %d parts were late, and %d unjudged", late, parts, unjudged)
		}
		return nil
	})
}

func (s Setup) shapeTraffic(options traffic.Options) traffic.Options {
	options.Rate, options.ImageSize = s.Rate, int(s.ImageSize)
	return options
}

func (r *rig) modelDir(version plan.Version) string {
	return filepath.Join(r.dir, "models", string(version))
}

// model returns a version's model. Later versions are a little better than the first, so that no gate cuts a run short,
// and each has its own seed, so that a verdict under the wrong stamp shows.
func model(version plan.Version, load time.Duration) runtime.Sim {
	sim := runtime.Sim{Seed: string(version), Recall: 0.99, FalseRejectRate: 0.004, LoadMS: int(load.Milliseconds())}
	if version == lab.FirstVersion {
		sim.Recall, sim.FalseRejectRate = 0.97, 0.005
	}
	return sim
}

func (r *rig) publish(ctx context.Context, version plan.Version, load time.Duration, size int64) error {
	dir := r.modelDir(version)
	if err := runtime.WriteSim(dir, model(version, load), size); err != nil {
		return err
	}
	return errors.Join(r.Publish(ctx, dir, version), os.RemoveAll(dir))
}

// rolloutText is one wave over all but the excepted lines.
func (r *rig) rolloutText(except []string) string {
	return fmt.Sprintf("waves: [{on: ['*'], require: [%s]}]\nexcept: [%s]\n%s", strings.Join(r.canaries(), ", "), strings.Join(except, ", "), neverPassingGate)
}

// nodes returns all nodes that get traffic, but those of the spare lines.
func (r *rig) nodes() []fleet.NodeID {
	return slices.DeleteFunc(r.Watched.Nodes(fleet.Everything), func(node fleet.NodeID) bool {
		return r.quiet[node] != "" || string(node.Line()) == extraLineOf(node.Plant())
	})
}

// linkRate is the bytes a second that reach one plant while all plants download.
func (r *rig) linkRate() float64 {
	plant := r.fleet.Plants[0]
	uplink := r.fleet.Lab.HQUplink.Capped(r.fleet.Settings.UplinkCap)
	return float64(r.fleet.Lab.Links[plant.ID].Rate.Capped(plant.LinkCap).Capped(uplink/fleet.BitRate(r.Plants))) / 8
}

func (r *rig) wireTime() time.Duration {
	return time.Duration(float64(r.Size) / r.linkRate() * float64(time.Second))
}

// patience is the five minutes that a rollback may take, and then some for the download.
func (r *rig) patience() time.Duration { return 5*time.Minute + 10*r.wireTime() }
