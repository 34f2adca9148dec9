package references

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

const (
	// A line keeps twice as many collected parts as a set takes, so that it has those of earlier versions to prefer.
	maxCollected = 2 * (reference.SetDefective + reference.SetGood)
	// freshShare is the part of a line's space that is set aside for what is collected during a rollout, since the
	// references in that rollout's set must stay.
	freshShare = 8
	// slack is the part of its space that a full line gives up at once.
	slack = 50
	// A line remembers this many removals of each kind, rollouts, versions' misses, and entries of the audit.
	maxTombstones = 2 * reference.MaxImported
	maxRollouts   = 64
	maxMissed     = 8
	maxEdits      = 200
)

func setSize(defective bool) int {
	if defective {
		return reference.SetDefective
	}
	return reference.SetGood
}

// withUses returns the line's references, with their uses at the start of a rollout.
func (l *line) withUses(rollout plan.Epoch) []entry {
	entries := l.kept()
	imported := map[bool]int{}
	for _, e := range entries {
		if !e.Live() {
			imported[e.Defective]++
		}
	}
	rollouts := slices.Sorted(maps.Keys(l.rollouts))
	before, _ := slices.BinarySearch(rollouts, rollout)
	for i, e := range entries {
		first, _ := slices.BinarySearch(rollouts, e.Epoch+1)
		uses := before - first
		if size := setSize(e.Defective); !e.Live() && imported[e.Defective] > size {
			uses = uses * size / imported[e.Defective] // each rollout has drawn only this share of them
		}
		entries[i].Uses = max(0, uses)
	}
	return entries
}

// set chooses the references for a rollout, in the order of their keys. Where there are more than a set takes, it prefers
// those that are not worn; among them master images, then those that an earlier version than the baseline caught; and
// otherwise draws anew for each rollout.
func (l *line) set(rollout plan.Epoch, baseline plan.Version, usable func(entry) bool) []entry {
	type ticket struct {
		entry
		draw uint64
	}
	var tickets []ticket
	eligible := slices.DeleteFunc(l.withUses(rollout), func(e entry) bool { return !e.eligible(rollout) || !usable(e) })
	for _, e := range withoutRuns(eligible) {
		draw := fnv.New64a()
		_, _ = draw.Write([]byte(strconv.FormatUint(uint64(rollout), 10) + string(e.Key)))
		tickets = append(tickets, ticket{e, draw.Sum64()})
	}
	slices.SortFunc(tickets, func(a, b ticket) int {
		return cmp.Or(
			compareBool(a.Worn(), b.Worn()),
			compareBool(a.Live(), b.Live()),
			compareBool(a.CaughtBy == baseline || a.JudgedBy == baseline, b.CaughtBy == baseline || b.JudgedBy == baseline),
			cmp.Compare(a.draw, b.draw))
	})
	var set []entry
	taken := map[bool]int{}
	for _, t := range tickets {
		if taken[t.Defective] < setSize(t.Defective) {
			taken[t.Defective]++
			set = append(set, t.entry)
		}
	}
	slices.SortFunc(set, func(a, b entry) int { return cmp.Compare(a.Key, b.Key) })
	return set
}

// runGap is how far apart two collected defects must have been judged to count as two. A run from one broken tool is one
// piece of evidence.
const runGap = 2 * time.Second

// withoutRuns leaves out each collected defect that follows a kept one within runGap.
func withoutRuns(entries []entry) (kept []entry) {
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Key, b.Key)) })
	var last time.Time
	for _, e := range entries {
		// An import is dated in whole seconds, and that says nothing of when its parts were made.
		datedByImport := e.Origin == reference.Imported && e.Time.Nanosecond() == 0
		if e.Live() && e.Defective && !datedByImport {
			if e.Time.Sub(last) < runGap {
				continue
			}
			last = e.Time
		}
		kept = append(kept, e)
	}
	return kept
}

// setOf returns the entries as their scorers see them.
func setOf(entries []entry) reference.Set {
	var references []reference.Reference
	var falseRejects, collected int64
	for _, e := range entries {
		references = append(references, e.Reference)
		if e.Live() && e.Defective {
			falseRejects += e.FalseRejects
			collected++
		}
	}
	set := reference.NewSet(references)
	set.FalseRejects = falseRejects / max(1, collected)
	return set
}

// rotate removes what a line has too much of. rollout is the one that runs on it, or zero.
func (c *catalog) rotate(name string, bytes int64, rollout plan.Epoch) {
	c.merge(change{Line: name, Rollout: rollout})
	l := c.line(name)
	if l.rotated == (rotation{l.seq, bytes, rollout}) {
		return
	}
	surplus := l.surplus(bytes, rollout)
	for _, e := range surplus {
		c.put(name, e.tombstone())
	}
	// Sorting out tombstones is too much work for every new reference.
	if len(surplus) > 0 || l.seq > l.forgotAt+maxTombstones || len(l.edits) > maxEdits {
		l.forget()
		l.forgotAt = l.seq
	}
	l.rotated = rotation{l.seq, bytes, rollout}
}

