package node

import (
	"testing"
	"time"

	"kestrel/internal/plan"
)

func TestKeyRemembersThatItCameFromAnotherMachine(t *testing.T) {
	folder := t.TempDir()
	boot := func(want plan.Epoch, key plan.KeyID, cards ...string) *origin {
		t.Helper()
		o := &origin{}
		if err := o.recall(home{Key: key, Folder: folder, Cards: cards}); err != nil {
			t.Fatal(err)
		}
		if o.epoch() != want {
			t.Fatalf("%s on %v was copied at epoch %d, want %d", key, cards, o.epoch(), want)
		}
		return o
	}
	boot(0, "key", "a")
	boot(0, "key", "a", "b")
	boot(0, "key", "b")

	// A recovery of HQ leaps to the time in milliseconds.
	if unsettled := boot(everyEpoch, "key", "c").epoch(); unsettled < plan.Epoch(time.Now().UnixMilli()) {
		t.Errorf("a copy that has yet to catch up may confirm the rollback of a version after epoch %d", unsettled)
	}
	boot(everyEpoch, "key", "c").settle(7)
	boot(7, "key", "c")
	boot(0, "new key", "c")
}
