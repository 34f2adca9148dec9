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

// lateLabelsFor is how long labels still count for a release after its plan has dropped it, since the last ones leave later
// than the decision that they caused. Its totals are then final, and stay until HQ has committed them.
const lateLabelsFor = time.Hour

// reportedRelease is a release whose counts leave the plant, as the last plan that listed it had it.
type reportedRelease struct {
	*gate.Release
	// ended is the reading of clock.Now at which a plan first lacked it, or zero.
	ended time.Duration
	// listed is the epoch of the last plan that had it, or zero after a restart.
	listed plan.Epoch
}

type reportedReleases []reportedRelease

// isFinal reports whether no new total may be worked out. The other agent may have sent and forgotten its own by now, and the
// difference between the two could show single labels.
func (r reportedRelease) isFinal() bool { return r.ended != 0 && clock.Now()-r.ended >= lateLabelsFor }

// omits reports whether the tally is of no use to HQ. Of an ended release it only keeps the plant's figures.
func (r reportedRelease) omits(t health.Tally) bool {
	return r.ended != 0 && (t.Version == "" || t.Span.Minutes == 0)
}

// toReport returns the plan's releases, and after them those that have ended and are not yet final. It needs e.mu.
func (e *evidence) toReport(m *fence.Memory, model fleet.ModelName) (all reportedReleases) {
	before, now := e.reported[model], clock.Now()
	for _, r := range gate.Releases(m, model, e.shipped) {
		all = append(all, reportedRelease{Release: r, listed: m.Plan.Epoch})
	}
	for _, r := range before {
		if all.has(gate.Trial{New: r.Version, Rollout: r.Since}) {
			continue
		}
		if r.ended == 0 {
			r.ended = now
		}
		r.NoteShipped(m.Plan, e.shipped)
		all = append(all, r)
	}
	if e.reported == nil {
		e.reported = map[fleet.ModelName]reportedReleases{}
	}
	e.reported[model] = all
	e.reportedUnsaved = e.reportedUnsaved || !slices.EqualFunc(all, before, func(a, b reportedRelease) bool { return a.listed == b.listed && a.ended == b.ended })
	return slices.DeleteFunc(slices.Clone(all), reportedRelease.isFinal)
}

// has says whether the trial is of one of the releases.
func (all reportedReleases) has(t gate.Trial) bool {
	return slices.ContainsFunc(all, func(r reportedRelease) bool {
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
		for _, all := range e.reported {
			if all.has(id) {
				return false
			}
		}
		return true
	}
}

// savedRelease is a reportedRelease on disk. The plan that ends a release no longer describes it, so a restart could not tell.
type savedRelease struct {
	Model   fleet.ModelName `json:"model,omitempty"`
	Release gate.Release    `json:"release"`
	// Ended is a time on the steady clock, or zero.
	Ended int64 `json:"ended,omitempty"`
}

func (l *Ledger) resumeReports(saved []savedRelease) {
	l.evidence.reported = map[fleet.ModelName]reportedReleases{}
	for _, s := range saved {
		r := reportedRelease{Release: &s.Release}
		if s.Ended != 0 {
			r.ended = clock.Now() - max(0, l.Now().Add(-l.history.Stepped).Sub(time.UnixMilli(s.Ended)))
		}
		l.evidence.reported[s.Model] = append(l.evidence.reported[s.Model], r)
	}
}

// takeReported returns what to save, if that has changed since the last call.
func (e *evidence) takeReported(steadyNow int64) (saved []savedRelease, changed bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.reportedUnsaved {
		return nil, false
	}
	e.reportedUnsaved = false
	for model, all := range e.reported {
		for _, r := range all {
			s := savedRelease{Model: model, Release: *r.Release}
			s.Release.Lines = slices.Clone(r.Lines)
			if r.ended != 0 {
				s.Ended = steadyNow - (clock.Now() - r.ended).Milliseconds()
			}
			saved = append(saved, s)
		}
	}
	return saved, true
}
