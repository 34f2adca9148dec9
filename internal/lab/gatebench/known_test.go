package gatebench

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/internal/gate"
	"kestrel/internal/platform/knownissue"
)

// This is the manual's run in which neither the plant's watch nor HQ's stops the version. The line's plant draws first, so
// it has the same week without the other plants, which take most of the time.
func TestALineThatPassesEveryPartIsStoppedWithinAWeekWithoutSecondLooks(t *testing.T) {
	const name, seed, slowest, usual = "Time, no second looks: one line comes to pass every part", 62417, 9, 2
	rows := realisticRows()
	s := rows[slices.IndexFunc(rows, func(r row) bool { return r.name == name })].scenario
	stops := func(run uint64) bool {
		w := newWorld(s, rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(name)))<<32+run)))
		w.plants = w.plants[len(w.plants)-1:]
		return s.trial(w).paired.outcome == gate.RollBack
	}
	if !stops(usual) {
		t.Fatal("a usual run does not stop the version either")
	}
	knownissue.Expect(t, stops(slowest), "the version is in service after a week")
}
