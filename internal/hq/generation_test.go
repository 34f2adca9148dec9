package hq

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/internal/config"
)

// successors returns a set that has yet to start. Its first addresses are those of that many old replicas.
func (c *cluster) successors(size, kept int) *cluster {
	next := &cluster{T: c.T, dir: c.TempDir(), fronts: slices.Clone(c.fronts[:kept]), token: c.token, stops: slices.Repeat([]func(){func() {}}, size)}
	for len(next.fronts) < size {
		next.fronts = append(next.fronts, newFront(c.T))
	}
	for _, f := range next.fronts {
		next.addrs = append(next.addrs, f.listener.Addr().String())
	}
	must(0, Reissue(next.dir, next.addrs, c.identity(1)))
	c.Cleanup(func() { next.stop(next.numbers()...) })
	return next
}

func (c *cluster) numbers() []int { return []int{1, 2, 3, 4, 5}[:len(c.addrs)] }

// moveTo starts a new set, and lets it open on the agent's copy.
func (a *agent) moveTo(next *cluster) {
	next.start(next.numbers()...)
	next.admin, a.cluster = next.client(next.token), next
	a.reportUntilOpen()
}

func (c *cluster) awaitSuperseded(numbers ...int) {
	for _, n := range numbers {
		c.await("an old replica to stop", func() bool { return must(loadGeneration(c.identity(n))).Superseded })
		if _, err := open(config.Machine{Name: c.servers[n].identity.Name.ID, Identity: c.identity(n), Data: c.TempDir(), Replicas: c.addrs}); !errors.Is(err, errSuperseded) {
			c.Errorf("its next start gives %v", err)
		}
	}
}

func TestOldReplicasStopOnceANewSetIsAtWork(t *testing.T) {
	c := newFleet(t)
	c.mayEndWith = errSuperseded
	backup, next := c.backup(), c.successors(5, 3)
	next.start(4, 5)
	c.await("the new replicas to call the old ones", func() bool { return len(next.servers[4].log.Status().Silent) == 3 })
	c.publish("v3") // two of five are no HQ
	c.stop(3)
	next.start(3)
	next.admin = next.client(c.token, 3, 4, 5)
	must(next.restore(backup, false))
	c.awaitSuperseded(1, 2)
}

func TestOldReplicasStopOnceAPlantHasHeardANewSet(t *testing.T) {
	c := newFleet(t)
	c.mayEndWith = errSuperseded
	a, next := c.enrolAgent(), c.successors(5, 0)
	a.fetchCopy()
	a.moveTo(next)
	a.fetchCopy()

	a.cluster = c
	a.copy.Generation[0] ^= 1
	a.report(nil)
	c.publish("v3") // a plant cannot make a generation up
	a.copy.Generation[0] ^= 1
	a.report(nil)
	c.awaitSuperseded(1, 2, 3)

	// If the new set was the slip, new identity folders bring the old one back on its data.
	next.stop(1, 2, 3, 4, 5)
	c.reissue(c.identity(1), 1, 2, 3)
	c.start(1, 2, 3)
	a.reportUntilOpen()
	c.publish("v4")
	if _, kept := c.servers[1].machine.state().Models["v3"]; !kept {
		t.Error("the old set has lost v3")
	}
}

func TestOldReplicasStopForALaterSetOfTheirOwnSize(t *testing.T) {
	c := newFleet(t)
	c.mayEndWith = errSuperseded
	a := c.enrolAgent()
	for _, size := range []int{5, 3} {
		a.fetchCopy()
		a.moveTo(a.successors(size, 0))
	}
	a.fetchCopy()
	a.cluster = c
	a.report(nil)
	c.awaitSuperseded(1, 2, 3)
}

// reissue stops these replicas, and gives them identity folders that are made from the source.
func (c *cluster) reissue(source string, numbers ...int) {
	dir := c.TempDir()
	must(0, Reissue(dir, c.addrs, source))
	c.stop(numbers...)
	for _, n := range numbers {
		must(0, os.RemoveAll(c.identity(n)))
		must(0, os.Rename(filepath.Join(dir, filepath.Base(c.identity(n))), c.identity(n)))
	}
}

// movedToFive returns three replicas that are stopped, and the five that have taken over from a plant's copy.
func movedToFive(t *testing.T) (c, next *cluster, a *agent) {
	c = newFleet(t)
	a, next = c.enrolAgent(), c.successors(5, 0)
	a.fetchCopy()
	c.stop(1, 2, 3)
	a.moveTo(next)
	return c, next, a
}

func TestAReplicaThatIsMadeAgainFromAnOldFolderStopsNoOther(t *testing.T) {
	c, next, a := movedToFive(t)
	for n := 5; n >= 3; n-- {
		next.reissue(c.identity(1), n)
		next.start(n)
		next.await("the replica to take part", func() bool { l, _ := next.servers[n].log.Leader(); return l.Leader != 0 })
		a.reportUntilOpen()
	}
	next.publish("v3")
	a.fetchCopy()
	a.report(nil)
}

func TestPlantsDoNotStopASetOfTheFirstSizeThatIsMadeLater(t *testing.T) {
	c, next, a := movedToFive(t)
	a.fetchCopy()
	next.stop(1, 2, 3, 4, 5)

	c.reissue(c.identity(1), 1, 2, 3)
	c.start(1, 2, 3)
	a.cluster = c
	a.reportUntilOpen()
	c.publish("v3")
}

func TestOneNewFolderDoesNotPutAnOldSetAhead(t *testing.T) {
	c := newFleet(t)
	a, next := c.enrolAgent(), c.successors(5, 0)
	c.reissue(c.identity(1), 3)
	c.start(3)
	c.await("the replica to take part", func() bool { l, _ := c.servers[3].log.Leader(); return l.Leader != 0 })
	a.fetchCopy()
	next.start(1)
	for n := 1; n <= 3; n++ {
		if err := next.servers[1].hearGeneration(c.servers[n].log.Set()); err != nil {
			t.Errorf("the old hq/%d stops a new replica: %v", n, err)
		}
	}
}
