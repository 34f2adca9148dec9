package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Storm rolls many versions of one model name back at once, with HQ on a few cores. Every node serves one of them.
type Storm struct {
	Setup
	Versions, Runs int
	// Together names them all in one command. Otherwise each has its own, and the serving version's starts last.
	Together bool
	// HQCores is how many cores the replicas share, and nothing else uses.
	HQCores int
	// KillLeader kills it just before the serving version's command.
	KillLeader bool
}

// StormResult is what Storm measured.
type StormResult struct {
	Runs     []StormRun `json:"runs"`
	Failed   int        `json:"failed"`
	WorstMS  float64    `json:"worst_ms"`
	Verdicts int64      `json:"verdicts_checked"`
}

// StormRun is one storm.
type StormRun struct {
	// LastBadMS counts from the start of the serving version's command, and AllMS from that of the first until all have ended.
	LastBadMS float64 `json:"last_bad_verdict_ms"`
	AllMS     float64 `json:"all_commands_ms"`
	// Open is how many other commands had yet to end when that one started, and Failed how many of all did not exit 0.
	Open   int `json:"open"`
	Failed int `json:"failed"`
	// LinkBytes crossed the plants' links meanwhile, in both directions.
	LinkBytes int64 `json:"link_bytes"`
	// HQSeconds is the CPU time of the replicas that lived through it.
	HQSeconds float64 `json:"hq_cpu_s"`
}

func (r StormRun) String() string {
	return fmt.Sprintf("last bad verdict after %.0f ms, beside %d open commands; %d failed, all ended after %.0f ms; %d kB on the links, %.1f s of CPU at HQ",
		r.LastBadMS, r.Open, r.Failed, r.AllMS, r.LinkBytes/1000, r.HQSeconds)
}

// Run runs the benchmark.
func (b Storm) Run(ctx context.Context) (result StormResult, err error) {
	if b.Runs < 1 || b.Versions < 2 || b.Versions > api.MaxRollbackSet {
		return result, lab.BadInput("there must be at least one run, and 2 to %d versions", api.MaxRollbackSet)
	}
	hqs, ours, err := splitCores(b.HQCores)
	if err != nil {
		return result, lab.BadInput("cannot give HQ %d cores of its own: %v", b.HQCores, err)
	}
	result.Verdicts, err = b.with(ctx, shape{}, model(lab.FirstVersion, 0), b.Size, func(ctx context.Context, r *rig) error {
		for n := 1; n <= b.Runs; n++ {
			versions, err := b.prepare(ctx, r, n)
			if err == nil {
				err = confineHQ(ctx, r, hqs, ours)
			}
			if err != nil {
				return err
			}
			run, err := b.once(ctx, r, versions)
			if err != nil {
				return fmt.Errorf("run %d: %w", n, err)
			}
			b.Logf("run %d: %v", n, run)
			result.Runs, result.Failed, result.WorstMS = append(result.Runs, run), result.Failed+run.Failed, max(result.WorstMS, run.LastBadMS)
		}
		return nil
	})
	return result, err
}

// prepare publishes a run's versions, and has every node serve the last of them.
func (b Storm) prepare(ctx context.Context, r *rig, run int) (versions []plan.Version, _ error) {
	const idleSize, atOnce = 1000, 4
	var publishing errgroup.Group
	publishing.SetLimit(atOnce)
	for i := 1; i < b.Versions; i++ {
		v := plan.Version(fmt.Sprintf("idle%d-%d", run, i))
		versions = append(versions, v)
		publishing.Go(func() error { return r.publish(ctx, v, 0, idleSize) })
	}
	if err := publishing.Wait(); err != nil {
		return nil, err
	}
	bad := plan.Version(fmt.Sprintf("bad%d", run))
	return append(versions, bad), Rollback{Setup: b.Setup}.serveEverywhere(ctx, r, bad, nil)
}

// confineHQ leaves the commands, which this process starts, on the other cores.
func confineHQ(ctx context.Context, r *rig, hqs, ours []int) error {
	status, err := r.Status(ctx)
	if err != nil {
		return err
	}
	for _, p := range status.Processes {
		cores := ours
		if p.Role == pki.HQ {
			cores = hqs
		}
		if err := pin(p.PID, cores); err != nil {
			return err
		}
	}
	return pin(os.Getpid(), ours)
}

