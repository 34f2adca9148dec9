package gate

import (
	"testing"
	"time"

	"kestrel/internal/platform/knownissue"
)

// judgeFast judges 2,000 parts in one second on five nodes, whose clocks are so far apart in all, and labels the defects.
func (l *line) judgeFast(skew time.Duration, like func(place int) Observation) {
	unlabelled := func(o *Observation) { o.Label = Unlabelled }
	var labelled []Observation
	for i := range 2000 {
		part := l.placed(like(i))
		part.At = part.At.Add(time.Duration(i)*time.Second/2000 + time.Duration(i%5)*skew/4)
		l.Update(Observation{}, with(part, unlabelled))
		if part.Label != Unlabelled {
			labelled = append(labelled, part)
		}
	}
	for _, part := range labelled {
		l.Update(with(part, unlabelled), part)
	}
}

// One part in 50 is defective, and the version loses two defects in five.
func TestALossInBurstsIsProvenAsSoonAsAtASteadyPace(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 50 * time.Second} {
		l := newLine(&Watch{}, "p01/l01")
		for range 5 {
			l.judgeFast(0, func(place int) Observation {
				switch {
				case place%50 != 0:
					return cleanPass
				case place%250 == 0 || place%250 == 100:
					return lostDefect
				}
				return caughtDefect
			})
			l.next.At = l.next.At.Add(period)
		}
		if l.loss() == nil {
			t.Errorf("with a burst every %s, 80 lost defects of 200 prove nothing", period)
		}
	}
}

// By chance the version loses six runs of 20 defects, and gains none.
func TestClocksThatDifferCutNoRunOfAFastLine(t *testing.T) {
	proven := func(skew time.Duration) bool {
		l := newLine(&Watch{}, "p01/l01")
		for range 6 {
			l.judgeFast(skew, func(place int) Observation {
				if place < 20 {
					return lostDefect
				}
				return cleanPass
			})
			l.next.At = l.next.At.Add(time.Second)
		}
		return l.loss() != nil
	}
	if proven(0) {
		t.Fatal("with equal clocks six runs are taken for proof")
	}
	knownissue.Expect(t, !proven(800*time.Millisecond), "six runs are taken for proof")
}
