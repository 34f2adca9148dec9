package gate

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// lot is so many like parts, with the label that they will get.
type lot struct {
	n    int64
	like Observation
}

var (
	jointReject = Observation{Candidate: Reject, Baseline: Reject, Label: Good}
	cleanPass   = Observation{Candidate: Pass, Baseline: Pass}
)

// judgeLots adds the lots without labels.
func (l *line) judgeLots(lots ...lot) {
	for _, each := range lots {
		part := l.placed(each.like)
		part.Label = Unlabelled
		l.UpdateMany(&Observation{}, &part, each.n)
	}
}

// labelLots gives a share of the lots' parts their labels, if those say what is given.
func (l *line) labelLots(share float64, says Label, lots ...lot) {
	for _, each := range lots {
		if part := l.placed(each.like); part.Label == says {
			l.UpdateMany(new(with(part, func(o *Observation) { o.Label = Unlabelled })), &part, int64(share*float64(each.n)))
		}
	}
}

func (l *line) decide() Decision {
	r := canary(health.Counts{})
	r.tallies, r.Criteria.MaxFalseRejectRise = l.tallies(), new(0.005)
	return r.decide()
}

func versions(lost, gained, dropped, added int64) []lot {
	return []lot{
		{58000, caughtDefect}, {lost, lostDefect}, {gained, gainedDefect},
		{400, jointReject}, {dropped, droppedReject}, {added, addedReject}, {5e6, cleanPass},
	}
}

func TestAFileThatIsSortedByResultWithdrawsNoBetterModel(t *testing.T) {
	for name, lots := range map[string][]lot{"fewer false rejects": versions(900, 1200, 12000, 2000), "more": versions(900, 1200, 100, 12000)} {
		for _, order := range [][]Label{{Defective, Good}, {Good, Defective}} {
			l := newLine(&Watch{}, "p01/l01")
			l.judgeLots(lots...)
			for _, says := range order {
				for step := range 20 {
					l.labelLots(0.05, says, lots...)
					if d := l.decide(); l.loss() != nil || d.Outcome == RollBack || d.Outcome == Pause {
						t.Fatalf("%s, order %v, step %d of label %d: %+v; %s", name, order, step, says, l.loss(), d.Reason)
					}
				}
			}
			if d := l.decide(); d.Outcome != Advance {
				t.Errorf("%s, with all labels: %s", name, d.Reason)
			}
		}
	}
}

func TestALabThatReportsOnlyItsFindsPassesNoWorseModel(t *testing.T) {
	for name, lots := range map[string][]lot{"less recall": versions(4000, 1100, 100, 12000), "more false rejects": versions(1000, 1000, 100, 60000)} {
		l := newLine(&Watch{}, "p01/l01")
		l.judgeLots(lots...)
		l.labelLots(1, Defective, lots...)
		if d := l.decide(); d.Outcome != Wait || !strings.Contains(d.Reason, "label the parts found good too") {
			t.Errorf("%s: %v, since %s", name, d.Outcome, d.Reason)
		}
	}
}

// In shadow the candidate's own rejects carry reinspect, and this lab labels few of those. No label can confirm the weights.
func TestWeightsThatCannotBeConfirmedStillSpeakForAnEqualModel(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	lots := []lot{{58000, caughtDefect}, {2000, lostDefect}, {2000, gainedDefect}}
	l.judgeLots(lots...)
	l.labelLots(1, Defective, lots[:2]...)
	l.labelLots(0.1, Defective, lots[2])
	if d := l.decide(); l.loss() != nil || d.Outcome == RollBack {
		t.Errorf("%+v; %s", l.loss(), d.Reason)
	}
}

