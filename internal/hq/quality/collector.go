package quality

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Plants has each plant's tallies of one version, in the order of their keys. No list is ever changed in place.
type Plants map[fleet.PlantID][]health.Tally

// covers reports whether a's key has all of the parts of b's.
func covers(a, b *health.Tally) bool {
	return a.Rollout == b.Rollout && a.Wave == b.Wave && a.Held == b.Held && a.Stretch.Covers(b.Stretch) && (a.Stretch.Minutes == 0) == (b.Stretch.Minutes == 0)
}

// replaced returns a plant's tallies with one more, and whether that changed them. Both of its agents count the same parts
// under the same keys, so a tally takes the place of those that it covers, unless they are fuller: its agent may have lost its disk.
func replaced(tallies []health.Tally, t *health.Tally) ([]health.Tally, bool) {
	var covered health.Tally
	for i := range tallies {
		switch old := &tallies[i]; {
		case old.Equal(t), fitsLabelsBetter(old, t), old.Key != t.Key && covers(old, t):
			return tallies, false
		case covers(t, old):
			covered.Add(old)
		}
	}
	if covered.Fuller(t) {
		return tallies, false
	}
	return sorted(append(slices.DeleteFunc(slices.Clone(tallies), func(old health.Tally) bool { return covers(t, &old) }), *t)), true
}

// fitsLabelsBetter reports whether two tallies differ only in which parts they have, and a has more of those that bear the labels.
// Parts leave a plant in batches, and its two agents may have put other parts in the last one. The figures would otherwise
// depend on which agent was heard last.
func fitsLabelsBetter(a, b *health.Tally) bool {
	if a.Key != b.Key || a.Counts.Parts() != b.Counts.Parts() {
		return false
	}
	withPartsOfA, ofA := *b, a.Counts.Cells()
	var lead int64
	for k, cell := range withPartsOfA.Counts.Cells() {
		lead += min(ofA[k].Judged, cell.Labelled) - min(cell.Judged, cell.Labelled)
		cell.Judged, cell.PartRuns = ofA[k].Judged, ofA[k].PartRuns
	}
	return lead > 0 && withPartsOfA.Equal(a)
}

// Collector is what a leader has heard since it began from the log. The zero value is ready. It is not safe for concurrent use.
type Collector struct {
	versions map[plan.Version]Plants
	// unpaired is as in Log, for the same versions.
	unpaired map[plan.Version]Plants
	// served has what the log may lack of withdrawn versions.
	served  []Withdrawal
	savedAt time.Duration
}

// Plants returns the latest tallies of a version, which are the committed ones until a plant has sent any to this leader.
func (c *Collector) Plants(log Log, v plan.Version) Plants {
	if c.versions[v] == nil {
		if c.versions == nil {
			c.versions, c.unpaired = map[plan.Version]Plants{}, map[plan.Version]Plants{}
		}
		c.versions[v], c.unpaired[v] = Plants{}, Plants{}
		maps.Copy(c.unpaired[v], log.Unpaired[v])
		maps.Copy(c.versions[v], log.Tallies[v])
	}
	return c.versions[v]
}

// Take takes a tally from an agent of the plant that is its scope, and reports whether it is news.
func (c *Collector) Take(log Log, t *health.Tally) (news bool) {
	plants, id := c.Plants(log, t.Version), fleet.PlantID(t.Scope)
	before := plants[id]
	plants[id], news = replaced(before, t)
	if news {
		c.unpaired[t.Version][id] = noteUnpaired(c.unpaired[t.Version][id], before, t)
	}
	return news
}

func sorted(tallies []health.Tally) []health.Tally {
	slices.SortStableFunc(tallies, func(a, b health.Tally) int { return gate.ByKey(a.Key, b.Key) })
	return tallies
}

// Of returns those of a plant's tallies that are of the release.
func (p Plants) Of(plant fleet.PlantID, r plan.Release) []health.Tally {
	return slices.DeleteFunc(slices.Clone(p[plant]), func(t health.Tally) bool { return t.Rollout != r.Since })
}

// Unsaved returns what the log lacks.
func (c *Collector) Unsaved(log Log) Update {
	u := Update{Format: Format, Withdrawals: c.unsavedServed(log)}
	for _, v := range slices.Sorted(maps.Keys(c.versions)) {
		for _, id := range slices.Sorted(maps.Keys(c.versions[v])) {
			if unpaired := c.unpaired[v][id]; !slices.EqualFunc(unpaired, log.Unpaired[v][id], func(a, b health.Tally) bool { return a.Equal(&b) }) {
				u.Unpaired = withPlants(u.Unpaired, v, Plants{id: unpaired})
			}
			saved := log.Tallies[v][id]
			for _, old := range saved {
				if !slices.ContainsFunc(c.versions[v][id], func(t health.Tally) bool { return t.Key == old.Key }) {
					u.Dropped = append(u.Dropped, old.Key)
				}
			}
			for _, t := range c.versions[v][id] {
				if !slices.ContainsFunc(saved, func(old health.Tally) bool { return old.Equal(&t) }) {
					u.Tallies = append(u.Tallies, t)
				}
			}
		}
	}
	return u
}

// Due returns the update to commit, if there is one: after each pause, and as soon as a version is counted no longer.
func (c *Collector) Due(log Log, counted map[plan.Version][]plan.Epoch, pause, now time.Duration) (_ Update, due bool) {
	ended := slices.DeleteFunc(slices.Collect(maps.Keys(c.versions)), func(v plan.Version) bool { return counted[v] != nil })
	if len(ended) == 0 && now < c.savedAt+pause {
		return Update{}, false
	}
	c.savedAt = now
	u := c.Unsaved(log)
	for v := range log.Tallies {
		if counted[v] == nil {
			ended = append(ended, v)
		}
	}
	slices.Sort(ended)
	u.Ended = slices.Compact(ended)
	return u, len(u.Tallies)+len(u.Ended)+len(u.Withdrawals) > 0
}

// Saved forgets the versions that a committed update has ended. Until then they stay due.
func (c *Collector) Saved(u Update) {
	for _, v := range u.Ended {
		delete(c.versions, v)
		delete(c.unpaired, v)
	}
}
