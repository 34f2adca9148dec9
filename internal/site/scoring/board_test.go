package scoring

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// line plays the nodes of one line against a board.
type line struct {
	*Board
	t     *testing.T
	trial Trial
	now   time.Duration
	// answer is what a version makes of the reference with that number.
	answer func(v plan.Version, i int) reference.Answer
	// asked counts the references that each version was given.
	asked map[plan.Version]int
}

func item(v plan.Version) plan.Item {
	return plan.Item{Version: v, Model: plan.Model{Digest: reference.DigestOf([]byte(v))}}
}

func defects(from, to int) (all []reference.Reference) {
	for i := from; i < to; i++ {
		all = append(all, reference.Reference{Key: reference.Key(fmt.Sprint(i)), ID: fmt.Sprint("id", i), Size: int64(i), Defective: true, Origin: reference.Imported})
	}
	return all
}

// newLine has 1,500 defects, of which each version misses another 2%.
func newLine(t *testing.T) *line {
	l := &line{Board: New(), t: t, asked: map[plan.Version]int{}}
	l.trial = Trial{
		Line: "p01/l01", Set: reference.Set{References: defects(0, 1500)}, Baseline: item("v1"), Candidate: item("v2"),
		Offered: plan.Candidate{Release: plan.Release{Version: "v2", Since: 7}, Wave: 1}, Criteria: plan.DefaultCriteria(), Loaded: loaded("v1"),
	}
	l.answer = missesEvery(50)
	return l
}

func loaded(versions ...plan.Version) map[plan.Version]bool {
	set := map[plan.Version]bool{}
	for _, v := range versions {
		set[v] = true
	}
	return set
}

func missesEvery(n int) func(plan.Version, int) reference.Answer {
	return func(v plan.Version, i int) reference.Answer {
		if v == "v1" && i%50 == 7 || v != "v1" && i%n == 1 {
			return reference.Passes
		}
		return reference.Rejects
	}
}

func (l *line) offer(node fleet.NodeID, o reference.Offer) reference.Task {
	node = "p01/l01/" + node
	l.Hear(l.now, l.trial.Offered.Since, node, o)
	return l.Assign(l.now, &l.trial, node, o)
}

// do returns the offer that ends a task. A crash ends it early.
func (l *line) do(task reference.Task, o reference.Offer) reference.Offer {
	o.Scored, o.Answers = item(task.Version).Model.Digest, map[reference.Key]reference.Answer{}
	for _, r := range task.References {
		l.asked[task.Version]++
		if o.Answers[r.Key] = l.answer(task.Version, int(r.Size)); o.Answers[r.Key] == reference.Crashes {
			break
		}
	}
	return o
}

// work lets one node score until it gets no task or a loss is proven.
func (l *line) work(node fleet.NodeID, o reference.Offer) {
	for task := l.offer(node, o); task.Version != "" && l.weigh().Report.Outcome != health.ReferencesLoss; {
		task = l.offer(node, l.do(task, o))
	}
}

func (l *line) weigh() Standing { return l.Weigh(l.now, &l.trial) }

func (l *line) want(outcome health.ReferenceOutcome, hold plan.Version) Standing {
	l.t.Helper()
	s := l.weigh()
	if s.Report.Outcome != outcome || s.Due.Blocked != hold {
		l.t.Fatalf("got %+v and %+v, want %s and a hold on %q", s.Report, s.Due, outcome, hold)
	}
	return s
}

var (
	inShadow  = reference.Offer{Serving: "v1", Others: []plan.Version{"v2"}}
	unswapped = reference.Offer{Serving: "v1"}
)

