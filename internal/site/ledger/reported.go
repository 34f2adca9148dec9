package ledger

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/clock"
)

// reportEndedFor is how long a release's counts still go to HQ after a rollback or a cancellation. The last labels leave
// later than the decision that they caused, and a leader may die before it has saved them.
const reportEndedFor = time.Hour

// reportedRelease is a release whose counts leave the plant, as the last plan that listed it had it.
type reportedRelease struct {
	*gate.Release
	// ended is the reading of clock.Now at which a plan first lacked it, or zero.
	ended time.Duration
}

// omits reports whether the tally is of no use to HQ. Of an ended release it only keeps the plant's figures.
func (r reportedRelease) omits(t health.Tally) bool {
	return r.ended != 0 && (t.Version == "" || t.Span.Minutes == 0)
}

// toReport returns the plan's releases, and after them those that have lately ended.
func (e *modelEvidence) toReport(m *fence.Memory, model fleet.ModelName, shipped map[fleet.NodeID]time.Time) []reportedRelease {
	before, now := e.reported, clock.Now()
	e.reported = nil
	for _, r := range gate.Releases(m, model, shipped) {
		e.reported = append(e.reported, reportedRelease{Release: r})
	}
	for _, r := range before {
		if e.reports(gate.Trial{New: r.Version, Rollout: r.Since}) {
			continue
		}
		if r.ended == 0 && (r.Running != nil || slices.Contains(m.Plan.Withdrawn, r.Version)) {
			r.ended = now
		}
		if r.ended != 0 && now-r.ended < reportEndedFor {
			r.NoteShipped(m.Plan, shipped)
			e.reported = append(e.reported, r)
		}
	}
	return e.reported
}

// reports says whether the trial is of a release whose counts leave the plant.
func (e *modelEvidence) reports(t gate.Trial) bool {
	return slices.ContainsFunc(e.reported, func(r reportedRelease) bool {
		return t.Rollout == r.Since && t.New == "" || t.New == r.Version && (t.Rollout == r.Since || t.Rollout == 0)
	})
}

// unreported returns a test of whether the plan, if there is one, has ended the need for a release's totals.
func (e *evidence) unreported(p *plan.Plan) func(gate.Trial) bool {
	return func(id gate.Trial) bool {
		if p == nil || id.Rollout > p.Epoch || !isOver(id, p.Models[id.New].Name, p) {
			return false
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		// The plan no longer says which model name the version had.
		for _, watch := range e.models {
			if watch.reports(id) {
				return false
			}
		}
		return true
	}
}
