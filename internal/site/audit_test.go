package site

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

func TestAnAuditEntryIsServedAtOnceAndCountsOnlyDisksThatHaveIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit")
	log, err := openAuditLog(path)
	if err != nil {
		t.Fatal(err)
	}
	entry := api.Audit{Order: api.Order{Kind: plan.OperatorRollback, Version: "v2", Reason: "cracks"}, Time: time.Now(), By: "dana"}
	want := func(disks int) {
		t.Helper()
		if got := log.disks(api.Order{Kind: entry.Kind, Version: "v2", Reason: "again"}); got != disks {
			t.Fatalf("%d disks, want %d", got, disks)
		}
	}

	// Until keep runs, the log is as it would be on a frozen disk.
	log.add(entry)
	log.hearPeer([]api.Audit{entry}, 1)
	entries, unsaved := log.from(0)
	if _, err := os.Stat(path); err == nil || len(entries) != 1 || unsaved != 1 {
		t.Fatalf("%d entries, %d unsaved, and the file: %v", len(entries), unsaved, err)
	}
	want(0)
	log.hearPeer([]api.Audit{entry}, 0)
	want(1)

	_, changed := log.changes.Get()
	var keeper sync.WaitGroup
	t.Cleanup(keeper.Wait)
	keeper.Go(func() { log.keep(t.Context()) })
	select {
	case <-changed.Done():
	case <-time.After(time.Minute):
	}
	want(2)
	if again, err := openAuditLog(path); err != nil || len(again.entries) != 1 {
		t.Errorf("after a restart: %+v, %v", again, err)
	}
}