func TestALinePassesOnlyOnItsWholeSet(t *testing.T) {
	l := newLine(t)
	l.want(health.ReferencesScoring, "v2")
	l.work("n1", unswapped)
	if s := l.want(health.ReferencesScoring, "v2"); !slices.Equal(s.Due.Unscored, []plan.Version{"v2"}) {
		t.Errorf("unscored: %v", s.Due.Unscored)
	}
	l.work("n2", inShadow)
	if s := l.want(health.ReferencesPassed, ""); len(s.Missed) != 30 || s.Report.Counts.Scored() != 1500 {
		t.Errorf("%d missed, counts %+v", len(s.Missed), s.Report.Counts)
	}

	l.trial.Set.References = defects(0, 1501)
	l.want(health.ReferencesScoring, "v2")
	l.work("n2", inShadow)
	l.want(health.ReferencesPassed, "")
	if l.asked["v1"] != 1501 || l.asked["v2"] != 1501 {
		t.Errorf("each version should score each image once: %v", l.asked)
	}

	// The promoted candidate's answers serve for the next rollout.
	l.trial.Baseline, l.trial.Candidate, l.trial.Offered.Since = item("v2"), item("v3"), 9
	if s := l.want(health.ReferencesScoring, "v3"); !slices.Equal(s.Due.Unscored, []plan.Version{"v3"}) {
		t.Errorf("unscored: %v", s.Due.Unscored)
	}
}

func TestAVersionDoesNotScoreWhatItJudgedAsALivePart(t *testing.T) {
	l := newLine(t)
	for i := range l.trial.Set.References {
		r := &l.trial.Set.References[i]
		if r.Origin, r.CaughtBy = reference.Collected, "v1"; i < 30 {
			r.CaughtBy, r.MissedBy = "v0", "v1"
		}
	}
	l.trial.Earlier = []plan.Version{"v0"}
	l.weigh()
	l.work("n1", inShadow)
	counts := l.weigh().Report.Counts
	if l.asked["v1"] != 0 || counts.Left != 0 || counts.Earlier.Defective.OnlyCandidate != 29 || counts.Baseline.Defective.OnlyBaseline != 29 {
		t.Errorf("after %v: %+v", l.asked, counts)
	}
}

func TestALossIsProvenOnPartOfTheSet(t *testing.T) {
	l := newLine(t)
	l.answer = missesEvery(10)
	alone := inShadow
	alone.Alone = true
	l.work("n1", alone)
	if s := l.want(health.ReferencesLoss, "v2"); len(s.Due.Unscored) > 0 || l.asked["v2"] > 1000 {
		t.Errorf("%+v after %v", s, l.asked)
	}
	l.trial.Offered.Cleared = true // as when labels had answered a doubt, before these images came
	l.want(health.ReferencesLoss, "v2")
	l.trial.Offered.LossAccepted = true
	l.want(health.ReferencesLoss, "")
}

func TestOneNodeAtATimeScoresAVersion(t *testing.T) {
	l := newLine(t)
	first, second, third := l.offer("n1", inShadow), l.offer("n2", inShadow), l.offer("n3", inShadow)
	if first.Version != "v2" || second.Version != "v1" || third.Version != "" || !third.Wait {
		t.Fatalf("tasks for %q, %q and %+v", first.Version, second.Version, third)
	}
	// A node that had no time gives way.
	if task := l.offer("n2", l.do(reference.Task{Version: "v1"}, inShadow)); task.Version != "" {
		t.Errorf("it got %s again", task.Version)
	}
	if task := l.offer("n3", inShadow); task.Version != "v1" {
		t.Errorf("its mate got %q", task.Version)
	}
}

func TestTheBaselineFollowsALoadedCandidate(t *testing.T) {
	l := newLine(t)
	l.trial.Loaded = loaded("v1", "v2")
	first := l.offer("n1", inShadow)
	if task := l.offer("n2", unswapped); task.Version != "" {
		t.Fatal("two nodes have images in hand that no model has survived")
	}
	l.offer("n1", l.do(first, inShadow))
	if task := l.offer("n2", unswapped); !slices.Equal(task.References, first.References) {
		t.Errorf("the baseline got %d images", len(task.References))
	}
}

