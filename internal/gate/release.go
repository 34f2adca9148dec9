package gate

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Release is how one release stands in a plant: all that its watch cannot tell from the parts.
type Release struct {
	Plant   fleet.PlantID
	Version plan.Version
	Since   plan.Epoch
	// Running has the criteria of its rollout, until that ends.
	Running *plan.Criteria
	// Floor and Limits are what remains of them after that.
	Floor  plan.RecallFloor
	Limits plan.Limits
	// ReliedOn says that its gate may only cancel that rollout. What would withdraw the version then holds it.
	ReliedOn bool
	// Lines has the lines that have it. What it did on others counts for nothing.
	Lines []LineTerms
	// Variants names the version's.
	Variants []plan.VariantName
	// Classes lists the classes of defect whose names may leave the plant.
	Classes  []string
	NoLabels bool
	// Holds lists those that stand on it in the plant, and Lifted the last that was lifted of each scope and class.
	// One that HQ has yet to record has no Began.
	Holds, Lifted []plan.HoldRecord
}

// LineTerms is how a line stands towards a release.
type LineTerms struct {
	ID fleet.LineID
	// Baseline is the version that it is compared with there. It is empty if none is.
	Baseline plan.Version
	// AllowedLoss is how much more loss than the default the line tolerates.
	AllowedLoss float64
	// Lag is what lies between the two there. AllowedLoss includes its allowance.
	Lag plan.Lag
	// Unwatched says that a person has chosen the version there, so that no loss counts against it.
	Unwatched bool
	// Mixed lists the variants that it runs in shadow, if there are several.
	Mixed []plan.VariantName
	// Testable lists the variants for whose pass its labels count.
	Testable []plan.VariantName
	// Complete is the time up to which all of its nodes have sent their records.
	Complete time.Time
}

// slice is one bucket of a release on a line.
type slice struct {
	bucketKey
	*bucket
	// paired says that its other version, old, is the line's baseline. Another one's opinion counts for nothing.
	old    plan.Version
	paired bool
	// unviewed says that further views of its parts are awaited, which may show that a version did reject them.
	unviewed bool
}

// slices returns the release's buckets on a line.
func (w *Watch) slices(r *Release, line LineTerms) (all []slice) {
	l := w.lines[line.ID]
	if l == nil {
		return nil
	}
	for trial, s := range l.Trials {
		if trial.Rollout != r.Since && (trial.Rollout != 0 || trial.New != r.Version) {
			continue
		}
		// Up to one part in ten may get one more view than usual, as when it is reworked.
		views := (10*s.Views + 9*s.Parts - 1) / max(1, 10*s.Parts)
		all = slices.Grow(all, len(s.Buckets))
		for key, b := range s.Buckets {
			// Under a hold both halves of a split line keep the old version, and their parts would tilt its comparison.
			idle := b.Now.Counts.Kept() > 0 && b.Now.Counts.Kept() == b.Now.Counts.Parts() && b.Now.Counts.IncumbentLate == 0 && r.heldAt(line.ID, b.Now.Epoch)
			if idle || trial.Rollout == 0 && b.Now.Epoch < r.Since {
				continue
			}
			unviewed := views > 1 && key.To() > minuteOf(line.Complete) && 10*b.Views < 9*views*b.Now.Counts.Parts()
			all = append(all, slice{key, b, trial.Old, trial.Old == line.Baseline, unviewed})
		}
	}
	return all
}

// addTo adds the slice's tally to a sum.
func (s *slice) addTo(sum, own *health.Tally) {
	if s.unviewed {
		own = &health.Tally{Dropped: own.Dropped, Counts: withLabels(own.Counts, &health.Counts{})}
	}
	if !s.paired {
		own = new(unpaired(*own))
	}
	sum.Add(own)
}

// heldAt reports whether a hold covered the line at an epoch.
func (r *Release) heldAt(line fleet.LineID, epoch plan.Epoch) bool {
	during := func(h plan.HoldRecord) bool {
		return h.Scope.Covers(string(line)) && h.Began != 0 && h.Began <= epoch && (h.Ended == 0 || epoch < h.Ended)
	}
	return slices.ContainsFunc(r.Holds, during) || slices.ContainsFunc(r.Lifted, during)
}

func (r *Release) lineIDs() (ids []fleet.LineID) {
	for _, line := range r.Lines {
		ids = append(ids, line.ID)
	}
	return ids
}