// rotation is what the outcome of rotate depends on.
type rotation struct {
	seq     uint64
	bytes   int64
	rollout plan.Epoch
}

// surplus returns the collected references that must go for the line to fit in its bytes.
func (l *line) surplus(bytes int64, rollout plan.Epoch) []entry {
	if rollout == 0 && l.collectedBytes <= bytes-bytes/freshShare && l.collectedSize <= maxCollected {
		return nil
	}
	fresh := func(e *entry) bool { return rollout != 0 && e.Epoch >= rollout }
	settled := func(e *entry) bool { return !fresh(e) }
	return slices.Concat(
		l.surplusOf(settled, bytes-bytes/freshShare, maxCollected),
		l.surplusOf(fresh, bytes/freshShare, maxCollected/freshShare))
}

// surplusOf gives up the disputed and the worn first, and last those that a version has been found to miss. Between them it
// thins out the largest group with one truth, class and catching version, oldest first. So a busy week displaces neither
// a rare class nor what earlier versions caught.
func (l *line) surplusOf(among func(*entry) bool, bytes int64, count int) []entry {
	counts := func(e *entry) bool { return !e.Removed && e.Origin == reference.Collected && among(e) }
	var total int64
	var n int
	for _, e := range l.entries {
		if counts(&e.value) {
			total += e.value.Size
			n++
		}
	}
	if total <= bytes && n <= count {
		return nil
	}
	// Some more go than must, so that the line is not sorted again for each new reference.
	bytes, count = bytes-bytes/slack, count-count/slack
	entries := slices.DeleteFunc(l.kept(), func(e entry) bool { return !counts(&e) })
	type group struct {
		defective bool
		class     string
		caughtBy  plan.Version
	}
	missed := map[reference.Key]bool{}
	for _, m := range l.missed {
		for _, key := range m.value.Keys {
			missed[key] = true
		}
	}
	rollouts := slices.Sorted(maps.Keys(l.rollouts))
	spent := func(e entry) bool {
		first, _ := slices.BinarySearch(rollouts, e.Epoch+1)
		return e.Disputed || len(rollouts)-first >= reference.MaxUses
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Key, b.Key)) })
	// place is how far down its group an entry stands. A good part takes as much of it as four defects, as in a set.
	place, filled := map[reference.Key]int{}, map[group]int{}
	for _, e := range entries {
		g := group{e.Defective, e.Class, cmp.Or(e.JudgedBy, e.CaughtBy)}
		filled[g] += reference.SetDefective / setSize(e.Defective)
		place[e.Key] = filled[g]
	}
	slices.SortStableFunc(entries, func(a, b entry) int {
		return cmp.Or(compareBool(missed[b.Key], missed[a.Key]), compareBool(spent(a), spent(b)), cmp.Compare(place[a.Key], place[b.Key]))
	})
	keep := len(entries)
	for total > bytes || keep > count {
		keep--
		total -= entries[keep].Size
	}
	return entries[keep:]
}

// forget bounds what the line remembers beside its references.
func (l *line) forget() {
	forgetOldest(l.rollouts, maxRollouts, func(rollout plan.Epoch, _ uint64) (uint64, bool) { return uint64(rollout), true })
	forgetOldest(l.missed, maxMissed, func(_ plan.Version, m numbered[reference.Missed]) (uint64, bool) { return m.seq, true })
	// Rotation leaves tombstones all day, which must not displace those of people's removals.
	forgetOldest(l.entries, maxCollected/freshShare, func(_ reference.Key, e *numbered[entry]) (uint64, bool) {
		return e.seq, e.value.Removed && e.value.Edits == 0
	})
	forgetOldest(l.entries, maxTombstones, func(_ reference.Key, e *numbered[entry]) (uint64, bool) {
		return e.seq, e.value.Removed && e.value.Edits > 0
	})
	maps.DeleteFunc(l.removed, func(_ string, keys []reference.Key) bool {
		return !slices.ContainsFunc(keys, func(key reference.Key) bool { return l.entries[key] != nil })
	})
	forgetOldest(l.edits, maxEdits, func(e Edit, _ uint64) (uint64, bool) { return uint64(e.Time.UnixNano()), true })
}

// forgetOldest deletes all but the last keep of the items that age counts.
func forgetOldest[K comparable, V any](items map[K]V, keep int, age func(K, V) (order uint64, counts bool)) {
	if len(items) <= keep {
		return
	}
	var counted []numbered[K]
	for k, v := range items {
		if order, counts := age(k, v); counts {
			counted = append(counted, numbered[K]{k, order})
		}
	}
	slices.SortFunc(counted, func(a, b numbered[K]) int { return cmp.Compare(a.seq, b.seq) })
	for _, old := range counted[:max(0, len(counted)-keep)] {
		delete(items, old.value)
	}
}
