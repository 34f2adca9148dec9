package watcher

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

// A defect has escaped only if every view of its part has passed, and the watch cannot take a label back. So a label counts
// once its part has as many views as usual, or else once all of the line's nodes have given their records.

const (
	// freshLabel is the age beyond which a label is taken for one that the ledger replays, or copies after an absence.
	freshLabel = 5 * time.Minute
	// otherVerdictsWait is long enough for a verdict that was on its node when the label came.
	otherVerdictsWait = 3 * part.MaxRecordDelay
	// maxPending bounds a track's labels that wait for a silent node. Further ones are left out, whatever they say.
	maxPending = 10_000
)

type partKey struct {
	id     string
	judged int64
}

// pendingFinding may count once the agent's clock shows due.
type pendingFinding struct {
	part.Finding
	due time.Duration
}

// Labelled takes what a part's labels say. Only its first label counts.
func (w *Watcher) Labelled(line fleet.LineID, f part.Finding) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.tracks[f.Model.On(line)]
	if t == nil {
		return
	}
	planned := cmp.Or(w.plan, &plan.Plan{}).Line(line)
	switch first := t.pending[partKey{f.ID, f.Judged.UnixMilli()}]; {
	case first != nil:
		first.Views, first.Rejected, first.RejectedElsewhere, first.Unattributed = f.Views, f.Rejected, f.RejectedElsewhere, f.Unattributed
	case f.Labels != 1 || f.OnlyViews || f.Received.Before(w.started) || time.Since(f.Received) > freshLabel:
	case (planned == nil || !planned.Parks()) && !t.Views.Exceed(f.Views):
		t.count(clock.Now(), f)
	case len(t.pending) < maxPending:
		if t.pending == nil {
			t.pending = map[partKey]*pendingFinding{}
		}
		f.ID = strings.Clone(f.ID) // it shares its memory with all ids of its block
		t.pending[partKey{f.ID, f.Judged.UnixMilli()}] = &pendingFinding{f, clock.Now() + otherVerdictsWait}
	}
}

func (t *track) mayLackViews(f *pendingFinding) bool {
	return t.Views.Unknown() || t.Views.Exceed(f.Views)
}

// fetchRecords asks for those of the lines on which a label waits for them.
func (w *Watcher) fetchRecords(ctx context.Context, now time.Duration) {
	lines := map[fleet.LineID][]*track{}
	w.mu.Lock()
	for id, t := range w.tracks {
		for _, f := range t.pending {
			if now >= f.due && t.mayLackViews(f) {
				lines[id.Line] = append(lines[id.Line], t)
				break
			}
		}
	}
	w.mu.Unlock()
	var calls sync.WaitGroup
	for line, tracks := range lines {
		calls.Go(func() {
			if w.FetchRecords(ctx, line) {
				w.mu.Lock()
				defer w.mu.Unlock()
				for _, t := range tracks {
					t.countPending(now, true)
				}
			}
		})
	}
	calls.Wait()
}

// countPending is told whether the agent has all that the line had judged by now.
func (t *track) countPending(now time.Duration, complete bool) {
	for key, f := range t.pending {
		if now >= f.due && (complete || !t.mayLackViews(f)) {
			delete(t.pending, key)
			t.count(now, f.Finding)
		}
	}
}

func (t *track) count(now time.Duration, f part.Finding) {
	t.Views.Add(f.Views)
	if f.Unattributed && !f.Rejected && f.RejectedElsewhere {
		return
	}
	t.Label(now, linewatch.Label{Judged: f.Judged, Rejected: f.Rejected, Defective: f.Defective})
}
