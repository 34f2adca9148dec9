package gate

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// A plant acts on each label as it comes, but what leaves it moves by whole batches. A change waits in its bucket until a
// report finds that it counts for a release, and then joins that release's queue for good. Every tally is a sum of whole
// queues, so neither a plan nor a late record can take a part of a batch out of one.

// change is what has happened to N like parts, or to their labels.
type change struct {
	Before, After outcome
	N             int64
	// News is how far it goes towards a batch. That is nothing for a further view, and less for a part that goes.
	News int64
	// Runs and LateSeconds are what it adds to those counts.
	Runs, LateSeconds int64
	// Seq keeps the order of arrival, so that batches do not depend on when reports are made.
	Seq uint64
}

func (c *change) addTo(t *health.Tally) {
	c.Before.count(t, -c.N, 0)
	c.After.count(t, c.N, c.Runs)
	t.Counts.LateSeconds += c.LateSeconds
	if c.Before.Judged || c.After.Judged {
		t.Dropped += max(0, -c.News)
	} else {
		t.Labels += c.News
	}
}

// changes is those that have yet to make a batch.
type changes []change

// add puts a change at the end, unless it is no news and can be made to one that waits.
func (waiting *changes) add(c *change) {
	for i := len(*waiting) - 1; i >= 0 && c.News <= 0; i-- {
		if earlier := &(*waiting)[i]; earlier.After == c.Before && earlier.N == c.N {
			earlier.Runs = c.Runs + earlier.Runs*one(c.Before.Kind == c.After.Kind)
			earlier.After, earlier.News, earlier.LateSeconds = c.After, earlier.News+c.News, earlier.LateSeconds+c.LateSeconds
			if earlier.Before == earlier.After && earlier.News == 0 {
				*waiting = slices.Delete(*waiting, i, i+1)
			}
			return
		}
	}
	*waiting = append(*waiting, *c)
}

// release moves all whole batches into a tally.
func (waiting *changes) release(to *health.Tally) {
	var news int64
	whole := 0
	for i := range *waiting {
		news += (*waiting)[i].News
		if max(news, -news) >= health.Batch {
			news, whole = 0, i+1
		}
	}
	for i := range whole {
		(*waiting)[i].addTo(to)
	}
	*waiting = slices.Delete(*waiting, 0, whole)
}

// inOrder returns the changes of several queues as if they had come to one.
func (waiting *changes) inOrder() (merged changes) {
	slices.SortFunc(*waiting, func(a, b change) int { return cmp.Compare(a.Seq, b.Seq) })
	for i := range *waiting {
		merged.add(&(*waiting)[i])
	}
	return merged
}

// queue lets out some parts, and their labels, each in batches of their own.
type queue struct {
	// Whole has the batches.
	Whole         health.Tally
	Parts, Labels changes
	// Behind sums, over Dated parts, the minutes by which their nodes' clocks were behind the plant's.
	Behind, Dated int64
}

// behind returns the mean of that, in whole stretches.
func (q *queue) behind() int64 {
	return stretchMinutes * int64(math.Round(float64(q.Behind)/float64(max(1, q.Dated))/stretchMinutes))
}

// addLabel queues a change to a label. A further view amends the batch that has its label, if that has yet to leave: HQ would
// else count a miss that the view has undone, until ten more labels came.
func (q *queue) addLabel(c *change) {
	waiting := len(q.Labels)
	q.Labels.add(c)
	if c.News != 0 || len(q.Labels) <= waiting || q.Whole.Labels == 0 {
		return
	}
	var amended health.Tally
	amended.Add(&q.Whole)
	c.addTo(&amended)
	if WellFormed(&amended) {
		c.addTo(&q.Whole)
		q.Labels = q.Labels[:waiting]
	}
}

// join takes over another queue. Call release after the last.
func (q *queue) join(other *queue) {
	q.Whole.Add(&other.Whole)
	q.Whole.Epoch = min(cmp.Or(q.Whole.Epoch, other.Whole.Epoch), other.Whole.Epoch)
	q.Parts, q.Labels = append(q.Parts, other.Parts...), append(q.Labels, other.Labels...)
	q.Behind, q.Dated = q.Behind+other.Behind, q.Dated+other.Dated
}

func (q *queue) release() {
	for _, waiting := range [...]*changes{&q.Parts, &q.Labels} {
		merged := waiting.inOrder()
		merged.release(&q.Whole)
		*waiting = slices.Clone(merged) // a backlog's room is not needed again
	}
}

// queueKey is a line in one wave of a rollout, or after the promotion a stretch of time in the whole plant.
type queueKey struct {
	Line fleet.LineID
	Wave int
	// Stretch goes by the records' own times. So every agent puts a part in the same one, whatever its clock and its disk.
	Stretch health.Stretch
	Held    bool
	// Old is the version that gave the other opinion. Lag is only a stretch's, which no longer knows its lines.
	Old plan.Version
	Lag plan.Lag
}

type queues map[queueKey]*queue

// covering returns the key of the queue that has the key's parts.
func (all queues) covering(key queueKey) queueKey {
	for _, age := range slices.Backward(ages[:]) {
		longer := key
		longer.Stretch = within(key.Stretch, age.minutes)
		if longer != key && all[longer] != nil {
			return longer
		}
	}
	return key
}

// at returns that queue, and begins one if there is none.
func (all queues) at(key queueKey) *queue {
	if q := all[key]; q != nil {
		return q
	}
	key = all.covering(key)
	if all[key] == nil {
		all[key] = &queue{}
	}
	return all[key]
}

// age joins the stretches that are old by the plant's clock and by their nodes'. Their rests may then make a batch.
func (all queues) age(now int64) {
	for _, key := range slices.Collect(maps.Keys(all)) {
		key.Stretch = aged(key.Stretch, now-max(0, all[key].behind()))
		all.at(key)
	}
	grown := map[*queue]bool{}
	for key, q := range all {
		if to := all[all.covering(key)]; to != q {
			to.join(q)
			grown[to] = true
			delete(all, key)
		}
	}
	for q := range grown {
		q.release()
	}
}
