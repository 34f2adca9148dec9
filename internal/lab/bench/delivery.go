package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/network"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Delivery measures the time from the start of a `kestrel rollout start` process until HQ knows that
// the last node holds the verified model, and what crosses the links meanwhile.
type Delivery struct {
	Setup
	// Fault is "none", or "kill" or "freeze" for each plant's fetching agent and a tenth of its nodes half-way. They stay so.
	Fault string
	// Widen makes the first plant a wave of its own, and times the next once the other plants have prefetched.
	Widen bool
	// Load is the least time that loading the model takes.
	Load time.Duration
	// Shared is the part of the model that is long runs of the previous one. Shift moves those runs to other offsets.
	Shared float64
	Shift  bool
}

// DeliveryResult is what Delivery measured.
type DeliveryResult struct {
	Seconds     float64 `json:"seconds"`
	WireSeconds float64 `json:"wire_seconds"`
	OverWire    float64 `json:"over_wire_time"`
	// ServingSeconds ends when the cameras have seen every node serve the model.
	ServingSeconds float64 `json:"serving_seconds"`
	// Payload is the most TCP payload that crossed one link, both directions together.
	Payload  int64   `json:"link_payload_bytes"`
	OverSize float64 `json:"payload_over_size"`
	// Upward is the part of Payload that left the plant: its reports.
	Upward   int64    `json:"upward_bytes"`
	Struck   []string `json:"struck,omitempty"`
	Widening Widening `json:"widening,omitzero"`
	Missed   Missed   `json:"missed"`
	Verdicts int64    `json:"verdicts_checked"`
}

const delivered plan.Version = "v2"

type links = map[fleet.PlantID]network.Counters

// Run runs the benchmark.
func (b Delivery) Run(ctx context.Context) (result DeliveryResult, err error) {
	switch {
	case !(b.Shared >= 0 && b.Shared < 1) || b.Shift && b.Shared == 0:
		return result, lab.BadInput("the shared part must be from 0 to below 1, and a shift needs one")
	case !slices.Contains([]string{"none", "kill", "freeze"}, b.Fault):
		return result, lab.BadInput("the fault must be none, kill or freeze")
	case b.Widen && (b.Plants < 2 || b.Fault != "none"):
		return result, lab.BadInput("widening needs at least two plants, and no fault")
	}
	firstSize := min(b.Size, 1e6)
	if b.Shared > 0 {
		firstSize = b.Size
	}
	result.Verdicts, err = b.with(ctx, shape{}, model(lab.FirstVersion, 0), firstSize, func(ctx context.Context, r *rig) error {
		dir := r.modelDir(delivered)
		if err := runtime.WriteSim(dir, model(delivered, b.Load), b.Size); err != nil {
			return err
		}
		if err := shareRuns(dir, r.modelDir(lab.FirstVersion), b.Size, b.Shared, b.Shift); err != nil {
			return err
		}
		if err := r.Publish(ctx, dir, delivered); err != nil {
			return err
		}
		b.Logf("delivering; the wire time is %v", r.wireTime().Round(time.Millisecond))
		return b.measure(ctx, r, &result)
	})
	return result, err
}

