package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	meddlers = 3
	// beat is when the meddlers act. They share it, so that their calls meet at HQ.
	beat = 1500 * time.Millisecond
	// A wave's evidence is waived after wavePatience, and a rollout is given up after rolloutPatience.
	wavePatience    = 3 * time.Second
	rolloutPatience = 40 * time.Second
)

// operate runs the operators until ctx ends. For the default name and each of the busiest products, one ships release after
// release, and others meddle.
func (d *desk) operate(ctx context.Context) error {
	operators, ctx := errgroup.WithContext(ctx)
	var stream uint64
	dice := func() *rand.Rand {
		stream++
		return rand.New(rand.NewPCG(d.Seed, stream))
	}
	team := func(of fleet.ModelName, others int) {
		own := dice()
		operators.Go(func() error { return d.shipReleases(ctx, own, of) })
		for range others {
			theirs := dice()
			operators.Go(func() error {
				d.meddle(ctx, theirs, of)
				return nil
			})
		}
	}
	team("", meddlers)
	team(shaft, 1)
	team(hub, 1)
	return operators.Wait()
}

func (d *desk) shipReleases(ctx context.Context, random *rand.Rand, of fleet.ModelName) error {
	for ctx.Err() == nil {
		recall := pick(random, []float64{goodRecall, goodRecall, goodRecall, badRecall})
		var load []runtime.Override
		if of == "" { // the odd line has no other
			load = d.drawLoad(random)
		}
		next, err := d.newRelease(random, of, recall, load)
		if err != nil {
			return err
		}
		if d.ship(ctx, next, rolloutPatience) != nil && ctx.Err() == nil {
			d.change(ctx, pick(random, []api.Action{api.ActionCancel, api.ActionRollback}), next, false)
		}
	}
	return nil
}

// ship publishes a version and sees its rollout through. It returns nil once the version is good.
func (d *desk) ship(ctx context.Context, r release, limit time.Duration) error {
	deadline := clock.Now() + limit
	if err := d.insist(ctx, api.ActionPublish, r); err != nil {
		return err
	}
	wave, since, why := 0, clock.Now(), "HQ does not answer"
	for clock.Now() < deadline && clock.Sleep(ctx, readPace) {
		view, err := d.hq.Rollout(ctx, r.Version)
		refusal, _ := errors.AsType[*rpc.Error](err)
		switch {
		case refusal != nil && refusal.Status < http.StatusInternalServerError:
			if c := d.change(ctx, api.ActionStart, r, false); c.Outcome == check.Refused {
				why = c.Text
				d.clearWay(ctx, r)
			}
			continue
		case err != nil:
			continue
		case view.State == api.Done:
			return nil
		case !view.State.Active():
			return fmt.Errorf("the rollout of %s is %s: %s", r.Version, view.State, view.Reason)
		case view.Wave != wave:
			wave, since = view.Wave, clock.Now()
		case d.holding.Load():
			deadline, since = max(deadline, clock.Now()+maxAge), 0
		case clock.Now()-since < wavePatience:
		case view.NeedsApproval:
			d.change(ctx, api.ActionApprove, r, false)
		case view.State == api.Paused:
			d.change(ctx, api.ActionResume, r, false)
		default:
			d.change(ctx, api.ActionAdvance, r, false)
			since = clock.Now()
		}
		why = view.Reason
	}
	return fmt.Errorf("the rollout of %s has not ended: %s", r.Version, why)
}

// shipLast is ship for a sound version after the storms. Those may have left a weak one promoted, on waived evidence.
// When the gate rolls that back, HQ rightly cancels the rollout that would fall back to it, and the operator starts again.
func (d *desk) shipLast(ctx context.Context, r release) error {
	for {
		err := d.ship(ctx, r, patience)
		if err == nil || !d.lostWeakFallback(err) {
			return err
		}
		d.Logf("%v, so it is started again", err)
		if err := d.insist(ctx, api.ActionStart, r); err != nil {
			return err
		}
	}
}

func (d *desk) lostWeakFallback(ended error) bool {
	return d.namesWeak(ended.Error(), "its fallback %s was rolled back")
}

func (d *desk) refusesWeak(n api.NodeStatus) bool {
	return n.Cause == health.WorseOnReferences && d.namesWeak(n.Reason, "(%s)")
}

// namesWeak reports whether the text has the phrase for some version that the run has given a bad recall.
func (d *desk) namesWeak(text, phrase string) bool {
	d.shelf.Lock()
	defer d.shelf.Unlock()
	all := slices.Concat(slices.Collect(maps.Values(d.releases))...)
	return slices.ContainsFunc(all, func(r release) bool {
		return r.Model.Recall == badRecall && strings.Contains(text, fmt.Sprintf(phrase, r.Version))
	})
}

// clearWay cancels any other rollout of the name, which a meddler may have started again.
func (d *desk) clearWay(ctx context.Context, r release) {
	view, _ := d.hq.Status(ctx, fleet.Everything) // without a view, the next try clears the way
	for _, other := range view.Rollouts {
		if other.State.Active() && other.Model == r.Name && other.Version != r.Version {
			d.change(ctx, api.ActionCancel, named(other.Version), false)
		}
	}
}

// hold pauses a rollout at a moment when the plant's nodes give their verdicts with its candidate, and reports whether it did.
func (d *desk) hold(ctx context.Context, plant fleet.PlantID) bool {
	return lab.Await(ctx, rolloutPatience, func(ctx context.Context) error {
		view, err := d.hq.Status(ctx, fleet.Everything)
		for _, r := range view.Rollouts {
			if r.Model != "" || !r.State.Active() || r.Wave == 0 || r.Blocked > 0 {
				continue
			}
			if w := r.Waves[r.Wave-1]; !w.Shadow && w.On[0].Covers(string(plant)) {
				d.holding.Store(true)
				if d.change(ctx, api.ActionPause, named(r.Version), false).Outcome != check.Refused {
					return nil
				}
				d.holding.Store(false)
			}
		}
		return errors.Join(errors.New("no wave is ready"), err)
	}) == nil
}

func named(v plan.Version) release { return release{Release: check.Release{Version: v}} }

func (d *desk) meddle(ctx context.Context, random *rand.Rand, of fleet.ModelName) {
	for clock.Sleep(ctx, beat-clock.Now()%beat) {
		r, ok := d.recent(random, of)
		roll, guarded, plant := random.IntN(100), random.IntN(3) == 0, pick(random, d.roster.Plants).ID
		harmless := []api.Action{api.ActionPublish, api.ActionStart, api.ActionResume, api.ActionAdvance, api.ActionApplyFleet}
		switch stormy := d.stormy.Load(); {
		case !ok || d.holding.Load():
		case roll < 60:
			d.change(ctx, harmless[roll%len(harmless)], r, guarded)
		case !stormy:
		case roll < 66:
			d.change(ctx, api.ActionPause, r, guarded)
		case roll < 68:
			d.change(ctx, api.ActionCancel, r, guarded)
		case roll < 71:
			d.change(ctx, api.ActionRollback, r, guarded)
		case roll < 72:
			d.localRollback(ctx, plant, r.Version)
		case roll < 74:
			d.rollBackNewest(ctx, d.hq, of)
		}
	}
}
