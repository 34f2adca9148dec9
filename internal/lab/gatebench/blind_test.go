package gatebench

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/internal/gate"
)

// In this run the line has 0.012% defects, which is fewer than wrong labels could be if nothing measured those. The other
// plants would take most of the time.
func TestALineThatPassesEveryPartIsHeldWithoutSecondLooks(t *testing.T) {
	const name, seed, run = "Time, no second looks: one line comes to pass every part", 62417, 9
	s := realWorld(fleetWeek, 0, onlyIn("p24/l25"), keepingRejects(0), turningBad)
	w := newWorld(s, rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(name)))<<32+run)))
	w.plants = w.plants[len(w.plants)-1:]
	line := w.plants[0].lines[linesPerPlant-1]
	if line.defectRate > 0.00013 {
		t.Fatalf("the line has %g defects a part", line.defectRate)
	}
	if end := s.trial(w).paired; !line.held || end.heldAfter > hour {
		t.Errorf("it is held after %d s, and still held after a week: %t", end.heldAfter, line.held)
	}
}

func TestALineThatPassesEveryPartIsHeldWhereHalfOfTheMarksAreLabelled(t *testing.T) {
	rows := holdRows()
	s := rows[slices.IndexFunc(rows, func(r row) bool { return r.name == "Holds, plain lab, half of the marks: a line passes everything" })].scenario
	w := newWorld(s, rand.New(rand.NewPCG(62417, 9)))
	w.plants = w.plants[len(w.plants)-1:]
	line := w.plants[0].lines[linesPerPlant-1]
	if line.defectRate = 0.00012; s.trial(w).paired.outcome != gate.RollBack && !line.held {
		t.Error("the version is in service after a day")
	}
}

func TestAVersionWithNoFalseRejectsStaysOnALineWithNoDefects(t *testing.T) {
	for name, changes := range map[string][]change{
		"on all lines":       {rejecting(0)},
		"only on that line":  {onlyIn("p24/l25"), keepingRejects(0)},
		"with more mistakes": {onlyIn("p24/l25"), keepingRejects(0), byShift},
	} {
		s := realWorld(fleetWeek, baselineRecall, append(changes, allWeek)...)
		w := newWorld(s, rand.New(rand.NewPCG(1, 1)))
		w.plants = w.plants[len(w.plants)-1:]
		w.plants[0].lines[linesPerPlant-1].defectRate = 0
		if s.trial(w).paired.outcome == gate.RollBack {
			t.Errorf("%s: it is withdrawn", name)
		}
	}
}
