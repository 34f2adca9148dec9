package hq

import (
	"errors"
	"slices"
	"testing"

	"kestrel/internal/config"
)

// successors returns a set of five that has yet to start. Its first addresses are those of that many old replicas.
func (c *cluster) successors(kept int) *cluster {
	next := &cluster{T: c.T, dir: c.TempDir(), fronts: slices.Clone(c.fronts[:kept]), token: c.token, stops: slices.Repeat([]func(){func() {}}, 5)}
	for len(next.fronts) < 5 {
		next.fronts = append(next.fronts, newFront(c.T))
	}
	for _, f := range next.fronts {
		next.addrs = append(next.addrs, f.listener.Addr().String())
	}
	must(0, Reissue(next.dir, next.addrs, c.identity(1)))
	c.Cleanup(func() { next.stop(1, 2, 3, 4, 5) })
	return next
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
	backup, next := c.backup(), c.successors(3)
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
	a, next := c.enrolAgent(), c.successors(0)
	a.fetchCopy()
	next.start(1, 2, 3, 4, 5)
	next.admin, a.cluster = next.client(c.token), next
	a.reportUntilOpen()
	a.fetchCopy()

	a.cluster = c
	a.copy.Generation[0] ^= 1
	a.report(nil)
	c.publish("v3") // a plant cannot make a generation up
	a.copy.Generation[0] ^= 1
	a.report(nil)
	c.awaitSuperseded(1, 2, 3)
}
