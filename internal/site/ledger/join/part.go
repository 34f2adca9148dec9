package join

import (
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// Part is what is known of one part. The zero value is no part.
type Part struct {
	judgement
	// Views counts its verdicts.
	Views int
	// at, first and last are Unix milliseconds on the plant's clock: of the view that came first, the earliest and the
	// latest. judged is at on the node's clock.
	at, first, last, judged int64
	// otherJudged is a further view's time by a node's clock that disagrees with judged, or zero.
	otherJudged int64
	// lapped says that its id has come again on a line whose counter comes round too soon.
	lapped bool
	labels []label
	// dropped counts the labels that have given way to later ones.
	dropped int
}

// partOf returns the part that has only this view. behind is how far the node's clock was behind the plant's.
func partOf(r *part.Record, behind time.Duration) Part {
	j := judgementOf(r)
	at := r.Time.Add(behind).UnixMilli()
	return Part{judgement: j, Views: 1, at: at, first: at, last: at, judged: r.Time.UnixMilli()}
}

// Exists reports whether the part's record has come.
func (p Part) Exists() bool { return p.Views > 0 }

// Judged returns the time of the part's verdict by its node's clock, as a trace shows it.
func (p Part) Judged() time.Time { return time.UnixMilli(p.judged).UTC() }

// began returns the time of the part's earliest view, by the clock that gave judged.
func (p Part) began() int64 { return p.judged + p.first - p.at }

// soonest returns that time by its node's clock or the plant's, whichever is earlier.
func (p Part) soonest() int64 { return min(p.began(), p.first) }

// Overrun reports whether the id has not rested in time, and so must have named several parts.
func (p Part) Overrun() bool {
	return p.lapped || p.Views > maxViews || p.last-p.first > Rest.Milliseconds()
}

// Near reports whether a time on the plant's clock is too close to the part for its id to name another.
func (p Part) Near(t time.Time) bool { return p.near(t.UnixMilli()) }

// near reports whether a time on the plant's clock is within Rest of any of the part's views.
func (p Part) near(at int64) bool {
	return p.Exists() && at >= p.first-Rest.Milliseconds() && at <= p.last+Rest.Milliseconds()
}

// onOwnClock returns a verdict as the plant's clock would have dated it, had it not been stepped since the part was judged.
func (p Part) onOwnClock(view Part, stepped time.Duration) Part {
	step := stepped.Milliseconds()
	// If the node's clock has run on, the two show whether the step lies between. If it was set too, the nearer time wins.
	drift := (view.at - view.judged) - (p.at - p.judged)
	if apart(drift, step) < clockSlack.Milliseconds() || apart(view.at-step, p.at) < apart(view.at, p.at) {
		view.at -= step
		view.first, view.last = view.at, view.at
	}
	return view
}

// clockSlack is how far two readings of one step of a clock may differ.
const clockSlack = 10 * time.Second

func apart(a, b int64) int64 { return max(a-b, b-a) }

// with returns the part with one more view.
func (p Part) with(view Part, id string) Part {
	p.judgement = p.judgement.with(view.judgement, id)
	p.Views++
	if apart(view.judged, p.judged) > Rest.Milliseconds() {
		p.otherJudged = view.judged
	}
	p.first = min(p.first, view.at)
	p.last = max(p.last, view.at)
	return p
}

// found returns what the part's labels say.
func (p Part) found() (first, secondLook gate.Label, class string) {
	if p.Overrun() {
		return 0, 0, ""
	}
	if l, ok := standing(p.labels, false); ok {
		first, class = gate.LabelOf(l.defective), l.class
	}
	if l, ok := standing(p.labels, true); ok {
		secondLook = gate.LabelOf(l.defective)
	}
	return first, secondLook, class
}
