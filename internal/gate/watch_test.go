package gate

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

const partTime, spell = 25 * time.Millisecond, 10 * time.Minute

var inRollout, promoted = Trial{New: "v2", Old: "v1", Rollout: 7}, Trial{New: "v2", Old: "v1"}

// release returns v2 as it stands on all of the watch's lines, in a rollout with the default criteria.
func (w *Watch) release(changes ...func(*Release)) *Release {
	r := Release{Plant: "p01", Version: "v2", Since: 7, Running: new(plan.DefaultCriteria()), Classes: []string{"crack"}}
	for _, id := range slices.Sorted(maps.Keys(w.lines)) {
		r.Plant, r.Lines = id.Plant(), append(r.Lines, LineTerms{ID: id, Baseline: "v1", Complete: time.Unix(1<<40, 0)})
	}
	return new(with(r, changes...))
}

func eachLine(change func(*LineTerms)) func(*Release) {
	return func(r *Release) {
		for i := range r.Lines {
			change(&r.Lines[i])
		}
	}
}

func isPromoted(r *Release) { r.Running = nil }

// verdict judges the release just after the newest part.
func (w *Watch) verdict(changes ...func(*Release)) Verdict {
	var now time.Time
	for _, l := range w.lines {
		if l.Pace.Newest.After(now) {
			now = l.Pace.Newest
		}
	}
	return w.Judge(w.release(changes...), now)
}

func (w *Watch) loss(changes ...func(*Release)) *Charge { return w.verdict(changes...).Withdraw }

// charges returns the withdrawal if there is one, and else the holds.
func (w *Watch) charges(c plan.Criteria, changes ...func(*Release)) []Charge {
	v := w.verdict(append(changes, func(r *Release) { r.Running = &c })...)
	if v.Withdraw != nil {
		return []Charge{*v.Withdraw}
	}
	return v.Holds
}

func (w *Watch) tallies(changes ...func(*Release)) []health.Tally {
	return w.Tallies(w.release(changes...))
}

// line feeds a watch with one line's parts, at 40 a second.
type line struct {
	*Watch
	next Observation
	// all has the parts that a version rejected.
	all []Observation
}

func newLine(w *Watch, id fleet.LineID) *line {
	return &line{Watch: w, next: Observation{Line: id, Trial: inRollout, Epoch: 7, Wave: 1, At: time.Unix(1_800_000_000, 0)}}
}

func (l *line) placed(like Observation) Observation {
	like.Line, like.Trial, like.Epoch, like.Wave, like.At = l.next.Line, l.next.Trial, l.next.Epoch, l.next.Wave, l.next.At
	like.Shadow = like.Shadow || l.next.Shadow
	return like
}

func (l *line) quiet(n int64) {
	if l.next.At = l.next.At.Add(time.Duration(n) * partTime); n > 0 {
		l.UpdateMany(&Observation{}, new(l.placed(cleanPass)), n)
	}
}

