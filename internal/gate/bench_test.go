package gate

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
)

// fullWatch returns the watch of a plant of 25 lines, after a week.
func fullWatch() *Watch {
	w := &Watch{}
	for i := range 25 {
		l := newLine(w, fleet.LineID(fmt.Sprintf("p01/l%02d", i)))
		for range 7 * 24 * 60 {
			l.shift(lot{3, caughtDefect}, lot{2400, cleanPass})
			l.next.At = l.next.At.Add(time.Minute - spell)
		}
		w.Age(l.next.At)
	}
	return w
}

func BenchmarkSaveAFullWatch(b *testing.B) {
	w := fullWatch()
	for b.Loop() {
		data, _ := w.MarshalBinary()
		b.ReportMetric(float64(len(data)), "bytes")
	}
}

func BenchmarkJudgeAFullWatch(b *testing.B) {
	w := fullWatch()
	for b.Loop() {
		w.loss()
	}
}
