package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// A cell is a line that makes several products.
const (
	// roomyCell has a slot for every name and its candidate.
	roomyCell fleet.LineID = "p01/l03"
	// oneSlotCell parks a product at each changeover, and takes versions by turns.
	oneSlotCell fleet.LineID = "p02/l03"
	// tightCell parks products beside a camera that must miss no part. It often has no slot for a candidate, so no wave requires it.
	tightCell fleet.LineID = "p02/l04"
	// sureCells covers the others.
	sureCells = "[p01, p02/l03]"

	shaft, hub fleet.ModelName = "shaft", "hub"
	// meanRun is long enough for a rollout to pass a wave or two.
	meanRun = 20 * time.Second
)

var (
	products = []fleet.ModelName{shaft, hub, "flange", "knuckle"}
	// cells has the products of each camera.
	cells = map[fleet.LineID][][]fleet.ModelName{roomyCell: {products, {""}}, oneSlotCell: {products}, tightCell: {products, {"bore"}}}
)

// writeFirsts gives each further name a first version that judges like no other.
func (r *run) writeFirsts(options *lab.Options) (firsts []check.Release, err error) {
	options.Models = map[fleet.ModelName]string{}
	for name := range r.roster.ByName() {
		if name == "" {
			continue
		}
		v := lab.FirstVersionOf(name)
		first := check.Release{Version: v, Name: name, Model: model(string(v), goodRecall)}
		if name == broken {
			first.Model.Overrides = []runtime.Override{{Scope: fleet.Everything, LoadFails: new(true)}}
		}
		firsts, options.Models[name] = append(firsts, first), filepath.Join(options.Dir, "firsts", string(name))
		if err := runtime.WriteSim(options.Models[name], first.Model, modelSize); err != nil {
			return nil, err
		}
	}
	return firsts, nil
}

func (r *run) addProducts(options *traffic.Options) {
	options.Schedule = r.planner.Next
	for _, plant := range options.Plants {
		for i, line := range plant.Lines {
			plant.Lines[i].Cameras = cells[line.ID]
		}
	}
}

// productWaves begin on the roomy cell. Half of them name it, and the others are planned when it runs the product.
func productWaves(random *rand.Rand) []check.Wave {
	on, awaits := fleet.Scope(roomyCell.Plant()), pick(random, []fleet.LineID{roomyCell, ""})
	return []check.Wave{
		{On: on, Awaits: awaits, Shadow: true}, {On: on, Awaits: awaits}, {On: fleet.Everything, Awaits: oneSlotCell, FallbackKeepers: fleet.Scope(tightCell)},
	}
}

// changeOver returns once every node of every cell judges the product.
func (r *run) changeOver(ctx context.Context, product fleet.ModelName, announce bool) error {
	r.planner.Make(slices.Index(products, product), announce)
	return r.awaitTracks(ctx, func(track fleet.TrackID, _ plan.Version, _ plan.Epoch) bool {
		return track.Model == product || !slices.Contains(products, track.Model)
	})
}

// withdrawWhileParked ships a version for shafts, and rolls it back once the cells make hubs. Chance alone seldom does that.
func (r *run) withdrawWhileParked(ctx context.Context) error {
	last, err := r.desk.newRelease(rand.New(rand.NewPCG(r.Seed, 0)), shaft, goodRecall, nil)
	if err != nil {
		return err
	}
	if err := r.changeOver(ctx, shaft, false); err != nil {
		return err
	}
	if err := r.desk.shipLast(ctx, last); err != nil {
		return err
	}
	err = r.awaitTracks(ctx, func(track fleet.TrackID, v plan.Version, _ plan.Epoch) bool {
		return track.Model != shaft || track.Line == tightCell || v == last.Version
	})
	if err != nil {
		return err
	}
	if err := r.changeOver(ctx, hub, true); err != nil {
		return err
	}
	r.Logf("the cells have changed to hubs, and %s is rolled back", last.Version)
	if err := r.desk.insist(ctx, api.ActionRollback, last); err != nil {
		return err
	}
	return lab.Await(ctx, patience, func(ctx context.Context) error {
		progress, err := r.desk.hq.RollbackProgress(ctx, last.Version)
		if err == nil && !progress.Done {
			return fmt.Errorf("the rollback of %s waits for %v", last.Version, slices.Concat(progress.Waiting, progress.Refused))
		}
		return err
	})
}
