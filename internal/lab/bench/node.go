package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// Node measures what a node costs besides its models, which are tiny and take no time to judge.
type Node struct {
	Setup
	// Busy is how long the nodes are watched under traffic, and Idle how long without any.
	Busy, Idle time.Duration
}

// NodeResult is what Node measured.
type NodeResult struct {
	// The latencies run from sending a part to having its verdict, with the second opinion on.
	Parts int     `json:"parts"`
	P50MS float64 `json:"p50_ms"`
	P99MS float64 `json:"p99_ms"`
	// The sizes are the largest node's, under traffic. PSS has its share of the binary, which depends on the number of
	// processes, and Private has none of it.
	PSSMB     float64 `json:"pss_mb"`
	PrivateMB float64 `json:"private_mb"`
	// IdlePercent is the nodes' mean share of one core, with no parts and no rollout.
	IdlePercent float64 `json:"idle_percent"`
}

// Run runs the benchmark.
func (b Node) Run(ctx context.Context) (result NodeResult, err error) {
	if b.Busy <= 0 || b.Idle <= 0 {
		return result, lab.BadInput("the times must be positive")
	}
	_, err = b.with(ctx, shape{}, model(lab.FirstVersion, 0), b.Size, func(ctx context.Context, r *rig) error {
		var nodes []procfs.Proc
		for _, id := range r.nodes() {
			node, err := process(ctx, r.Lab, string(id))
			if err != nil {
				return err
			}
			nodes = append(nodes, node)
		}
		if err := b.underTraffic(ctx, r, nodes, &result); err != nil {
			return err
		}
		return b.idle(ctx, nodes, &result)
	})
	return result, err
}

// underTraffic measures during a rollout, which it then ends along with the traffic.
func (b Node) underTraffic(ctx context.Context, r *rig, nodes []procfs.Proc, result *NodeResult) error {
	const candidate = "v2"
	if err := (Rollback{Setup: b.Setup}).serveEverywhere(ctx, r, candidate, nil); err != nil {
		return err
	}
	times, err := b.probe(ctx, r)
	if err != nil {
		return err
	}
	slices.Sort(times)
	result.Parts, result.P50MS, result.P99MS = len(times), milliseconds(times[len(times)/2]), milliseconds(times[len(times)*99/100])
	for _, node := range nodes {
		memory, err := node.ProcSMapsRollup()
		if err != nil {
			return fmt.Errorf("read a node's memory: %w", err)
		}
		result.PSSMB, result.PrivateMB = max(result.PSSMB, float64(memory.Pss)/1e6), max(result.PrivateMB, float64(memory.PrivateDirty)/1e6)
	}
	_, err = r.Rollback(ctx, candidate, why)
	return errors.Join(err, r.Stop(), r.AwaitWhole(ctx))
}

// probe times parts of its own beside the cameras', whose latency counts from when a timer should have woken them.
func (b Node) probe(ctx context.Context, r *rig) (times []time.Duration, err error) {
	const gap = 5 * time.Millisecond
	var nodes []traffic.Node
	for _, line := range r.Traffic().Plants[0].Lines {
		nodes = append(nodes, line.Nodes...)
	}
	image, transport := oip.Bytes(bytes.Repeat([]byte("G"), int(b.ImageSize))), &http.Transport{ResponseHeaderTimeout: time.Minute}
	defer transport.CloseIdleConnections()
	for end := clock.Now() + b.Busy; len(times) == 0 || clock.Now() < end; clock.Sleep(ctx, gap) {
		request, err := oip.NewRequest(fmt.Sprintf("probe-%d", len(times)), image)
		if err != nil {
			return nil, err
		}
		start := clock.Now()
		if _, err := request.Send(ctx, transport, nodes[len(times)%len(nodes)].URL); err != nil {
			return nil, err
		}
		times = append(times, clock.Now()-start)
	}
	return times, nil
}

func (b Node) idle(ctx context.Context, nodes []procfs.Proc, result *NodeResult) error {
	// The last records and labels are on their way for a few seconds.
	clock.Sleep(ctx, 5*rest)
	before, err1 := totalCPU(nodes)
	start := clock.Now()
	clock.Sleep(ctx, b.Idle)
	after, err2 := totalCPU(nodes)
	result.IdlePercent = 100 * (after - before).Seconds() / (clock.Now() - start).Seconds() / float64(len(nodes))
	return errors.Join(err1, err2)
}

func totalCPU(processes []procfs.Proc) (total time.Duration, err error) {
	for _, p := range processes {
		used, err := cpuTime(p.PID)
		if err != nil {
			return 0, err
		}
		total += used
	}
	return total, nil
}
