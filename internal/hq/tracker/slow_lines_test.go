package tracker

import (
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestPlanNamesTheLinesThatCouldNotRollBackInTime(t *testing.T) {
	file, err := fleet.Parse("fleet.yaml", []byte(`plants:
  - id: p01
    lines:
      - {id: double, nodes: 2}
      - {id: pair, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}
      - {id: quick, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}
      - {id: helped, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, n3]}
`))
	if err != nil {
		t.Fatal(err)
	}
	s := rollout.New("test", plan.Digest{})
	for _, c := range []rollout.Command{
		rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}}}, rollout.Publish{Version: "v2", Model: plan.Model{Digest: plan.Digest{2}}},
		rollout.ApplyFleet{File: file, Initial: "v1"},
	} {
		if s, _, err = s.Enact(rollout.Request{Command: c}); err != nil {
			t.Fatal(err)
		}
	}
	var report health.Report
	for line := range file.Lines(fleet.Everything) {
		for _, n := range line.Nodes {
			report.Nodes = append(report.Nodes, health.Node{ID: n.ID, Default: health.Track{Serving: "v1", LoadMillis: map[bool]int64{true: 45_000, false: 160_000}[line.ID == "p01/quick"]}})
		}
	}
	tracker := New([32]byte{}, 0)
	tracker.Exchange(s, Arrival{Plant: "p01", Agent: 1, Report: report}, 0)
	preview, err := tracker.Preview(s, rollout.Spec{Version: "v2", Gate: plan.DefaultCriteria()}, 0)
	if warnings := strings.Join(preview.Warnings, "\n"); err != nil || !strings.Contains(warnings, "would miss its 5m on p01/pair, and take up to 5m") {
		t.Fatalf("%v: %s", err, warnings)
	}
}
