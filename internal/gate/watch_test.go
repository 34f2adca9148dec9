package gate

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// partAt returns a line's part. One in 50 is a defect. Of each 50 defects the incumbent misses one, and the candidate
// misses so many others.
func partAt(position, misses int64) Part {
	p := Part{Position: position, Candidate: Pass, Incumbent: Pass}
	if position%50 != 0 {
		return p
	}
	turn := position / 50 * 7 % 50
	if turn >= misses {
		p.Candidate = Reject
	}
	if turn != 49 {
		p.Incumbent = Reject
	}
	return p
}

func TestTripwire(t *testing.T) {
	for name, tc := range map[string]struct {
		candidate Opinion
		within    int64
	}{"passes everything": {Pass, 1500}, "rejects everything": {Reject, 30}} {
		t.Run(name, func(t *testing.T) {
			const sound = 500000
			var w Tripwire
			for at := range sound + tc.within {
				p := partAt(at, 1)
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
	var w Tripwire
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

const line1 = "p01/l01"

// timeOf is when a line of 40 parts a second makes a part.
func timeOf(position int64) time.Time { return time.UnixMilli(position * 25) }

// show gives the watch a part, the 49 good ones after it, and its label.
func show(w *Watch, p Part) {
	w.Judge(line1, p, timeOf(p.Position), 1)
	w.Judge(line1, Part{Candidate: Pass, Incumbent: Pass}, timeOf(p.Position+49), 49)
	w.Label(line1, p, timeOf(p.Position), true)
}

func TestWatchFindsALossAfterALongGoodPast(t *testing.T) {
	const sound = 2 * keptBlocks * blockMillis / 25
	var w Watch
	for at := int64(0); at < sound+100000; at += 50 {
		p := partAt(at, 1+4*min(1, at/sound))
		if show(&w, p); at%5000 != 0 {
			continue
		}
		if w.Forget(timeOf(at)); len(w.plant.blocks) > keptBlocks || len(w.lines[line1].blocks) > keptBlocks {
			t.Fatalf("the watch keeps %d blocks", len(w.plant.blocks))
		}
		if a := w.Loss(); a != nil {
			if at < sound || a.Kind != plan.CountsRollback {
				t.Errorf("at part %d: %+v", at, a)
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
			p := partAt(at, 1)
			w.Judge(line1, p, timeOf(at), 1)
			w.Judge(line1, Part{Candidate: Pass, Incumbent: Pass}, timeOf(at), 49)
			c, _ := p.cell()
			byCell[c] = append(byCell[c], p)
		}
		for _, c := range order {
			for _, p := range byCell[c] {
				w.Label(line1, p, timeOf(p.Position), true)
				if a := w.Loss(); a != nil {
					t.Fatalf("order %v: %+v", order, a)
				}
			}
		}
	}
}

// Sixty lost defects prove a loss if they are apart, and nothing if they are three runs. That holds on a line of any
// speed, however the parts arrive, and across a restart.
func TestWatchTellsRunsFromLosses(t *testing.T) {
	for _, pace := range []time.Duration{time.Millisecond, 25 * time.Millisecond, time.Second} {
		for _, inRuns := range []bool{false, true} {
			partAt := func(at int) (Part, time.Time) {
				p := Part{Candidate: Pass, Incumbent: Pass}
				if inRuns && at%1600 < 20 || !inRuns && at%80 == 0 {
					p.Incumbent = Reject
				}
				return p, time.UnixMilli(0).Add(time.Duration(at) * pace)
			}
			var before, w Watch
			order := rand.New(rand.NewPCG(1, 1)).Perm(4800)
			for _, at := range order {
				p, when := partAt(at)
				before.Judge(line1, p, when, 1)
			}
			for i, at := range order {
				if i == len(order)/2 {
					if saved, err := json.Marshal(&before); err != nil || json.Unmarshal(saved, &w) != nil {
						t.Fatalf("cannot restore %s: %v", saved, err)
					}
				}
				p, when := partAt(at)
				before.Label(line1, p, when, true)
				w.Label(line1, p, when, true)
			}
			if a := w.Loss(); (a == nil) != inRuns {
				t.Errorf("a part every %s, in runs %t: got %+v", pace, inRuns, a)
			}
		}
	}
}

func TestWatchOutlivesAClockThatWasAhead(t *testing.T) {
	var w Watch
	for block := range int64(keptBlocks) {
		show(&w, Part{Position: 1e9 + block*blockMillis/25, Candidate: Pass, Incumbent: Pass})
	}
	for at := int64(0); at < 20000; at += 50 {
		p := partAt(at, 25)
		show(&w, p)
		w.Forget(timeOf(at))
	}
	if w.Loss() == nil {
		t.Error("no alarm")
	}
}
