package gate

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// compared returns 100,000 parts with every reject labelled, and so many defects caught by both, lost and gained.
func compared(caught, lost, gained int64) health.Counts {
	return health.Counts{
		Both: cellOf(caught, caught, caught), OnlyIncumbent: cellOf(lost+100, lost+100, lost),
		OnlyCandidate: cellOf(gained+100, gained+100, gained), Neither: cellOf(100000, 0, 0),
	}
}

var sound = compared(2000, 40, 40)

func tally(line fleet.LineID, wave int, c health.Counts) health.Tally {
	return health.Tally{Key: health.Key{Line: line, Rollout: 7, Wave: wave}, Counts: c}
}

// canary returns the first wave of a rollout with one line for each of the counts, before a wave of two plants.
func canary(counts ...health.Counts) Input {
	in := Input{Criteria: plan.DefaultCriteria(), Wave: 1, Waves: []Wave{{}, {Strata: []Stratum{{Scope: "p01"}, {Scope: "p02"}}}}}
	for i, c := range counts {
		line := fleet.LineID(fmt.Sprintf("p01/l%02d", i+1))
		in.Waves[0].Strata = append(in.Waves[0].Strata, Stratum{Scope: fleet.Scope(line)})
		in.Tallies = append(in.Tallies, tally(line, 1, c))
	}
	return in
}

func with[T any](v T, change func(*T)) T {
	change(&v)
	return v
}

func secondWave(tallies ...health.Tally) Input {
	in := canary(sound)
	in.Wave, in.Tallies = 2, append(in.Tallies, tallies...)
	return in
}

func TestDecide(t *testing.T) {
	oneSlot := health.Counts{Rejected: cellOf(3000, 3000, 2000), Passed: cellOf(100000, 50000, 10)}
	minRecall := func(in *Input) { in.Criteria.MinRecall = new(0.95) }
	unlabelled := health.Counts{Both: cellOf(2000, 0, 0), Neither: cellOf(100000, 0, 0)}
	noLabels := func(in *Input) { in.Waves[1].Strata[1].NoLabels = true }
	for _, tc := range []struct {
		name   string
		in     Input
		want   Outcome
		reason string
	}{
		{"equal", canary(sound, sound), Advance, "every test passed"},
		{"better", canary(compared(2000, 10, 200)), Advance, "every test passed"},
		{"worse", canary(compared(2000, 200, 40)), RollBack, "misses 7.14% more of the defects"},
		{"one bad line among better ones", canary(compared(2000, 0, 100), compared(2000, 0, 100), compared(500, 80, 5)), RollBack, "in p01/l03"},
		{"too few labels", canary(sound, compared(20, 0, 0)), Wait, "p01/l02 needs about"},
		{"silent line", canary(sound, health.Counts{}), Wait, "p01/l02 has not judged a part"},
		{"silence does not prevent a rollback", canary(health.Counts{}, compared(200, 100, 0)), RollBack, "p01/l02"},
		{"no wave", Input{}, Wait, "no wave"},
		{"no strata", with(canary(sound), func(in *Input) { in.Waves[0].Strata = nil }), Wait, "no line"},
		{"no recall criterion", with(canary(sound), func(in *Input) { in.Criteria.MaxRecallDrop = nil }), Wait, "cannot both be off"},
		{"min_labelled_defects", with(canary(sound), func(in *Input) { in.Criteria.MinLabelledDefects = 5000 }), Wait, "2080 of the 5000"},
		{"no labels", canary(unlabelled), Wait, "no labels yet"},
		{"no defects", canary(compared(0, 0, 0)), Wait, "more labelled defects"},
		{"only errors", canary(health.Counts{Errors: 5000, LatePairs: 5000 * 4999 / 2}), RollBack, "late or fails on 100%"},
		{"only errors, lateness off", with(canary(health.Counts{Errors: 5000}), func(in *Input) { in.Criteria.MaxLateFraction = nil }), Wait, "has not judged"},
		{"one stall at the start", canary(health.Counts{Neither: cellOf(80, 0, 0), Late: 80, LatePairs: 80 * 79 / 2}), Wait, ""},
		{"often late", canary(with(sound, func(c *health.Counts) { c.Late = 3000 })), RollBack, "max_late_fraction"},
		{"more false rejects", canary(with(sound, func(c *health.Counts) { c.OnlyCandidate = cellOf(1500, 1500, 40) })), RollBack, "false_reject_rise"},
		{"passes never labelled", canary(with(sound, func(c *health.Counts) { c.OnlyIncumbent = cellOf(400, 0, 0) })), Wait, "only the incumbent rejected"},
		{"passes seldom labelled", canary(with(sound, func(c *health.Counts) { c.OnlyIncumbent = cellOf(500, 50, 40) })), RollBack, "max_recall_drop"},
		{"only defects labelled", canary(with(sound, func(c *health.Counts) { c.Neither = cellOf(100000, 5, 5) })), Wait, "label the parts found good too"},
		{"thirty lost one by one", canary(compared(300, 30, 0)), RollBack, "max_recall_drop"},
		{"thirty lost in one run", canary(with(compared(300, 30, 0), func(c *health.Counts) { c.OnlyIncumbent.DefectPairs = 30 * 29 / 2 })), Wait, ""},
		{"one slot", canary(oneSlot), Wait, "second opinion"},
		{"one slot with min_recall", with(canary(oneSlot), minRecall), Advance, ""},
		{"one slot below min_recall", with(canary(with(oneSlot, func(c *health.Counts) { c.Passed.Defective = 150 })), minRecall), RollBack, "min_recall"},
		{"min_recall without audits", with(canary(sound), minRecall), Wait, "both versions passed"},
		{"an earlier wave passes no later one", secondWave(), Wait, "p01 has not judged"},
		{"a plant's lines count together", secondWave(tally("p01/l01", 2, sound), tally("p01/l02", 2, unlabelled), tally("p02/l01", 2, sound)), Advance, ""},
		{"a plant without labels", with(secondWave(tally("p01/l01", 2, sound), tally("p02/l01", 2, unlabelled)), noLabels), Advance, ""},
		{"a silent plant without labels", with(secondWave(tally("p01/l01", 2, sound)), noLabels), Wait, "p02"},
		{"late labels on an earlier wave", with(secondWave(tally("p01/l01", 2, compared(9000, 0, 500))), func(in *Input) {
			in.Tallies[0].Counts = compared(500, 80, 5)
		}), RollBack, "in p01/l01"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			if d := Decide(tc.in); d.Outcome != tc.want || !strings.Contains(d.Reason, tc.reason) {
				t.Errorf("got %v: %s\nwant %v: ...%s...", d.Outcome, d.Reason, tc.want, tc.reason)
			} else {
				t.Log(d.Reason)
			}
		})
	}
}

