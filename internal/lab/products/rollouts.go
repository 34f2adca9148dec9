package products

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/prose"
)

const (
	// gateText leaves the waves and the evidence as they are by default. Lateness would only measure the lab's machine.
	gateText   = "gate: {min_soak: 5s, max_late_fraction: off}\n"
	publishers = 8
	readPace   = time.Second
	logPace    = 30 * time.Second
)

type rollout struct {
	name    fleet.ModelName
	version plan.Version
	bad     bool
}

func (r *run) rollOut(ctx context.Context) error {
	if err := r.awaitFirstProducts(ctx, nil); err != nil {
		return err
	}
	home := time.AfterFunc(randomRuns*r.MeanRun, r.returnToFirstProducts)
	defer home.Stop()
	publishing, publishCtx := errgroup.WithContext(ctx)
	publishing.SetLimit(publishers)
	shipped, open := map[fleet.ModelName]plan.Version{}, map[plan.Version]*rollout{}
	for _, x := range r.rollouts {
		model := badModel
		if !x.bad {
			model, shipped[x.name] = goodModel, x.version
		}
		publishing.Go(func() error {
			dir, err := r.writeModel(x.version, model)
			if err != nil {
				return err
			}
			return r.PublishAs(publishCtx, x.name, dir, x.version)
		})
	}
	if err := publishing.Wait(); err != nil {
		return err
	}
	r.Logf("starting %s", prose.Count(len(r.rollouts), "rollout"))
	for _, x := range r.rollouts {
		open[x.version] = x
		if _, err := r.StartRollout(ctx, x.version, gateText); err != nil {
			return err
		}
	}
	if err := r.awaitEnds(ctx, open); err != nil {
		return err
	}
	r.Logf("every rollout has ended; waiting for the lines that take their version late")
	if home.Stop() {
		r.returnToFirstProducts()
	}
	return r.awaitFirstProducts(ctx, shipped)
}

func (r *run) returnToFirstProducts() {
	r.Logf("the cameras return to their first products")
	r.planner.Make(0, true)
}

// awaitEnds follows HQ's status until each of the open rollouts has ended as it should.
func (r *run) awaitEnds(ctx context.Context, open map[plan.Version]*rollout) error {
	hq, err := r.HQ()
	if err != nil {
		return err
	}
	deadline, nextLog := clock.Now()+r.Timeout, clock.Now()
	for len(open) > 0 && clock.Sleep(ctx, readPace) {
		view, err := hq.Status(ctx, fleet.Everything)
		if err == nil && !view.Stale {
			err = r.noteEnds(ctx, view.Rollouts, open)
		}
		if errors.Is(err, errWrongEnd) {
			return err
		}
		if clock.Now() > deadline {
			return errors.Join(fmt.Errorf("%s did not end within %v", prose.Count(len(open), "rollout"), r.Timeout), err, waits(view.Rollouts))
		}
		if clock.Now() > nextLog {
			nextLog += logPace
			r.Logf("%d shipped, %d stopped, %d under way; %s", len(r.result.Shipped), len(r.result.Stopped), len(open), r.Meter.Lap())
		}
	}
	return ctx.Err()
}

var errWrongEnd = errors.New("a rollout has ended wrongly")

// noteEnds takes those that have ended from the open rollouts. The status has only the latest few of them.
func (r *run) noteEnds(ctx context.Context, status []api.RolloutStatus, open map[plan.Version]*rollout) error {
	active := map[plan.Version]bool{}
	for _, s := range status {
		if s.State.Active() {
			active[s.Version] = true
		}
	}
	r.result.AtOnce = max(r.result.AtOnce, len(active))
	for v, x := range open {
		if active[v] {
			continue
		}
		if err := r.noteEnd(ctx, x); err != nil {
			return err
		}
		delete(open, v)
	}
	return nil
}

func (r *run) noteEnd(ctx context.Context, x *rollout) error {
	hq, err := r.HQ()
	if err != nil {
		return err
	}
	s, err := hq.Rollout(ctx, x.version)
	switch {
	case err != nil:
		return err
	case s.State == api.Done && !x.bad:
		r.result.Shipped = append(r.result.Shipped, s.Ended.Sub(s.Started))
	case s.State == api.RolledBack && x.bad:
		withdrawal, err := hq.RollbackProgress(ctx, x.version)
		if err != nil {
			return err
		}
		r.Verdicts.Withdraw(x.version, withdrawal.Epoch)
		r.result.Stopped = append(r.result.Stopped, s.Ended.Sub(s.Started))
	default:
		return fmt.Errorf("%w: %s (bad: %t) is %s: %s", errWrongEnd, x.version, x.bad, s.State, s.Reason)
	}
	return nil
}

func waits(status []api.RolloutStatus) (err error) {
	for _, s := range status {
		if s.State.Active() {
			err = errors.Join(err, fmt.Errorf("%s is %s in wave %d: %s", s.Version, s.State, s.Wave, s.Reason))
		}
	}
	return err
}

// awaitFirstProducts waits until each camera's first product is judged on all of its nodes, by its shipped version or else its first.
func (r *run) awaitFirstProducts(ctx context.Context, shipped map[fleet.ModelName]plan.Version) error {
	deadline := clock.Now() + r.Timeout
	for _, plant := range r.Traffic().Plants {
		for _, line := range plant.Lines {
			for _, products := range line.Cameras {
				v := cmp.Or(shipped[products[0]], lab.FirstVersionOf(products[0]))
				if err := r.AwaitServing(ctx, deadline-clock.Now(), r.Nodes(fleet.Scope(line.ID)), v, 0); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
