package gate

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

const partTime = 25 * time.Millisecond

// line feeds a watch with one line's parts, at 40 a second.
type line struct {
	*Watch
	next Observation
	// all has the parts that a version rejected.
	all []Observation
}

func newLine(w *Watch, id fleet.LineID) *line {
	return &line{Watch: w, next: Observation{Line: id, Wave: 1, At: time.Unix(1_800_000_000, 0)}}
}

func (l *line) quiet(n int64) {
	part := l.next
	part.Candidate, part.Incumbent = Pass, Pass
	l.UpdateMany(&Observation{}, &part, n)
	l.Tripwire.Judge(&part, n)
	l.next.At = l.next.At.Add(time.Duration(n) * partTime)
}

// add judges n like parts, each after so many good ones, and labels them.
func (l *line) add(n int, apart int64, like Observation) {
	for range n {
		l.quiet(apart)
		part := like
		part.Line, part.Wave, part.At = l.next.Line, l.next.Wave, l.next.At
		l.Update(Observation{}, part)
		l.all, l.next.At = append(l.all, part), l.next.At.Add(partTime)
	}
}

// work makes so many hundreds of defects, of which the candidate loses and gains the given numbers.
func (l *line) work(hundreds, losses, gains int) {
	for range hundreds {
		l.add(100-losses-gains, 400, caughtDefect)
		l.add(losses, 400, lostDefect)
		l.add(gains, 400, gainedDefect)
	}
}

var (
	caughtDefect  = Observation{Candidate: Reject, Incumbent: Reject, Label: Defective}
	lostDefect    = Observation{Candidate: Pass, Incumbent: Reject, Label: Defective}
	gainedDefect  = Observation{Candidate: Reject, Incumbent: Pass, Label: Defective}
	droppedReject = Observation{Candidate: Pass, Incumbent: Reject, Label: Good}
	addedReject   = Observation{Candidate: Reject, Incumbent: Pass, Label: Good}
)

func plantTally(t *testing.T, w *Watch) health.Tally {
	t.Helper()
	return w.Tallies(7, plan.DefaultCriteria())[0]
}

func doubts(w *Watch) []health.Doubt {
	tallies := w.Tallies(7, plan.DefaultCriteria())
	return tallies[len(tallies)-1].Doubts
}

func TestWatchFindsALossAfterMoreGoodDaysThanItKeeps(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.work(650, 1, 1)
	if alarm := l.Loss(); alarm != nil || len(l.Windows) != keptWindows {
		t.Fatalf("%d windows, and the alarm %+v", len(l.Windows), alarm)
	}
	l.work(8, 9, 1)
	if alarm := l.Loss(); alarm == nil || alarm.Ground != plan.GroundRecall {
		t.Errorf("800 defects at a recall of 0.90 give %+v", alarm)
	}
}

func TestWatchIsTheSameAfterARestartAndInAnyOrderOfLabels(t *testing.T) {
	first := newLine(&Watch{}, "p01/l01")
	first.work(630, 2, 1)
	want := plantTally(t, first.Watch)

	second := newLine(&Watch{}, "p01/l01")
	second.work(620, 2, 1)
	done := len(second.all)
	for _, part := range first.all[done:] {
		part.Label = Unlabelled
		second.add(1, 400, part)
	}
	data, err := second.MarshalBinary()
	var restarted Watch
	if err != nil || restarted.UnmarshalBinary(data) != nil {
		t.Fatal(err)
	}
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(first.all) - done) {
		restarted.Update(second.all[done+i], first.all[done+i])
		restarted.Loss()
	}
	if got := plantTally(t, &restarted); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestWatchTellsRunsFromLosses(t *testing.T) {
	for apart, want := range map[int64]bool{3: false, 400: true} {
		l := newLine(&Watch{}, "p01/l01")
		l.work(1, 0, 0)
		l.add(40, apart, lostDefect)
		l.work(1, 0, 0)
		if got := l.Loss() != nil; got != want {
			t.Errorf("40 lost defects, %d parts apart: alarm = %t", apart, got)
		}
	}
}

func TestAClassIsTestedByItself(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	for range 10 {
		l.work(1, 0, 7)
		l.add(5, 400, with(lostDefect, func(o *Observation) { o.Class = "crack" }))
	}
	if alarm := l.Loss(); alarm == nil || alarm.Class != "crack" {
		t.Errorf("a model that is better overall and misses every crack gives %+v", alarm)
	}
	if classes := plantTally(t, l.Watch).Classes; len(classes) != 1 || classes[0].Recall.Against != 50 {
		t.Errorf("HQ gets %+v", classes)
	}
}

// Inspectors take 4% of the incumbent's false rejects for defects, and none of the candidate's, which they see as passes.
func TestLeaningInspectorsPauseAShadowWaveAndSecondLooksDecide(t *testing.T) {
	for look, want := range map[Label]string{Unlabelled: "doubt", Good: "", Defective: "proof"} {
		l := newLine(&Watch{}, "p01/l01")
		shadow := func(o *Observation) { o.Shadow = true }
		for range 30 {
			l.add(50, 100, with(caughtDefect, shadow))
			for range 4 {
				l.add(24, 100, with(droppedReject, shadow))
				l.add(24, 100, with(addedReject, shadow))
				l.add(1, 100, with(lostDefect, shadow, func(o *Observation) { o.SecondLook = look }))
			}
		}
		got := ""
		if l.Loss() != nil {
			got = "proof"
		} else if slices.ContainsFunc(doubts(l.Watch), func(d health.Doubt) bool { return d.Ground == plan.GroundDoubtfulLoss }) {
			got = "doubt"
		}
		if got != want {
			t.Errorf("second looks that say %d give %q, want %q", look, got, want)
		}
	}
}

