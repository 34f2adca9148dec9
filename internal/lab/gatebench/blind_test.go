package gatebench

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/internal/gate"
)

// The line has 0.012% defects, which is fewer than wrong labels could be if nothing measured those.
func TestALineThatPassesEveryPartIsHeldWithoutSecondLooks(t *testing.T) {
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
		s := realWorld(fleetWeek, incumbentRecall, append(changes, allWeek)...)
		w := newWorld(s, rand.New(rand.NewPCG(1, 1)))
		w.plants = w.plants[len(w.plants)-1:]
		w.plants[0].lines[linesPerPlant-1].defectRate = 0
		if s.trial(w).paired.outcome == gate.RollBack {
			t.Errorf("%s: it is withdrawn", name)
		}
	}
}
