package gate

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/platform/knownissue"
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
	knownissue.Expect(t, (labels-labelsAfter)%health.Batch == 0, "the reports differ by %d label, and %d lost defect", labels-labelsAfter, lost-lostAfter)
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
	knownissue.Expect(t, (labelsAfter-labels)%health.Batch == 0, "the reports differ by %d label, and %d lost defect", labelsAfter-labels, lostAfter-lost)
}
