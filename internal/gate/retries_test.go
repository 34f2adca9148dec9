package gate

import (
	"testing"

	"kestrel/internal/platform/knownissue"
)

// One camera sees each part, and a station sends every fifth to a second node.
func TestSecondVerdictsDelayNoLabels(t *testing.T) {
	s := newSite(1)
	l := s.lines[0]
	for i := range 100 {
		l.add(1, 0, with(caughtDefect, func(o *Observation) { o.Views = 1 + int(one(i%5 == 0)) }))
	}
	labels := plantTally(t, &s.Watch, eachLine(func(terms *LineTerms) { terms.Complete = l.next.At })).Labels
	knownissue.Expect(t, labels > 0, "%d of 100 labels count before the minute has ended", labels)
}
