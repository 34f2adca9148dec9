package fleetmetrics

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/hq/trust"
	"kestrel/internal/metrics"
	"kestrel/internal/plan"
)

const largePlants = 240

// largeFleet returns 30,000 nodes under a rollout, and a leader that has heard all of them at the time zero.
func largeFleet(t testing.TB) (*rollout.State, *tracker.Tracker) {
	text := "plants:\n"
	for p := range largePlants {
		text += fmt.Sprintf("  - id: p%d\n    lines:\n", p)
		for l := range 25 {
			text += fmt.Sprintf("      - {id: l%d, nodes: 5}\n", l)
		}
	}
	file, err1 := fleet.Parse("fleet.yaml", []byte(text))
	spec, err2 := rollout.ParseSpec("rollout.yaml", []byte("version: v2\nwaves: [{on: ['*']}]\n"))
	if err1 != nil || err2 != nil {
		t.Fatal(err1, err2)
	}
	s, reports := rollout.New("test", plan.Digest{}), tracker.New([32]byte{}, 0)
	for _, c := range []rollout.Command{
		rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}, Index: plan.Digest{1}, Size: 1}},
		rollout.Publish{Version: "v2", Model: plan.Model{Digest: plan.Digest{2}, Index: plan.Digest{2}, Size: 1}},
		rollout.ApplyFleet{File: file, Initial: "v1"}, rollout.Start{Spec: spec},
	} {
		change, _, err := s.Decide(rollout.Request{Command: c})
		if err != nil {
			t.Fatal(err)
		}
		s, _ = s.Apply(change)
	}
	for _, p := range s.Fleet.Plants {
		a := tracker.Arrival{Plant: p.ID, Agent: 1}
		beacon := reports.Exchange(s, a, 0).Beacon
		a.Report.Agent = health.Agent{Beacon: beacon, Epoch: s.Epoch}
		counts := map[fleet.LineID]health.Counts{}
		for _, line := range p.Lines {
			for _, n := range line.Nodes {
				a.Report.Nodes = append(a.Report.Nodes, health.Node{ID: n.ID, Beacon: beacon, Default: health.Track{Epoch: s.Epoch, Serving: "v2", State: health.Current}})
			}
			counts[line.ID] = health.Counts{Neither: health.Cell{Judged: 100}}
		}
		a.Report.Tallies = gate.Summarize(s.Epoch, 1, counts)
		for a.Agent = 1; a.Agent <= 2; a.Agent++ {
			reports.Exchange(s, a, 0)
		}
	}
	return s, reports
}

// scrape returns the number of series, and sums by name and by name with each label's value.
func scrape(t testing.TB, f Fleet) (series int, sums map[string]float64) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics.Collector(func(o metrics.Out) { f.Add(o) }))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	sums = map[string]float64{}
	for _, family := range families {
		for _, m := range family.GetMetric() {
			series++
			sums[family.GetName()] += m.GetGauge().GetValue()
			for _, label := range m.GetLabel() {
				sums[family.GetName()+" "+label.GetValue()] += m.GetGauge().GetValue()
				if strings.Contains(label.GetValue(), "/") && family.GetName() != "kestrel_agent_warning" && family.GetName() != "kestrel_line_impaired" {
					t.Fatalf("%s names the line or node %s", family.GetName(), label.GetValue())
				}
			}
		}
	}
	return series, sums
}

func TestSeriesGrowWithPlantsAndSilenceNeverLooksHealthy(t *testing.T) {
	s, reports := largeFleet(t)
	silent := map[string]float64{
		"kestrel_plant_silent": largePlants, "kestrel_plant_agents_reporting": 0, "kestrel_plant_nodes unknown": 30_000,
		"kestrel_plant_nodes current": 0, "kestrel_plant_nodes_serving": 0, "kestrel_rollout_blockers": 30_000,
	}
	for _, c := range []struct {
		name  string
		fleet Fleet
		want  map[string]float64
	}{
		{"all report", Take(reports, s, time.Second, time.Time{}), map[string]float64{
			"kestrel_plant_silent": 0, "kestrel_plant_agents_reporting": 2 * largePlants, "kestrel_plant_nodes current": 30_000,
			"kestrel_plant_nodes_serving v2": 30_000, "kestrel_wave_parts judged": largePlants * 25 * 100,
		}},
		{"none has for an hour", Take(reports, s, time.Hour, time.Time{}), silent},
		{"a new leader", Take(tracker.New([32]byte{1}, time.Hour), s, time.Hour, time.Time{}), silent},
	} {
		series, sums := scrape(t, c.fleet)
		if series > 25*largePlants {
			t.Errorf("%s: %d series", c.name, series)
		}
		for name, want := range c.want {
			if sums[name] != want {
				t.Errorf("%s: %s is %v, want %v", c.name, name, sums[name], want)
			}
		}
	}
}