func TestANodeAloneRisksItsServingVersionOnlyOnImagesThatTheOtherSurvived(t *testing.T) {
	l := newLine(t)
	if task := l.offer("n1", reference.Offer{Serving: "v1", Alone: true}); task.Version != "" {
		t.Fatalf("it was given %d images that no model has seen", len(task.References))
	}
	l.answer = func(v plan.Version, i int) reference.Answer {
		if i != 100 {
			return reference.Rejects
		} else if v == "v1" {
			t.Error("the serving version got the poisonous image")
		}
		return reference.Crashes
	}
	l.work("n1", reference.Offer{Serving: "v1", Others: []plan.Version{"v2"}, Alone: true})
	if s := l.want(health.ReferencesPassed, ""); s.Report.Counts.Failed != 1 || !slices.Equal(s.Crashing, []string{"id100"}) {
		t.Errorf("%+v", s)
	}
}

func TestPoisonousImagesTakeOneNodeAndThenStopTheScoring(t *testing.T) {
	l := newLine(t)
	l.answer = func(plan.Version, int) reference.Answer { return reference.Crashes }
	for range maxCrashes {
		task := l.offer("n1", unswapped)
		l.offer("n1", l.do(task, reference.Offer{}))
		l.now += leaseLife
		if task := l.offer("n2", unswapped); task.Version != "" {
			t.Fatal("a mate took over while the first node was loading its model again")
		}
	}
	if s := l.want(health.ReferencesScoring, "v2"); s.Report.Waits != health.ReferencesCrash || l.offer("n1", inShadow).Version != "" || len(s.Due.Unscored) > 0 {
		t.Fatalf("the line goes on: %+v", s)
	}

	l.trial.Set.References, l.answer = defects(maxCrashes, 1500), missesEvery(50)
	l.work("n1", inShadow)
	l.want(health.ReferencesPassed, "")
}

func TestAnImageThatKillsNodesIsFoundAndARestartCostsNoImage(t *testing.T) {
	l := newLine(t)
	const killer = 5
	o, deaths := unswapped, 0
	for task := l.offer("n1", o); task.Version != ""; {
		if slices.ContainsFunc(task.References, func(r reference.Reference) bool { return r.Size == killer }) {
			deaths++
			o.Boot++
			task = l.offer("n1", o)
		} else {
			task = l.offer("n1", l.do(task, o))
		}
	}
	l.work("n2", inShadow)
	if s := l.want(health.ReferencesPassed, ""); deaths != 2 || s.Report.Counts.Unreadable != 1 || s.Report.Counts.Scored() != 1499 {
		t.Errorf("%d deaths, counts %+v", deaths, s.Report.Counts)
	}
}

func TestAMateTakesOverFromASilentNodeAndAnAgentFromTheOther(t *testing.T) {
	l := newLine(t)
	l.work("n1", unswapped)
	l.offer("n1", l.do(l.offer("n1", inShadow), inShadow))
	l.now += stallAfter
	l.work("n2", inShadow)
	l.want(health.ReferencesPassed, "")

	sheets, _ := l.Since(0)
	other := newLine(t)
	for _, sheet := range slices.Concat(sheets, sheets) {
		other.Merge(sheet)
	}
	if got, want := other.weigh().Report, l.weigh().Report; got != want {
		t.Errorf("the other agent has %+v, want %+v", got, want)
	}
}

func TestALineSaysWhyItsScoringStandsStill(t *testing.T) {
	l := newLine(t)
	l.trial.Loaded = loaded("v1", "v2")
	l.weigh()
	l.now += stallAfter
	if got := l.weigh().Report.Waits; got != health.ReferencesNoTime {
		t.Errorf("got %q", got)
	}
	l.trial.Loaded = loaded("v1")
	if got := l.weigh().Report.Waits; got != health.ReferencesNoModel {
		t.Errorf("got %q", got)
	}
	l.trial.Loaded = loaded("v1", "v2")
	if got := l.weigh().Report.Waits; got != "" {
		t.Errorf("right after a long download: %q", got)
	}
}

