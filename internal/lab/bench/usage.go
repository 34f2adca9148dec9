package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"kestrel/internal/lab"
	"kestrel/internal/platform/clock"
)

// Usage is what a process took over a stretch of time.
type Usage struct {
	Seconds float64 `json:"seconds"`
	// Cores is the mean, and PeakCores that of the busiest second.
	Cores     float64 `json:"cores"`
	PeakCores float64 `json:"peak_cores"`
	// PeakMB is the largest resident size that was seen.
	PeakMB float64 `json:"peak_rss_mb"`
}

func (u Usage) String() string {
	return fmt.Sprintf("%.2f cores over %.0f s, %.2f in the busiest second, at most %.0f MB resident", u.Cores, u.Seconds, u.PeakCores, u.PeakMB)
}

// process returns the kernel's account of one of the lab's processes.
func process(ctx context.Context, l *lab.Lab, target string) (procfs.Proc, error) {
	names, err1 := l.Resolve(ctx, target)
	status, err2 := l.Status(ctx)
	if err := errors.Join(err1, err2); err != nil {
		return procfs.Proc{}, err
	}
	i := slices.IndexFunc(status.Processes, func(p lab.Process) bool { return p.Name == names[0] })
	return procfs.NewProc(status.Processes[i].PID)
}

// leaderUsage returns what the replica that leads HQ at the start takes during the work, or until it is killed.
func leaderUsage(ctx context.Context, l *lab.Lab, work func() error) (u Usage, err error) {
	const perSecond = 10
	leader, err := process(ctx, l, lab.LeaderName)
	if err != nil {
		return u, err
	}
	ctx, stop := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		var at, used []float64
		for ok := true; ok; ok = clock.Sleep(ctx, time.Second/perSecond) {
			stat, err := leader.Stat()
			if err != nil {
				return
			}
			at, used = append(at, clock.Now().Seconds()), append(used, stat.CPUTime())
			u.PeakMB = max(u.PeakMB, float64(stat.ResidentMemory())/1e6)
			now := len(at) - 1
			if now > 0 {
				u.Seconds, u.Cores = at[now]-at[0], (used[now]-used[0])/(at[now]-at[0])
			}
			if then := now - perSecond; then >= 0 {
				u.PeakCores = max(u.PeakCores, (used[now]-used[then])/(at[now]-at[then]))
			}
		}
	})
	err = work()
	stop()
	sampler.Wait()
	return u, err
}

// Rest is what a fleet costs while nothing changes.
type Rest struct {
	Leader Usage `json:"leader"`
	// The links' payload counts both directions and both agents.
	MeanLinkKbits  float64 `json:"mean_link_kbit_s"`
	WorstLinkKbits float64 `json:"worst_link_kbit_s"`
}

func (r *rig) atRest(ctx context.Context, length time.Duration) (rest Rest, err error) {
	rest.Leader, err = leaderUsage(ctx, r.Lab, func() error {
		before, err1 := r.Links(ctx)
		start := clock.Now()
		clock.Sleep(ctx, length)
		after, err2 := r.Links(ctx)
		seconds := (clock.Now() - start).Seconds()
		for plant, link := range after {
			bytes := link.BytesToHQ + link.BytesToPlant - before[plant].BytesToHQ - before[plant].BytesToPlant
			kbits := float64(8*bytes) / 1000 / seconds
			rest.MeanLinkKbits += kbits / float64(len(after))
			rest.WorstLinkKbits = max(rest.WorstLinkKbits, kbits)
		}
		return errors.Join(err1, err2)
	})
	return rest, err
}
