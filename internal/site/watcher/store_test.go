package watcher

import (
	"slices"
	"testing"

	"kestrel/internal/platform/knownissue"
)

func TestAnAlarmThatWasAnnouncedOutlivesACrash(t *testing.T) {
	w := openIn(t, t.TempDir())
	produce(w, 5)
	if err := w.save(lathe, saveEvery); err != nil {
		t.Fatal(err)
	}
	produce(w, 900)
	announced, afterCrash := w.Alarms(), openIn(t, w.Dir).Alarms()
	knownissue.Expect(t, slices.Equal(announced, afterCrash), "the agent announces %v while its disk has %v", announced, afterCrash)
}
