package gate

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Tallies returns all that may leave the plant of a release, in a fixed order: the plant's counts of each wave and of
// each stretch since, and while its rollout runs each line's of each wave.
//
// A part counts for the first release that is asked for and has it, so ask for a version's newest first.
func (w *Watch) Tallies(r *Release) []health.Tally { return w.Recorded(r, nil) }

// Recorded is Tallies with the labels of a record, unless that is nil. Only a watch that is the plant's only one, and never
// counts again, can do without.
func (w *Watch) Recorded(r *Release, record Totals) []health.Tally {
	whole := health.Key{Scope: fleet.Scope(r.Plant), Version: r.Version, Rollout: r.Since}
	told, labelled := w.collect(r)
	lag, usualGood := w.leastLag(r), w.usualGood(r.lineIDs()...)
	lines, baselines := map[fleet.LineID]LineTerms{}, map[plan.Version]bool{}
	for _, line := range r.Lines {
		lines[line.ID] = line
		baselines[line.Baseline] = baselines[line.Baseline] || line.Baseline != "" && !lag.Less(line.Lag)
	}
	sums, recorded := queues{}, record.of(r, told)
	// The longest stretches come first, and take in those that they cover.
	for _, key := range slices.SortedFunc(maps.Keys(told), func(a, b queueKey) int { return cmp.Compare(b.Stretch.Minutes, a.Stretch.Minutes) }) {
		q := told[key]
		t := q.Whole
		if record != nil {
			t = q.repeating(recorded[key])
		}
		line, has := lines[key.Line]
		if t.Labels+t.Dropped+t.Counts.Parts() == 0 || key.Wave > 0 && !has {
			continue
		}
		paired := baselines[key.Old]
		if key.Wave > 0 {
			paired, key.Lag = key.Old == line.Baseline && (r.Running != nil || !line.Unwatched || !r.watched()), line.Lag
		}
		if key.Wave > 0 && r.Running != nil {
			sums.at(queueKey{Line: line.ID, Wave: key.Wave}).sum(t, paired)
		}
		sum := sums.at(queueKey{Wave: key.Wave, Stretch: key.Stretch, Held: key.Held})
		sum.sum(t, paired && !lag.Less(key.Lag))
		sum.join(&queue{Dates: q.Dates, Whole: health.Tally{Epoch: t.Epoch}})
		sum.Whole.Span = joined(sum.Whole.Span, t.Span)
	}
	var all []health.Tally
	if len(sums) > 0 && r.Running == nil {
		all = append(all, health.Tally{Key: whole, Labelled: labelled})
	}
	for key, sum := range sums {
		t := sum.Whole
		if key.Wave == 0 {
			t.Span = health.Stretch{From: key.Stretch.From + sum.behind(), Minutes: key.Stretch.Minutes}
		}
		if key.Line != "" {
			t.Key = health.Key{Scope: fleet.Scope(key.Line), Rollout: r.Since, Wave: key.Wave}
			t.Lag, t.UsualGood, t.Classes = lines[key.Line].Lag, w.usualGood(key.Line), nil
		} else {
			t.Key, t.Lag, t.UsualGood = whole, lag, usualGood
			t.Wave, t.Stretch, t.Held = key.Wave, key.Stretch, key.Held
			t.Classes = slices.DeleteFunc(t.Classes, func(c health.ClassCounts) bool { return !slices.Contains(r.Classes, c.Class) })
		}
		all = append(all, t)
	}
	slices.SortFunc(all, func(a, b health.Tally) int { return ByKey(a.Key, b.Key) })
	return all
}

// sum adds another queue's batches to the queue's.
func (q *queue) sum(t health.Tally, paired bool) {
	if !paired {
		t = unpaired(t)
	}
	q.join(&queue{Whole: t})
}

// watched reports whether a loss counts on any of its lines.
func (r *Release) watched() bool {
	return slices.ContainsFunc(r.Lines, func(line LineTerms) bool { return !line.Unwatched })
}

func (r *Release) trial() Trial { return Trial{New: r.Version, Rollout: r.Since} }

// collect moves what waits in a release's buckets to its queues. It returns those, and the lines that get labels.
func (w *Watch) collect(r *Release) (told queues, labelledLines []fleet.LineID) {
	id := r.trial()
	if w.told == nil {
		w.told = map[Trial]queues{}
	}
	if w.told[id] == nil {
		w.told[id] = queues{}
	}
	told = w.told[id]
	grown, known := map[*queue]bool{}, len(told)
	watched := r.watched()
	for _, line := range r.Lines {
		all := w.slices(r, line)
		for _, s := range all {
			for from, waiting := range s.Waiting {
				key := queueKey{Stretch: from.Stretch, Held: s.Shadow, Lag: line.Lag}
				if s.Wave > 0 {
					key = queueKey{Line: line.ID, Wave: s.Wave}
				}
				// A wave must pass on the lines that it sends back too.
				if !line.Unwatched || !watched || s.Wave > 0 {
					key.Old = s.old
				}
				q := told.at(key)
				q.join(s.take(from, waiting))
				q.Whole.Span, grown[q] = joined(q.Whole.Span, within(s.Stretch, stretchMinutes)), true
			}
		}
		if labelled(all) {
			labelledLines = append(labelledLines, line.ID)
		}
	}
	for q := range grown {
		q.release()
	}
	if len(told) > known {
		told.fold()
	}
	return told, labelledLines
}

// take empties one of the slice's queues. Its labels stay while their parts lack views.
func (s *slice) take(key queueKey, q *queue) *queue {
	q.Whole.Epoch = s.Now.Epoch
	if !s.unviewed {
		delete(s.Waiting, key)
		return q
	}
	t := &q.Whole
	s.Waiting[key] = &queue{Labels: q.Labels, Newest: q.Newest, Judged: q.Judged, Whole: q.total(nil).Whole}
	q.Labels, q.Newest, q.Judged = nil, nil, nil
	t.Labels, t.Classes, t.Counts = 0, nil, withLabels(t.Counts, &health.Counts{})
	return q
}

// withLabels returns some counts of parts with others' labels.
func withLabels(parts health.Counts, labels *health.Counts) health.Counts {
	theirs := labels.Cells()
	for k, c := range parts.Cells() {
		judged, runs := c.Judged, c.PartRuns
		*c = *theirs[k]
		c.Judged, c.PartRuns = judged, runs
	}
	return parts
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
			c.Add(&s.Now.Counts)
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