// The windows with a loss have no label on it, and the others happen to have lost nothing.
func TestLuckyWindowsDoNotPassAWave(t *testing.T) {
	in := canary(health.Counts{})
	for w := range int64(60) {
		c := health.Counts{Both: cellOf(30, 30, 30), OnlyIncumbent: cellOf(w%2*5, 0, 0), Neither: cellOf(24000, 0, 0)}
		in.Tallies = append(in.Tallies, health.Tally{Key: health.Key{Line: "p01/l01", Wave: 1, Window: w + 1}, Counts: c})
	}
	if d := Decide(in); d.Outcome != Wait {
		t.Errorf("got %v: %s", d.Outcome, d.Reason)
	}
}

// A slow line has one audit in each window. Every fifth finds a miss, so the candidate's recall is a third.
func TestSparseAuditsThatFindMissesCount(t *testing.T) {
	in := canary(health.Counts{})
	in.Criteria.MinRecall, in.Criteria.MinLabelledDefects, in.Criteria.MaxLateFraction = new(0.9), 10, nil
	for w := range int64(1000) {
		c := health.Counts{Rejected: cellOf(1, 1, 1), Passed: cellOf(10, 1, w%5/4)}
		in.Tallies = append(in.Tallies, health.Tally{Key: health.Key{Line: "p01/l01", Wave: 1, Window: w + 1}, Counts: c})
	}
	if d := Decide(in); d.Outcome != RollBack || len(d.Evidence.Alerts) > 0 {
		t.Errorf("got %v: %s", d.Outcome, d.Reason)
	}
}

func TestEvidence(t *testing.T) {
	ev := Decide(canary(sound, compared(90, 6, 4))).Evidence
	worst := ev.Lines[0]
	recall := worst.Candidate.Recall
	if worst.Scope != "p01/l02" || !worst.OfCaught || math.Abs(recall.Value-0.94) > 1e-9 || math.Abs(worst.Incumbent.Recall.Value-0.96) > 1e-9 {
		t.Errorf("first line = %+v with recall %+v", worst, recall)
	}
	if math.Abs(recall.Low-0.875) > 0.001 || math.Abs(recall.High-0.972) > 0.001 {
		t.Errorf("Wilson's interval for 94 of 100 is 0.875 to 0.972, not %+v", recall)
	}
	if !ev.Strata[0].Passed || ev.Strata[1].Passed || ev.Missing == 0 || ev.Missing != ev.Strata[1].Missing {
		t.Errorf("strata = %+v, missing %d", ev.Strata, ev.Missing)
	}
}