func TestACorrectionReplacesItsLabel(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.work(2, 10, 0)
	for _, part := range l.all {
		if part.Candidate == Pass {
			l.Update(part, with(part, func(o *Observation) { o.Label = Good }))
		}
	}
	if tally := plantTally(t, l.Watch); tally.Sums.Recall.Against != 0 || tally.Counts.OnlyIncumbent.Labelled != 20 || tally.Counts.Total().Defective != 180 {
		t.Errorf("got %+v", tally)
	}
}

// The windows with a loss have no label on it, and the others happen to have lost nothing.
func TestLuckyWindowsCountForLittle(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	for range 30 {
		l.add(5, 400, with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
		l.work(2, 0, 0)
	}
	if base := plantTally(t, l.Watch).Sums.Recall.Base; base > 0 {
		t.Errorf("%v defects count, though no disagreement has a label", base)
	}
}

// A burst of lost defects goes over the cap on reinspect, so only one in ten is marked, and labelled.
func TestSampledMarksCarryTheirWeight(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.add(20, 20, droppedReject)
	for range 20 {
		l.add(1, 20, with(lostDefect, func(o *Observation) { o.Weight = 10 }))
		l.add(9, 20, with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
	}
	sums := plantTally(t, l.Watch).Sums
	if ratio := sums.Recall.Against / sums.Rise.For; math.Abs(ratio-10) > 0.1 {
		t.Errorf("200 lost defects and 20 false rejects count as %v and %v", sums.Recall.Against, sums.Rise.For)
	}
}

func TestALineWithNoSecondOpinionIsHeldAndNeverWithdrawn(t *testing.T) {
	for caught, want := range map[int]bool{0: true, 10: false} {
		l := newLine(&Watch{}, "p01/l01")
		for range 10 {
			for _, kind := range []struct {
				n    int
				part Observation
			}{
				{10, Observation{Incumbent: Reject, Label: Defective}}, {caught, Observation{Candidate: Reject, Label: Defective}},
				{5, Observation{Incumbent: Reject, Label: Good}}, {5, Observation{Candidate: Reject, Label: Good}},
				{3000, Observation{Incumbent: Pass}}, {3000, Observation{Candidate: Pass}},
			} {
				kind.part.Line, kind.part.Wave, kind.part.At = l.next.Line, 1, l.next.At
				l.UpdateMany(&Observation{}, &kind.part, int64(kind.n))
			}
		}
		alarms := l.Check(plan.DefaultCriteria(), 1)
		held := len(alarms) == 1 && alarms[0].Kind == plan.Tripwire && alarms[0].Doubt == health.Doubt{Line: "p01/l01", Ground: plan.GroundFewerCatches, Wave: 1}
		if held != want || !held && len(alarms) > 0 || l.Loss() != nil {
			t.Errorf("catching %d in 10 gives %+v", caught, alarms)
		}
	}
}

// The same share of late parts, once in a stall and once spread over the wave.
func TestOnlyAHabitOfLatenessCancels(t *testing.T) {
	for apart, want := range map[int64]Outcome{0: Wait, 19: Cancel} {
		l := newLine(&Watch{}, "p01/l01")
		l.add(200, apart, Observation{Candidate: Pass, Late: true})
		l.quiet(200 * (19 - apart))
		r := canary(health.Counts{})
		r.tallies = l.Tallies(7, plan.DefaultCriteria())
		if d := r.decide(); d.Outcome != want {
			t.Errorf("200 late parts in 4,000, %d apart: %v, since %s", apart, d.Outcome, d.Reason)
		}
	}
}

func TestTripwire(t *testing.T) {
	for name, tc := range map[string]struct {
		part  Observation
		apart int64
		want  plan.Ground
	}{
		"passes the rejects": {droppedReject, 100, plan.GroundPassesRejects},
		"rejects a tenth":    {addedReject, 9, plan.GroundExtraRejects},
		"rejects 1% more":    {addedReject, 99, ""},
	} {
		l := newLine(&Watch{}, "p01/l01")
		l.work(20, 2, 2)
		l.add(60, tc.apart, with(tc.part, func(o *Observation) { o.Label = Unlabelled }))
		var got plan.Ground
		for _, alarm := range l.Check(plan.DefaultCriteria(), 1) {
			got = alarm.Ground
		}
		if got != tc.want || len(l.Check(plan.DefaultCriteria(), 2)) > 0 {
			t.Errorf("%s: got %q, want %q, in that wave only", name, got, tc.want)
		}
	}
}

func TestTripwireAddsUpAPlantsLines(t *testing.T) {
	var w Watch
	for _, id := range []fleet.LineID{"p01/a", "p01/b", "p01/c", "p01/d"} {
		newLine(&w, id).add(10, 100, with(droppedReject, func(o *Observation) { o.Label = Unlabelled }))
	}
	if alarms := w.Check(plan.DefaultCriteria(), 1); len(alarms) != 1 || alarms[0].Line != "" {
		t.Errorf("got %+v, want one alarm for the plant", alarms)
	}
}

// The gained defects are of another class, and in another cell, so their runs cannot be the cracks'.
func TestRunsOfGainedDefectsHideNoLostClass(t *testing.T) {
	for apart, want := range map[int64]bool{400: true, 3: false} {
		l := newLine(&Watch{}, "p01/l01")
		for range 10 {
			l.quiet(200)
			l.add(7, 3, gainedDefect)
		}
		l.quiet(200)
		l.add(20, apart, with(lostDefect, func(o *Observation) { o.Class = "crack" }))
		if got := slices.Contains(doubts(l.Watch), health.Doubt{Class: "crack", Ground: plan.GroundRecall}); got != want {
			t.Errorf("20 lost cracks, %d parts apart: the doubts are %+v", apart, doubts(l.Watch))
		}
	}
}
