package tracker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
)

func TestANewLeaderTakesTheAgentsWordOnASilentLine(t *testing.T) {
	s := started(t)
	line := s.state.Fleet.Plant("p01").Lines[0]
	says := func(agent int, silent ...fleet.Node) {
		var report health.Report
		for _, n := range silent {
			report.Agent.Silent = append(report.Agent.Silent, health.Silence{Node: n.ID, Seconds: 72})
		}
		report.Agent.Beacon = s.send("p01", agent, report)
		s.send("p01", agent, report)
	}
	says(1, line.Nodes...)
	if row := s.tracker.Line(s.state, line, s.now); !row.Status().Silent || row.Nodes[0].Age != 72*time.Second {
		t.Errorf("got %+v", row)
	}
	says(2, line.Nodes[0])
	if row := s.tracker.Line(s.state, line, s.now); row.Status().Silent || !row.Nodes[1].Awaited() {
		t.Errorf("with a node that the other agent hears: %+v", row)
	}
}

func TestHQTellsAnAgentWhatIsNotBuiltAndWhichRollbacksAreOpen(t *testing.T) {
	s := started(t)
	record := func() *health.Record {
		return s.tracker.Exchange(s.state, tracker.Arrival{Plant: "p01", Agent: 1}, s.now).Record
	}
	more := strings.Replace(standardFleet, "lines: [", "lines: [{id: new, nodes: 1}, ", 1)
	must[api.Result](t)(s.commit(rollout.Request{Command: rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(more)))}}))
	must[api.Result](t)(s.commit(rollout.Request{Command: rollout.Rollback{Version: "v2"}, Reason: "a test"}))
	if r := record(); !slices.Equal(r.NotBuilt, []fleet.NodeID{"p01/new/n1"}) || len(r.Open) != 1 {
		t.Errorf("got %+v", r)
	}
	if err := s.run(time.Minute); err != nil || len(record().Open) > 0 {
		t.Errorf("after all have confirmed: %+v, %v", record(), err)
	}
}

func TestAPreviewCountsNoNodeThatTheLeaderHasNotHeard(t *testing.T) {
	s := started(t)
	if p := must[api.RollbackPreview](t)(s.tracker.PreviewRollback(s.state, "v2", "", s.now)); p.Serving != 0 || len(p.Silent) == 0 {
		t.Errorf("got %+v", p)
	}
}
