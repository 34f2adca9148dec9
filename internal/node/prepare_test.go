package node

import (
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
)

func TestACheckOfAnEndedAnnouncementIsRefusedAndRevivesNothing(t *testing.T) {
	n := onACandidate(t, busyModel{}, busyModel{})
	got, err := n.servePrepare(t.Context(), pki.Name{}, poll.Prepare{Line: self.Line(), Check: []fleet.ModelName{"hub"}})
	if err != nil || got.State != api.PrepareRefused || !strings.Contains(got.Reason, "hub is not loaded") || len(n.rules.Announced()) > 0 {
		t.Errorf("the answer is %+v (%v), and %v are announced", got, err, n.rules.Announced())
	}
}
