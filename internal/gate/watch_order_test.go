package gate

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/internal/health"
)

// partAt returns a line's part. One in 50 is a defect. Of each 50 defects the baseline misses one, and the candidate
// misses so many others.
func partAt(position, misses int64) Observation {
	p := Observation{Line: "p01/l01", Trial: inRollout, Wave: 1, At: time.Unix(0, 0).Add(time.Duration(position) * partTime), Candidate: Pass, Baseline: Pass}
	if position%50 != 0 {
		return p
	}
	turn := position / 50 * 7 % 50
	p.Candidate, p.Baseline = OpinionOf(turn >= misses), OpinionOf(turn != 49)
	return p
}

// judge gives the watch a part and the 49 good ones after it.
func judge(w *Watch, p Observation) {
	w.Update(Observation{}, p)
	good := Observation{Line: p.Line, Trial: p.Trial, Wave: p.Wave, At: p.At.Add(49 * partTime), Candidate: Pass, Baseline: Pass}
	w.UpdateMany(&Observation{}, &good, 49)
}

func labelDefective(w *Watch, p Observation) {
	w.Update(p, with(p, func(o *Observation) { o.Label = Defective }))
}

// A shift's labels come as one file, with the parts that only the baseline rejected first or last.
func TestNoOrderOfLabelsWithdrawsAnEqualModel(t *testing.T) {
	for _, order := range [][]kind{{lost, joint, gained}, {joint, gained, lost}, {joint, lost, gained}} {
		var w Watch
		byKind := map[kind][]Observation{}
		for at := int64(0); at < 1e6; at += 50 {
			p := partAt(at, 1)
			judge(&w, p)
			k, _ := p.kind()
			byKind[k] = append(byKind[k], p)
		}
		for _, k := range order {
			for i, p := range byKind[k] {
				labelDefective(&w, p)
				if i%50 != 0 && k == joint {
					continue
				}
				if alarm := w.loss(); alarm != nil {
					t.Fatalf("order %v, label %d of kind %d: %+v", order, i, k, alarm)
				}
			}
		}
	}
}

// Sixty lost defects prove a loss if they are apart, and nothing if they are three runs. That holds on a line of any
// speed, however the parts arrive, and across a restart.
func TestRunsAreToldFromLossesAtAnyPaceAndInAnyOrder(t *testing.T) {
	for _, pace := range []time.Duration{time.Millisecond, partTime, time.Second} {
		for _, inRuns := range []bool{false, true} {
			part := func(at int) Observation {
				lost := inRuns && at%1600 < 20 || !inRuns && at%80 == 0
				return Observation{Line: "p01/l01", Trial: inRollout, Wave: 1, At: time.Unix(0, 0).Add(time.Duration(at) * pace), Candidate: Pass, Baseline: OpinionOf(lost)}
			}
			var w Watch
			order := rand.New(rand.NewPCG(1, 1)).Perm(4800)
			for _, at := range order {
				w.Update(Observation{}, part(at))
			}
			for i, at := range order {
				if i == len(order)/2 {
					if saved, err := w.MarshalBinary(); err != nil || w.UnmarshalBinary(saved) != nil {
						t.Fatalf("cannot restore the watch: %v", err)
					}
				}
				if p := part(at); p.Baseline == Reject {
					labelDefective(&w, p)
				}
			}
			if alarm := w.loss(); (alarm == nil) != inRuns {
				t.Errorf("a part every %s, in runs %t: got %+v", pace, inRuns, alarm)
			}
		}
	}
}

func TestWatchOutlivesAClockThatWasAhead(t *testing.T) {
	var w Watch
	for i := range int64(1000) {
		judge(&w, partAt(1e9+1+i*int64(spell/partTime), 0))
	}
	w.Age(time.Unix(1e9, 0))
	for at := int64(0); at < 20000; at += 50 {
		judge(&w, partAt(at, 25))
		labelDefective(&w, partAt(at, 25))
	}
	if w.loss() == nil {
		t.Error("no alarm")
	}
}

// A slow line has one audit in each window. Every fifth finds a miss, so the candidate's recall is a third.
func TestSparseAuditsThatFindMissesCount(t *testing.T) {
	var w Watch
	for i := range 1000 {
		at := time.Unix(0, 0).Add(time.Duration(i) * spell)
		for n := range 11 {
			p := Observation{Line: "p01/l01", Trial: inRollout, Wave: 1, At: at.Add(time.Duration(n) * 50 * time.Second), Candidate: OpinionOf(n == 0)}
			if n < 2 {
				p.Label = LabelOf(n == 0 || i%5 == 4)
			}
			w.Update(Observation{}, p)
		}
	}
	r := canary(health.Counts{})
	r.Criteria.MinRecall, r.Criteria.MinLabelledDefects, r.Criteria.MaxLateFraction = new(0.9), 10, nil
	r.tallies = w.tallies()
	if d := r.decide(); d.Outcome != RollBack {
		t.Errorf("got %v: %s", d.Outcome, d.Reason)
	}
}

// The line works for half a minute at each end of a window. Its lost defects are 100 parts apart.
func TestABreakJoinsNoLossesIntoARun(t *testing.T) {
	var w Watch
	var lost []Observation
	for i := range int64(4800) {
		p := Observation{Line: "p01/l01", Trial: inRollout, Wave: 1, Candidate: Pass, Baseline: OpinionOf(i%100 == 0)}
		p.At = time.Unix(0, 0).Add(time.Duration(i)*partTime/2 + time.Duration(i/2400)*9*time.Minute)
		if w.Update(Observation{}, p); p.Baseline == Reject {
			lost = append(lost, p)
		}
	}
	for _, p := range lost {
		labelDefective(&w, p)
	}
	if w.loss() == nil {
		t.Error("no alarm")
	}
}