func TestCountsLeaveThePlantInBatches(t *testing.T) {
	l := newLine(t)
	l.work("n1", unswapped)
	var before int64
	for _, r := range l.trial.Set.References[:100] {
		l.Merge(Sheet{SheetID: l.trial.sheet(item("v2")), Answers: map[reference.Key]reference.Answer{r.Key: reference.Rejects}})
		counts := l.Outgoing(l.weigh().Report).Counts
		if step := counts.Scored() - before; step != 0 && step < health.Batch || counts.Scored()+counts.Left != 1500 {
			t.Fatalf("from %d to %+v", before, counts)
		}
		before = counts.Scored()
	}
	if before != 100 {
		t.Errorf("%d have left", before)
	}
}

func TestNoSingleImageMovesWhatLeavesThePlant(t *testing.T) {
	l := newLine(t)
	l.trial.Candidate, l.trial.Offered, l.trial.Set.References = plan.Item{}, plan.Candidate{}, nil
	for i, r := range defects(0, 45) {
		r.Defective = i%3 > 0
		l.trial.Set.References = append(l.trial.Set.References, r)
		want := []health.References{{}, {Size: 10}, {Size: 20, Defects: 10}, {Size: 30, Defects: 20}, {Size: 40, Defects: 20}}[(i+1)/10]
		if got := l.Outgoing(l.weigh().Report); got.Size != want.Size || got.Defects != want.Defects {
			t.Fatalf("with %d references: %+v", i+1, got)
		}
	}

	set := l.trial.Set
	l.trial = newLine(t).trial
	l.trial.Set = set
	l.work("n1", unswapped)
	var steps []int64
	for _, r := range set.References {
		l.Merge(Sheet{SheetID: l.trial.sheet(item("v2")), Answers: map[reference.Key]reference.Answer{r.Key: reference.Rejects}})
		counts := l.Outgoing(l.weigh().Report).Counts
		steps = append(steps, counts.Scored())
	}
	if steps = slices.Compact(steps); !slices.Equal(steps, []int64{0, 10, 20, 30, 45}) {
		t.Errorf("the counts went %v", steps)
	}
	whole := l.Outgoing(l.weigh().Report)
	set.References[0].Defective = true
	if got := l.Outgoing(l.weigh().Report); got != whole {
		t.Errorf("one corrected label made %+v of %+v", got, whole)
	}
}

func TestImagesThatAreLeftOrUnreadableLeaveThePlantInBatches(t *testing.T) {
	for _, size := range []int{5, 45, 333} {
		l := newLine(t)
		l.trial.Set.References = defects(0, size)
		for _, r := range l.trial.Set.References {
			answer := reference.Rejects
			if r.Size%4 == 1 {
				answer = reference.Fails
			}
			for _, side := range l.trial.sides() {
				l.Hear(l.now, l.trial.Offered.Since, "p01/l01/n1", reference.Offer{Scored: side.Model.Digest, Answers: map[reference.Key]reference.Answer{r.Key: answer}})
			}
			exact := l.weigh().Report
			sent := l.Outgoing(exact).Counts
			if sent.Left%health.Batch != 0 || sent.Unreadable%health.Batch != 0 || (sent.Left > 0) != (exact.Counts.Left > 0) {
				t.Fatalf("%+v left the plant as %+v", exact.Counts, sent)
			}
			if exact.Outcome == health.ReferencesDoubt && !gate.TooManyUnreadable(&sent) {
				t.Errorf("HQ cannot tell the cause of the doubt from %+v", sent)
			}
		}
		l.want(health.ReferencesDoubt, "v2")
	}
}

