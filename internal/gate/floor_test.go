package gate

import (
	"testing"

	"kestrel/internal/plan"
)

// Labels show a recall of 0.75.
func TestOnlyAFloorThatLabelsShowLiftsAPromotedVersionsHold(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.next.Trial, l.next.Wave, l.next.Epoch, l.next.Shadow = promoted, 0, 8, true
	for range 100 {
		l.add(3, 0, caughtDefect)
		l.add(1, 0, lostDefect)
		l.add(500, 0, with(cleanPass, func(o *Observation) { o.Label = Good }))
	}
	for floor, lifts := range map[plan.RecallFloor]int{{MinRecall: 0.5, Confidence: 0.95}: 1, {MinRecall: 0.9, Confidence: 0.95}: 0, {}: 0} {
		v := l.verdict(isPromoted, eachLine(func(terms *LineTerms) { terms.Unwatched = true }), func(r *Release) {
			r.Floor, r.Holds = floor, []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01"}, Ground: plan.GroundPassesRejects, Began: 8}}
		})
		if len(v.Lifts) != lifts || v.Withdraw != nil {
			t.Errorf("with %+v the verdict is %+v", floor, v)
		}
	}
}
