package replica

import (
	"os"
	"path/filepath"
	"strings"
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
	c := startCluster(t, 3)
	leader := c.settle()
	c.write(leader, "before")
	for _, n := range c.all() {
		c.must(c.at(n).disk.db.Close())
	}
	if _, err := c.at(leader).Propose(c.within(patience), []byte("unsaved")); err == nil {
		t.Fatal("it was acknowledged")
	}
	c.await("a leader again", func() bool { return c.at(leader).Barrier(c.within(time.Second)) == nil })
	c.write(c.settle(), "after")
	c.expect("before", "after")
}
