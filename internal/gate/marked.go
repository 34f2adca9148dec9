package gate

import "kestrel/internal/health"

// rarely is the marked rate under which labels say too little of what only the old version rejects.
const rarely = 0.1

// MarksGoUnlabelled reports whether a release's tallies show such a rate.
func MarksGoUnlabelled(tallies []health.Tally) bool {
	var byShadow [2]health.Counts
	for i := range tallies {
		t := &tallies[i]
		// A wave's tally does not say which version served, but only a serving one passes what the old one rejects.
		shadow := t.Held || t.Wave > 0 && 2*t.Counts.PassedOver <= t.Counts.OnlyIncumbent.Judged
		byShadow[one(shadow)].Add(&t.Counts)
	}
	return labOf(&byShadow[0], &byShadow[1]).markedRate < rarely
}
