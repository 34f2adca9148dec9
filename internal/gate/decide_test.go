package gate

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func cellOf(judged, labelled, defective int64) health.Cell {
	return health.Cell{Judged: judged, Labelled: labelled, Defective: defective}
}

// compared returns 100,000 parts with every reject labelled, and so many defects caught by both, lost and gained.
func compared(caught, lost, gained int64) health.Counts {
	return health.Counts{
		Both: cellOf(caught, caught, caught), OnlyIncumbent: cellOf(lost+100, lost+100, lost),
		OnlyCandidate: cellOf(gained+100, gained+100, gained), Neither: cellOf(100000, 0, 0),
	}
}

// split returns a split line's counts, with so many labelled defects caught by the candidate and by the baseline.
func split(candidate, baseline int64) health.Counts {
	return health.Counts{
		Rejected: cellOf(candidate+100, candidate+100, candidate), Passed: cellOf(100000, 0, 0),
		KeptRejected: cellOf(baseline+100, baseline+100, baseline), KeptPassed: cellOf(100000, 0, 0),
	}
}

var (
	sound      = compared(2000, 40, 40)
	unlabelled = health.Counts{Both: cellOf(2000, 0, 0), Neither: cellOf(100000, 0, 0)}
)

type lines = map[fleet.LineID]health.Counts

// rollout is a gate's input with its tallies.
type rollout struct {
	Input
	tallies []health.Tally
}

func (r rollout) count(wave int, counts lines) rollout {
	r.tallies, r.Lines = slices.Clone(r.tallies), slices.Clone(r.Lines)
	plants := map[fleet.PlantID]lines{}
	for id, c := range counts {
		if plants[id.Plant()] == nil {
			plants[id.Plant()] = lines{}
		}
		plants[id.Plant()][id] = c
		if !slices.ContainsFunc(r.Lines, func(l Line) bool { return l.ID == id }) {
			r.Lines = append(r.Lines, Line{ID: id, First: wave, Split: c.Kept() > 0})
		}
	}
	for _, plant := range plants {
		r.tallies = append(r.tallies, Summarize(7, wave, plant)...)
	}
	return r
}

func (r rollout) decide() Decision {
	var pool Pool
	for i := range r.tallies {
		pool.Take(&r.tallies[i])
	}
	return pool.Decide(r.Input)
}

// canary returns the first wave of a rollout with one line for each of the counts, before a wave of two plants.
func canary(counts ...health.Counts) rollout {
	in := Input{Version: "v2", Criteria: plan.DefaultCriteria(), Wave: 1, Waves: []Wave{{}, {Strata: []Stratum{{Scope: "p01"}, {Scope: "p02"}}}}}
	all := lines{}
	for i, c := range counts {
		line := fleet.LineID(fmt.Sprintf("p01/l%02d", i+1))
		in.Waves[0].Strata, all[line] = append(in.Waves[0].Strata, Stratum{Scope: fleet.Scope(line)}), c
	}
	return rollout{Input: in}.count(1, all)
}

func lastWave(counts lines) rollout {
	r := canary(sound)
	r.Wave = 2
	return r.count(2, counts)
}

func with[T any](v T, changes ...func(*T)) T {
	for _, change := range changes {
		change(&v)
	}
	return v
}

func eachLineOf(scope fleet.Scope, change func(*Line)) func(*rollout) {
	return func(r *rollout) {
		for i := range r.Lines {
			if scope.Covers(string(r.Lines[i].ID)) {
				change(&r.Lines[i])
			}
		}
	}
}