func (b Delivery) measure(ctx context.Context, r *rig, result *DeliveryResult) error {
	before, err := r.Links(ctx)
	if err != nil {
		return err
	}
	text := r.rolloutText(nil)
	if b.Widen {
		text = r.twoWaves()
	}
	r.Meter.Lap()
	start := clock.Now()
	if _, err := r.StartRollout(ctx, delivered, text); err != nil {
		return err
	}
	survivors := r.nodes()
	group, together := errgroup.WithContext(ctx)
	if b.Fault != "none" {
		doomed := r.tenthOfNodes()
		survivors = slices.DeleteFunc(survivors, func(node fleet.NodeID) bool { return slices.Contains(doomed, string(node)) })
		strike := r.Kill
		if b.Fault == "freeze" {
			strike = r.Pause
		}
		group.Go(func() (err error) {
			if result.Struck, err = r.awaitHalfWay(together, before, int64(float64(b.Size)*(1-b.Shared)/2), doomed); err != nil {
				return err
			}
			return strike(together, result.Struck...)
		})
	}
	awaitHeld := func(plants int, nodes []fleet.NodeID, seconds *float64) {
		group.Go(func() error {
			err := r.AwaitFleet(together, r.patience(), func(s api.FleetView) error { return held(s, r.fleet.Plants[:plants], len(nodes)) })
			*seconds = (clock.Now() - start).Seconds()
			return err
		})
	}
	awaitHeld(b.Plants, survivors, &result.Seconds)
	if b.Widen {
		awaitHeld(1, r.Watched.Nodes(fleet.Scope(r.fleet.Plants[0].ID)), &result.Widening.CanarySeconds)
	}
	if err = group.Wait(); err == nil && b.Widen {
		result.Widening.Seconds, err = r.widen(ctx)
	}
	if err != nil {
		return err
	}
	after, err := r.Links(ctx)
	if err != nil {
		return err
	}
	// While an agent and a line's first node are both silent, its line mates cannot tell whether that node is trying the model.
	if agents := slices.DeleteFunc(slices.Clone(result.Struck), func(name string) bool { return !strings.Contains(name, "/site/") }); len(agents) > 0 {
		revive := r.Start
		if b.Fault == "freeze" {
			revive = r.Resume
		}
		if err := revive(ctx, agents...); err != nil {
			return err
		}
	}
	if err := r.AwaitServing(ctx, r.patience(), survivors, delivered, 0); err != nil {
		return err
	}
	result.ServingSeconds = (clock.Now() - start).Seconds()
	result.Missed.add(r.Meter.Lap())

	for plant, link := range after {
		down, up := link.BytesToPlant-before[plant].BytesToPlant, link.BytesToHQ-before[plant].BytesToHQ
		if down+up > result.Payload {
			result.Payload, result.Upward = down+up, up
		}
	}
	result.WireSeconds = r.wireTime().Seconds()
	result.OverWire, result.OverSize = result.Seconds/result.WireSeconds, float64(result.Payload)/float64(b.Size)
	return nil
}

func held(s api.FleetView, plants []fleet.Plant, want int) error {
	holding := 0
	for _, p := range s.Plants {
		for _, d := range p.Deliveries {
			if d.Version == delivered && slices.ContainsFunc(plants, func(listed fleet.Plant) bool { return listed.ID == p.ID }) {
				holding += d.OnDisk
			}
		}
	}
	if holding < want {
		return fmt.Errorf("%d of %d nodes hold the model", holding, want)
	}
	return nil
}

// tenthOfNodes picks one node from each of the first lines that can spare one. If nodes pass chunks on
// in roster order, those are the ones that most others depend on.
func (r *rig) tenthOfNodes() []string {
	var doomed []string
	for _, p := range r.fleet.Plants {
		var spare []string
		nodes := 0
		for _, line := range p.Lines {
			if nodes += len(line.Nodes); len(line.Nodes) > 1 {
				spare = append(spare, string(line.Nodes[0].ID))
			}
		}
		doomed = append(doomed, spare[:min(len(spare), (nodes+9)/10)]...)
	}
	return doomed
}

// awaitHalfWay waits until half has crossed every link, and returns the nodes and the agents that fetched the most of it.
func (r *rig) awaitHalfWay(ctx context.Context, before links, half int64, nodes []string) ([]string, error) {
	var now links
	err := lab.Await(ctx, r.patience(), func(ctx context.Context) (err error) {
		now, err = r.Links(ctx)
		for plant, link := range now {
			if link.BytesToPlant-before[plant].BytesToPlant < half {
				return fmt.Errorf("the download to %s is not half done", plant)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	victims := slices.Clone(nodes)
	for plant, link := range now {
		fetched := func(agent string) int64 { return link.BytesToHost[agent] - before[plant].BytesToHost[agent] }
		agents := slices.Collect(maps.Keys(link.BytesToHost))
		victims = append(victims, slices.MaxFunc(agents, func(a, b string) int { return int(fetched(a) - fetched(b)) }))
	}
	return victims, nil
}
