package gate

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Whenever it is asked, a watch gives what one would give that had been sent only each line's whole batches of labels.
func TestTalliesMoveInBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w, whole Watch
		var open []Observation
		parts, labels := map[health.Key]int64{}, map[health.Key]int64{}
		held, last := map[health.Key][][2]Observation{}, map[health.Key]health.Tally{}
		for at, n := range rapid.SliceOfN(rapid.IntRange(0, 9999), 100, 400).Draw(t, "events") {
			part := Observation{
				Line: []fleet.LineID{"p01/a", "p01/b"}[n/7%2], Wave: 1 + at/150, At: time.Unix(int64(at)*60, 0),
				Candidate: OpinionOf(n%3 == 0), Incumbent: OpinionOf(n%5 == 0),
			}
			key := func(scope fleet.Scope) health.Key { return health.Key{Scope: scope, Rollout: 7, Wave: part.Wave} }
			if i := n / 2 % max(1, len(open)); n%2 == 0 && len(open) > 0 {
				part = with(open[i], func(o *Observation) { o.Label, o.Class = LabelOf(n%3 == 0), "crack" })
				w.Update(open[i], part)
				line := key(fleet.Scope(part.Line))
				if held[line] = append(held[line], [2]Observation{open[i], part}); len(held[line]) == health.Batch {
					for _, label := range held[line] {
						whole.Update(label[0], label[1])
					}
					held[line], labels[line], labels[key("p01")] = nil, labels[line]+health.Batch, labels[key("p01")]+health.Batch
				}
				open = slices.Delete(open, i, i+1)
			} else {
				w.Update(Observation{}, part)
				whole.Update(Observation{}, part)
				open = append(open, part)
				parts[key("p01")]++
				parts[key(fleet.Scope(part.Line))]++
			}
			want := whole.Tallies(7, plan.DefaultCriteria())
			for i, tally := range slices.DeleteFunc(w.Tallies(7, plan.DefaultCriteria()), func(t health.Tally) bool { return t.Wave == 0 }) {
				if tally.Counts.Parts() != parts[tally.Key]/10*10 || tally.Counts.Total().Labelled != labels[tally.Key] || tally.Counts != want[i].Counts {
					t.Fatalf("%d parts and %d labels leave as %+v", parts[tally.Key], labels[tally.Key], tally)
				}
				wantSums(t, &tally.Sums, &want[i].Sums)
				if before := last[tally.Key]; tally.Labels == before.Labels && (tally.Sums != before.Sums || !slices.Equal(tally.Classes, before.Classes)) {
					t.Fatalf("the sums of %v moved without a batch of labels", tally.Key)
				}
				last[tally.Key] = tally
			}
		}
	})
}

// wantSums allows for rounding.
func wantSums(t *rapid.T, got, want *health.Sums) {
	for i, b := range got.Balances() {
		if other := want.Balances()[i]; math.Abs(b.Against-other.Against)+math.Abs(b.For-other.For)+math.Abs(b.Base-other.Base) > 0.05 {
			t.Fatalf("got the sums %+v, want %+v", b, other)
		}
	}
}

func TestAPlantActsOnLabelsThatHaveNotLeftIt(t *testing.T) {
	var w Watch
	for _, id := range []fleet.LineID{"p01/a", "p01/b", "p01/c", "p01/d", "p01/e"} {
		newLine(&w, id).add(health.Batch-1, 400, lostDefect)
	}
	if tally := plantTally(t, &w); tally.Labels != 0 || w.Loss() == nil {
		t.Errorf("%d labels have left, and the alarm is %+v", tally.Labels, w.Loss())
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
	if got.Both.Defective != health.Batch || !reflect.DeepEqual(got.OnlyIncumbent, health.Cell{}) {
		t.Errorf("got %+v", got)
	}
}

// Labels come after their window has been dropped, a late record begins it again, and the labels are corrected.
func TestCorrectionsOfLabelsThatNeverCountedSpoilNoTally(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	old := l.placed(with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
	defective, good := old.labelledAs(&lostDefect), old.labelledAs(&droppedReject)
	l.UpdateMany(&Observation{}, &old, health.Batch)
	for range keptWindows {
		l.next.At = l.next.At.Add(windowLength)
		l.quiet(1)
	}
	l.UpdateMany(&old, &defective, health.Batch)
	l.UpdateMany(&Observation{}, &old, 1)
	l.UpdateMany(&defective, &good, health.Batch)
	if tally := plantTally(t, l.Watch); !WellFormed(&tally) {
		t.Errorf("HQ would drop %+v", tally)
	}
}
