package tracker_test

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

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