// add judges n like parts, each after so many good ones, and labels them.
func (l *line) add(n int, apart int64, like Observation) {
	for range n {
		l.quiet(apart)
		part := l.placed(like)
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
	caughtDefect  = Observation{Candidate: Reject, Baseline: Reject, Label: Defective}
	lostDefect    = Observation{Candidate: Pass, Baseline: Reject, Label: Defective}
	gainedDefect  = Observation{Candidate: Reject, Baseline: Pass, Label: Defective}
	droppedReject = Observation{Candidate: Pass, Baseline: Reject, Label: Good}
	addedReject   = Observation{Candidate: Reject, Baseline: Pass, Label: Good}
)

// plantTally returns the sum of all that leaves the plant as a whole.
func plantTally(t *testing.T, w *Watch, changes ...func(*Release)) (sum health.Tally) {
	t.Helper()
	for _, tally := range w.tallies(changes...) {
		if !WellFormed(&tally) {
			t.Fatalf("HQ would drop %+v", tally)
		}
		if tally.Scope.Kind() == "plant" {
			sum.Add(&tally)
		}
	}
	return sum
}

func TestWatchIsTheSameAfterARestartAndInAnyOrderOfLabels(t *testing.T) {
	first := newLine(&Watch{}, "p01/l01")
	first.work(63, 2, 1)
	want := plantTally(t, first.Watch)

	second := newLine(&Watch{}, "p01/l01")
	second.work(53, 2, 1)
	second.Age(second.next.At)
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
	}
	got := plantTally(t, &restarted)
	got.Counts.Neither, want.Counts.Neither = health.Cell{}, health.Cell{}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestWatchTellsRunsFromLosses(t *testing.T) {
	for apart, want := range map[int64]bool{3: false, 400: true} {
		l := newLine(&Watch{}, "p01/l01")
		l.work(1, 0, 0)
		l.add(40, apart, lostDefect)
		l.work(1, 0, 0)
		if got := l.loss() != nil; got != want {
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
	if alarm := l.loss(); alarm == nil || alarm.Class != "crack" {
		t.Errorf("a model that is better overall and misses every crack gives %+v", alarm)
	}
	if classes := plantTally(t, l.Watch).Classes; len(classes) != 1 || classes[0].OnlyIncumbent.Defective != 50 {
		t.Errorf("HQ gets %+v", classes)
	}
}

// Inspectors take 4% of the baseline's false rejects for defects, and none of the candidate's, which they see as passes.
func TestOnlySecondLooksProveALossThatLeaningInspectorsCouldFeign(t *testing.T) {
	for look, want := range map[Label]bool{Unlabelled: false, Good: false, Defective: true} {
		l := newLine(&Watch{}, "p01/l01")
		shadow := func(o *Observation) { o.Shadow = true }
		for range 30 {
			l.add(50, 100, with(caughtDefect, shadow))
			for range 4 {
				l.add(48, 100, with(droppedReject, shadow))
				l.add(50, 100, with(addedReject, shadow))
				l.add(2, 100, with(lostDefect, shadow, func(o *Observation) { o.SecondLook = look }))
			}
		}
		if got := l.loss() != nil; got != want {
			t.Errorf("second looks that say %d give %t", look, got)
		}
		if d := l.decide(); look == Unlabelled && (d.Outcome != Wait || !strings.Contains(d.Reason, "second looks would tell")) {
			t.Errorf("without second looks HQ says %s, since %s", d.Outcome, d.Reason)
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
	if tally := plantTally(t, l.Watch); tally.Counts.OnlyIncumbent.Defective != 0 || tally.Counts.OnlyIncumbent.Labelled != 20 || tally.Counts.Total().Defective != 180 {
		t.Errorf("got %+v", tally)
	}
}

func TestUnlabelledLossesCountAgainstAPass(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	for range 30 {
		l.add(5, 400, with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
		l.work(2, 0, 0)
	}
	if w := rulesOutLoss(0.02, sumOf(new(plantTally(t, l.Watch)))); w.odds > 0 {
		t.Errorf("%+v passes, though no disagreement has a label", w)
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
				{10, Observation{Baseline: Reject, Label: Defective}}, {caught, Observation{Candidate: Reject, Label: Defective}},
				{5, Observation{Baseline: Reject, Label: Good}}, {5, Observation{Candidate: Reject, Label: Good}},
				{3000, Observation{Baseline: Pass}}, {3000, Observation{Candidate: Pass}},
			} {
				l.UpdateMany(&Observation{}, new(l.placed(kind.part)), int64(kind.n))
			}
		}
		alarms := l.charges(plan.DefaultCriteria())
		held := len(alarms) == 1 && alarms[0].Scope == "p01/l01" && alarms[0].Ground == plan.GroundFewerCatches
		if held != want || !held && len(alarms) > 0 || l.loss() != nil {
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
		r.tallies = l.tallies()
		if d := r.decide(); d.Outcome != want {
			t.Errorf("200 late parts in 4,000, %d apart: %v, since %s", apart, d.Outcome, d.Reason)
		}
	}
}

func TestDisagreementAlarm(t *testing.T) {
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
		for _, alarm := range l.charges(plan.DefaultCriteria()) {
			got = alarm.Ground
		}
		if got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestDisagreementAlarmStopsAVersionThatRejectsEverythingWithin30Parts(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.work(20, 2, 2)
	l.quiet(1200)
	if l.add(30, 1, with(addedReject, func(o *Observation) { o.Label = Unlabelled })); len(l.charges(plan.DefaultCriteria())) == 0 {
		t.Error("it serves on")
	}
}

// A third of the parts are defects, so the minute's sound ones far outnumber the first that are lost.
func TestDisagreementAlarmIsAsQuickLateInAMinuteAsEarly(t *testing.T) {
	for _, second := range []int{0, 20, 45} {
		l := newLine(&Watch{}, "p01/l01")
		l.next.Shadow = true
		l.add(800, 2, caughtDefect) // a minute
		l.next.Shadow, l.next.Wave = false, 2
		l.add(second*40/3, 2, caughtDefect)
		passed := 0
		for ; len(l.verdict().Holds) == 0 && passed < 1000; passed++ {
			l.add(1, 2, with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
		}
		if passed < 20 || passed > 35 {
			t.Errorf("a version that goes blind %d s into a minute is held after %d defects", second, passed)
		}
	}
}

func TestDisagreementAlarmAddsUpAPlantsLines(t *testing.T) {
	var w Watch
	for _, id := range []fleet.LineID{"p01/a", "p01/b", "p01/c", "p01/d"} {
		newLine(&w, id).add(10, 100, with(droppedReject, func(o *Observation) { o.Label = Unlabelled }))
	}
	if alarms := w.charges(plan.DefaultCriteria()); len(alarms) != 1 || alarms[0].Scope != "p01" {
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
		if w := showsLoss(0.1, classSum(new(plantTally(t, l.Watch)), "crack")); w.odds >= suspicion != want {
			t.Errorf("20 lost cracks, %d parts apart: %+v", apart, w)
		}
	}
}
