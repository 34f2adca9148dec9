package relay

import (
	"slices"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestHQHearsOnlyOfTheStoredVersionsThatARolloutBrings(t *testing.T) {
	a := withNames()
	tracks := a.memory.Plan.Lines[0].Tracks
	tracks[0].Prefetch, tracks[1].Candidate = "a2", &plan.Candidate{Release: plan.Release{Version: "b1"}}
	report := health.Node{ID: "p01/l01/n1", Boot: 1, Seq: 1, OnDisk: []plan.Version{"a1", "a2", "b1", "b2"}}
	a.Hear(0, poll.Poll{Statement: poll.Statement{Report: report}})
	e := a.Begin(0, nil, nil)
	if told := slices.Collect(e.Report.AllNodes())[0].OnDisk; !slices.Equal(told, []plan.Version{"a2", "b1"}) {
		t.Errorf("HQ hears of %v", told)
	}
}