func TestDecide(t *testing.T) {
	oneSlot := health.Counts{Rejected: cellOf(3000, 3000, 2000), Passed: cellOf(100000, 50000, 10)}
	minRecall := func(r *rollout) { r.Criteria.MinRecall = new(0.95) }
	noLabels := func(r *rollout) {
		r.Waves[1].Strata[1].NoLabels = true
		eachLineOf("p02", func(l *Line) { l.NoLabels = true })(r)
	}
	lenient := func(r *rollout) { r.Criteria.MaxRecallDrop = new(0.1) }
	idle := eachLineOf("p02/l02", func(l *Line) { l.Idle = true })
	sameLines := func(r *rollout) { r.Waves[1] = Wave{Strata: []Stratum{{Scope: "p01"}}} }
	tripped := func(scope fleet.Scope) func(*rollout) { return func(r *rollout) { r.Trips = []fleet.Scope{scope} } }
	held := func(scope fleet.Scope, ground plan.Ground) func(*rollout) {
		return func(r *rollout) { r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: scope}, Ground: ground}} }
	}
	lookedTwice := func(c *health.Counts) {
		c.OnlyIncumbent.Confirmed, c.OnlyCandidate.Confirmed = c.OnlyIncumbent.Defective, c.OnlyCandidate.Defective
	}
	overruled := func(g plan.Ground) func(*rollout) { return func(r *rollout) { r.Overruled = []plan.Ground{g} } }
	third := func(c health.Counts) rollout {
		return lastWave(lines{"p01/l01": sound, "p02/l01": sound, "p02/l02": c})
	}
	rejects := func(both, onlyCandidate int64) health.Counts {
		return with(sound, func(c *health.Counts) {
			c.Both, c.OnlyCandidate = cellOf(9000+both, 9000+both, 9000), cellOf(140+onlyCandidate, 140+onlyCandidate, 40)
		})
	}
	late := func(candidate, baseline, seconds int64) health.Counts {
		return with(sound, func(c *health.Counts) { c.Late, c.IncumbentLate, c.LateSeconds = candidate, baseline, seconds })
	}
	// A twentieth of the false rejects are labelled defective, and the candidate has half as many.
	fewerRejects := health.Counts{
		Both: cellOf(3000, 3000, 2000), OnlyIncumbent: cellOf(8040, 8040, 440), OnlyCandidate: cellOf(2040, 2040, 140), Neither: cellOf(1e6, 0, 0),
	}
	// The same wrong labels make up for the 200 defects that this one loses.
	hiddenLoss := health.Counts{
		Both: cellOf(4000, 4000, 4000), OnlyIncumbent: cellOf(2240, 2240, 340), OnlyCandidate: cellOf(6040, 6040, 340), Neither: cellOf(1e8, 0, 0),
	}
	for _, tc := range []struct {
		name   string
		in     rollout
		want   Outcome
		reason string
	}{
		{"equal", canary(sound, sound), Advance, "every test passed"},
		{"better", canary(compared(2000, 10, 200)), Advance, "every test passed"},
		{"worse", canary(compared(2000, 200, 40)), RollBack, "of 2240 labelled defects it missed 200 that the old one caught, and caught 40"},
		{"one bad line among better ones", canary(compared(2000, 0, 100), compared(2000, 0, 100), compared(500, 80, 5)), Wait, "on p01/l03"},
		{"the same with second looks", canary(compared(2000, 0, 100), compared(2000, 0, 100), with(compared(500, 80, 5), lookedTwice)), RollBack, "on p01/l03"},
		{"too few labels", canary(sound, compared(20, 0, 0)), Wait, "p01/l02 needs about"},
		{"silent line", canary(sound, health.Counts{}), Wait, "p01/l02 has not judged a part"},
		{"silence does not prevent a rollback", canary(health.Counts{}, compared(200, 100, 0)), RollBack, "lower recall"},
		{"no wave", rollout{}, Wait, "no wave"},
		{"no strata", with(canary(sound), func(r *rollout) { r.Waves[0].Strata = nil }), Wait, "no line"},
		{"no recall criterion", with(canary(sound), func(r *rollout) { r.Criteria.MaxRecallDrop = nil }), Wait, "cannot both be off"},
		{"min_labelled_defects", with(canary(sound), func(r *rollout) { r.Criteria.MinLabelledDefects = 5000 }), Wait, "2080 of the 5000"},
		{"no labels", canary(unlabelled), Wait, "no labels yet"},
		{"no defects", canary(compared(0, 0, 0)), Wait, "more labelled defects"},
		{"passes never labelled", canary(with(sound, func(c *health.Counts) { c.OnlyIncumbent = cellOf(400, 0, 0) })), Wait, "only the baseline rejected"},
		{"passes seldom labelled", canary(with(sound, func(c *health.Counts) { c.OnlyIncumbent = cellOf(500, 50, 40) })), Wait, "misses 14.8% more"},
		{"thirty lost one by one", canary(compared(300, 30, 0)), RollBack, "lower recall"},
		{"only defects labelled", canary(with(sound, func(c *health.Counts) { c.Neither = cellOf(100000, 5, 5) }), unlabelled), Wait, "label the parts found good too"},

		{"wrong labels feign a loss", canary(fewerRejects), Wait, "second looks"},
		{"wrong labels hide a loss", canary(hiddenLoss), Wait, "p01/l01"},

		{"only errors", canary(health.Counts{Errors: 5000, LateSeconds: 125}), Cancel, "late or fails on 100%"},
		{"only errors, lateness off", with(canary(health.Counts{Errors: 5000}), func(r *rollout) { r.Criteria.MaxLateFraction = nil }), Wait, "has not judged"},
		{"one stall at the start", canary(health.Counts{Neither: cellOf(80, 0, 0), Late: 80, LateSeconds: 2}), Wait, ""},
		{"often late", canary(late(3000, 0, 1500)), Cancel, "max_late_fraction"},
		{"as late as the baseline", canary(late(30000, 29900, 2500)), Advance, ""},

		{"more false rejects", canary(rejects(0, 600)), Pause, "max_false_reject_rise"},
		{"a rise that a person has accepted", with(canary(rejects(0, 600)), overruled(plan.GroundFalseRejectRise)), Advance, ""},
		{"a rise that the file allows", with(canary(rejects(0, 600)), func(r *rollout) { r.Criteria.MaxFalseRejectRise = new(0.01) }), Advance, ""},
		{"false rejects over the rate", with(canary(rejects(0, 9000)), overruled(plan.GroundFalseRejectRise)), RollBack, "max_false_reject_rate"},
		{"both versions over the rate", canary(rejects(9000, 0)), Pause, "not shown to be worse"},

		{"one slot", canary(oneSlot), Wait, "second opinion"},
		{"one slot with min_recall", with(canary(oneSlot), minRecall), Advance, ""},
		{"one slot, misses that may be wrong labels", with(canary(with(oneSlot, func(c *health.Counts) { c.Passed.Defective = 150 })), minRecall), Wait, "min_recall"},
		{"one slot, far below min_recall", with(canary(with(oneSlot, func(c *health.Counts) { c.Passed.Defective = 6000 })), minRecall), RollBack, "min_recall"},
		{"min_recall without audits", with(canary(sound), minRecall), Wait, "both versions passed"},
		{"a split line needs no audits", canary(split(9000, 9000)), Advance, ""},
		{"but for min_recall", with(canary(split(9000, 9000)), minRecall), Wait, "the candidate passed"},
		{"split lines that catch a tenth less", canary(split(8100, 9000)), Wait, "the wave has not passed"},
		{"a comparison can prove a recall under min_recall", with(canary(compared(550, 450, 0)), minRecall, func(r *rollout) { r.Criteria.MaxRecallDrop = nil }), RollBack, "min_recall"},
		{"a loss that the file allows", with(canary(compared(20000, 700, 100)), lenient), Advance, ""},
		{"a loss beyond that", with(canary(compared(20000, 3000, 100)), lenient), RollBack, "one rate of labelling"},
		{"a split line that catches little", with(canary(split(3000, 9000)), minRecall), Wait, "on p01/l01, labels suggest that the new version catches far fewer"},
		{"a split line passes by itself", third(split(100, 100)), Advance, ""},
		{"a split line that has not holds the last wave", third(split(2, 10)), Wait, "rollout skip v2 p02/l02"},

		{"an earlier wave passes no later one", lastWave(lines{"p01/l02": {}, "p02/l01": sound}), Wait, "p01 has not judged"},
		{"labels from shadow count on the same lines", with(lastWave(lines{"p01/l01": unlabelled}), sameLines), Advance, ""},
		{"a plant's lines count together", third(compared(12, 0, 0)), Advance, ""},
		{"but each must rule out a gross loss", third(unlabelled), Wait, "on p02/l02, its own labels"},
		{"which a blind line does not", third(with(compared(0, 5, 0), func(c *health.Counts) { c.Neither.Judged = 50000 })), Wait, "on p02/l02, its own labels"},
		{"and one with no defects does", third(with(compared(0, 0, 0), func(c *health.Counts) { c.Neither.Judged *= 2 })), Advance, ""},
		{"unless it is idle", with(third(unlabelled), idle), Advance, ""},
		{"and has second opinions", with(third(health.Counts{Passed: cellOf(9000, 0, 0)}), idle), Wait, "on p02/l02, nothing compares"},
		{"audits do instead", third(oneSlot), Advance, ""},
		{"a plant without labels", with(lastWave(lines{"p01/l01": sound, "p02/l01": unlabelled}), noLabels), Advance, ""},
		{"a silent plant without labels", with(lastWave(lines{"p01/l01": sound}), noLabels), Wait, "p02"},
		{"late labels on an earlier wave, and a better later one", lastWave(lines{"p01/l02": compared(9000, 0, 500)}).count(1, lines{"p01/l01": with(compared(3000, 400, 5), lookedTwice)}), RollBack, "lower recall"},
		{"a skipped plant's labels are void", with(lastWave(lines{"p01/l01": sound, "p02/l01": sound, "p03/l01": compared(500, 400, 0)}), func(r *rollout) {
			r.Lines = slices.DeleteFunc(r.Lines, func(l Line) bool { return l.ID == "p03/l01" })
		}), Advance, ""},
		{"late labels on an earlier wave", lastWave(lines{"p01/l01": sound}).count(1, lines{"p01/l01": compared(3000, 400, 5)}), RollBack, "lower recall"},

		{"release 3's disagreement alarm stands without labels", with(third(unlabelled), tripped("p02/l02")), Wait, "on p02/l02, the disagreement alarm stands"},
		{"labels clear it", with(third(sound), tripped("p02/l02")), Advance, ""},
		{"labels from before do not lift a hold", with(third(sound), held("p02/l02", plan.GroundSurge)), Wait, "on p02/l02, the new version has lately"},
		{"a skipped line's hold is void", with(third(sound), held("p02/l03", plan.GroundSurge)), Advance, ""},
		{"the hold of a plant without labels", with(lastWave(lines{"p01/l01": sound, "p02/l01": unlabelled}), noLabels, held("p02", plan.GroundPassesRejects)), Wait, "in p02, the new version passes"},
		{"a line under min_recall in a plant that is above it", with(lastWave(lines{
			"p01/l01": oneSlot, "p02/l01": oneSlot, "p02/l02": {Rejected: cellOf(5, 5, 5), Passed: cellOf(200, 200, 15)},
		}), minRecall), Wait, "on p02/l02, labels suggest"},
		{"a suspect line", third(compared(100, 25, 0)), Wait, "on p02/l02, labels suggest"},
		{"a class that has no name", with(third(sound), held("p02", plan.GroundUnlistedClass)), Wait, "the fleet file does not list"},
		{"a clear loss, with no label on the few gained parts", canary(health.Counts{
			Both: cellOf(4000, 800, 800), OnlyIncumbent: cellOf(600, 120, 110), OnlyCandidate: cellOf(50, 0, 0), Neither: cellOf(4500, 225, 0),
		}), RollBack, "lower recall"},
		{"only defects have come", canary(health.Counts{Both: cellOf(250000, 58000, 58000), OnlyIncumbent: cellOf(12900, 910, 900), OnlyCandidate: cellOf(1200, 0, 0)}), Wait, ""},
		{"one label in twenty is wrong", canary(health.Counts{Both: cellOf(4000, 4000, 3800), OnlyIncumbent: cellOf(5000, 5000, 250), OnlyCandidate: cellOf(5, 0, 0)}), Wait, ""},
	} {
		t.Run(tc.name, func(t *testing.T) {
			if d := tc.in.decide(); d.Outcome != tc.want || !strings.Contains(d.Reason, tc.reason) {
				t.Errorf("got %v: %s\nwant %v: ...%s...", d.Outcome, d.Reason, tc.want, tc.reason)
			} else {
				t.Log(d.Reason)
			}
		})
	}
}