func TestAFailureIsTriedAgainAfterARestartAndInEachRollout(t *testing.T) {
	l := newLine(t)
	sound := l.answer
	l.answer = func(plan.Version, int) reference.Answer { return reference.Fails }
	l.work("n1", unswapped)
	if s := l.want(health.ReferencesDoubt, "v2"); len(s.Due.Unscored) > 0 {
		t.Fatalf("the node that failed is asked again: %v", s.Due.Unscored)
	}

	// One image is beyond every model.
	l.answer = func(v plan.Version, i int) reference.Answer {
		if i == 3 {
			return reference.Fails
		}
		return sound(v, i)
	}
	restarted := l.restart(1)
	l.work("n1", restarted)
	if s := l.want(health.ReferencesPassed, ""); s.Report.Counts.Unreadable != 1 || len(s.Due.Unscored) > 0 {
		t.Fatalf("after a restart: %+v", s)
	}
	other := newLine(t)
	other.trial = l.trial
	sheets, _ := l.Since(0)
	for _, sheet := range sheets {
		other.Merge(sheet)
	}
	if due := other.weigh().Due; len(due.Unscored) > 0 {
		t.Errorf("the other agent asks for %v", due.Unscored)
	}

	l.answer, l.trial.Offered.Since = sound, 9
	l.work("n1", restarted)
	if s := l.want(health.ReferencesPassed, ""); s.Report.Counts.Unreadable != 0 {
		t.Errorf("in the next rollout: %+v", s)
	}
}

func TestOneNodeOfALineAtATimeScoresWithItsServingVersion(t *testing.T) {
	l := newLine(t)
	first := l.offer("n1", reference.Offer{Serving: "v2"})
	if task := l.offer("n2", unswapped); first.Version != "v2" || task.Version != "" || !task.Wait {
		t.Fatalf("tasks for %q and %q", first.Version, task.Version)
	}
	l.Hear(l.now, 7, "p01/l01/n1", l.do(first, reference.Offer{}))
	if task := l.offer("n2", unswapped); task.Version != "v1" {
		t.Errorf("once its mate has ended, it gets %q", task.Version)
	}
}

// crashThrice has a fault of the node kill the version on whatever it is given, until the line gives up.
func (l *line) crashThrice(o reference.Offer) {
	l.t.Helper()
	before := l.answer
	l.answer = func(plan.Version, int) reference.Answer { return reference.Crashes }
	l.work("n1", o)
	l.answer = before
	if s := l.want(health.ReferencesScoring, "v2"); s.Report.Waits != health.ReferencesCrash || len(s.Crashing) != maxCrashes {
		l.t.Fatalf("the line goes on: %+v", s)
	}
}

// restart gives the line's nodes a new boot, in which they have both versions, and returns the offer of one.
func (l *line) restart(boot uint64) reference.Offer {
	l.trial.Boots, l.trial.Loaded = []uint64{boot}, loaded("v1", "v2")
	o := inShadow
	o.Boot = boot
	return o
}

func TestCrashesInAPassingFaultDoNotEndALinesScoringForGood(t *testing.T) {
	for name, faulty := range map[string]reference.Offer{"baseline": unswapped, "candidate": {Others: []plan.Version{"v2"}}} {
		for _, then := range []string{"restart", "new rollout"} {
			t.Run(name+", "+then, func(t *testing.T) {
				l := newLine(t)
				l.trial.Boots = []uint64{0}
				l.crashThrice(faulty)
				o := l.restart(0)
				if then == "restart" {
					o = l.restart(1)
				} else {
					l.trial.Offered.Since = 9
				}
				l.work("n1", o)
				if s := l.want(health.ReferencesPassed, ""); s.Report.Counts.Scored() != 1500 || s.Report.Counts.Failed != 0 || len(s.Crashing) > 0 {
					t.Errorf("%+v", s)
				}
			})
		}
	}
}

