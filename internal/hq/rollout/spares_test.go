package rollout

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

var joinToken = CreateToken{Name: "join", Role: plan.JoinNode, Plant: "p1", Hash: plan.Digest{7}, Life: time.Hour}

func applying(key plan.KeyID, names ...string) Enrol {
	e := Enrol{Expires: time.Unix(3e9, 0)}
	for _, name := range names {
		e.Applicants = append(e.Applicants, Applicant{Name: name, Role: plan.JoinNode, Key: key, Token: joinToken.Hash})
	}
	return e
}

func TestOneKeyHasOneName(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), joinToken, applying("image", "p1/l1/n1", "p1/l1/n2"))
	_, err := s.Admit(applying("image", "p1/l1/n3").Applicants[0], request(nil).Time)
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

func TestAMergeKeepsThePlantsJoinTokensAndEndsThoseThatWereRevoked(t *testing.T) {
	const node = "p1/l1/n1"
	spares := CreateToken{Name: "spares", Role: plan.JoinNode, Plant: "p1", Hash: plan.Digest{8}, Life: MaxJoinLife}
	leaked := spares
	leaked.Name, leaked.Hash = joinToken.Name, joinToken.Hash
	old := commit(t, founded(t, grid(2, 1)), leaked, applying("stolen", node))
	lost := commit(t, old, RevokeToken{leaked.Name}, spares, RevokeMachines{[]string{node}})
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			ended, _ := Ended{}.With(lost)
			ended.Tokens = nil // as in an old copy of the identity folder
			s := commit(t, way(t, old), Merge{Plant: "p1", Plan: lost.Plan("p1"), Ended: ended})
			if got, want := s.Plan("p1").Joins, lost.Plan("p1").Joins; !slices.Equal(got, want) {
				t.Errorf("the plan has the join tokens %v, and had %v", got, want)
			}
			applicant := Applicant{Name: node, Role: plan.JoinNode, Key: "again", Token: spares.Hash}
			if _, err := s.Admit(applicant, request(nil).Time); err == nil && s.Machines[node].Key != "" {
				t.Error("a token that the revoked machine may know has enrolled another under its name")
			}
		})
	}
}

func TestARepeatedReportAfterARestoreShutsOutNoWorkingSpare(t *testing.T) {
	const node = "p1/l1/n1"
	backup := commit(t, founded(t, grid(1, 1)), joinToken)
	s := commit(t, backup, Restore{}, Ratify{Node: node, Key: "spare", Token: joinToken.Hash, Bar: backup.Epoch})
	// HQ had certified it in the lost history, where its name had no bar.
	if _, err := s.Admit(Applicant{Name: node, Role: plan.JoinNode, Key: "spare", Certified: true}, time.Time{}); err != nil || len(s.Barred) > 0 {
		t.Errorf("HQ bars %v, and answers %v", s.Barred, err)
	}
}

func TestAnAgentWaitsOnlyForNodesThatMayHoldALostHistory(t *testing.T) {
	const node = "p1/l1/n1"
	s := commit(t, founded(t, grid(1, 1)), joinToken, Ratify{Node: node, Key: "key", Token: joinToken.Hash})
	old := new(*s)
	old.Epoch += 2 * epochStride
	restored := commit(t, s, Restore{})
	for name, test := range map[string]struct {
		*State
		want int
	}{"restored": {restored, 1}, "never restored": {old, 0}, "its node is revoked": {commit(t, restored, RevokeMachines{[]string{node}}), 0}} {
		if got := test.NodesToHear("p1", 0); got != test.want {
			t.Errorf("%s: it waits for %d nodes", name, got)
		}
	}
}

func TestHalfOfAPlantsNodesVouchForItsPlanUnlessALineWaitsForARollback(t *testing.T) {
	file := func(third string) Command {
		return ApplyFleet{File: fleetFile(t, "plants: [{id: p1, lines: [{id: l1, nodes: [n1, n2, "+third+"]}]}]")}
	}
	s := commit(t, founded(t, "plants: [{id: p1, lines: [{id: l1, nodes: 3}]}]"), joinToken)
	for _, node := range []fleet.NodeID{"p1/l1/n1", "p1/l1/n2", "p1/l1/n3"} {
		s = commit(t, s, Ratify{Node: node, Key: plan.KeyID(node), Token: joinToken.Hash})
	}
	s = commit(t, s, Restore{})
	for name, test := range map[string]struct {
		Command
		want int
	}{
		"the agent may have heard a node in maintenance": {file("{id: n3, maintenance: true}"), 2},
		"or one that is revoked":                         {RevokeMachines{[]string{"p1/l1/n3"}}, 2},
		"a rollback names the next version":              {Rollback{Version: "v1", To: "v2"}, 1},
	} {
		if got := commit(t, s, test.Command).NodesToHear("p1", 0); got != test.want {
			t.Errorf("%s: it waits for %d nodes", name, got)
		}
	}
}

func TestAnAgentWaitsForNodesWhoseEnrolmentHQMayHaveForgotten(t *testing.T) {
	file := func(nodes string) string { return "plants: [{id: p1, lines: [{id: l1, nodes: " + nodes + "}]}]" }
	small := commit(t, founded(t, file("2")), joinToken, applying("one", "p1/l1/n1"), applying("two", "p1/l1/n2"))
	grown := commit(t, small, ApplyFleet{File: fleetFile(t, file("6"))})
	unbuilt := commit(t, founded(t, file("[n1, {id: n2, maintenance: true}, {id: n3, maintenance: true}]")), joinToken)
	for name, test := range map[string]struct {
		*State
		agent plan.Epoch
		want  int
	}{
		"the backup is from before they enrolled":     {commit(t, grown, Restore{}), grown.Epoch, 3},
		"only the agent's plan lists them":            {mergeFrom(t, commit(t, small, Restore{}), grown, "p1"), grown.Epoch, 3},
		"HQ is empty":                                 {mergeFrom(t, New(small.Cluster, plan.Digest{1}), grown, "p1"), grown.Epoch, 3},
		"those that are not built are in maintenance": {commit(t, unbuilt, Restore{}), unbuilt.Epoch, 1},
		"a new plant needs a plan to start with":      {commit(t, unbuilt, Restore{}), 0, 0},
	} {
		if got := test.NodesToHear("p1", test.agent); got != test.want {
			t.Errorf("%s: it waits for %d nodes, and not %d", name, got, test.want)
		}
	}
}

func TestAnAgentWaitsForHalfOfThePlantsNodesAlsoIfTheBackupLacksSome(t *testing.T) {
	enrol := func(s *State, nodes ...fleet.NodeID) *State {
		for _, node := range nodes {
			s = commit(t, s, Ratify{Node: node, Key: plan.KeyID(node), Token: joinToken.Hash})
		}
		return s
	}
	backup := enrol(commit(t, founded(t, "plants: [{id: p1, lines: [{id: l1, nodes: 2}]}]"), joinToken), "p1/l1/n1", "p1/l1/n2")
	grown := enrol(commit(t, backup, ApplyFleet{File: fleetFile(t, "plants: [{id: p1, lines: [{id: l1, nodes: 4}]}]")}), "p1/l1/n3", "p1/l1/n4")
	want := commit(t, grown, Restore{}).NodesToHear("p1", backup.Epoch)
	if want != 2 {
		t.Fatalf("with a backup that has all four, it waits for %d nodes", want)
	}
	got := commit(t, backup, Restore{}).NodesToHear("p1", backup.Epoch)
	knownissue.Expect(t, got == want, "it waits for %d of four nodes", got)
}
