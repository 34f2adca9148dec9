package replica

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// blockDisk keeps a replica from writing any new file of its log, as for a snapshot or a boot. Even root can neither
// open nor remove a folder's file through a plain file of the folder's name.
func (c *cluster) blockDisk(n int) (unblock func()) {
	dir := filepath.Dir(c.file(n))
	c.must(os.Rename(dir, dir+".away"))
	c.must(os.WriteFile(dir, nil, 0o600))
	return func() {
		c.must(os.Remove(dir))
		c.must(os.Rename(dir+".away", dir))
	}
}

func TestReplicasWhoseDisksFailWaitAndLoseNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.settle()
	c.write(leader, "before")
	var unblock []func()
	for _, n := range c.all() {
		unblock = append(unblock, c.blockDisk(n))
		c.must(c.at(n).disk.db.Close()) // so that the next entry fails too
	}
	_, _ = c.at(leader).Propose(c.within(patience), []byte("before")) // a repeat, which may or may not be applied
	c.await("a word of the disk", func() bool { return strings.Contains(c.at(leader).Status().Trouble, "cannot write its log") })
	for _, undo := range unblock {
		undo()
	}
	c.write(c.settle(), "after")
	c.expect("before", "after")
}

func TestAnElectionIsGivenTimeForTheSlowestDisks(t *testing.T) {
	const slowestVote = 3000 // ticks
	e := newElection(1, 3, 30)
	for range 10 {
		e.begun()
	}
	for i := range slowestVote {
		if e.tick() != stay {
			t.Fatalf("the tenth election in a row was given up after %d ticks", i)
		}
	}
}

func TestAnEntryThatNoDiskTookIsNotCommittedWhenThereIsRoomAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var full atomic.Bool
	hanging, fail := context.WithCancel(t.Context())
	c.tune = func(r *Replica) {
		guard := r.disk.guard
		r.disk.guard = func(write func() error) error {
			if !full.Load() {
				return guard(write)
			}
			<-hanging.Done()
			return syscall.ENOSPC
		}
	}
	c.start(c.all()...)
	leader := c.settle()
	c.write(leader, "before")
	for _, n := range c.all() { // a leader sends little to a follower that has yet to acknowledge anything
		c.awaitDisk(n, "the first entry", logWith("before"))
	}
	full.Store(true)
	outcome := make(chan error, 1)
	go func() {
		_, err := c.at(leader).Propose(c.within(patience), []byte("unsaved"))
		outcome <- err
	}()
	for _, n := range c.all() {
		c.await("the entry in memory", func() bool {
			r := c.at(n)
			r.mu.Lock()
			defer r.mu.Unlock()
			return logWith("unsaved")(r.image())
		})
	}
	if fail(); <-outcome == nil {
		t.Fatal("it was acknowledged")
	}
	for _, n := range c.all() {
		c.awaitTrouble(n, "cannot write its log")
	}
	full.Store(false)
	c.await("a leader again", func() bool { return c.at(leader).Barrier(c.within(time.Second)) == nil })
	c.write(c.settle(), "after")
	c.expect("before", "after")
}

func logWith(item string) func(image) bool {
	return func(log image) bool {
		return slices.ContainsFunc(log.Entries, func(e entry) bool { return bytes.HasSuffix(e.Data, []byte(item)) })
	}
}