func (b Storm) once(ctx context.Context, r *rig, versions []plan.Version) (run StormRun, err error) {
	bad, others := versions[len(versions)-1], versions[:len(versions)-1]
	leader, err := r.Resolve(ctx, lab.LeaderName)
	if err != nil {
		return run, err
	}
	before, err := linkBytes(ctx, r)
	if err != nil {
		return run, err
	}
	used, err := cpuOfHQ(ctx, r)
	if err != nil {
		return run, err
	}
	var commands sync.WaitGroup
	defer commands.Wait()
	var ended, failed atomic.Int64
	args, began := []string{"rollback", "-o", "json", string(bad)}, clock.Now()
	for _, v := range others {
		if b.Together {
			args = append(args, string(v))
			continue
		}
		cmd := r.Command(ctx, "rollback", string(v))
		if err := cmd.Start(); err != nil {
			return run, err
		}
		commands.Go(func() {
			if cmd.Wait() != nil {
				failed.Add(1)
			}
			ended.Add(1)
		})
		run.Open++
	}
	if b.KillLeader {
		if err := r.Strike(ctx, keeper.Kill, leader...); err != nil {
			return run, err
		}
	}
	start := clock.Now()
	run.Open -= int(ended.Load())
	var result api.Result
	if out, err := r.Run(ctx, args...); err != nil || json.Unmarshal(out, &result) != nil {
		b.Logf("the rollback of %s has failed: %.300v", bad, err)
		failed.Add(1)
	} else {
		r.Verdicts.Withdraw(bad, result.Epoch)
	}
	commands.Wait()
	run.AllMS, run.Failed = milliseconds(clock.Now()-began), int(failed.Load())
	if err := r.AwaitServing(ctx, r.patience(), r.nodes(), lab.FirstVersion, result.Epoch); err != nil {
		return run, err
	}
	clock.Sleep(ctx, rest)
	run.LastBadMS = milliseconds(max(0, r.Verdicts.Last(fleet.Everything, bad)-start))
	run.HQSeconds = used()
	after, err := linkBytes(ctx, r)
	if run.LinkBytes = after - before; err == nil && b.KillLeader {
		err = Rollback{}.revive(ctx, r, leader)
	}
	if err != nil {
		return run, err
	}
	return run, awaitWithdrawn(ctx, r, versions)
}

// cpuOfHQ returns a function that gives the seconds which the replicas have used since.
func cpuOfHQ(ctx context.Context, r *rig) (since func() float64, _ error) {
	status, err := r.Status(ctx)
	read := func(pid int) (float64, error) {
		proc, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		stat, err := proc.Stat()
		return stat.CPUTime(), err
	}
	before := map[int]float64{}
	for _, p := range status.Processes {
		if p.Role == pki.HQ && err == nil {
			before[p.PID], err = read(p.PID)
		}
	}
	return func() (sum float64) {
		for pid, was := range before {
			if now, err := read(pid); err == nil {
				sum += now - was
			}
		}
		return sum
	}, err
}

func linkBytes(ctx context.Context, r *rig) (sum int64, _ error) {
	links, err := r.Links(ctx)
	for _, link := range links {
		sum += link.BytesToPlant + link.BytesToHQ
	}
	return sum, err
}

// awaitWithdrawn checks that HQ comes to withdraw every version, whatever its command was told.
func awaitWithdrawn(ctx context.Context, r *rig, versions []plan.Version) error {
	hq, err := r.HQ()
	if err != nil {
		return err
	}
	return lab.Await(ctx, time.Minute, func(ctx context.Context) error {
		models, err := hq.Models(ctx)
		if i := slices.IndexFunc(models, func(m api.Model) bool { return !m.Withdrawn && slices.Contains(versions, m.Version) }); i >= 0 {
			return fmt.Errorf("%s is not withdrawn", models[i].Version)
		}
		return err
	})
}