func BenchmarkLargeFleet(b *testing.B) {
	s, reports := largeFleet(b)
	var f Fleet
	b.Run("under the lock", func(b *testing.B) {
		for b.Loop() {
			f = Take(reports, s, time.Second, time.Time{})
		}
	})
	b.Run("after it", func(b *testing.B) {
		for b.Loop() {
			series, _ := scrape(b, f)
			b.ReportMetric(float64(series), "series")
		}
	})
}

func TestLineThatSitsOutARolloutIsNoCauseForAnAlert(t *testing.T) {
	s, _ := largeFleet(t)
	view := api.FleetView{
		Plants: []api.PlantStatus{{ID: "p0"}}, Refused: []api.Obstacle{{Scope: "p0/l0"}, {Scope: "p0/l1"}},
		Account: api.Account{Nodes: []api.NodeStatus{
			{ID: "p0/l0/n1", State: health.Refused, Cause: health.LineTooSmall}, {ID: "p0/l1/n1", State: health.Refused, Cause: health.LineMinimum},
		}},
	}
	if _, sums := scrape(t, Fleet{state: s, view: view}); sums["kestrel_plant_lines_refused"] != 1 {
		t.Errorf("%v lines count as refused", sums["kestrel_plant_lines_refused"])
	}
}

func TestEachKindOfWarningHasASeries(t *testing.T) {
	s, _ := largeFleet(t)
	var view api.FleetView
	view.Warnings = account.Warnings("p0/site/1", health.Agent{Ledger: health.Ledger{DiskLow: true, Unmatched: 100}})
	view.Warnings = append(view.Warnings, api.Warning{Obstacle: api.Obstacle{Scope: "p0/l0"}, Kind: string(health.LateVerdicts)})
	if _, sums := scrape(t, Fleet{state: s, view: view}); sums["kestrel_agent_warning"] != 2 || sums["kestrel_line_impaired p0/l0"] != 1 {
		t.Errorf("%v warnings of agents are exported, and %v of lines", sums["kestrel_agent_warning"], sums["kestrel_line_impaired"])
	}
}

func TestMaintenanceAndUnbuiltPlantsAreNoCauseForAnAlert(t *testing.T) {
	file, err := fleet.Parse("fleet.yaml", []byte(`plants:
  - {id: resting, lines: [{id: l1, nodes: [{id: n1, maintenance: true}]}]}
  - {id: unbuilt, lines: [{id: l1, nodes: 1}]}`))
	s := rollout.New("test", plan.Digest{})
	for _, c := range []rollout.Command{
		rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}, Index: plan.Digest{1}, Size: 1}},
		rollout.ApplyFleet{File: file, Initial: "v1"},
		rollout.Trust(trust.Enrol{Applicants: []trust.Applicant{{Name: "resting/l1/n1", Key: "key", Certified: true}}}),
		rollout.Rollback{Version: "v1", WithoutFallback: true},
	} {
		if err == nil {
			s, _, err = s.Enact(rollout.Request{Command: c})
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	_, sums := scrape(t, Take(tracker.New([32]byte{}, 0), s, time.Hour, time.Time{}))
	for name, want := range map[string]float64{
		"kestrel_plant_lines maintenance": 1, "kestrel_plant_lines not_built": 1, "kestrel_plant_silent": 0, "kestrel_plant_nodes unknown": 0,
		"kestrel_plant_lines_held": 0, "kestrel_line_without_verdicts": 0, "kestrel_rollback_unconfirmed_nodes": 0,
	} {
		if sums[name] != want {
			t.Errorf("%s is %v, want %v", name, sums[name], want)
		}
	}
}
