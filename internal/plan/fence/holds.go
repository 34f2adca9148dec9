package fence

import (
	"slices"

	"kestrel/internal/plan"
)

// Holds returns the holds that bind the machine: those of its plan, and those of its orders that the plan lacks.
func (m *Memory) Holds() []plan.HoldRecord {
	if m.Plan == nil {
		return nil
	}
	holds := slices.Clone(m.Plan.Holds)
	for _, o := range m.Orders {
		h := o.Record(m.Plan.Plant)
		switch i := slices.IndexFunc(holds, func(known plan.HoldRecord) bool { return known.Hold == h.Hold }); {
		case o.Kind != plan.Held:
		case i < 0:
			holds = append(holds, m.Plan.Reach(h))
		case h.Alarm() && !holds[i].Alarm(): // it takes the place of the wait for the line's labels
			holds[i] = m.Plan.Reach(h)
		}
	}
	return holds
}

// Held reports whether a hold sets the release aside on the track.
func (f Fence) Held(r plan.Release) bool {
	p := f.memory.Plan
	covers := func(h plan.HoldRecord) bool { return h.Covers(f.roster.ID, r, p) }
	ordered := func(o *plan.Order) bool {
		if o.Kind != plan.Held {
			return false
		}
		h := o.Record(p.Plant)
		recorded := func(known plan.HoldRecord) bool { return known.Hold == h.Hold }
		// Reach reads every line, and so comes last.
		return covers(h) || covers(h.Reaching(r, p)) && !slices.ContainsFunc(p.Holds, recorded) && covers(p.Reach(h))
	}
	return p != nil && (slices.ContainsFunc(p.Holds, covers) || hasOrder(f.orders(), ordered))
}

// SetAside returns a hold for each release that the track would serve without it, newest first, and under that release's
// version. An alarm counts before a wait for the line's labels.
func (f Fence) SetAside() (found []plan.HoldRecord) {
	holds, standing := f.memory.Holds(), f.Standing()
	for _, bar := range standing.Barred {
		covering := without(holds, func(h plan.HoldRecord) bool {
			return !h.Covers(f.roster.ID, bar.Release, f) || !h.Alarm() && standing.HasFallenBackTo(bar.Version)
		})
		if len(covering) > 0 {
			h := covering[max(0, slices.IndexFunc(covering, plan.HoldRecord.Alarm))]
			h.Version = bar.Version
			found = append(found, h)
		}
	}
	return found
}

// Uncovered reports whether the release that r was compared with has been withdrawn since the plan was made.
func (f Fence) Uncovered(r plan.Release) bool {
	for _, earlier := range f.track.Good {
		if earlier.Since < r.Since && earlier.Version != r.Version && earlier.Taken() {
			return f.Withdrawn(earlier.Version)
		}
	}
	return false
}

// Baseline returns the release with which r is compared, and to which a hold of r returns the track: the newest earlier
// taken one of another version that is neither withdrawn nor held.
func (f Fence) Baseline(r plan.Release) (plan.Release, bool) { return f.rules().baseline(r) }

// Tolerance returns by how much more than the default r may fall short of its baseline, and what lies between the two.
// A held release was not missed: what follows it must make up for its loss.
func (f Fence) Tolerance(r plan.Release) (loss float64, lag plan.Lag) {
	baseline, _ := f.Baseline(r)
	lag = r.Lag
	for _, between := range f.track.Releases() {
		if between.Since >= r.Since || between.Since <= baseline.Since || between.Version == r.Version {
			continue
		}
		lag = lag.Plus(between.Across())
		lag.Skips = lag.Skips || !f.Held(between) && !f.Withdrawn(between.Version)
	}
	return min(1, r.AllowedLoss+lag.Allowance), lag
}
