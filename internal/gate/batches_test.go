package gate

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// Whenever it is asked, a watch has let out only whole batches of each key, and a plant's tally of a wave is its lines'.
func TestTalliesMoveInBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w Watch
		var open []Observation
		last := map[health.Key]health.Tally{}
		for at, n := range rapid.SliceOfN(rapid.IntRange(0, 9999), 100, 400).Draw(t, "events") {
			part := Observation{
				Line: []fleet.LineID{"p01/a", "p01/b"}[n/7%2], Trial: inRollout, Epoch: 7, Wave: 1 + at/100, At: time.Unix(int64(at)*5, 0),
				Candidate: OpinionOf(n%3 == 0), Baseline: OpinionOf(n%5 == 0),
			}
			if part.Wave > 2 {
				part.Trial, part.Wave = promoted, 0
			}
			if i := n / 2 % max(1, len(open)); n%2 == 0 && len(open) > 0 {
				w.Update(open[i], with(open[i], func(o *Observation) { o.Label, o.Class = LabelOf(n%3 == 0), "crack" }))
				open = slices.Delete(open, i, i+1)
			} else {
				w.Update(Observation{}, part)
				open = append(open, part)
			}
			checkBatches(t, w.tallies(), last)
		}
	})
}

// checkBatches compares tallies with the last of their keys, and then notes them there.
func checkBatches(t *rapid.T, tallies []health.Tally, last map[health.Key]health.Tally) {
	var ofLines, ofPlant health.Counts
	for _, tally := range tallies {
		if tally.Counts.Parts()%health.Batch != 0 || tally.Labels%health.Batch != 0 || tally.Counts.Total().Labelled != tally.Labels {
			t.Fatalf("this has left: %+v", tally)
		}
		var none health.Counts
		if before := last[tally.Key]; tally.Labels == before.Labels && (withLabels(none, &tally.Counts) != withLabels(none, &before.Counts) || !slices.Equal(tally.Classes, before.Classes)) {
			t.Fatalf("the labels of %v moved without a batch", tally.Key)
		}
		if last[tally.Key] = tally; tally.Scope != "p01" {
			ofLines.Add(&tally.Counts)
		} else if tally.Wave > 0 {
			ofPlant.Add(&tally.Counts)
		}
	}
	if ofLines != ofPlant {
		t.Fatalf("the lines have %+v, and the plant %+v", ofLines, ofPlant)
	}
}

func TestPartsWithoutAVerdictFillNoBatchOfVerdictsOrLabels(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	failed := with(caughtDefect, func(o *Observation) { o.Candidate, o.Baseline, o.Failed = NoOpinion, NoOpinion, true })
	add := func(n int, o Observation) {
		for range n {
			l.Update(Observation{}, l.placed(o))
		}
	}
	expect := func(judged, errors int64) {
		t.Helper()
		got := plantTally(t, l.Watch).Counts
		if got.Both.Judged != judged || got.Both.Defective != judged || got.Errors != errors {
			t.Fatalf("HQ is told of %+v and %d errors", got.Both, got.Errors)
		}
	}
	add(health.Batch-1, failed)
	add(1, caughtDefect)
	expect(0, 0)
	refused := l.placed(failed)
	l.Update(Observation{}, refused)
	expect(0, health.Batch)
	l.Update(refused, with(refused, func(o *Observation) { o.Candidate, o.Baseline, o.Failed = Reject, Reject, false }))
	expect(0, health.Batch)
	add(health.Batch-2, caughtDefect)
	expect(health.Batch, health.Batch-1)
}

// Ten labels that all say the same tell what each said. They do not tell which parts they are on.
func TestABatchTellsNothingButCounts(t *testing.T) {
	told := func(apart int64) health.Tally {
		l := newLine(&Watch{}, "p01/l01")
		l.add(health.Batch, apart, with(caughtDefect, func(o *Observation) { o.Class = "crack" }))
		l.quiet(5000 - health.Batch*apart)
		return plantTally(t, l.Watch)
	}
	if a, b := told(450), told(490); a.Counts.Both.Defective != health.Batch || !a.Equal(&b) {
		t.Errorf("labels on other parts give %+v and %+v", a, b)
	}
}

func TestTheRestOfEachStretchLeavesOnceTheyAreJoined(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	for range 6 {
		l.shift(lot{5, caughtDefect})
	}
	if tally := plantTally(t, l.Watch); tally.Labels > 0 {
		t.Errorf("five labels of ten minutes have left: %+v", tally)
	}
	if l.Age(l.next.At.Add(5 * time.Hour)); plantTally(t, l.Watch).Labels != 30 {
		t.Errorf("the hour has left as %+v", plantTally(t, l.Watch))
	}
}

func TestAPlantActsOnLabelsThatHaveNotLeftIt(t *testing.T) {
	var w Watch
	for _, id := range []fleet.LineID{"p01/a", "p01/b", "p01/c", "p01/d", "p01/e"} {
		newLine(&w, id).add(health.Batch-1, 400, lostDefect)
	}
	if tally := plantTally(t, &w); tally.Labels != 0 || w.loss() == nil {
		t.Errorf("%d labels have left, and the alarm is %+v", tally.Labels, w.loss())
	}
}

func TestAHeldLabelFollowsItsPartThroughARestartAndAFurtherView(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.add(health.Batch, 400, caughtDefect)
	l.add(1, 400, lostDefect)
	if saved, err := l.MarshalBinary(); err != nil || l.UnmarshalBinary(saved) != nil {
		t.Fatalf("cannot restore the watch: %v", err)
	}
	missed := l.all[health.Batch]
	l.Update(missed, with(missed, func(o *Observation) { o.Candidate = Reject }))
	got := plantTally(t, l.Watch).Counts
	if got.Both.Defective != health.Batch || got.OnlyIncumbent.Labelled != 0 {
		t.Errorf("got %+v", got)
	}
}

// Such are a challenge's parts, which are named once they have been judged.
func TestPartsThatAreTakenOutAgainLeaveWhatHQHas(t *testing.T) {
	for _, label := range []Label{Unlabelled, Defective} {
		var w Watch
		part := func(minute int64, label Label) Observation {
			return Observation{Line: "p01/a", Trial: inRollout, Epoch: 7, Wave: 1, At: time.Unix(60*minute, 0), Candidate: Reject, Baseline: Reject, Label: label}
		}
		const named = health.Batch
		w.UpdateMany(&Observation{}, new(part(0, label)), named)
		w.UpdateMany(&Observation{}, new(part(1, Defective)), 3*health.Batch)
		before := plantTally(t, &w)
		w.UpdateMany(new(part(0, label)), &Observation{}, named)
		after := plantTally(t, &w)
		if got := after.Counts.Both; got.Judged != 3*health.Batch || got.Labelled != got.Judged {
			t.Errorf("with the label %v, HQ is told of %+v", label, got)
		}
		if before.Fuller(&after) || !after.Fuller(&before) {
			t.Errorf("with the label %v, HQ would keep %+v", label, before.Counts.Both)
		}
	}
}
