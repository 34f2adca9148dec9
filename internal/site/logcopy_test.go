package site

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

func TestTheCopyOfHQsLogTakesTheLongerOfTwoAnswers(t *testing.T) {
	dir := t.TempDir()
	c, err := loadCopy(dir)
	if err != nil {
		t.Fatal(err)
	}
	answer := func(base *rpc.Copy, piece string, entries uint64, whole bool, want string) {
		t.Helper()
		c.extend(&extension{base, rpc.Copy{At: plan.LogPosition{Entries: entries}, Whole: whole, Pieces: [][]byte{[]byte(piece)}}})
		saved, err := loadCopy(dir)
		if err != nil {
			t.Fatal(err)
		}
		if got := string(bytes.Join(saved.get().Pieces, []byte(" "))); got != want {
			t.Errorf("after %q the disk has %q, want %q", piece, got, want)
		}
	}
	answer(c.get(), "..1", 1, true, "..1")
	base := c.get()
	answer(base, "2", 2, false, "..1 2")
	answer(base, "2-4", 4, false, "..1 2-4")
	answer(base, "2-3", 3, false, "..1 2-4")
	answer(base, "..3", 3, true, "..1 2-4")
	answer(base, "..4", 4, true, "..4")
	answer(base, "2-5", 5, false, "..4")
}

func TestACopyWithAStoredSnapshotOutlivesARestartButNotItsDamage(t *testing.T) {
	dir := t.TempDir()
	load := func() *logCopy {
		t.Helper()
		c, err := loadCopy(dir)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	c := load()
	var snapshots []plan.Model
	for _, text := range []string{"an earlier snapshot", "a snapshot"} {
		snapshot, err := c.store.Put(t.Context(), "snapshot", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		snapshots = append(snapshots, snapshot)
		c.extend(&extension{c.get(), rpc.Copy{Whole: true, Snapshot: snapshot, Pieces: [][]byte{[]byte("its seal")}}})
	}
	c.extend(&extension{c.get(), rpc.Copy{At: plan.LogPosition{Entries: 1}, Pieces: [][]byte{[]byte("an entry")}}})
	if c = load(); c.get().Snapshot != snapshots[1] || len(c.get().Pieces) != 2 || c.store.Has(snapshots[0].Digest) {
		t.Errorf("after a restart the copy is %+v, or the earlier snapshot is still there", c.get())
	}
	var inRelease5 rpc.Copy
	if err := durable.Load(c.path, 1, &inRelease5); err != nil || len(inRelease5.Pieces) > 0 {
		t.Errorf("release 5 reads %+v: %v", inRelease5, err)
	}

	if err := os.WriteFile(filepath.Join(c.store.Dir(snapshots[1].Digest), "snapshot"), []byte("a snapshoT"), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var scrubbing sync.WaitGroup
	scrubbing.Go(func() { c.scrub(ctx) })
	for deadline := time.Now().Add(time.Minute); c.get().HasSnapshot() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	stop()
	scrubbing.Wait()
	if c.get().HasSnapshot() || load().get().HasSnapshot() {
		t.Error("the agent goes on telling HQ of a copy that it cannot give back")
	}
}
