package account

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestANameThatHasLostItsSlotToALaterAnnouncementStopsNoLine(t *testing.T) {
	for parts, want := range map[health.Parts]api.LineState{"": api.LineServing, health.PartsUnjudged: api.LineStalled} {
		listed := fleet.Node{ID: "p01/l01/n1"}
		report := health.Node{ID: listed.ID, Default: health.Track{State: health.Current}}
		report.SetTrack(health.Track{Model: "mistaken", State: health.Refused, Cause: health.NoFreeSlot, Parts: parts})
		report.SetTrack(health.Track{Model: "next", State: health.Current, Serving: "v1", Idle: true})
		line := Line{ID: "p01/l01", Nodes: []Node{{Node: listed, Evidence: Evidence{Contact: Contact{Heard: true, Limit: time.Minute}, Report: report}}}}
		line.Split(fleet.Line{ID: line.ID, Models: []fleet.ModelName{"mistaken", "next"}}, func(fleet.ModelName) plan.Version { return "v1" })
		if got := line.Status(); got.State != want {
			t.Errorf("with parts %q, the line is %s: %s", parts, got.State, got.Reason)
		}
	}
}
