package rollout

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

var joinToken = CreateToken{Name: "join", Role: plan.JoinNode, Plant: "p1", Hash: plan.Digest{7}, Life: time.Hour}

func applying(key plan.KeyID, names ...string) Enrol {
	e := Enrol{Expires: time.Unix(3e9, 0)}
	for _, name := range names {
		e.Applicants = append(e.Applicants, trust.Applicant{Name: name, Role: plan.JoinNode, Key: key, Token: joinToken.Hash})
	}
	return e
}

func TestOneKeyHasOneName(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), joinToken, applying("image", "p1/l1/n1", "p1/l1/n2"))
	_, err := s.Trust().Admit(applying("image", "p1/l1/n3").Applicants[0], request(nil).Time)
	if len(s.Machines) != 1 || err == nil || !strings.Contains(err.Error(), "same key as p1/l1/n1") {
		t.Errorf("HQ has %v, and answers %v", s.Machines, err)
	}
}

func TestNodesThatShareAKeyAreNotRevokedByAccident(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), enrolled("p1/l1/n1", "image"), enrolled("p1/l1/n2", "image"))
	if _, _, err := s.Enact(request(RevokeMachines{[]string{"p1/l1/n1"}})); err == nil {
		t.Error("revoking one node revoked the other")
	}
	if s = commit(t, s, Ratify{Node: "p1/l1/n1", Key: "own1"}); len(s.Revoked) > 0 {
		t.Error("replacing one node revoked the other")
	}
	if s = commit(t, s, Ratify{Node: "p1/l1/n2", Key: "own2"}); len(s.Revoked) != 1 {
		t.Error("the shared key outlived its last name")
	}
}

func TestHQRatifiesASpareUnlessItsTokenIsRevoked(t *testing.T) {
	const node = "p1/l1/n1"
	before, ratify := commit(t, founded(t, grid(1, 1)), joinToken, applying("old", node)), Ratify{Node: node, Key: "spare", Token: joinToken.Hash}
	for name, c := range map[string]struct {
		commands       []Command
		holds, revoked plan.KeyID
	}{
		"ratified":                   {[]Command{ratify}, "spare", "old"},
		"heard of twice":             {[]Command{ratify, RevokeToken{"join"}, ratify}, "spare", "old"},
		"its token had been revoked": {[]Command{RevokeToken{"join"}, ratify}, "old", "spare"},
	} {
		s := commit(t, before, c.commands...)
		if revoked := s.Plan("p1").Revoked; s.Machines[node].Key != c.holds || len(revoked) != 1 || revoked[0] != c.revoked {
			t.Errorf("%s: the name is held by %s, and the plan revokes %v", name, s.Machines[node].Key, revoked)
		}
	}
}
