package gate

import (
	"slices"
	"testing"

	"kestrel/internal/health"
)

// withClass gives a plant's tally of a wave a class, with so many defects that both versions catch, and that the new one loses.
func withClass(wave int, caught, lost int64) func(*rollout) {
	return func(r *rollout) {
		r.tallies = slices.Clone(r.tallies)
		i := slices.IndexFunc(r.tallies, func(t health.Tally) bool { return t.Scope == "p01" && t.Wave == wave })
		r.tallies[i].Classes = []health.ClassCounts{{Class: "crack", Both: cellOf(0, 0, caught), OnlyIncumbent: cellOf(0, 0, lost)}}
	}
}

// The plant sends nothing more of a wave in which it had only the skipped line, so a new leader would never hear of it.
func TestAPlantsWaveCountsForNothingOnceItsLinesAreSkipped(t *testing.T) {
	r := with(lastWave(lines{"p01/l02": sound, "p02/l01": sound}), withClass(1, 0, 15))
	if d := r.decide(); d.Outcome != Wait {
		t.Fatalf("with the canary: %s, since %s", d.Outcome, d.Reason)
	}
	r.Lines = slices.DeleteFunc(r.Lines, func(l Line) bool { return l.ID == "p01/l01" })
	if d := r.decide(); d.Outcome != Advance {
		t.Errorf("without it: %s, since %s", d.Outcome, d.Reason)
	}
}
