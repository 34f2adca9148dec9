package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/api"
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
