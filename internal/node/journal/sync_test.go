package journal

import (
	"sync"
	"testing"
	"time"
)

func TestBlocksAreSyncedOnlyWhileNoAgentKeepsUp(t *testing.T) {
	j, err := Open(Options{Dir: t.TempDir(), Identity: t.TempDir(), Node: "p01/l01/n1"})
	if err != nil {
		t.Fatal(err)
	}
	// Unbuffered, so that the writer has finished with one signal when it takes the next.
	j.unwritten = make(signal)
	stop := make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() { j.write(stop) })
	defer wg.Wait()
	defer close(stop)
	unsyncedAfterABlock := func() bool {
		j.mu.Lock()
		j.seal(false)
		j.mu.Unlock()
		for range 2 {
			select {
			case j.unwritten <- struct{}{}:
			case <-time.After(time.Minute):
				t.Fatal("the writer is stuck")
			}
		}
		return j.records.Unsynced()
	}
	unsyncedAfterABlock() // a boot's first is always synced
	if unsyncedAfterABlock() {
		t.Error("a block that no agent has is left unsynced")
	}
	j.taken.Store(100)
	if !unsyncedAfterABlock() {
		t.Error("a block is synced although an agent keeps up")
	}
}
