package node

import (
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"kestrel/internal/health"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/nodelog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/logs"
	"kestrel/internal/rpc"
)

// vitalsPeriod is the time between two measurements, each of which crosses the link.
const vitalsPeriod = 30 * time.Second

// latencySteps are the milliseconds to which a verdict's time is rounded up.
var latencySteps = [...]int64{1, 2, 3, 5, 7, 10, 15, 20, 30, 40, 50, 60, 70, 80, 100, 150, 200, 300, 500, 1e3, 2e3, 5e3, 10e3, 60e3, 3600e3}

// vitals keeps what 'kestrel node show' says of the node. Its lock is never held across I/O, because every verdict takes it.
type vitals struct {
	mu   sync.Mutex
	said health.Vitals
	// verdicts counts, by latencySteps, those that are in no Latency yet, and judging says that one came in this period.
	verdicts [len(latencySteps)]int
	judging  bool
}

func (v *vitals) get() health.Vitals {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.said
}

func (v *vitals) change(change func(*health.Vitals)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change(&v.said)
	v.said.Arch = runtime.ThisArch
	v.said.Seq++
}

func (v *vitals) failed(f health.Failure) { v.change(func(said *health.Vitals) { said.Failure = f }) }

// loaded ends a failure to load. A crash stands, since a model that keeps crashing also keeps being loaded.
func (v *vitals) loaded(version plan.Version) {
	v.change(func(said *health.Vitals) {
		if said.Failure.Version == version && said.Failure.Words != "" {
			said.Failure = health.Failure{}
		}
	})
}

func (v *vitals) judged(took time.Duration) {
	step, _ := slices.BinarySearch(latencySteps[:len(latencySteps)-1], (took + time.Millisecond - 1).Milliseconds())
	v.mu.Lock()
	defer v.mu.Unlock()
	v.verdicts[step]++
	v.judging = true
}

// measured ends a period. On a slow line, a Latency takes several.
func (v *vitals) measured(disk health.Disk, processor health.Processor) {
	v.change(func(said *health.Vitals) {
		said.Disk, said.Processor = disk, processor
		upTo := v.verdicts
		for i := 1; i < len(upTo); i++ {
			upTo[i] += upTo[i-1]
		}
		all := upTo[len(upTo)-1]
		within := func(percent int) int64 {
			return latencySteps[slices.IndexFunc(upTo[:], func(n int) bool { return 100*n >= percent*all })]
		}
		if !v.judging {
			said.Latency = health.Latency{}
			clear(v.verdicts[:])
		} else if all >= health.LatencyParts {
			said.Latency = health.Latency{P50Millis: within(50), P99Millis: within(99)}
			clear(v.verdicts[:])
		}
		v.judging = false
	})
}

// measureVitals begins with short periods, for whoever has just started the node and is looking.
func (n *node) measureVitals(ctx context.Context) {
	before := readProcessor()
	for period := time.Second; clock.Sleep(ctx, period); period = min(2*period, vitalsPeriod) {
		after := readProcessor()
		n.vitals.measured(readDisk(n.Config.Data), after.since(before))
		before = after
	}
}

func readDisk(path string) health.Disk {
	var fs syscall.Statfs_t
	if syscall.Statfs(path, &fs) != nil {
		return health.Disk{}
	}
	return health.Disk{Free: int64(fs.Bavail * uint64(fs.Bsize)), Size: int64(fs.Blocks * uint64(fs.Bsize))}
}

// processorTime has the seconds that all cores have spent since the machine started.
type processorTime struct {
	cores      int
	busy, idle float64
}

func readProcessor() processorTime {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return processorTime{}
	}
	stat, _ := fs.Stat() // zero if it cannot be read
	c := stat.CPUTotal
	return processorTime{cores: len(stat.CPU), busy: c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal, idle: c.Idle + c.Iowait}
}

func (t processorTime) since(before processorTime) health.Processor {
	busy, idle := t.busy-before.busy, max(0, t.idle-before.idle)
	if busy+idle <= 0 {
		return health.Processor{}
	}
	return health.Processor{Cores: t.cores, BusyPercent: int(math.Round(100 * busy / (busy + idle)))}
}

// serveLog answers a site agent, which has checked the reader's token.
func (n *node) serveLog(_ context.Context, _ pki.Name, q nodelog.Query) (nodelog.Log, error) {
	if q.Node != n.id {
		return nodelog.Log{}, rpc.Errorf(http.StatusConflict, "this is %s", n.id)
	}
	return nodelog.Log{Node: n.id, Lines: logs.Recent()}, nil
}
