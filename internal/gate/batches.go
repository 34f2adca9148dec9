package gate

import (
	"cmp"
	"maps"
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

// release moves all whole batches into a tally, and copies the last of them to newest, unless that is nil.
func (waiting *changes) release(to *health.Tally, newest *changes) {
	var news int64
	var last, whole int
	for i := range *waiting {
		news += (*waiting)[i].News
		if max(news, -news) >= health.Batch {
			news, last, whole = 0, whole, i+1
		}
	}
	for i := range whole {
		(*waiting)[i].addTo(to)
	}
	if whole > 0 && newest != nil {
		*newest = slices.Clone((*waiting)[last:whole])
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
	// Unscored has the parts that are in no cell. Nine of them in a batch would show the verdict on the tenth.
	Unscored changes
	// Newest is the last batch of labels in Whole, and Joined how many labels that had when stretches last joined it.
	Newest changes
	Joined int64
	// Judged dates the parts of its labels, with those that wait.
	Judged partTimes
	// Dates counts the parts by the minutes, in whole stretches, that their nodes' clocks were behind the plant's.
	Dates map[int64]int64
}

func (q *queue) date(behind, parts int64) {
	if q.Dates == nil {
		q.Dates = map[int64]int64{}
	}
	q.Dates[behind] += parts
}

// behind returns that of most parts. Around a step of a clock, a mean would give a time that neither clock has shown.
func (q *queue) behind() (most int64) {
	for behind, parts := range q.Dates {
		if cmp.Or(cmp.Compare(parts, q.Dates[most]), cmp.Compare(most, behind)) > 0 {
			most = behind
		}
	}
	return most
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
		batch := len(q.Newest)
		q.Newest.add(c)
		q.Newest = q.Newest[:min(batch, len(q.Newest))]
	}
}

// join takes over another queue. Call release after the last.
func (q *queue) join(other *queue) {
	q.Whole.Add(&other.Whole)
	q.Whole.Epoch = min(cmp.Or(q.Whole.Epoch, other.Whole.Epoch), other.Whole.Epoch)
	q.Parts, q.Labels = append(q.Parts, other.Parts...), append(q.Labels, other.Labels...)
	q.Unscored = append(q.Unscored, other.Unscored...)
	q.Judged.add(other.Judged...)
	if other.Newest != nil {
		q.Newest = other.Newest
	}
	for behind, parts := range other.Dates {
		q.date(behind, parts)
	}
}

func (q *queue) release() {
	q.Parts, q.Unscored, q.Labels = q.Parts.inOrder(), q.Unscored.inOrder(), q.Labels.inOrder()
	q.releaseParts()
	q.Labels.release(&q.Whole, &q.Newest)
	q.Parts, q.Unscored, q.Labels = slices.Clone(q.Parts), slices.Clone(q.Unscored), slices.Clone(q.Labels) // a backlog's room is not needed again
}

// addPart queues a change to a part. One that gets its first verdict leaves the unscored parts, and is new to the others.
func (q *queue) addPart(c *change) {
	from, to := q.waitingWith(c.Before), q.waitingWith(c.After)
	if from != to && c.Before.Judged {
		from.add(&change{Before: c.Before, N: c.N, News: -c.N, Seq: c.Seq})
		c.Before, c.News = outcome{}, c.News+c.N
	}
	if c.Before != c.After {
		to.add(c)
	}
	q.releaseParts()
}

func (q *queue) waitingWith(part outcome) *changes {
	if part.Kind == kinds {
		return &q.Unscored
	}
	return &q.Parts
}

// releaseParts lets unscored parts out with a batch of the others, or in one of their own.
func (q *queue) releaseParts() {
	waiting := len(q.Parts)
	q.Parts.release(&q.Whole, nil)
	if len(q.Parts) == waiting {
		q.Unscored.release(&q.Whole, nil)
		return
	}
	for i := range q.Unscored {
		q.Unscored[i].addTo(&q.Whole)
	}
	q.Unscored = nil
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

func (k queueKey) within(minutes int64) queueKey {
	k.Stretch = within(k.Stretch, minutes)
	return k
}

type queues map[queueKey]*queue

// covering returns the key of the queue that has the key's parts.
func (all queues) covering(key queueKey) queueKey {
	for _, age := range slices.Backward(ages[:]) {
		if longer := key.within(age.minutes); longer != key && all[longer] != nil {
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

// age joins the stretches that are old by the plant's clock and by their nodes'.
func (all queues) age(clock *ageClock) {
	for _, key := range slices.Collect(maps.Keys(all)) {
		key.Stretch = clock.aged(key.Stretch, max(0, all[key].behind()))
		all.at(key)
	}
	all.fold()
}

// fold joins each stretch to the longest that covers it. Their rests may then make a batch.
func (all queues) fold() {
	grown := map[*queue]bool{}
	for key, q := range all {
		if to := all[all.covering(key)]; to != q {
			to.join(q)
			grown[to] = true
			delete(all, key)
		}
	}
	for q := range grown {
		q.Joined = q.Whole.Labels
		q.release()
	}
}
