package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
)

// diskFaultLasts is how long a replica's disk stays unsound after the others have taken a change without it.
const diskFaultLasts = 2 * time.Second

var diskFaults = []struct {
	name string
	lab.DiskFault
}{{"full disk", lab.FullDisk}, {"hung disk", lab.HungDisk}, {"failing disk", lab.FailingDisk}}

// strainHQsDisks gives a running replica each fault of its disk in turn: one alone, one while another replica returns on an
// old disk, and one while another returns on an empty one. Any three seeds in a row have all nine pairs.
func (r *run) strainHQsDisks(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.Seed, 2))
	for i, harm := range diskFaults {
		beside := []*kind{nil, &oldDisk, &emptyDisk}[(uint64(i)+r.Seed)%3]
		order := random.Perm(r.result.Replicas)
		sick, other := r.processes[order[0]].Name, r.processes[order[1]].Name
		event := check.Fault{Kind: harm.name, Targets: []string{sick}, Effect: check.Effect{Unsynced: true}, Began: clock.Now()}
		mend, err := r.lab.HarmDisk(ctx, harm.DiskFault, sick)
		if errors.Is(err, lab.ErrNoTracer) {
			r.Logf("HQ's full, hung and failing disks are left out: %v", err)
			return nil
		} else if err != nil {
			return err
		}
		r.count(harm.name)
		event.InForce = clock.Now()
		r.Logf("%10.3f  %s: %s", event.Began.Seconds(), harm.name, sick)
		err = r.changeBeside(ctx, beside, other)
		event.Ending = clock.Now()
		mend()
		event.Ended = clock.Now()
		r.record.add(check.Event{Fault: &event})
		if err := errors.Join(err, r.lab.AwaitReplicas(ctx)); err != nil {
			return fmt.Errorf("%s of %s: %w", harm.name, sick, err)
		}
	}
	return r.converge(ctx)
}

// changeBeside wants a change taken, and keeps asking for more through the other replica's fault, if there is one.
func (r *run) changeBeside(ctx context.Context, beside *kind, other string) error {
	if err := r.desk.insist(ctx, api.ActionApplyFleet, release{}); err != nil {
		return err
	}
	defer background(ctx, func(error) {}, func(ctx context.Context) error {
		for clock.Sleep(ctx, readPace) {
			r.desk.change(ctx, api.ActionApplyFleet, release{}, false)
		}
		return nil
	})()
	if beside != nil {
		if err := r.inflict(ctx, fault{kind: beside, target: other}); err != nil {
			return err
		}
	}
	clock.Sleep(ctx, diskFaultLasts)
	return nil
}

// putMostBack starts all replicas but one on old disks, while that one's is full and its log is the longest. Once it has
// room, HQ must take changes with a majority that needs it, and each must be on that majority's disks.
func (r *run) putMostBack(ctx context.Context) error {
	if err := r.lab.AwaitReplicas(ctx); err != nil {
		return err
	}
	sick := r.replicasBut(r.leader(ctx))[0]
	others := r.replicasBut(sick)
	if err := errors.Join(r.lab.Snapshot(ctx, others...), r.lab.AwaitReplicas(ctx)); err != nil {
		return err
	}
	mend, err := r.lab.HarmDisk(ctx, lab.FullDisk, sick)
	if errors.Is(err, lab.ErrNoTracer) {
		return nil
	} else if err != nil {
		return err
	}
	r.count("old disks beside a full one")
	r.Logf("%v go back to their snapshots, while the disk of %s is full", others, sick)
	r.lengthenLog(ctx)
	err = errors.Join(r.lab.Rewind(ctx, others...), r.lab.Start(ctx, others...), r.awaitBooted(ctx, others), r.desk.insist(ctx, api.ActionApplyFleet, release{}))
	mend()
	if err := errors.Join(err, r.awaitBooted(ctx, []string{sick})); err != nil {
		return err
	}
	if err := r.lab.Kill(ctx, r.replicasBut(sick, r.leader(ctx))[:r.result.Replicas/2]...); err != nil {
		return err
	}
	// One of two may find its fleet file in force already.
	return errors.Join(r.desk.insist(ctx, api.ActionApplyFleet, release{}), r.desk.insist(ctx, api.ActionApplyFleet, release{}), r.record.OnMajorities())
}

// lengthenLog has HQ refuse calls for a while. Its log keeps each answer, and the fleet loses nothing with them.
func (r *run) lengthenLog(ctx context.Context) {
	const callers = 8
	ctx, cancel := context.WithTimeout(ctx, diskFaultLasts)
	defer cancel()
	var calling sync.WaitGroup
	for range callers {
		calling.Go(func() {
			for clock.Sleep(ctx, 10*time.Millisecond) {
				_, _ = r.desk.hq.Steer(ctx, hqclient.Pause, "unpublished", api.Options{})
			}
		})
	}
	calling.Wait()
}

func (r *run) replicasBut(left ...string) (names []string) {
	for _, p := range r.processes {
		if p.Role == pki.HQ && !slices.Contains(left, p.Name) {
			names = append(names, p.Name)
		}
	}
	return names
}

// awaitBooted waits until the replicas run on a log, whether or not they know a leader.
func (r *run) awaitBooted(ctx context.Context, names []string) error {
	return lab.Await(ctx, patience, func(ctx context.Context) error {
		for _, view := range r.desk.hq.Replicas(ctx) {
			if name := pki.ReplicaName(view.Number); slices.Contains(names, name.ID) && (view.Booting || view.Epoch == 0) {
				return fmt.Errorf("%s has not booted: %s", name, view.Trouble)
			}
		}
		return nil
	})
}

// searchLogs says of each replica whether the file of its log has the change with that reason.
func (r *run) searchLogs(reason string) map[string]bool {
	has := map[string]bool{}
	for _, p := range r.processes {
		if p.Role != pki.HQ {
			continue
		}
		// A booting replica moves its file aside just before it puts the new one there.
		for _, name := range []string{"log.db", "log.db.replaced"} {
			file, _ := os.ReadFile(filepath.Join(p.Data, "log", name)) // one that is missing holds nothing
			has[p.Name] = has[p.Name] || bytes.Contains(file, fmt.Appendf(nil, "%q", reason))
		}
	}
	return has
}