func TestEveryLineIsAccountedFor(t *testing.T) {
	r := lastWave(lines{
		"p01/l01": sound, "p02/l01": sound, "p02/l02": compared(10, 0, 0), "p02/l03": unlabelled, "p02/l04": split(100, 100), "p02/l05": split(1, 9),
		"p02/l06": {Rejected: cellOf(100, 100, 50), Passed: cellOf(9000, 0, 0)}, "p02/l07": {}, "p03/l01": unlabelled,
		"p02/l08": with(sound, func(c *health.Counts) { c.Passed.Judged = 1e6 }),
	})
	for i := range r.Lines {
		r.Lines[i].Idle, r.Lines[i].NoLabels = true, r.Lines[i].ID == "p02/l06"
	}
	want := map[fleet.LineID]string{
		"p01/l01": "rests on its own labels", "p02/l01": "rests on its own labels", "p02/l02": "rests on its plant's labels",
		"p02/l03": "other lines' labels in its plant", "p02/l04": "both halves", "p02/l05": "held back", "p02/l06": "none of its parts gets a second opinion",
		"p02/l07": "has judged no part", "p02/l08": "under half of its parts", "p03/l01": "other plants' labels",
	}
	for _, basis := range r.decide().Evidence.Bases {
		for _, line := range basis.Lines {
			if !strings.Contains(basis.Words, want[line]) || want[line] == "" {
				t.Errorf("%s %s, want ...%s...", line, basis.Words, want[line])
			}
			delete(want, line)
		}
	}
	if len(want) > 0 {
		t.Errorf("nothing is said of %v", want)
	}
}

