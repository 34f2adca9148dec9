package gate

import (
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// A line that has missed a release compares the next with an older version than the other lines do. Such comparisons
// cannot be added up. So a plant pools those of its lines that have the least lag, and the fleet those of its plants.
// Each of the others is judged by its own sum.

// least finds the least of some lags. It is zero if there are none.
type least struct {
	plan.Lag
	found bool
	// labelled says that it is from a tally with labels.
	labelled bool
}

func (l *least) take(lag plan.Lag) {
	if !l.found || lag.Less(l.Lag) {
		l.Lag, l.found = lag, true
	}
}

// takePlant takes the lag of a plant's tally that compares the versions. One without labels counts only while all are so, or
// it would keep every label out of the fleet's sum.
func (l *least) takePlant(t *health.Tally) {
	switch labelled := t.Counts.Total().Labelled > 0; {
	case t.Counts.Paired() == 0, l.labelled && !labelled:
	case labelled && !l.labelled:
		*l = least{Lag: t.Lag, found: true, labelled: true}
	default:
		l.take(t.Lag)
	}
}

// leastLag returns that of the watched lines that have compared the release with their baseline.
func (w *Watch) leastLag(r *Release) plan.Lag {
	var lag least
	for _, line := range r.Lines {
		if l := w.lines[line.ID]; l != nil && !line.Unwatched && line.Baseline != "" {
			after := Trial{New: r.Version, Old: line.Baseline}
			during := Trial{New: r.Version, Old: line.Baseline, Rollout: r.Since}
			if l.Trials[during] != nil || l.Trials[after] != nil {
				lag.take(line.Lag)
			}
		}
	}
	return lag.Lag
}

// unpaired returns a tally without the other version's opinions.
func unpaired(t health.Tally) health.Tally {
	c := &t.Counts
	c.Rejected.Add(&c.Both)
	c.Rejected.Add(&c.OnlyCandidate)
	c.Passed.Add(&c.Neither)
	c.Passed.Add(&c.OnlyIncumbent)
	c.Both, c.OnlyCandidate, c.Neither, c.OnlyIncumbent = health.Cell{}, health.Cell{}, health.Cell{}, health.Cell{}
	c.PassedOver, c.OverCap, t.Classes = 0, 0, nil
	return t
}

// allowing returns a level with all the loss that the rollout's file and the unit's lag allow.
func (h *hearing) allowing(l level, u *unit) level {
	return l.allowing(min(1, AllowedLoss(h.Criteria)+u.lag.Allowance))
}
