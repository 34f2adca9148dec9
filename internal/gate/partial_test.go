package gate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// lot is so many like parts, with the label that they will get.
type lot struct {
	n    int64
	like Observation
}

var (
	jointReject = Observation{Candidate: Reject, Incumbent: Reject, Label: Good}
	cleanPass   = Observation{Candidate: Pass, Incumbent: Pass}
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

func (l *line) placed(like Observation) Observation {
	like.Line, like.Wave, like.At = l.next.Line, l.next.Wave, l.next.At
	return like
}

func (l *line) decide() Decision {
	r := canary(health.Counts{})
	r.tallies, r.Criteria.MaxFalseRejectRise = l.Tallies(7, r.Criteria), new(0.005)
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
					if d := l.decide(); l.Loss() != nil || d.Outcome == RollBack || d.Outcome == Pause {
						t.Fatalf("%s, order %v, step %d of label %d: %+v; %s", name, order, step, says, l.Loss(), d.Reason)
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
	if d := l.decide(); l.Loss() != nil || d.Outcome == RollBack {
		t.Errorf("%+v; %s", l.Loss(), d.Reason)
	}
}

// On the plain counts this model would gain more than it loses.
func TestWeightsStillProveALossWhereALabPicksByVerdict(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	for _, each := range versions(5000, 1000, 12000, 12000) {
		share := 1.0
		if each.like.Candidate == Pass {
			share = 0.1
		}
		l.judgeLots(each)
		l.labelLots(share, Good, each)
		l.labelLots(share, Defective, each)
	}
	if l.Loss() == nil {
		t.Error("no alarm")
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
		l.Check(criteria, 1)
		l.Follow(0, func(fleet.LineID) LineTerms {
			return LineTerms{Has: true, Complete: l.next.At.Add(time.Duration(one(!c.behind)) * time.Hour)}
		})
		if alarms := l.Check(criteria, 1); len(alarms) > 0 != c.alarms {
			t.Errorf("%s: %+v", name, alarms)
		}
	}
}

func TestALineThatHasLeftCountsForNothing(t *testing.T) {
	var w Watch
	newLine(&w, "p01/l01").work(5, 1, 1)
	newLine(&w, "p01/l02").work(2, 50, 0)
	if w.Loss() == nil {
		t.Fatal("no alarm while the line has the version")
	}
	plantTally(t, &w)
	w.Follow(0, func(id fleet.LineID) LineTerms { return LineTerms{Has: id != "p01/l02"} })
	if tally := plantTally(t, &w); w.Loss() != nil || tally.Sums.Recall.Against != 5 {
		t.Errorf("the alarm is %+v, and HQ gets %+v", w.Loss(), tally.Sums.Recall)
	}
}

func TestAWatchToleratesTheLossThatTheFileAllows(t *testing.T) {
	for losses, want := range map[int]bool{5: false, 20: true} {
		l := newLine(&Watch{}, "p01/l01")
		l.work(30, losses, 0)
		l.Follow(AllowedLoss(plan.Criteria{MaxRecallDrop: new(0.1)}), func(fleet.LineID) LineTerms { return LineTerms{Has: true, AllowedLoss: 0.08} })
		if got := l.Loss(); got != nil != want {
			t.Errorf("a loss of %d%%: %+v", losses, got)
		}
	}
}

// shift adds ten minutes of a promoted version, fully labelled, and returns the plant's totals.
func (l *line) shift(lots ...lot) health.Tally {
	l.next.Wave = 0
	for _, each := range lots {
		l.UpdateMany(&Observation{}, new(l.placed(each.like)), each.n)
	}
	l.next.At = l.next.At.Add(windowLength)
	return VersionTally("p01", "v2", l.Watch)
}

func TestFalseRejectsExcuseNoBlindVersion(t *testing.T) {
	confirmed := with(lostDefect, func(o *Observation) { o.SecondLook = Defective })
	for name, c := range map[string]struct {
		after  []lot
		within time.Duration
	}{
		"blind":                         {[]lot{{36, lostDefect}, {240, droppedReject}}, time.Hour},
		"nearly blind":                  {[]lot{{34, lostDefect}, {2, caughtDefect}, {228, droppedReject}, {12, jointReject}}, time.Hour},
		"blind, with few defects":       {[]lot{{12, lostDefect}, {1000, droppedReject}}, 8 * time.Hour},
		"half blind, with second looks": {[]lot{{6, confirmed}, {6, caughtDefect}, {120, droppedReject}, {120, jointReject}}, 2 * time.Hour},
	} {
		l := newLine(&Watch{}, "p01/l01")
		for range 6 {
			l.shift(lot{12, caughtDefect}, lot{240, jointReject}, lot{24000, cleanPass})
		}
		for range c.within / windowLength {
			l.shift(append(c.after, lot{24000, cleanPass})...)
		}
		if l.Loss() == nil {
			t.Errorf("%s: no alarm within %s", name, c.within)
		}
	}
}

func TestALossThatWrongLabelsCouldExplainIsNamed(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	var tally health.Tally
	for range 20 {
		tally = l.shift(lot{5, lostDefect}, lot{15, caughtDefect}, lot{120, droppedReject}, lot{120, jointReject})
	}
	if l.Loss() != nil || !slices.Equal(tally.Unclear, []fleet.LineID{"p01/l01"}) {
		t.Errorf("the alarm is %+v, and the unclear lines are %v", l.Loss(), tally.Unclear)
	}
}

func TestOnlyLabelsThatCountMakeALineWatched(t *testing.T) {
	unmarked := with(lostDefect, func(o *Observation) { o.Label = Unlabelled })
	found := with(cleanPass, func(o *Observation) { o.Label = Defective })
	for name, c := range map[string]struct {
		other   lot
		watched bool
	}{"all rejects": {lot{20, droppedReject}, true}, "no reinspect part": {lot{20, unmarked}, false}, "only finds among passes": {lot{20, found}, false}} {
		tally := newLine(&Watch{}, "p01/l01").shift(lot{50, caughtDefect}, lot{24000, cleanPass}, c.other)
		if len(tally.Labelled) > 0 != c.watched {
			t.Errorf("%s: the labelled lines are %v", name, tally.Labelled)
		}
	}
}

func TestLabelsCountAfterSixDays(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	lots, first := []lot{{100, caughtDefect}, {80, lostDefect}}, l.next
	l.judgeLots(lots...)
	for range 6 * dayOfWindows {
		l.shift(lot{24000, cleanPass})
	}
	l.next = first
	if l.labelLots(1, Defective, lots...); l.Loss() == nil {
		t.Error("no alarm")
	}
}

// lateLabelsCount reports whether labels prove a loss when they come so many days after their parts.
func lateLabelsCount(retentionDays time.Duration, days int) bool {
	l := newLine(&Watch{}, "p01/l01")
	l.Retain(retentionDays*24*time.Hour, l.next.At)
	lots, first := []lot{{100, caughtDefect}, {80, lostDefect}}, l.next
	l.judgeLots(lots...)
	for range days * dayOfWindows {
		l.next.At = l.next.At.Add(windowLength)
		l.quiet(1)
	}
	l.next = first
	l.labelLots(1, Defective, lots...)
	return l.Loss() != nil
}

func TestLabelsCountAfterEightDays(t *testing.T) {
	if !lateLabelsCount(30, 8) || !lateLabelsCount(90, 29) {
		t.Error("80 lost defects of 180 raise no alarm")
	}
}

func TestAWatchLetsGoOfWindowsThatTheRetentionNoLongerCovers(t *testing.T) {
	const month = 30 * 24 * time.Hour
	l := newLine(&Watch{}, "p01/l01")
	l.Retain(month, l.next.At)
	for range 8 * dayOfWindows {
		l.next.At = l.next.At.Add(windowLength)
		l.add(health.Batch, 400, caughtDefect)
	}
	want := plantTally(t, l.Watch).Sums
	if l.Retain(month, l.next.At.Add(month/2)); len(l.Windows) < 8*dayOfWindows {
		t.Fatalf("half a month after the last part, %d windows are left", len(l.Windows))
	}
	l.Retain(month, l.next.At.Add(month))
	if saved, err := l.MarshalBinary(); err != nil || l.UnmarshalBinary(saved) != nil {
		t.Fatalf("cannot restore the watch: %v", err)
	}
	if l.refresh(); len(l.Windows) != keptWindows || l.Waves[1].Plant.sums.Rounded() != want {
		t.Errorf("%d windows are left, with the sums %+v", len(l.Windows), l.Waves[1].Plant.sums)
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
		if alarms := l.Check(plan.Criteria{MinRecall: new(0.9)}, 1); len(alarms) != want || want > 0 && alarms[0].Kind != plan.Tripwire {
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
		l.next.At = l.next.At.Add(windowLength)
	}
	if alarms := l.Check(plan.Criteria{MinRecall: new(0.95)}, 1); len(alarms) > 0 {
		t.Errorf("got %+v", alarms[0])
	}
}

func TestDefectsThatComeFirstDecideNothingOnASplitLine(t *testing.T) {
	halves := func(caught, falseRejects int64) *line {
		lots := []lot{
			{1000, Observation{Incumbent: Reject, Label: Defective}}, {3000, Observation{Incumbent: Reject, Label: Good}}, {1e6, Observation{Incumbent: Pass}},
			{caught, Observation{Candidate: Reject, Label: Defective}}, {falseRejects, Observation{Candidate: Reject, Label: Good}}, {1e6, Observation{Candidate: Pass}},
		}
		l := newLine(&Watch{}, "p01/l01")
		l.judgeLots(lots...)
		l.labelLots(1, Defective, lots...)
		return l
	}
	if alarms := halves(1000, 300).Check(plan.DefaultCriteria(), 1); len(alarms) > 0 {
		t.Errorf("an equal model with few false rejects: %+v", alarms[0])
	}
	if sums := plantTally(t, halves(200, 4000).Watch).Sums; below(sums.Split, splitPass, 0).reaches(suspicion) {
		t.Errorf("a model that catches a fifth passes on %+v", sums.Split)
	}
}

// The cap on reinspect leaves a blind version few labels that count, and HQ's limit is the lowest.
func TestHQProvesAPlantBlindOnFewDefects(t *testing.T) {
	var hq FleetWatch
	hq.Look(RecallByClass(), 0)
	tally := newLine(&Watch{}, "p01/l01").shift(lot{17, lostDefect}, lot{173, droppedReject}, lot{20000, cleanPass})
	if d := hq.Look(RecallByClass(&tally), time.Minute); d.Outcome != RollBack {
		t.Errorf("got %+v", tally.Sums.Recall)
	}
}

func TestAVersionWhoseRejectsHaveNoLabelYetIsNotBlind(t *testing.T) {
	unlabelled := with(jointReject, func(o *Observation) { o.Label = Unlabelled })
	l := newLine(&Watch{}, "p01/l01")
	if l.shift(lot{56, lostDefect}, lot{2744, droppedReject}, lot{3000, unlabelled}, lot{1e5, cleanPass}); l.Loss() != nil {
		t.Error(l.Loss().Reason)
	}
}
