package gate

import "kestrel/internal/health"

// distinct returns tallies in which no part counts twice. Once a line's windows have lengthened, HQ also holds the
// shorter ones from before, or from an agent that lacks some records. Each long window takes the level that is fullest.
func distinct(tallies []health.Tally) []health.Tally {
	lineOf := func(k health.Key) health.Key { return health.Key{Line: k.Line, Rollout: k.Rollout, Wave: k.Wave} }
	top := map[health.Key]uint8{}
	for i := range tallies {
		if k := tallies[i].Key; k.Level > 0 {
			top[lineOf(k)] = max(top[lineOf(k)], k.Level)
		}
	}
	if len(top) == 0 {
		return tallies
	}
	// Each sum has the long window's number, and the level of the tallies in it.
	sums := map[health.Key]health.Counts{}
	for _, t := range tallies {
		t.Window >>= top[lineOf(t.Key)] - t.Level
		sum := sums[t.Key]
		sum.Add(&t.Counts)
		sums[t.Key] = sum
	}
	var kept []health.Tally
	places := map[health.Key]int{}
	for _, t := range tallies {
		level := top[lineOf(t.Key)]
		t.Window >>= level - t.Level
		t.Counts, t.Level = sums[t.Key], level
		if i, ok := places[t.Key]; !ok {
			places[t.Key], kept = len(kept), append(kept, t)
		} else if t.Fuller(&kept[i].Counts) {
			kept[i] = t
		}
	}
	return kept
}
