package tracker

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/knownissue"
)

func retireP01(t *testing.T) rollout.ApplyFleet {
	other, err := fleet.Parse("fleet.yaml", []byte("plants: [{id: p02, lines: [{id: l01, nodes: [{id: n1, maintenance: true}]}]}]"))
	if err != nil {
		t.Fatal(err)
	}
	return rollout.ApplyFleet{File: other, Retire: []fleet.Scope{"p01"}}
}

func TestARollbackWaitsForARetiredNodeWhoseKeyHQHasForgotten(t *testing.T) {
	nodes := []string{"p01/l01/n1", "p01/l01/n2"}
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	// The backup has n1's revocation and not its replacement, and lacks n2.
	h.do(rollout.Enrol{Applicants: []rollout.Applicant{{Name: nodes[0], Key: "old", Certified: true}}})
	h.do(rollout.RevokeMachines{Names: nodes[:1]})
	h.do(rollout.Restore{})
	h.do(retireP01(t))
	h.do(rollout.Restore{}) // a second loss ends no doubt
	h.do(rollout.Rollback{Version: "v1", WithoutFallback: true})
	for len(nodes) > 0 {
		if r, err := h.tracker.Rollback(h.s, "v1", h.now); err != nil || r.Done || r.Nodes != len(nodes) {
			t.Fatalf("while %v may run, the rollback is %+v: %v", nodes, r, err)
		}
		h.do(rollout.RevokeMachines{Names: nodes[:1]})
		nodes = nodes[1:]
	}
	h.do(rollout.Restore{}) // and a third revives none
	if r, err := h.tracker.Rollback(h.s, "v1", h.now); err != nil || !r.Done {
		t.Errorf("once both are revoked, the rollback is %+v: %v", r, err)
	}
}

func TestASecondRestoreRevivesNoNodeThatWasRevokedAndThenRetired(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	h.do(rollout.Restore{})
	h.do(rollout.RevokeMachines{Names: []string{"p01/l01/n1", "p01/l01/n2"}})
	h.do(retireP01(t))
	h.do(rollout.Rollback{Version: "v1", WithoutFallback: true})
	if r, err := h.tracker.Rollback(h.s, "v1", h.now); err != nil || !r.Done {
		t.Fatalf("before the second restore, the rollback is %+v: %v", r, err)
	}
	h.do(rollout.Restore{})
	r, err := h.tracker.Rollback(h.s, "v1", h.now)
	if err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, r.Done, "the rollback waits for %d nodes", r.Nodes)
}

func TestARollbackWaitsForARetiredNodeThatWasRevokedBeforeALaterRestore(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	h.do(rollout.Restore{})
	h.do(rollout.RevokeMachines{Names: []string{"p01/l01/n1", "p01/l01/n2"}})
	h.do(rollout.Restore{}) // this backup lacks their replacements
	h.do(retireP01(t))
	h.do(rollout.Rollback{Version: "v1", WithoutFallback: true})
	for restores := 2; restores <= 3; restores++ {
		if r, err := h.tracker.Rollback(h.s, "v1", h.now); err != nil || r.Done || r.Nodes != 2 {
			t.Errorf("after %d restores, the rollback is %+v: %v", restores, r, err)
		}
		h.do(rollout.Restore{})
	}
}