// On the plain counts this model would gain more than it loses.
func TestAHoldsSumProvesALossWhereALabPicksByVerdict(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	for _, each := range versions(1000, 1000, 12000, 12000) {
		l.judgeLots(each)
		for _, says := range []Label{Good, Defective} {
			l.labelLots([...]float64{Pass: 0.1, Reject: 1}[each.like.Candidate], says, each)
		}
	}
	l.next.At = l.next.At.Add(time.Hour)
	for _, each := range versions(5000, 1000, 12000, 12000) {
		share := 1.0
		if each.like.Candidate == Pass {
			share = 0.1
		}
		l.judgeLots(each)
		l.labelLots(share, Good, each)
		l.labelLots(share, Defective, each)
	}
	if v := l.verdict(); v.Withdraw != nil || len(v.Holds) == 0 {
		t.Fatalf("got %+v", v)
	}
	// Under the hold, the parts that the new version passes are the rejected ones.
	l.next.Shadow, l.next.Epoch, l.next.At = true, 8, l.next.At.Add(spell)
	for _, each := range versions(900, 100, 1200, 1200) {
		each.n = min(each.n, 5800)
		l.judgeLots(each)
		for _, says := range []Label{Good, Defective} {
			l.labelLots([...]float64{Pass: 0.1, Reject: 1}[each.like.Baseline], says, each)
		}
	}
	if l.loss(func(r *Release) { r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01"}, Began: 8}} }) == nil {
		t.Error("the hold's sum proves nothing")
	}
}

func TestAMissIsUnsureWhileItsPartLacksAView(t *testing.T) {
	criteria := plan.Criteria{MinRecall: new(0.9), Confidence: 0.95}
	for name, c := range map[string]struct {
		usual, views   int
		behind, alarms bool
	}{
		"a camera's node is behind":           {2, 1, true, false},
		"no further view can come":            {2, 1, false, true},
		"a node is dead, and parts are whole": {2, 2, true, true},
		"the same with one camera":            {1, 1, true, true},
	} {
		l := newLine(&Watch{}, "p01/l01")
		l.UpdateMany(&Observation{}, new(l.placed(Observation{Candidate: Reject, Label: Defective, Views: c.usual})), 1000)
		l.UpdateMany(&Observation{}, new(l.placed(Observation{Candidate: Pass, Label: Good, Views: c.usual})), 1000)
		l.UpdateMany(&Observation{}, new(l.placed(Observation{Candidate: Pass, Label: Defective, Views: c.views})), 1000)
		complete := eachLine(func(terms *LineTerms) { terms.Complete = l.next.At.Add(time.Duration(one(!c.behind)) * time.Hour) })
		if alarms := l.charges(criteria, complete); len(alarms) > 0 != c.alarms {
			t.Errorf("%s: %+v", name, alarms)
		}
	}
}

func TestALineThatHasLeftCountsForNothing(t *testing.T) {
	var w Watch
	newLine(&w, "p01/l01").work(5, 1, 1)
	newLine(&w, "p01/l02").work(2, 50, 0)
	if w.loss() == nil {
		t.Fatal("no alarm while the line has the version")
	}
	plantTally(t, &w)
	left := func(r *Release) { r.Lines = r.Lines[:1] }
	if tally := plantTally(t, &w, left); w.loss(left) != nil || tally.Counts.OnlyIncumbent.Defective != 5 {
		t.Errorf("the alarm is %+v, and HQ gets %+v", w.loss(left), tally.Counts)
	}
}

func TestAWatchToleratesTheLossThatTheFileAllows(t *testing.T) {
	for losses, want := range map[int]bool{5: false, 20: true} {
		l := newLine(&Watch{}, "p01/l01")
		l.work(30, losses, 0)
		if got := l.loss(eachLine(func(l *LineTerms) { l.AllowedLoss = 0.08 })); got != nil != want {
			t.Errorf("a loss of %d%%: %+v", losses, got)
		}
	}
}

// The old version is under the floor too, so the comparison proves nothing, and the audits are too few to withdraw.
func TestALineWithSecondOpinionsGoesBackWhenItIsFarUnderMinRecall(t *testing.T) {
	missed := with(cleanPass, func(o *Observation) { o.Label = Defective })
	audited := with(cleanPass, func(o *Observation) { o.Label = Good })
	for lost, want := range map[int64]int{80: 1, 0: 0} {
		l := newLine(&Watch{}, "p01/l01")
		for _, each := range []lot{{1000, caughtDefect}, {lost, lostDefect}, {500, missed}, {20000, audited}} {
			l.UpdateMany(&Observation{}, new(l.placed(each.like)), each.n)
		}
		if alarms := l.charges(plan.Criteria{MinRecall: new(0.9)}); len(alarms) != want || want > 0 && alarms[0].Ground != plan.GroundManyMisses {
			t.Errorf("with %d lost defects: %+v", lost, alarms)
		}
	}
}

// The line has had fair audits. Then a shift's defects come before its good parts.
func TestDefectsThatComeFirstProveNoRecallUnderTheFloor(t *testing.T) {
	alone := func(verdict Opinion, label Label) Observation { return Observation{Candidate: verdict, Label: label} }
	lots := []lot{
		{1000, alone(Reject, Defective)}, {100, alone(Reject, Good)}, {3, alone(Pass, Defective)}, {3000, alone(Pass, Good)}, {21000, alone(Pass, Unlabelled)},
	}
	l := newLine(&Watch{}, "p01/l01")
	for window := range 60 {
		l.judgeLots(lots...)
		l.labelLots(1, Defective, lots...)
		l.labelLots(float64(one(window == 0)), Good, lots...)
		l.next.At = l.next.At.Add(spell)
	}
	if c := l.loss(func(r *Release) { r.Running.MinRecall = new(0.95) }); c != nil {
		t.Errorf("got %+v", c)
	}
}

func TestDefectsThatComeFirstDecideNothingOnASplitLine(t *testing.T) {
	split := func(caught, falseRejects int64) *line {
		lots := []lot{
			{1000, Observation{Baseline: Reject, Label: Defective}}, {3000, Observation{Baseline: Reject, Label: Good}}, {1e6, Observation{Baseline: Pass}},
			{caught, Observation{Candidate: Reject, Label: Defective}}, {falseRejects, Observation{Candidate: Reject, Label: Good}}, {1e6, Observation{Candidate: Pass}},
		}
		l := newLine(&Watch{}, "p01/l01")
		l.judgeLots(lots...)
		l.labelLots(1, Defective, lots...)
		return l
	}
	if alarms := split(1000, 300).charges(plan.DefaultCriteria()); len(alarms) > 0 {
		t.Errorf("an equal model with few false rejects: %+v", alarms[0])
	}
	var blind halves
	if blind.add(new(plantTally(t, split(200, 4000).Watch).Counts)); blind.weigh(harmless, splitPass, nil).odds >= suspicion {
		t.Errorf("a model that catches a fifth passes on %+v", blind)
	}
}

func TestAVersionWhoseRejectsHaveNoLabelYetIsNotBlind(t *testing.T) {
	unlabelled := with(jointReject, func(o *Observation) { o.Label = Unlabelled })
	l := newLine(&Watch{}, "p01/l01")
	if l.shift(lot{56, lostDefect}, lot{2744, droppedReject}, lot{3000, unlabelled}, lot{1e5, cleanPass}); l.loss() != nil {
		t.Error(l.loss().Reason)
	}
}

// shift adds ten minutes of a promoted version, fully labelled.
func (l *line) shift(lots ...lot) {
	l.next.Trial, l.next.Wave = promoted, 0
	for _, each := range lots {
		if each.n > 0 {
			l.UpdateMany(&Observation{}, new(l.placed(each.like)), each.n)
		}
	}
	l.next.At = l.next.At.Add(spell)
}

func TestLabelsCountAfterFiveWeeks(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.shift()
	lots, first := []lot{{100, caughtDefect}, {80, lostDefect}}, l.next
	l.judgeLots(lots...)
	for range 35 {
		l.next.At = l.next.At.Add(24 * time.Hour)
		l.quiet(1)
		l.Age(l.next.At)
	}
	l.next = first
	if l.labelLots(1, Defective, lots...); l.loss(isPromoted) == nil {
		t.Error("80 lost defects of 180 prove nothing")
	}
}

func TestAWatchKeepsFewBucketsAndAHundredDays(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	for i := range 120 * 144 {
		if l.shift(lot{10, caughtDefect}); i%144 == 0 {
			l.Age(l.next.At)
		}
	}
	l.Age(l.next.At)
	defects := plantTally(t, l.Watch).Counts.Both.Defective
	if buckets := len(l.lines["p01/l01"].Trials[promoted].Buckets); buckets > 200 || defects < 100*1440 || defects > 103*1440 {
		t.Errorf("%d buckets have %d defects", buckets, defects)
	}
}

// In shadow the lab has sent the defects among the station's rejects, and among a fifth of the parts that carry reinspect.
func TestALabThatPicksByVerdictAndSendsItsDefectsFirstWithdrawsNoBetterModel(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	lots := versions(900, 1200, 12000, 2000)
	l.judgeLots(lots...)
	for _, says := range []Label{Defective, Good} {
		for _, each := range lots {
			l.labelLots([...]float64{Pass: 0.2, Reject: 1}[each.like.Baseline], says, each)
		}
		if c := l.loss(); c != nil {
			t.Errorf("after the labels %d: %s", says, c.Reason)
		}
	}
}

// The version has cured one line's 60 false rejects in ten minutes, and 5% of their labels are wrong. On the other line 0.5% are.
func TestOneLinesCarelessInspectorWithdrawsNoBetterVersion(t *testing.T) {
	for _, caught := range [][2]int64{{1, 1000}, {1, 100}, {0, 1000}} {
		w := &Watch{}
		cured, other := newLine(w, "p01/l01"), newLine(w, "p01/l02")
		for range 7 * 144 {
			cured.shift(lot{3, lostDefect}, lot{57, droppedReject}, lot{caught[0], caughtDefect}, lot{24000, cleanPass})
			other.shift(lot{caught[1], caughtDefect}, lot{3, lostDefect}, lot{600, droppedReject}, lot{3, gainedDefect}, lot{600, addedReject}, lot{24000, cleanPass})
		}
		if c := w.loss(isPromoted); c != nil {
			t.Errorf("where the lines catch %v: %s", caught, c.Reason)
		}
	}
}

func TestOnlyTheBaselinesOpinionCounts(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.next.Old = "v0"
	l.work(2, 50, 0)
	if v, c := l.verdict(), plantTally(t, l.Watch).Counts; v.Withdraw != nil || len(v.Holds) > 0 || c.Paired() > 0 || c.Rejected.Judged != 100 {
		t.Errorf("a stand-in's opinions give %+v, and HQ gets %+v", v, c)
	}
	if l.loss(eachLine(func(l *LineTerms) { l.Baseline = "v0" })) == nil {
		t.Error("the same counts against the baseline prove nothing")
	}
}

func TestALineThatSkippedAReleaseIsHeldAloneAndWithdrawsNothing(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.add(100, 400, confirmed(lostDefect))
	newLine(l.Watch, "p01/l02").add(100, 400, caughtDefect)
	v := l.verdict(isPromoted, func(r *Release) { r.Lines[0].Lag.Skips = true })
	if v.Withdraw != nil || len(v.Holds) != 1 || v.Holds[0].Scope != "p01/l01" {
		t.Errorf("got %+v", v)
	}
}

func confirmed(o Observation) Observation {
	o.SecondLook = Defective
	return o
}
