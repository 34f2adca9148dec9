package watcher

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
)

func TestNodesMarkPassesDuringAnAlarmOnFramesThatOnlyHQStillHas(t *testing.T) {
	w := openIn(t, t.TempDir())
	w.SetPlan(&plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: lathe.Line, Nodes: []fleet.Node{{ID: "p01/lathe/n1"}, {ID: "p01/lathe/n2"}}}}}})
	w.Recall(clock.Now(), []health.Alarm{{TrackID: lathe, Sign: health.FramesFaded}})
	var known linewatch.Guidance
	marks := func(when string, want bool) {
		t.Helper()
		known = known.Follow([]linewatch.Guidance{nodeCalls(t, w, known)})
		var counter linewatch.Counter
		counter.Follow(known)
		if r := w.Report(clock.Now()); counter.Alarmed() != want || len(r.Own) > 0 {
			t.Fatalf("%s, the node marks passes: %v, and the report is %+v", when, counter.Alarmed(), r)
		}
	}
	marks("at first", true)
	marks("once the node repeats the alarm", true)
	if _, err := w.record(t.Context(), lathe, linewatch.Entry{ID: "accepted"}, func(*track) error { return nil }); err != nil {
		t.Fatal(err)
	}
	marks("after an acceptance", false)
}