func TestEvidenceHasBothVersionsRates(t *testing.T) {
	e := canary(sound, compared(900, 100, 0)).decide().Evidence
	worst := e.Lines[0]
	if worst.Scope != "p01/l02" || worst.Candidate.Recall.Value != 0.9 || worst.Baseline.Recall.Value != 1 || !worst.OfCaught {
		t.Errorf("the first line is %+v with recall %+v", worst, worst.Candidate.Recall)
	}
	if rate := worst.Candidate.FalseRejects; rate.Low > 0.001 || rate.High < 0.001 || rate.High > 0.0013 {
		t.Errorf("100 false rejects in 100,000 give %+v", rate)
	}
}

func TestNeededIsAboutWhatPasses(t *testing.T) {
	_, _, all := Needed(plan.DefaultCriteria(), 0.04, 1)
	for n, want := range map[int64]Outcome{int64(all) * 8 / 10: Wait, int64(all) * 12 / 10: Advance} {
		if d := canary(compared(n*96/100, n/50, n/50)).decide(); d.Outcome != want {
			t.Errorf("%d of the %d defects needed give %v: %s", n, all, d.Outcome, d.Reason)
		}
	}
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

// Wrong labels among a stricter model's extra rejects count as gains until they are corrected.
func TestCorrectionsRaiseNoAlarm(t *testing.T) {
	var pool Pool
	for minute, gained := range []int64{100, 200, 300, 400, 0} {
		r := canary(with(compared(1000*int64(minute+1), 0, 0), func(c *health.Counts) { c.OnlyCandidate = cellOf(8000, 8000, gained) }))
		r.Criteria.MaxFalseRejectRise, r.Criteria.MaxFalseRejectRate = new(1.0), nil
		for i := range r.tallies {
			pool.Take(&r.tallies[i])
		}
		if d := pool.Decide(r.Input); d.Outcome == RollBack || d.Outcome == Pause {
			t.Fatalf("minute %d: %s", minute, d.Reason)
		}
	}
}

func TestAnyTalliesGiveADecisionThatCanBeStored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := canary(sound, split(10, 10))
		number := rapid.OneOf(rapid.Just(0.0), rapid.Float64Range(-10, 1000), rapid.Float64Range(0, 1e12), rapid.Float64())
		whole := func() int64 { return int64(max(-1e18, min(1e18, number.Draw(t, "count")))) }
		tally := &r.tallies[rapid.IntRange(0, len(r.tallies)-1).Draw(t, "tally")]
		for range rapid.IntRange(1, 4).Draw(t, "changes") {
			cell := rapid.SampledFrom(new(tally.Counts.Cells())[:]).Draw(t, "cell")
			*rapid.SampledFrom([]*int64{&cell.Judged, &cell.Labelled, &cell.Defective, &cell.Confirmed, &cell.Overturned, &cell.DefectRuns, &cell.PartRuns, &tally.Counts.Late, &tally.Counts.Errors, &tally.Counts.IncumbentLate}).Draw(t, "field") = whole()
		}
		share := rapid.SampledFrom([]float64{0, 0.02, 0.95, 1})
		r.Criteria.Confidence, r.Criteria.MinRecall, r.Criteria.MaxRecallDrop = share.Draw(t, "confidence"), new(share.Draw(t, "recall")), new(share.Draw(t, "drop"))
		d := r.decide()
		text, err := json.Marshal(d)
		var back Decision
		if err != nil || json.Unmarshal(text, &back) != nil || back.Outcome != d.Outcome || d.Reason == "" {
			t.Fatalf("%v: %+v", err, d)
		}
		if slices.Reverse(r.tallies); !reflect.DeepEqual(r.decide(), d) {
			t.Fatal("the order of the tallies changed the decision")
		}
	})
}

