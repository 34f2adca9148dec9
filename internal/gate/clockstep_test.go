package gate

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
)

func TestAPeriodWithAClockStepIsDatedByOneOfTheTwoClocks(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.shift()
	var dates []int64
	for _, step := range []time.Duration{0, -24 * time.Hour} {
		part := l.placed(cleanPass)
		part.At, part.Behind = part.At.Add(step), step
		l.UpdateMany(&Observation{}, &part, 100)
		dates = append(dates, minuteOf(part.At))
	}
	between := slices.ContainsFunc(l.tallies(isPromoted), func(t health.Tally) bool { return t.Span.Minutes > 0 && !slices.Contains(dates, t.Span.From) })
	if between {
		t.Error("the period is dated between the two clocks")
	}
}
