package linewatch

import (
	"slices"
	"time"

	"kestrel/internal/health"
)

const (
	// Labels are weighed together for this long, since a lab may send its defects first. Rejects, which it works through
	// in any order, wait longer, and one turn of them proves no more than confirmedStep.
	auditsEvery, confirmedEvery = 20 * time.Second, time.Hour
	confirmedStep               = 0.4
	// keptRuns is how many runs of defects are remembered, so that labels may come out of order.
	keptRuns = 256
)

// Label is the first label of one part.
type Label struct {
	// Judged is by the node's clock, and Rejected says that some version rejected the part.
	Judged              time.Time
	Rejected, Defective bool
}

// labelled is the defective share of one kind of labelled part.
type labelled struct {
	rateTest
	// waiting has the labels since the agent's clock showed began, and later those of them on parts judged after the last acceptance.
	waiting, later rate
	began          time.Duration
	runs           []time.Time
}

// take counts only one defect of a run, whose parts are judged within the given time.
func (l *labelled) take(now time.Duration, label Label, run time.Duration, accepted time.Time) {
	if l.waiting.Chances == 0 {
		l.began = now
	}
	seen := rate{Chances: 1}
	if label.Defective {
		if slices.ContainsFunc(l.runs, func(judged time.Time) bool { return judged.Sub(label.Judged).Abs() < run }) {
			return
		}
		l.runs = append(l.runs[max(0, len(l.runs)+1-keptRuns):], label.Judged)
		seen.Events++
	}
	l.waiting = l.waiting.plus(seen)
	if label.Judged.After(accepted) {
		l.later = l.later.plus(seen)
	}
}

func (l *labelled) due(age, now, every time.Duration) (seen rate, due bool) {
	if l.waiting.Chances == 0 || now-l.began < every {
		return rate{}, false
	}
	l.try(age, l.later)
	seen, l.waiting, l.later = l.waiting, rate{}, rate{}
	return seen, true
}

// Label takes a part's first label.
func (t *Track) Label(now time.Duration, l Label) {
	run := time.Duration(runLength * float64(t.Age) / max(1, t.Parts))
	if l.Rejected {
		t.Confirmed.take(now, l, run, t.Accepted)
	} else {
		t.Audits.take(now, l, run, t.Accepted)
	}
}

// WeighLabels is to be called every few seconds, since labels come while a line stands still too.
func (t *Track) WeighLabels(now time.Duration, wall time.Time) {
	var found findings
	if seen, due := t.Audits.due(t.Age, now, auditsEvery); due {
		// When defects surge, more of them escape at the same recall. More are then rejected too.
		surge := max(1, t.RecentRejects.share()/t.Surge.Usual.most())
		found.note(health.RecallFell, t.Audits.add(t.Age, 0, seen, bet(2*surge*t.Audits.Usual.most(), further, seen)))
	}
	if seen, due := t.Confirmed.due(t.Age, now, confirmedEvery); due {
		found.note(health.DefectsFell, t.Confirmed.add(t.Age, 0, seen, min(confirmedStep, fallEvidence(t.Confirmed.Usual, seen))))
	}
	if t.OnLabels.update(t.Age, wall, found, t.labelsShow(t.OnLabels.Sign)) {
		t.resetLabels(false)
	}
}

func (t *Track) labelsShow(sign health.Sign) bool {
	return sign == health.RecallFell && t.Audits.Level >= 1 || sign == health.DefectsFell && t.Confirmed.Level >= 1
}

func (t *Track) resetLabels(accepted bool) {
	t.Audits.reset(accepted)
	t.Confirmed.reset(accepted)
	t.OnLabels.Alarm = Alarm{}
}
