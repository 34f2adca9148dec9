package hq

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
)

// failOver stops a replica, and has its address lead to another.
func (c *cluster) failOver(dead, to int) {
	c.stop(dead)
	c.fronts[dead-1].pointAt(c.addrs[to-1])
}

func TestAReplicaAtTwoAddressesIsOneCopyOfAModel(t *testing.T) {
	c := newFleet(t)
	leader, dead, full := c.leader()
	c.failOver(dead, leader)
	model := c.model("v3")
	must(0, os.WriteFile(filepath.Join(c.data(full), "models", model.Model.Digest.String()), nil, 0o600)) // in the place of its folder
	_, err := c.client(c.token, leader).PublishAs(t.Context(), "v3", model, api.PublishRequest{}, nil)
	if err == nil || !strings.Contains(err.Error(), "answers at the address of "+c.servers[dead].identity.Name.ID) {
		t.Errorf("with one copy, the publish gives %v", err)
	}

	c.start(dead)
	c.await("the replica to count again", func() bool {
		return second(c.client(c.token, leader).PublishAs(t.Context(), "v3", model, api.PublishRequest{}, nil)) == nil
	})
}

func TestAReplicaAtTwoAddressesGivesOneListOfRevocations(t *testing.T) {
	c := newFleet(t)
	leader, dead, other := c.leader()
	c.failOver(dead, other)
	s := c.servers[leader]
	answers := askAll(t.Context(), s, pathEndings, s.serveEndings, struct{}{}, nil)
	if sound := slices.DeleteFunc(answers, func(a peerAnswer[ended]) bool { return a.err != nil }); len(sound) != 2 {
		t.Errorf("two replicas give %d answers", len(sound))
	}
}

func TestAReplicaAtTwoAddressesIsListedOnce(t *testing.T) {
	c := newFleet(t)
	c.failOver(1, 2)
	c.await("hq/2 to answer", func() bool { return c.admin.Replicas(t.Context())[1].Epoch > 0 })
	if first := c.admin.Replicas(t.Context())[0]; first.Number != 1 || first.Epoch != 0 || !strings.Contains(first.Trouble, "hq/2") {
		t.Errorf("the dead replica is shown as %+v", first)
	}
}