func TestAnImageThatCrashesAModelAgainStandsForTheRollout(t *testing.T) {
	l := newLine(t)
	l.trial.Boots = []uint64{0}
	l.crashThrice(unswapped)
	l.trial.Boots, l.trial.Loaded = []uint64{1}, loaded("v1")
	l.crashThrice(reference.Offer{Serving: "v1", Boot: 1})
	l.work("n1", l.restart(2))
	if l.asked["v1"] != 2*maxCrashes || l.asked["v2"] != 0 {
		t.Errorf("after two restarts, the models were given %v", l.asked)
	}

	other := newLine(t)
	other.trial = l.trial
	sheets, _ := l.Since(0)
	for _, sheet := range sheets {
		other.Merge(sheet)
	}
	if s := other.weigh(); s.Report.Waits != health.ReferencesCrash {
		t.Errorf("the other agent goes on: %+v", s)
	}
}

// A reference could crash that model, or make the first part after a stop late.
func TestTheServingModelOfALineOfOneNodeGetsNoReference(t *testing.T) {
	for every, hold := range map[int]plan.Version{50: "", 4: "v2"} {
		l := newLine(t)
		l.trial.OnlyNode, l.answer = true, missesEvery(every)
		alone := inShadow
		alone.Alone = true
		l.work("n1", alone)
		if s := l.weigh(); l.asked["v1"] > 0 || s.Due.Blocked != hold || s.Report.Outcome == health.ReferencesScoring {
			t.Errorf("with a miss in %d, after %v: %+v", every, l.asked, s)
		}
	}
}

func TestALineWaitsForTheNextTryOfAnImageThatCrashedAModel(t *testing.T) {
	l := newLine(t)
	l.trial.Boots = []uint64{0}
	sound := l.answer
	l.answer = func(v plan.Version, i int) reference.Answer {
		if v == "v1" && i == 100 {
			return reference.Crashes
		}
		return sound(v, i)
	}
	l.work("n1", inShadow)
	l.want(health.ReferencesPassed, "")
	l.trial.Candidate, l.trial.Offered.Version, l.trial.Offered.Since = item("v3"), "v3", 9
	l.work("n2", reference.Offer{Others: []plan.Version{"v3"}})
	if s := l.want(health.ReferencesScoring, "v3"); !slices.Equal(s.Due.Unscored, []plan.Version{"v1"}) {
		t.Fatalf("unscored: %v", s.Due.Unscored)
	}
	l.answer = sound
	l.work("n1", unswapped)
	if s := l.want(health.ReferencesPassed, ""); s.Report.Counts.Scored() != 1500 {
		t.Errorf("%+v", s)
	}
}

// Whatever each version has made of an image, and wherever they are loaded, the line waits just as long as there is a task.
func TestALineWaitsForEveryTryThatIsDueAndForNoOther(t *testing.T) {
	answers := []reference.Answer{reference.Unscored, reference.Lost, reference.Crashes, reference.Fails, reference.Rejects}
	var pasts []entry
	for _, a := range answers {
		for _, f := range []Failure{{Try: 1, Epoch: 7, Boot: 1}, {Try: 1, Epoch: 7, Boot: 9}, {Try: 2, Epoch: 7, Boot: 9, Lost: 1}, {Try: 3, Epoch: 6, Boot: 1, Lost: 2}, {Try: 1, Epoch: 6, Boot: 1}} {
			pasts = append(pasts, entry{answer: a, failure: f})
		}
	}
	for _, old := range pasts {
		for _, next := range pasts {
			for _, onlyNode := range []bool{false, true} {
				l := newLine(t)
				l.trial.Set.References, l.trial.OnlyNode = defects(0, 1), onlyNode
				o := l.restart(1)
				o.Alone = onlyNode
				for v, e := range map[plan.Version]entry{"v1": old, "v2": next} {
					l.Merge(Sheet{l.trial.sheet(item(v)), map[reference.Key]reference.Answer{"0": e.answer}, map[reference.Key]Failure{"0": e.failure}})
				}
				waited := l.weigh().Report.Outcome == health.ReferencesScoring
				l.work("n1", o)
				if s := l.weigh(); waited != (len(l.asked) > 0) || s.Report.Outcome == health.ReferencesScoring {
					t.Fatalf("after %+v and %+v, alone %v: waited %v, scored %v, and ended with %+v", old, next, onlyNode, waited, l.asked, s.Report)
				}
			}
		}
	}
}

