package tracker_test

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestAPlantGetsWhatItsPlanOfRelease2Lacks(t *testing.T) {
	for gate, want := range map[string]plan.Epoch{"max_recall_drop: 0.1, ": 1, "": 0} {
		s := begun(t, "waves: [{on: '*'}], gate: {"+gate+"min_soak: 1m}")
		s.play(t, "sim run 10m")
		if phase := s.state.Rollouts["v2"].Phase; phase.Active() {
			t.Fatalf("the rollout is %s", phase)
		}
		before := s.state.Epoch
		// The plant goes on getting such plans, as from a replica that has yet to be upgraded.
		s.play(t, "sim fault earlier-plan p01", "sim run 1m")
		if got := s.state.Epoch - before; got != want {
			t.Errorf("with the gate {%s}, HQ has begun %d epochs, not %d", gate, got, want)
		}
	}
}

// reliedOnSinceItsStart has a rollout on a plant of release 2, whose version has become a new line's only one.
func reliedOnSinceItsStart(t *testing.T) *script {
	s := &script{world: newWorld(), read: func(string) string { return "{version: v2, waves: [{on: p01/l01}]}" }}
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	s.play(t, "sim fault release-2 p01", "sim fault references-scoring p01", "hq start v2.yaml", "sim run 10s")
	file := *s.state.Fleet
	file.Plants = append(slices.Clip(file.Plants), fleet.Plant{ID: "p09", Lines: []fleet.Line{{ID: "p09/l01", Nodes: []fleet.Node{{ID: "p09/l01/n1"}}}}})
	if _, err := s.commit(rollout.Request{By: "ann", Command: rollout.ApplyFleet{File: &file, Initial: "v2"}}); err != nil {
		t.Fatal(err)
	}
	// Such an agent lets the line go once its references are scored, whatever they show.
	s.play(t, "sim run 3s", "sim heal references-scoring", "sim fault references-passed p01", "sim run 10s")
	return s
}

func TestANewLeadersFirstAnswerLetsNoPlantOfRelease2StartWhatItMustNot(t *testing.T) {
	s := reliedOnSinceItsStart(t)
	s.play(t, "sim failover", "sim run 3s")
	if serving := s.plants["p01"].nodes["p01/l01/n1"].Serving; serving != "v1" {
		t.Errorf("the line serves %s", serving)
	}
}

func TestReferencesHoldALineOfRelease2InARolloutThatALineComesToRelyOn(t *testing.T) {
	s := reliedOnSinceItsStart(t)
	node := s.plants["p01"].nodes["p01/l01/n1"]
	if status := s.play(t, "show rollout v2"); node.Serving != "v1" || !strings.Contains(status, "upgrade them, or skip") {
		t.Errorf("the line serves %s, and the rollout says %s", node.Serving, status)
	}
	if s.play(t, "sim heal release-2", "sim run 10s"); node.Serving != "v2" {
		t.Errorf("after the upgrade the line serves %s", node.Serving)
	}
}