func TestNeededIsAboutWhatPasses(t *testing.T) {
	each, all := Needed(plan.DefaultCriteria(), 1)
	at := func(n int) Decision { return Decide(canary(compared(int64(n)*96/100, int64(n)/50, int64(n)/50))) }
	if at(all*8/10).Outcome != Wait || at(all*12/10).Outcome != Advance || !at(each * 3 / 2).Evidence.Strata[0].Passed {
		t.Errorf("Needed = %d each and %d in all, which is not where the gate passes", each, all)
	}
	_, six := Needed(plan.DefaultCriteria(), 6)
	t.Log(each, all, six)
}

func TestCanJudge(t *testing.T) {
	c := plan.DefaultCriteria()
	if CanJudge(c, true) != nil || CanJudge(c, false) == nil {
		t.Error("the default criteria must need a second opinion, and nothing else")
	}
	if c.MinRecall = new(0.9); CanJudge(c, false) != nil {
		t.Error("min_recall must be able to judge one-slot nodes")
	}
}

func TestCheck(t *testing.T) {
	r := plan.Rollout{Criteria: plan.DefaultCriteria(), Strata: 30}
	bad := compared(500, 80, 5)
	if a := Check(r, []health.Tally{tally("p01/l01", 1, sound), tally("p01/l01", 2, sound)}); a != nil {
		t.Errorf("a sound model raised %+v", a)
	}
	for wave, line := range map[int]fleet.LineID{1: "p01/l02", 2: ""} {
		if a := Check(r, []health.Tally{tally("p01/l02", wave, bad)}); a == nil || a.Kind != plan.CountsRollback || a.Line != line {
			t.Errorf("wave %d: got %+v, want a rollback for %q", wave, a, line)
		}
	}
}

func TestAnyCountsGiveADecisionThatCanBeStored(t *testing.T) {
	number := rapid.OneOf(rapid.Int64Range(0, 3), rapid.Int64Range(-5, 5000), rapid.Int64())
	rapid.Check(t, func(t *rapid.T) {
		var counts []health.Counts
		for range 3 {
			c := health.Counts{Late: number.Draw(t, ""), Errors: number.Draw(t, ""), LatePairs: number.Draw(t, "")}
			for _, cell := range c.Cells() {
				for _, n := range []*int64{&cell.Judged, &cell.Labelled, &cell.Defective, &cell.DefectPairs, &cell.GoodPairs} {
					*n = number.Draw(t, "")
				}
			}
			counts = append(counts, c)
		}
		in := canary(counts...)
		share := rapid.SampledFrom([]float64{0, 0.02, 0.95, 1})
		in.Criteria.Confidence, in.Criteria.MinRecall, in.Criteria.MaxRecallDrop = share.Draw(t, ""), new(share.Draw(t, "")), new(share.Draw(t, ""))
		d := Decide(in)
		text, err := json.Marshal(d)
		var back Decision
		if err != nil || json.Unmarshal(text, &back) != nil || back.Outcome != d.Outcome || d.Reason == "" {
			t.Fatalf("decision %+v: %v", d, err)
		}
		if slices.Reverse(in.Tallies); !reflect.DeepEqual(Decide(in), d) {
			t.Fatal("the order of the tallies changed the decision")
		}
	})
}

// BenchmarkDecide is 240 plants of 25 lines, an hour into a wave.
func BenchmarkDecide(b *testing.B) {
	in := Input{Criteria: plan.DefaultCriteria(), Wave: 1, Waves: []Wave{{}}}
	for p := range 240 {
		in.Waves[0].Strata = append(in.Waves[0].Strata, Stratum{Scope: fleet.Scope(fmt.Sprint("p", p))})
		for i := range 25 * 6 {
			t := tally(fleet.LineID(fmt.Sprint("p", p, "/l", i/6)), 1, sound)
			t.Window, t.Both.Judged = int64(i%6), int64(2000+p+i)
			in.Tallies = append(in.Tallies, t)
		}
	}
	for b.Loop() {
		Decide(in)
	}
}
