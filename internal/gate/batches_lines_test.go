package gate

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func toldLabels(tallies []health.Tally) (labels, lost int64) {
	for _, t := range tallies {
		if t.Scope == "p01" {
			labels, lost = labels+t.Labels, lost+t.Counts.OnlyIncumbent.Defective
		}
	}
	return labels, lost
}

// After the promotion a batch takes labels from all lines, so one line's share of it may be a single label.
func TestALineThatGoesShowsHQNoSingleLabel(t *testing.T) {
	var w Watch
	stays, goes := newLine(&w, "p01/a"), newLine(&w, "p01/b")
	for _, l := range []*line{stays, goes} {
		l.next.Trial, l.next.Wave = promoted, 0
	}
	stays.add(health.Batch-1, 100, caughtDefect)
	goes.add(1, 100, lostDefect)
	labels, lost := toldLabels(w.tallies(isPromoted))
	labelsAfter, lostAfter := toldLabels(w.tallies(isPromoted, func(r *Release) { r.Lines = r.Lines[:1] }))
	if labels != health.Batch || labelsAfter != labels || lostAfter != lost {
		t.Errorf("%d labels with %d lost defects became %d with %d", labels, lost, labelsAfter, lostAfter)
	}
}

// A batch spans minutes, and each minute's labels are kept back by themselves while its parts lack views.
func TestLateViewsShowHQNoSingleLabel(t *testing.T) {
	l := newLine(&Watch{}, "p01/a")
	views := func(n int) func(*Observation) { return func(o *Observation) { o.Views = n } }
	l.add(health.Batch-1, 0, with(caughtDefect, views(2)))
	l.next.At = l.next.At.Add(2 * time.Minute)
	silent := l.next.At
	l.add(1, 0, with(lostDefect, views(1)))
	l.next.At = silent.Add(-2 * time.Minute)
	l.UpdateMany(&Observation{}, new(l.placed(with(cleanPass, views(2)))), 1000)
	labels, lost := toldLabels(l.tallies(eachLine(func(l *LineTerms) { l.Complete = silent })))
	labelsAfter, lostAfter := toldLabels(l.tallies())
	if labels != 0 || labelsAfter != health.Batch || lostAfter != 1 {
		t.Errorf("%d labels with %d lost defects became %d with %d", labels, lost, labelsAfter, lostAfter)
	}
}

// Lines come and go, baselines change, views are late, stretches join and the agent restarts.
func TestNothingButBatchesMovesATally(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w Watch
		var parts []Observation
		var labels int64
		last := map[health.Key]health.Tally{}
		for step, n := range rapid.SliceOfN(rapid.IntRange(0, 99999), 100, 300).Draw(t, "events") {
			now := time.Unix(1_800_000_000+int64(step/100*4*3600+step), 0)
			part := Observation{
				Line: []fleet.LineID{"p01/a", "p01/b"}[n/7%2], Trial: promoted, Epoch: 7, At: now, Views: 1 + min(1, n%11),
				Candidate: OpinionOf(n%3 == 0), Baseline: Reject, Label: LabelOf(n%5 > 0),
			}
			w.Update(Observation{}, part)
			parts, labels = append(parts, part), labels+1
			if late := &parts[n%len(parts)]; late.Views == 1 {
				viewed := with(*late, func(o *Observation) { o.Views, o.Candidate = 2, Reject })
				w.Update(*late, viewed)
				*late = viewed
			}
			if n%29 == 0 {
				w.Age(now)
				if data, err := w.MarshalBinary(); err != nil || w.UnmarshalBinary(data) != nil {
					t.Fatalf("cannot restore the watch: %v", err)
				}
			}
			for _, tally := range w.tallies(isPromoted, func(r *Release) {
				r.Lines[0].Complete, r.Lines[0].Baseline = now.Add(time.Duration(n%4-1)*time.Minute), []plan.Version{"v0", "v1"}[min(1, n%13)]
				r.Lines = r.Lines[:1+n/17%len(r.Lines)]
			}) {
				before, total := last[tally.Key], tally.Counts.Total()
				found := total.Defective != before.Counts.Total().Defective
				if !WellFormed(&tally) || total.Judged%health.Batch != 0 || total.Labelled%health.Batch != 0 || tally.Labels < before.Labels || found && tally.Labels == before.Labels {
					t.Fatalf("%+v follows %+v", tally, before)
				}
				last[tally.Key] = tally
			}
		}
		w.tallies(isPromoted)
		w.Age(time.Unix(1_900_000_000, 0))
		if told, _ := toldLabels(w.tallies(isPromoted)); told != labels-labels%health.Batch {
			t.Fatalf("%d labels of %d have left in the end", told, labels)
		}
	})
}

func TestNoLinesTallyLeavesAfterThePromotion(t *testing.T) {
	l := newLine(&Watch{}, "p01/a")
	l.add(health.Batch, 100, caughtDefect)
	if all := l.tallies(isPromoted); len(all) != 2 || all[0].Scope != "p01" || all[1].Scope != "p01" {
		t.Errorf("HQ gets %+v", all)
	}
}

// A station sends a part again, and its second verdict is from the next wave.
func TestAPartThatMovesLeavesBothTalliesInTens(t *testing.T) {
	l := newLine(&Watch{}, "p01/a")
	l.add(3*health.Batch, 0, caughtDefect)
	for _, part := range l.all[:25] {
		for _, tally := range l.tallies() {
			if c := tally.Counts.Both; c.Judged%health.Batch != 0 || c.Labelled%health.Batch != 0 {
				t.Fatalf("this has left: %+v", c)
			}
		}
		l.Update(part, with(part, func(o *Observation) { o.Epoch, o.Wave = 8, 2 }))
	}
	if c := plantTally(t, l.Watch).Counts.Both; c.Judged != 3*health.Batch || c.Labelled != c.Judged {
		t.Errorf("HQ has %+v", c)
	}
}

// So many labels make whole batches while they wait for the views that correct them.
func TestABacklogOfLabelsLeavesWithItsLateViews(t *testing.T) {
	const backlog = 600
	l := newLine(&Watch{}, "p01/a")
	l.UpdateMany(&Observation{}, new(l.placed(with(cleanPass, func(o *Observation) { o.Views = 2 }))), 10000)
	l.next.At = l.next.At.Add(2 * time.Minute)
	silent := l.next.At
	l.add(backlog, 0, with(lostDefect, func(o *Observation) { o.Views = 1 }))
	if labels, _ := toldLabels(l.tallies(eachLine(func(l *LineTerms) { l.Complete = silent }))); labels != 0 {
		t.Fatalf("%d labels have left without their views", labels)
	}
	for _, part := range l.all {
		l.Update(part, with(part, func(o *Observation) { o.Views, o.Candidate = 2, Reject }))
	}
	if labels, lost := toldLabels(l.tallies()); labels != backlog || lost != 0 {
		t.Errorf("HQ hears of %d labels with %d lost defects, although the second view rejected each part", labels, lost)
	}
}
