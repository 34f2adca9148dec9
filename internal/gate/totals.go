package gate

import (
	"maps"
	"slices"

	"kestrel/internal/health"
)

// A plant's two agents get labels in different orders, and so does one that counts again. Two totals of as many labels could
// then differ by single ones. So each total is worked out once: the agents take turns by batches, record it, and repeat it.

// Totals is that record. It has the labels that may leave of each release's queues, and is never changed in place.
// An hour or a day without labels is one that some agent has joined, so that its stretches get no further totals.
type Totals map[Trial]queues

// Turn says which totals are an agent's to work out.
type Turn struct {
	// Agent counts from 1.
	Agent, Agents int
	// Copied is the other agent's record. Apart says that it may since have grown by more than a moment's.
	Copied Totals
	Apart  bool
	// OtherKnownSince is, as in Observation.Steady, since when the other is known to have told HQ nothing that Copied lacks.
	// It is nil if nothing is known.
	OtherKnownSince *int64
	// Since is when the agent began its record, as in Observation.Steady, and OtherSince when the other did. Any label of an
	// earlier part may be in a total that has left, and whose record was lost with a disk.
	Since, OtherSince int64
}

// otherMayHaveTold reports whether some of the queue's labels may be in a total that this agent has not copied.
func (t Turn) otherMayHaveTold(q *queue) bool {
	return t.Agents > 1 && t.Apart && (t.OtherKnownSince == nil || q.Judged.anyBefore(*t.OtherKnownSince))
}

// partTimes has, in order, when the earliest and the latest of some parts were judged.
type partTimes []int64

func (p *partTimes) add(more ...int64) {
	const latest = 3 * health.Batch // a total lacks under two batches of its queue's labels
	*p = append(*p, more...)
	slices.Sort(*p)
	if len(*p) > 1+latest {
		*p = slices.Delete(*p, 1, len(*p)-latest)
	}
}

func (p partTimes) anyBefore(t int64) bool { return len(p) > 0 && p[0] < t }

// hidesEarlier reports whether a total of so many of the queue's labels has a batch that no total can have had, since their
// parts are later than the time and than all of the recorded total's. That batch hides the labels that may have left before.
func (q *queue) hidesEarlier(labels, since int64, recorded *queue) bool {
	if recorded != nil {
		since = slices.Max(append(partTimes{since}, recorded.Judged...))
	}
	lacking := q.labels() - labels
	for i := range q.Labels {
		lacking += q.Labels[i].News
	}
	earlier, _ := slices.BinarySearch(q.Judged, since+1)
	return int64(len(q.Judged)-earlier)-lacking >= health.Batch
}

// With returns the fuller of each total in the two records, but for the releases that are over, and whether that differs from t.
func (t Totals) With(other Totals, over func(Trial) bool) (_ Totals, changed bool) {
	next := Totals{}
	maps.Copy(next, t)
	for id, theirs := range other {
		all := queues{}
		maps.Copy(all, t[id])
		for key, q := range theirs {
			if all[key] == nil || q.Whole.Labels > all[key].Whole.Labels {
				all[key] = q
			}
		}
		maps.DeleteFunc(all, func(key queueKey, _ *queue) bool { return all.superseded(key) })
		next[id] = all
	}
	maps.DeleteFunc(next, func(id Trial, all queues) bool { return len(all) == 0 || over(id) })
	return next, !maps.EqualFunc(t, next, maps.Equal)
}

// Redated returns the record with its parts' times on another clock, or nil if that changes none.
func (t Totals) Redated(date func(int64) int64) (next Totals) {
	for id, all := range t {
		var moved queues
		for key, q := range all {
			if len(q.Judged) == 0 || date(q.Judged[0]) == q.Judged[0] { // a total has only its latest
				continue
			}
			if next == nil {
				next = maps.Clone(t)
			}
			if moved == nil {
				moved = maps.Clone(all)
			}
			moved[key], next[id] = &queue{Whole: q.Whole, Judged: partTimes{date(q.Judged[0])}}, moved
		}
	}
	return next
}

// superseded reports whether a longer stretch's total has the key's labels.
func (all queues) superseded(key queueKey) bool {
	for _, age := range ages {
		if longer := key.within(age.minutes); longer != key && all[longer].labels() > 0 {
			return true
		}
	}
	return false
}

func (q *queue) labels() int64 {
	if q == nil {
		return 0
	}
	return q.Whole.Labels
}

// of sums a release's totals by the agent's own queues.
func (t Totals) of(r *Release, own queues) queues {
	sums := queues{}
	for key, q := range t[r.trial()] {
		if key = own.covering(key); own[key] != nil {
			sums.at(key).join(q)
		}
	}
	return sums
}

// repeating returns the queue's parts with the recorded labels. A total of more labels than the queue has is left out:
// this agent may have the others in another queue, as when the plan changed between the two agents' reports.
func (q *queue) repeating(recorded *queue) health.Tally {
	t, labels := q.Whole, &health.Tally{}
	if recorded != nil && recorded.labels() <= q.labels() {
		labels = &recorded.Whole
	}
	t.Labels, t.Classes, t.Counts = labels.Labels, labels.Classes, withLabels(t.Counts, &labels.Counts)
	return t
}

// AddTotals puts into news those totals of a release that are the agent's turn, and that the record lacks.
func (w *Watch) AddTotals(news Totals, r *Release, record Totals, turn Turn) {
	own, _ := w.collect(r)
	own.joinAs(record[r.trial()])
	id, recorded := r.trial(), record.of(r, own)
	news[id] = queues{}
	for key, q := range own {
		ownTurn := (q.labels()/health.Batch-int64(turn.Agent))%int64(turn.Agents) == 0
		labels := q.labels() - health.Batch*one(!ownTurn)
		switch {
		case labels <= recorded[key].labels() || record[id].covering(key) != key:
		case q.Judged.anyBefore(turn.Since) && !q.hidesEarlier(labels, turn.Since, recorded[key]):
		case (turn.Apart || q.Judged.anyBefore(turn.OtherSince)) && labels <= q.Joined: // the other may have told as many, stretch by stretch
		case turn.otherMayHaveTold(q) && key.Stretch.Minutes > stretchMinutes: // its stretches may add up to all but a few of the same labels
		case turn.Agents > 1 && !turn.Apart && key.Stretch.Minutes > stretchMinutes && turn.Copied[id][key] == nil:
			news[id][key] = &queue{}
		case ownTurn:
			news[id][key] = q.total(nil)
		default:
			news[id][key] = q.total(q.Newest)
		}
	}
}

// joinAs joins the stretches that the record has joined. An agent whose clock is ahead does that early, and HQ then takes
// only the longer one.
func (all queues) joinAs(record queues) {
	known := len(all)
	for _, key := range slices.Collect(maps.Keys(all)) {
		all.at(record.covering(key))
	}
	if len(all) > known {
		all.fold()
	}
}

// total returns the labels of the queue's batches, as they were before some changes.
func (q *queue) total(undone changes) *queue {
	t := health.Tally{Labels: q.Whole.Labels, Classes: slices.Clone(q.Whole.Classes), Counts: withLabels(health.Counts{}, &q.Whole.Counts)}
	for _, c := range undone {
		c.N, c.News, c.Runs = -c.N, -c.News, -c.Runs
		c.addTo(&t)
	}
	t.Classes = slices.DeleteFunc(t.Classes, func(c health.ClassCounts) bool { return c == health.ClassCounts{Class: c.Class} })
	return &queue{Whole: t, Judged: slices.Clone(q.Judged[max(0, len(q.Judged)-1):])}
}
