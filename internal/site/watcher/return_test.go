package watcher

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plant/linewatch"
)

func challenged(t *testing.T, w *Watcher, id string, rejected bool) *Watcher {
	t.Helper()
	w.track(lathe).Record(linewatch.Entry{ID: id, Time: time.Now(), Checks: []linewatch.Check{{Part: id, Defective: true, Rejected: rejected}}})
	if err := w.save(lathe, saveEvery); err != nil {
		t.Fatal(err)
	}
	return w
}

// returned starts an agent whose disk ends with a challenge that passed, and whose peer is silent.
func returned(t *testing.T) *Watcher {
	t.Helper()
	before := challenged(t, openIn(t, t.TempDir()), "passed", true)
	w, err := Open(Options{Dir: before.Dir, OtherAgents: []string{"silent"}})
	if err != nil {
		t.Fatal(err)
	}
	w.SetPlan(before.plan)
	return w
}

func nodeCalls(t *testing.T, w *Watcher, known linewatch.Guidance) linewatch.Guidance {
	t.Helper()
	told, err := w.takeCounts(t.Context(), pki.Name{ID: "p01/lathe/n1"}, linewatch.Counts{Known: known})
	if err != nil {
		t.Fatal(err)
	}
	return told
}

func TestAnAgentThatWasOffKnowsTheAlarmsOnlyOnceItReportsThoseOfTheNodes(t *testing.T) {
	known := nodeCalls(t, challenged(t, openIn(t, t.TempDir()), "failed", false), linewatch.Guidance{})
	w := returned(t)
	if w.KnowsAlarms() {
		t.Error("it takes its old disk's word")
	}
	nodeCalls(t, w, known)
	if w.KnowsAlarms() && len(w.Alarms()) == 0 {
		t.Error("it says that there is no alarm while one waits for its disk")
	}
	if err := w.save(lathe, saveEvery); err != nil {
		t.Fatal(err)
	}
	if !w.KnowsAlarms() {
		t.Error("it waits although it has heard every line")
	}
	hasAlarm(t, w, health.ChallengeFailed)
	w.track(lathe).Record(linewatch.Entry{ID: "repaired", Time: time.Now(), Checks: []linewatch.Check{{Defective: true, Rejected: true}}})
	if !w.KnowsAlarms() {
		t.Error("a later change makes it wait again")
	}
}

func TestAnAlarmOutlivesTheOnlyRunningAgentBeforeANodeHasCalled(t *testing.T) {
	only := openIn(t, t.TempDir())
	known := nodeCalls(t, only, linewatch.Guidance{})
	announced := challenged(t, only, "failed", false).Alarms()
	w := returned(t)
	nodeCalls(t, w, known)
	if err := w.save(lathe, saveEvery); err != nil {
		t.Fatal(err)
	}
	if w.KnowsAlarms() && len(w.Alarms()) != len(announced) {
		t.Errorf("one agent has announced %v, and the other then says that no alarm stands", announced)
	}
}