func TestALineOfOneSlotNodesGetsThroughItsTriesAgain(t *testing.T) {
	l := newLine(t)
	sound := l.answer
	l.trial.Boots = []uint64{1, 2}
	l.answer = func(v plan.Version, i int) reference.Answer {
		if v == "v2" || i == 3 {
			return reference.Fails
		}
		return sound(v, i)
	}
	due := func(when string, want ...plan.Version) {
		t.Helper()
		if got := l.weigh().Due.Unscored; !slices.Equal(got, want) {
			t.Errorf("%s, the line has %v to score, want %v", when, got, want)
		}
	}
	l.trial.Loaded = loaded("v1")
	l.work("n1", reference.Offer{Serving: "v1", Boot: 1})
	l.trial.Loaded = loaded("v1", "v2")
	due("once the node that failed on an image has left to score the candidate", "v2")
	swapped := reference.Offer{Others: []plan.Version{"v2"}, Boot: 1}
	l.work("n1", swapped)
	l.trial.Loaded = loaded("v1")
	due("once it has come back in doubt")

	l.trial.Offered.Since = 9
	due("in the next rollout", "v1", "v2")
	l.work("n1", reference.Offer{Serving: "v1", Boot: 1})
	l.answer = sound
	l.work("n1", swapped)
	l.trial.Boots, l.trial.Loaded = []uint64{3, 2}, loaded("v2")
	due("after a restart, when no node has the baseline any more")
	l.want(health.ReferencesPassed, "")
}

func TestAnImageThatFailedAndThenCrashesAModelIsNotGivenToItForEver(t *testing.T) {
	l := newLine(t)
	l.trial.Set.References = defects(0, 1)
	l.answer = func(plan.Version, int) reference.Answer { return reference.Fails }
	l.work("n1", unswapped)
	l.answer, l.trial.Offered.Since = func(plan.Version, int) reference.Answer { return reference.Crashes }, 9
	if task := l.offer("n1", l.do(l.offer("n1", unswapped), unswapped)); task.Version != "" || l.asked["v1"] != 2 {
		t.Errorf("after %v, it was given %+v", l.asked, task)
	}
}

func TestAnImageThatFailedAndThenKillsItsNodeIsNotTriedAfterEachRestart(t *testing.T) {
	l := newLine(t)
	l.trial.Set.References = defects(0, 3)
	fatal := l.trial.Set.References[1].Key
	sound := l.answer
	l.answer = func(plan.Version, int) reference.Answer { return reference.Fails }
	l.work("n1", unswapped)
	l.answer = sound
	var boot uint64
	// deaths restarts the node until it gets through its tasks.
	deaths := func() (n int) {
		for ; n < 10; n++ {
			boot++
			o := unswapped
			o.Boot = l.restart(boot).Boot
			task := l.offer("n1", o)
			for task.Version != "" && !slices.ContainsFunc(task.References, func(r reference.Reference) bool { return r.Key == fatal }) {
				task = l.offer("n1", l.do(task, o))
			}
			if task.Version == "" {
				break
			}
		}
		return n
	}
	if n := deaths(); n != 2 || l.asked["v1"] != 3+2 {
		t.Errorf("the node died %d times, and scored %v", n, l.asked)
	}
	if n := deaths(); n != 0 {
		t.Errorf("after another restart, it died %d times", n)
	}
}
