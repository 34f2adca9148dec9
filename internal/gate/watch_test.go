package gate

import (
	"fmt"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// partAt returns a line's part. One in 50 is a defect. Of each 50 defects the incumbent misses one, and the candidate
// misses so many others.
func partAt(position, misses int64) (p Part, defective bool) {
	p = Part{Position: position, Candidate: Pass, Incumbent: Pass}
	if position%50 != 0 {
		return p, false
	}
	turn := position / 50 * 7 % 50
	if turn >= misses {
		p.Candidate = Reject
	}
	if turn != 49 {
		p.Incumbent = Reject
	}
	return p, true
}

func TestTripwire(t *testing.T) {
	for name, tc := range map[string]struct {
		candidate Opinion
		within    int64
	}{"passes everything": {Pass, 1500}, "rejects everything": {Reject, 30}} {
		t.Run(name, func(t *testing.T) {
			const sound = 500000
			var w Watch
			for at := range sound + tc.within {
				p, _ := partAt(at, 1)
				if at >= sound {
					p.Candidate = tc.candidate
				}
				if a := w.Judge("p01/l01", p); a != nil {
					if at < sound || a.Kind != plan.Tripwire || a.Line != "p01/l01" {
						t.Errorf("at part %d: %+v", at, a)
					}
					return
				}
			}
			t.Errorf("no alarm within %d parts", tc.within)
		})
	}
}

func TestTripwireAddsUpAPlantsLines(t *testing.T) {
	var w Watch
	for l := range 30 {
		if a := w.Judge(fleet.LineID(fmt.Sprint("p01/l", l)), Part{Candidate: Pass, Incumbent: Reject}); a != nil {
			if a.Line != "" {
				t.Errorf("got %+v, want an alarm for the plant", a)
			}
			return
		}
	}
	t.Error("no alarm")
}

func TestWatchFindsALossAfterALongGoodPast(t *testing.T) {
	const sound = 2 * keptBlocks * blockParts
	var w Watch
	for at := int64(0); at < sound+100000; at += 50 {
		p, defective := partAt(at, 1+4*min(1, at/sound))
		w.Judge("p01/l01", p)
		if a := w.Label("p01/l01", p, defective); a != nil {
			if at < sound || a.Kind != plan.CountsRollback {
				t.Errorf("at part %d: %+v", at, a)
			}
			if n := len(w.plant.blocks); n > keptBlocks {
				t.Errorf("the watch keeps %d blocks", n)
			}
			return
		}
	}
	t.Error("no alarm")
}

// A shift's labels come as one file, with the parts that only the incumbent rejected first or last.
func TestWatchIgnoresTheOrderOfLabels(t *testing.T) {
	for _, order := range [][]cell{{onlyIncumbent, both, onlyCandidate}, {both, onlyCandidate, onlyIncumbent}, {both, onlyIncumbent, onlyCandidate}} {
		var w Watch
		byCell := map[cell][]Part{}
		for at := int64(0); at < 1e6; at += 50 {
			p, _ := partAt(at, 1)
			w.Judge("p01/l01", p)
			c, _ := p.cell()
			byCell[c] = append(byCell[c], p)
		}
		for _, c := range order {
			for _, p := range byCell[c] {
				if a := w.Label("p01/l01", p, true); a != nil {
					t.Fatalf("order %v: %+v", order, a)
				}
			}
		}
	}
}
