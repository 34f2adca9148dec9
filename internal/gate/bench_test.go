package gate

import (
	"fmt"
	"testing"

	"kestrel/internal/fleet"
)

// fullWatch returns the watch of a plant of 25 lines, with all the windows that it keeps.
func fullWatch() *Watch {
	w := &Watch{}
	for i := range 25 {
		l := newLine(w, fleet.LineID(fmt.Sprintf("p01/l%02d", i)))
		l.work(keptWindows*24_000/40_100, 1, 1)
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

func BenchmarkLabelOnTheOldestWindow(b *testing.B) {
	w := fullWatch()
	for b.Loop() {
		w.current = 0
		w.Loss()
	}
}
