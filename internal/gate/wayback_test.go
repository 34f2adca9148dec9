package gate

import (
	"testing"

	"kestrel/internal/plan"
)

func TestOnlyItsOwnLabelsEndTheWaitOfALineThatGoesBack(t *testing.T) {
	goesBack := map[string]func(*LineTerms){
		"with its whole plant":          func(terms *LineTerms) { terms.Unwatched = true },
		"beside one that goes forwards": func(terms *LineTerms) { terms.Unwatched = terms.ID == "p01/l01" },
	}
	for name, terms := range goesBack {
		for lost, lifts := range map[int]int{0: 1, 60: 0} {
			w := &Watch{}
			back, other := newLine(w, "p01/l01"), newLine(w, "p01/l02")
			back.next.Shadow = true
			back.add(40, 10, caughtDefect)
			back.add(lost, 10, lostDefect)
			other.add(100, 10, caughtDefect)
			v := w.verdict(eachLine(terms), func(r *Release) {
				r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundUntried, Began: 7}}
			})
			if len(v.Lifts) != lifts || v.Withdraw != nil {
				t.Errorf("%s, and with %d defects lost, the verdict is %+v", name, lost, v)
			}
		}
	}
}