// The line's recall has fallen from 0.98 to 0.90. Its 50 labelled defects cannot show that, and its catches can.
func TestCatchesHoldALineThatLosesAFewPoints(t *testing.T) {
	for name, c := range map[string]struct {
		lost, othersLost int64
		labels           health.Counts
		want             Outcome
	}{
		"no catches":             {0, 0, compared(45, 5, 1), Advance},
		"catches":                {180, 20, compared(45, 5, 1), Wait},
		"a weak old version":     {180, 170, compared(45, 5, 1), Advance},
		"labels clear the doubt": {180, 20, sound, Advance},
	} {
		r := with(lastWave(lines{"p01/l01": sound, "p02/l01": sound, "p02/l02": c.labels}), eachLineOf("p02", func(l *Line) { l.Shadow = true }))
		r.References = map[fleet.LineID]health.References{}
		for line, lost := range map[fleet.LineID]int64{"p02/l01": c.othersLost, "p02/l02": c.lost} {
			if counts := (health.Opinions{Both: 2000 - lost, OnlyBaseline: lost}); lost > 0 {
				r.References[line] = health.References{Counts: health.ReferenceCounts{Baseline: health.ReferenceGroup{Defective: counts}}}
			}
		}
		if d := r.decide(); d.Outcome != c.want {
			t.Errorf("%s: %s: %s", name, d.Outcome, d.Reason)
		}
	}
}

