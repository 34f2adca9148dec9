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

// faultyDisk fails or holds up a replica's writes, across its restarts.
type faultyDisk struct {
	full, hung atomic.Bool
	// struck counts the writes that have met a fault.
	struck atomic.Int32
}

// startOnFaultyDisks returns three replicas, and their disks by number.
func startOnFaultyDisks(t *testing.T) (*cluster, []faultyDisk) {
	t.Parallel()
	c, disks := newCluster(t, 3), make([]faultyDisk, 4)
	c.tune = func(r *Replica) {
		d, guard := &disks[r.self], r.disk.guard
		r.disk.guard = func(write func() error) error {
			if d.hung.Load() || d.full.Load() {
				d.struck.Add(1)
			}
			for d.hung.Load() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			if d.full.Load() {
				return syscall.ENOSPC
			}
			return guard(write)
		}
	}
	c.start(c.all()...)
	return c, disks
}

func TestALogThatWaitsForItsDiskCountsWhenTheOthersGoBack(t *testing.T) {
	for _, name := range []string{"full", "hung"} {
		t.Run(name, func(t *testing.T) {
			c, disks := startOnFaultyDisks(t)
			c.write(c.settle(), "before")
			c.stop(c.all()...)
			images := map[int][]byte{1: c.copyDisk(1), 2: c.copyDisk(2)}
			c.start(c.all()...)
			c.settle()
			c.stop(3)
			c.write(c.settle(), numbered("since", 30)...)
			disks[3].full.Store(name == "full")
			disks[3].hung.Store(name == "hung")
			c.start(3)
			c.await("hq/3 to take the log", func() bool { return disks[3].struck.Load() > 0 })

			c.stop(1, 2)
			for n, image := range images {
				c.setDisk(n, image)
			}
			c.start(1, 2)
			c.read(1)
			disks[3].full.Store(false)
			disks[3].hung.Store(false)
			c.write(1, "after")
			c.expect(slices.Concat([]string{"before"}, numbered("since", 30), []string{"after"})...)
		})
	}
}

func TestTwoReplicasGoOnAfterAMomentOfAFullDisk(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c, disks := startOnFaultyDisks(t)
			c.settle()
			c.stop(3)
			full := c.settle()
			if role == "follower" {
				full = c.others(full)[0]
			}
			c.write(full, "before")
			disks[full].full.Store(true)
			_, _ = c.at(full).Propose(c.within(patience), []byte("before")) // a repeat, which may or may not be applied
			c.awaitTrouble(full, "cannot write its log")
			disks[full].full.Store(false)
			c.write(c.settle(), "after")
			c.expect("before", "after")
		})
	}
}

func TestAReplicaNamesItsHungDiskAndLeavesAHistoryThatIsOver(t *testing.T) {
	c, disks := startOnFaultyDisks(t)
	hung := c.settle()
	other := c.others(hung)[0]
	disks[hung].hung.Store(true)
	c.write(other, "without one disk")
	c.awaitTrouble(hung, "has not finished a write")
	c.must(c.at(other).Seed(c.within(patience), &list{}, func() ([]byte, []byte, error) { return []byte("[]"), []byte("restored"), nil }))
	c.await("the hung replica to stop running", func() bool { return c.at(hung).Status().Booting })
	disks[hung].hung.Store(false)
	c.expect("restored")
	c.await("the trouble to end", func() bool { return c.at(hung).Status().Trouble == "" })
}
