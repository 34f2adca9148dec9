package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
)

// patience bounds each wait of a fleet without faults, with room for a machine that is badly overloaded.
const patience = 3 * time.Minute

// converge waits until every node judges, HQ sees them all as current, and every disk holds again what it should.
func (r *run) converge(ctx context.Context) error {
	if err := r.awaitJudging(ctx, func(plan.Version, plan.Epoch) bool { return true }); err != nil {
		return err
	}
	if err := r.awaitWhole(ctx, oddLine, fleet.Scope(tightCell)); err != nil {
		return err
	}
	err := lab.Await(ctx, patience, func(ctx context.Context) error {
		for _, replica := range r.desk.hq.Replicas(ctx) {
			if replica.Trouble != "" || len(replica.Lacks) > 0 {
				return fmt.Errorf("hq/%d is not whole: it lacks the models %v; %s", replica.Number, replica.Lacks, replica.Trouble)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.desk.whole.Store(int64(clock.Now()))
	if err := r.awaitRevoked(ctx); err != nil {
		return err
	}
	return r.awaitLabels(ctx)
}

// awaitWhole lets a node keep its version if its line's references have found out a weak one, which a waiver has promoted.
func (r *run) awaitWhole(ctx context.Context, lagging ...fleet.Scope) error {
	return r.lab.AwaitWholeBut(ctx, func(n api.NodeStatus) bool {
		return fleet.NewScopes(lagging...).CoversNode(n.ID) || r.desk.refusesWeak(n)
	})
}

// awaitJudging waits until every node judges all that its line makes, and its verdicts under the default name pass the test.
func (r *run) awaitJudging(ctx context.Context, test func(plan.Version, plan.Epoch) bool) error {
	return r.awaitTracks(ctx, func(track fleet.TrackID, v plan.Version, epoch plan.Epoch) bool {
		return track.Model != "" || test(v, epoch)
	})
}

func (r *run) awaitTracks(ctx context.Context, test func(fleet.TrackID, plan.Version, plan.Epoch) bool) error {
	since := clock.Now()
	return lab.Await(ctx, patience, func(context.Context) error { return r.record.Judging(since, test) })
}

// close shows that the fleet still does its job: a version goes to every node, outlasts a cold start and a stale
// replica's stop order, and is rolled back from every node through a deposed leader. Meanwhile a product is parked, loses
// its version and returns in trays, while a camera asks for a name that is broken for good.
func (r *run) close(ctx context.Context) error {
	last, err := r.desk.newRelease(rand.New(rand.NewPCG(r.Seed, 0)), "", goodRecall, nil)
	if err != nil {
		return err
	}
	r.Logf("closing with a rollout of %s, and its rollback", last.Version)
	if err := r.awaitBrokenLoad(ctx); err != nil {
		return err
	}
	defer background(ctx, func(error) {}, r.keepAskingForBroken)()
	var both errgroup.Group
	both.Go(func() error { return r.desk.shipLast(ctx, last) })
	both.Go(func() error { return r.withdrawWhileParked(ctx) })
	if err := both.Wait(); err != nil {
		return err
	}
	if err := r.awaitJudging(ctx, func(v plan.Version, _ plan.Epoch) bool { return v == last.Version }); err != nil {
		return err
	}
	// In a storm, some other fault nearly always excuses a slow cold start. Even dice keep a node off too, which is the slow case.
	random := rand.New(rand.NewPCG(r.Seed, 0))
	if err := r.inflict(ctx, fault{kind: &coldStart, target: string(pick(random, r.roster.Plants).ID), dice: random.Uint64() &^ 1}); err != nil {
		return err
	}
	if err := r.changeOver(ctx, shaft, false); err != nil {
		return err
	}
	both.Go(func() error { return r.repeatTrays(ctx) })
	both.Go(func() error { return r.withdrawLast(ctx, last.Version) })
	return both.Wait()
}

func (r *run) withdrawLast(ctx context.Context, last plan.Version) error {
	if err := r.awaitStandIn(ctx, last); err != nil {
		return err
	}
	if err := r.suspendWithRevokedToken(ctx, last); err != nil {
		return err
	}
	withdrawn, err := r.rollBackAtDeposedLeader(ctx, last)
	if err != nil {
		return err
	}
	return r.awaitJudging(ctx, func(v plan.Version, epoch plan.Epoch) bool { return v != last && epoch >= withdrawn })
}

// awaitLabels waits until each agent holds every label that either has acknowledged so far.
func (r *run) awaitLabels(ctx context.Context) error {
	for _, p := range r.processes {
		if p.Role != pki.Site {
			continue
		}
		wanted := r.record.Acknowledged(fleet.PlantID(siteOf(p.Name)))
		err := lab.Await(ctx, patience, func(context.Context) error {
			stored, err := r.storedLabels(p)
			if err != nil {
				return err
			}
			return check.Stores(stored, wanted)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
	}
	return nil
}

// storedLabels reads a copy of an agent's log of labels, since opening a log may mend it.
func (r *run) storedLabels(agent lab.Process) ([]part.Label, error) {
	scratch := filepath.Join(r.lab.Dir(), "labels")
	defer os.RemoveAll(scratch)
	if err := os.CopyFS(scratch, os.DirFS(filepath.Join(agent.Data, "ledger", "labels"))); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	log, err := seglog.Open(scratch, 0)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	var all []part.Label
	for from := (seglog.Position{}); ; {
		labels, next, err := part.LoadLabels(log, from)
		for _, e := range labels {
			all = append(all, e.Label)
		}
		if err != nil || next == from {
			return all, err
		}
		from = next
	}
}

// searchDisks hands the stopped machines' folders to the checks, and returns an error for each that logged a crash.
func (r *run) searchDisks() (err error) {
	for _, p := range r.processes {
		log, readErr := os.ReadFile(p.Log)
		if found, _, _ := strings.Cut(check.Crash(string(log)), "\n"); found != "" {
			readErr = fmt.Errorf("%s has crashed: %s", p.Name, found)
		}
		err = errors.Join(err, readErr, r.record.SearchFolder(p.Name, p.Role == pki.HQ, os.DirFS(filepath.Dir(p.Data))))
		if p.Role == pki.Site {
			stored, readErr := r.storedLabels(p)
			r.record.Stored(p.Name, fleet.PlantID(siteOf(p.Name)), stored)
			err = errors.Join(err, readErr)
		}
	}
	return err
}
