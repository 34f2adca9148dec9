package tracker_test

import (
	"slices"
	"testing"

	"kestrel/internal/plan"
)

func TestADeadNodeElsewhereLetsNoOvertakenRollbackTakeALastVersion(t *testing.T) {
	endsNewName := func(deadNode string) bool {
		s := &script{world: newWorld()}
		if err := s.found(); err != nil {
			t.Fatal(err)
		}
		s.play(t, "sim fault silent "+deadNode, "hq strand v1", "sim run 8s", "hq republish v1 v1b", "hq rollback v1 v1b", "sim run 5s")
		s.wantServing(t, "p02/l01", "v1b")
		s.play(t, "sim local p02 operator_rollback v1", "sim run 5s")
		if !slices.Contains(s.state.Locals["p02"], plan.Local{Kind: plan.RepeatedRollback, Version: "v1"}) {
			t.Fatal("HQ has not heard the plant's rollback")
		}
		return s.state.WithdrawnIn("p02", "v1b")
	}
	if endsNewName("") {
		t.Fatal("v1b ends although no node is dead")
	}
	if endsNewName("p01/l01/n2") {
		t.Error("v1b has ended in a plant that had HQ's rollback")
	}
}
