package watcher

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
)

// alarmed returns a watcher whose disk has the lathe from before its alarm.
func alarmed(t *testing.T) *Watcher {
	w := openIn(t, t.TempDir())
	produce(w, 5)
	if err := w.save(lathe, saveEvery); err != nil {
		t.Fatal(err)
	}
	produce(w, 900)
	return w
}

func TestAnAlarmThatWasAnnouncedOutlivesACrash(t *testing.T) {
	w := alarmed(t)
	if announced, afterCrash := w.Alarms(), openIn(t, w.Dir).Alarms(); !slices.Equal(announced, afterCrash) {
		t.Fatalf("the agent announces %v while its disk has %v", announced, afterCrash)
	}
	if len(w.saveNow) == 0 {
		t.Error("the alarm waits for the next regular save")
	}
	if err := w.save(lathe, saveEvery); err != nil {
		t.Fatal(err)
	}
	hasAlarm(t, w, health.RejectsSurged)
	hasAlarm(t, openIn(t, w.Dir), health.RejectsSurged)
}

func TestADiskThatSavesNothingSilencesNoAlarm(t *testing.T) {
	w, now := alarmed(t), clock.Now()
	w.weigh(now)
	w.weigh(now + savePatience)
	hasAlarm(t, w, health.RejectsSurged)
}

func TestTheNodesBringBackAnAlarmThatNoAgentsDiskTook(t *testing.T) {
	w, node := alarmed(t), pki.NodeName(fleet.NodeID(lathe.Line)+"/n1")
	told, err := w.takeCounts(t.Context(), node, linewatch.Counts{Model: lathe.Model})
	if err != nil {
		t.Fatal(err)
	}
	restarted := openIn(t, w.Dir)
	if _, err := restarted.takeCounts(t.Context(), node, linewatch.Counts{Model: lathe.Model, Known: told}); err != nil {
		t.Fatal(err)
	}
	restarted.weigh(clock.Now() + savePatience)
	hasAlarm(t, restarted, health.RejectsSurged)
}
