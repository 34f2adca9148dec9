package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// putHQBack is a run's last act. All replicas go back to their snapshots, or to empty disks, while a plant is cut off and
// a storm rages. No line may change its version, and a rollback must then reach every node.
//
// HQ loses acknowledged changes here, which the promises' checks would rightly refuse, so the act has a record of its own.
func (r *run) putHQBack(ctx context.Context) (err error) {
	promises := r.record
	if r.record, err = newRecorder(filepath.Join(r.lab.Dir(), "rewind.jsonl.gz")); err != nil {
		r.record = promises
		return err
	}
	defer func() {
		err = errors.Join(err, r.record.close())
		r.record = promises
	}()
	r.record.add(check.Event{Setup: &check.Setup{Format: check.Format, Lines: slices.Collect(r.roster.Lines(fleet.Everything))}})
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	stopTraffic := r.startTraffic(ctx, fail)
	defer stopTraffic()
	defer background(ctx, fail, r.restartKilled)()
	if err := r.rewindUnderLoad(ctx, promises); err != nil {
		return fmt.Errorf("with HQ put back in time: %w", errors.Join(err, context.Cause(ctx)))
	}
	return nil
}

func (r *run) rewindUnderLoad(ctx context.Context, promises *recorder) error {
	random := rand.New(rand.NewPCG(r.Seed, 1))
	kept, err := r.desk.newRelease(random, "", goodRecall, nil)
	if err != nil {
		return err
	}
	onKept := func(v plan.Version, _ plan.Epoch) bool { return v == kept.Version }
	if err := r.desk.shipLast(ctx, kept); err != nil {
		return err
	}
	if err := errors.Join(r.awaitJudging(ctx, onKept), r.awaitTaken(ctx, kept.Version), r.awaitWhole(ctx, fleet.Scope(tightCell))); err != nil {
		return err
	}

	began, cut := clock.Now(), string(pick(random, r.roster.Plants).ID)
	if err := r.loseHQ(ctx, cut, promises); err != nil {
		return err
	}
	s := newWeather(random, r.processes).next()
	s.ambush = ""
	// A cloned node is enrolled anew before its fault ends. That needs its link, and this plant's stays cut until the storm is over.
	s.faults = slices.DeleteFunc(s.faults, func(f fault) bool {
		rollsBack := f.kind == &deposedLeader || f.kind == &staleReplica // and no line may change its version
		return rollsBack || f.kind == &clonedDisk && strings.HasPrefix(f.target, cut+"/")
	})
	wires := []string{"the wires of " + cut}
	r.claim(wires)
	r.count("all of HQ put back in time")
	err = r.storm(ctx, s)
	r.release(wires)
	if err := errors.Join(err, r.lab.Heal(ctx, cut)); err != nil {
		return err
	}
	stopResuming := background(ctx, func(error) {}, r.resumePaused)
	err = errors.Join(r.awaitJudging(ctx, onKept), r.awaitWhole(ctx, fleet.Scope(tightCell)))
	stopResuming()
	if err != nil {
		return err
	}
	// A node that has lost its own disk may fall back for a while.
	harmed := func(node fleet.NodeID) bool {
		return slices.ContainsFunc(s.faults, func(f fault) bool { return f.Lossy && f.target == string(node) })
	}
	if err := r.record.Stayed(began, kept.Version, harmed); err != nil {
		return err
	}
	if err := r.awaitRevoked(ctx); err != nil {
		return err
	}
	if err := r.desk.insist(ctx, api.ActionRollback, kept); err != nil {
		return err
	}
	if err := r.awaitJudging(ctx, func(v plan.Version, _ plan.Epoch) bool { return v != kept.Version }); err != nil {
		return err
	}
	return r.putMostBack(ctx)
}

// resumePaused is the operator's step after HQ has opened without a plant, and so has paused any product's rollout that still ran.
func (r *run) resumePaused(ctx context.Context) error {
	for clock.Sleep(ctx, time.Second) {
		status, _ := r.desk.hq.Status(ctx, fleet.Everything) // HQ may still be closed
		for _, rollout := range status.Rollouts {
			if rollout.State == api.Paused && r.pausedByOpening(ctx, rollout.Version) {
				_, _ = r.desk.hq.Steer(ctx, hqclient.Resume, rollout.Version, api.Options{Reason: "the plant is back"}) // or the next round does
			}
		}
	}
	return nil
}

// pausedByOpening reports whether the last change that moved the version's rollout was a start of HQ.
func (r *run) pausedByOpening(ctx context.Context, v plan.Version) bool {
	entries, _ := r.desk.hq.History(ctx, api.HistoryQuery{Version: v, Brief: true})
	for _, e := range slices.Backward(entries) {
		if slices.ContainsFunc(e.Moves, func(m api.Move) bool { return m.Version == v }) {
			return e.Action == api.ActionStartHQ || e.Action == api.ActionRestore
		}
	}
	return false
}

// awaitTaken waits until HQ has recorded that every line has taken the version. One that no wave required may serve it as a
// late offer, which it rightly gives up without HQ's lease.
func (r *run) awaitTaken(ctx context.Context, v plan.Version) error {
	lines := len(r.roster.ByName()[""])
	return lab.Await(ctx, patience, func(ctx context.Context) error {
		model, err := r.desk.hq.Model(ctx, v)
		if err == nil && model.GoodOn < lines {
			return fmt.Errorf("only %d of %d lines have taken %s", model.GoodOn, lines, v)
		}
		return err
	})
}

// loseHQ cuts a plant off, and starts every replica on its last snapshot or on an empty disk.
func (r *run) loseHQ(ctx context.Context, cut string, promises *recorder) error {
	const replicas = string(pki.HQ)
	err := errors.Join(r.lab.Cut(ctx, cut, lab.Both, lab.Blackhole), r.lab.Kill(ctx, replicas))
	for _, p := range r.processes {
		if p.Role == pki.HQ { // whatever has leaked to these disks must be found before they go
			err = errors.Join(err, promises.SearchFolder(p.Name, true, os.DirFS(filepath.Dir(p.Data))))
		}
	}
	disks, lose := "their snapshots", r.lab.Rewind
	if r.hqEmptied = r.Seed%3 == 0; r.hqEmptied {
		disks, lose = "empty disks", r.lab.Wipe
	}
	r.Logf("all replicas go back to %s, while %s is cut off", disks, cut)
	return errors.Join(err, lose(ctx, replicas), r.lab.Start(ctx, replicas))
}
