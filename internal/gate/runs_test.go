package gate

import (
	"testing"
	"time"
)

// judgeFast judges 2,000 parts in one second, and labels the defects.
func (l *line) judgeFast(like func(place int) Observation) {
	unlabelled := func(o *Observation) { o.Label = Unlabelled }
	var labelled []Observation
	for i := range 2000 {
		part := l.placed(like(i))
		part.At = part.At.Add(time.Duration(i) * time.Second / 2000)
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
			l.judgeFast(func(place int) Observation {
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
