package gate

import (
	"cmp"
	"maps"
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
	// Lines has the lines that have it. What it did on others counts for nothing.
	Lines []LineTerms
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
	// Complete is the time up to which all of its nodes have sent their records.
	Complete time.Time
}

// slice is one bucket of a release on a line.
type slice struct {
	bucketKey
	*bucket
	// paired says that its other version is the line's baseline. Another one's opinion counts for nothing.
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
			all = append(all, slice{key, b, trial.Old == line.Baseline, unviewed})
		}
	}
	return all
}

// addTo adds one of the slice's two tallies to a sum.
func (s *slice) addTo(sum, own *health.Tally) {
	if s.paired && !s.unviewed {
		if sum.Add(own); !s.Shadow {
			sum.Counts.PassedOver += own.Counts.OnlyIncumbent.Judged
		}
		return
	}
	t := health.Tally{Dropped: own.Dropped, Counts: withLabels(own.Counts, &health.Counts{})}
	if !s.unviewed {
		t.Labels, t.Counts = own.Labels, own.Counts
	}
	if !s.paired {
		t = unpaired(t)
	}
	sum.Add(&t)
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

// Tallies returns all that may leave the plant of a release, in a fixed order: the plant's counts of each wave and of
// each stretch since, and while its rollout runs each line's of each wave.
func (w *Watch) Tallies(r *Release) []health.Tally {
	tallies := map[health.Key]*health.Tally{}
	add := func(key health.Key, s *slice, usualGood *float64) *health.Tally {
		t := tallies[key]
		if t == nil {
			t = &health.Tally{Key: key, UsualGood: usualGood}
			tallies[key] = t
		}
		s.addTo(t, &s.Told)
		t.Epoch = min(cmp.Or(t.Epoch, s.Now.Epoch), s.Now.Epoch)
		return t
	}
	whole := health.Key{Scope: fleet.Scope(r.Plant), Version: r.Version, Rollout: r.Since}
	own, usualGood := health.Tally{Key: whole}, w.usualGood(r.lineIDs()...)
	lag := w.leastLag(r)
	watched := slices.ContainsFunc(r.Lines, func(line LineTerms) bool { return !line.Unwatched })
	for _, line := range r.Lines {
		all, lineGood := w.slices(r, line), w.usualGood(line.ID)
		for i := range all {
			s, key := &all[i], whole
			if s.Told.Labels+s.Told.Dropped+s.Told.Counts.Parts() == 0 {
				continue
			}
			if s.Wave > 0 && r.Running != nil {
				t := add(health.Key{Scope: fleet.Scope(line.ID), Rollout: r.Since, Wave: s.Wave}, s, lineGood)
				t.Classes, t.Lag = nil, line.Lag
			}
			stretch := s.within(stretchMinutes).Stretch
			if key.Wave = s.Wave; s.Wave == 0 {
				key.Stretch, key.Held = stretch, s.Shadow
			}
			s.paired = s.paired && !lag.Less(line.Lag) && (!line.Unwatched || !watched)
			t := add(key, s, usualGood)
			t.Span, t.Lag = joined(t.Span, stretch), lag
		}
		if labelled(all) {
			own.Labelled = append(own.Labelled, line.ID)
		}
	}
	var all []health.Tally
	if len(tallies) > 0 && r.Running == nil {
		all = append(all, own)
	}
	for _, key := range slices.SortedFunc(maps.Keys(tallies), ByKey) {
		t := tallies[key]
		t.Classes = slices.DeleteFunc(t.Classes, func(c health.ClassCounts) bool { return !slices.Contains(r.Classes, c.Class) })
		all = append(all, *t)
	}
	return all
}

// ByKey orders the tallies of one release: waves first, and then stretches by their time.
func ByKey(a, b health.Key) int {
	return cmp.Or(
		cmp.Compare(a.Stretch.From, b.Stretch.From), cmp.Compare(a.Stretch.Minutes, b.Stretch.Minutes), cmp.Compare(a.Wave, b.Wave),
		cmp.Compare(one(a.Held), one(b.Held)), cmp.Compare(a.Scope, b.Scope))
}

func joined(a, b health.Stretch) health.Stretch {
	if a.Minutes == 0 {
		return b
	}
	from := min(a.From, b.From)
	return health.Stretch{From: from, Minutes: max(a.To(), b.To()) - from}
}

// labelled reports whether a line's rejects have had a batch of labels since the promotion, in its last day of production.
// They show no loss if the parts that only the old version rejects get none.
func labelled(line []slice) bool {
	var newest int64
	var c health.Counts
	for i := range line {
		newest = max(newest, line[i].From)
	}
	for i := range line {
		if s := &line[i]; s.Wave == 0 && s.paired && !s.unviewed && s.To()+day > newest {
			c.Add(&s.Told.Counts)
		}
	}
	lost := c.OnlyIncumbent
	return c.Both.Labelled+lost.Labelled+c.OnlyCandidate.Labelled >= health.Batch && (lost.Labelled > 0 || lost.Judged < health.Batch)
}

// Summarize returns the tallies that a plant would send of its lines' counts in one wave. It serves programs that stand in for a plant.
func Summarize(rollout plan.Epoch, wave int, lines map[fleet.LineID]health.Counts) []health.Tally {
	tallies := make([]health.Tally, 1, len(lines)+1)
	for _, line := range slices.Sorted(maps.Keys(lines)) {
		t := health.Tally{Key: health.Key{Scope: fleet.Scope(line), Rollout: rollout, Wave: wave}, Counts: lines[line]}
		for _, c := range t.Counts.Cells() {
			t.Labels += c.Labelled
		}
		tallies[0].Key = health.Key{Scope: fleet.Scope(line.Plant()), Rollout: rollout, Wave: wave}
		tallies[0].Add(&t)
		tallies = append(tallies, t)
	}
	return slices.DeleteFunc(tallies, func(t health.Tally) bool { return t.Counts == health.Counts{} })
}
