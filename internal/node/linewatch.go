package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

const (
	// limitsFile lets a node that starts without its agents mark blank frames.
	limitsFile   = "watch-limits.json"
	limitsFormat = 1
)

// blind counts a verdict in its line's watch, and reports whether its frame cannot have shown a defect. It needs n.mu.
func (n *node) blind(j *job, given *opinion) bool {
	return !j.trial && n.counter.See(linewatch.Part{ID: j.ID, Version: given.slot.version, Reject: given.Reject, Score: given.Score, Looks: j.frame.Looks()})
}

// recallLimits is for a node that has yet to run.
func (n *node) recallLimits() (g linewatch.Guidance) {
	if err := durable.Load(filepath.Join(n.Config.Data, limitsFile), limitsFormat, &g); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("no blank frame is marked until a site agent answers", "error", err)
	}
	n.counter.Limits = g.Limits
	return g
}

// sendCounts feeds the line's watch at both agents, and follows their limits.
func (n *node) sendCounts(ctx context.Context, guidance linewatch.Guidance) {
	var asked time.Duration
	for saved := guidance.Limits; clock.Sleep(ctx, linewatch.CountEvery); {
		n.mu.Lock()
		counts := n.counter.Take()
		n.mu.Unlock()
		if len(counts.Verdicts) == 0 && asked != 0 && clock.Now()-asked < linewatch.IdleEvery {
			continue
		}
		asked = clock.Now()
		guidance = guidance.Follow(n.postCounts(ctx, counts))
		n.mu.Lock()
		n.counter.Limits = guidance.Limits
		n.mu.Unlock()
		if !maps.Equal(saved, guidance.Limits) {
			saved = guidance.Limits
			n.limitsToSave.Set(new(guidance))
		}
	}
}

// saveLimits runs apart from sendCounts, so that a disk that hangs does not stop the watch.
func (n *node) saveLimits(_ context.Context, g *linewatch.Guidance) {
	if g == nil {
		return
	}
	if err := durable.Save(filepath.Join(n.Config.Data, limitsFile), limitsFormat, g); err != nil {
		slog.Warn("cannot save the limits of the line's frames", "error", err)
	}
}

func (n *node) postCounts(ctx context.Context, counts linewatch.Counts) (answers []linewatch.Guidance) {
	ctx, cancel := context.WithTimeout(ctx, linewatch.CountEvery)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	for _, agent := range n.Config.Agents {
		calls.Go(func() {
			// The polls report an agent that does not answer.
			if answer, err := rpc.Call[linewatch.Guidance](ctx, n.LAN, agent, linewatch.PathCounts, counts); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	calls.Wait()
	return answers
}
