package web

import (
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
)

func TestATileCountsPendingNodesWhateverEachWaitsFor(t *testing.T) {
	var own api.Account
	for _, cause := range []health.Cause{health.Loading, health.Loading, health.Downloading} {
		own.Nodes = append(own.Nodes, api.NodeStatus{ID: "p01/l01/n1", State: health.Pending, Reason: cause.Words()})
	}
	if note := cardNote(api.PlantStatus{ID: "p01", State: health.Current}, own, nil); !strings.HasPrefix(note.Text, "3 pending") {
		t.Errorf("the tile says %q", note.Text)
	}
}
