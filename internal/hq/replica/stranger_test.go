package replica

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// failOver stops a replica, and has its address lead to another.
func (c *cluster) failOver(dead, to int) {
	c.stop(dead)
	c.change(func() { c.targets[dead] = c.targets[to] })
}

func TestAReplicaAtSeveralAddressesIsNoMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	leader := c.settle()
	twice, dead := c.others(leader)[0], c.others(leader)[1:]
	for _, n := range dead {
		c.failOver(n, twice)
	}
	if _, err := c.at(leader).Propose(c.within(3*time.Second), []byte("x")); !errors.Is(err, ErrUnknown) && !errors.Is(err, ErrNotApplied) {
		t.Errorf("two of five replicas give %v", err)
	}
	if status := c.at(leader).Status(); slices.ContainsFunc(dead, func(n int) bool { return !slices.Contains(status.Silent, n) }) {
		t.Errorf("with %v dead, the status is %+v", dead, status)
	}
}

func TestABootTakesNoReplicasAnswerForAnothers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.write(1, "x")
	c.stop(c.all()...)
	c.start(1)
	c.failOver(3, 1)
	c.start(2)
	c.awaitTrouble(2, "waits for hq/3")
	c.awaitTrouble(2, "hq/1 answers at the address of hq/3")
	c.start(3)
	c.expect("x")
}