func TestScarceDefectsLoosenNoLimitUnlessTheFileSaysSo(t *testing.T) {
	few, worse := compared(60, 1, 1), compared(120, 5, 0)
	for name, c := range map[string]struct {
		counts health.Counts
		relax  bool
		age    time.Duration
		want   Outcome
		words  string
	}{
		"by default":        {few, false, 5 * week, Wait, "after a week its labels rule out only a loss of over 9%"},
		"relaxed":           {few, true, week, Advance, "wider limits"},
		"too early":         {few, true, week - time.Hour, Wait, "more labelled defects"},
		"seems to be worse": {worse, true, week, Wait, "after a week"},
	} {
		r := lastWave(lines{"p01/l01": c.counts, "p02/l01": c.counts})
		r.Criteria.RelaxWhenScarce, r.Age = c.relax, c.age
		if d := r.decide(); d.Outcome != c.want || !strings.Contains(d.Reason, c.words) {
			t.Errorf("%s: %s: %s", name, d.Outcome, d.Reason)
		}
	}
}

// 2,040 of 2 million audits say defective. So they would at a recall of 0.98 if one in 1,000 is wrong, and at 0.49 if none is.
func TestOnlySecondLooksShowMinRecallWhereWrongAuditsOutnumberMisses(t *testing.T) {
	for want, audits := range map[Outcome]health.Cell{
		Wait:    cellOf(1e8, 2e6, 2040),
		Advance: {Judged: 1e8, Labelled: 2e6, Defective: 42, Confirmed: 42, Overturned: 1998},
	} {
		r := canary(with(split(98000, 98000), func(c *health.Counts) { c.Passed, c.KeptPassed = audits, cellOf(1e8, 0, 0) }))
		r.Criteria.MinRecall = new(0.93)
		if d := r.decide(); d.Outcome != want {
			t.Errorf("%+v: %v, since %s", audits, d.Outcome, d.Reason)
		}
	}
}

func TestAProbeTellsOfALossThatMasterImagesProve(t *testing.T) {
	r := canary(unlabelled)
	r.Waves[0].Probe, r.References = true, map[fleet.LineID]health.References{"p01/l01": {Outcome: health.ReferencesLoss}}
	if d := r.decide(); d.Outcome != Advance || d.Evidence.Bases[0].BlocksWave || !strings.Contains(d.Evidence.Bases[0].Words, "master images prove") {
		t.Errorf("%s, on %+v", d.Outcome, d.Evidence.Bases)
	}
}
