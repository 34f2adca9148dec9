package tracker

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// Each plant has 125 nodes and some 220 of the names, and each of its lines 100 of those.
const benchLines, benchNames, listedNames, namesInUse, benchRollouts = 25, 2000, 100, 8, 100

func benchVersion(name, number int) plan.Version {
	return plan.Version(fmt.Sprintf("part%04d-v%d", name, number))
}

func fleetOfNames(b *testing.B, plants int) (*rollout.State, rollout.ApplyFleet) {
	var text strings.Builder
	text.WriteString("plants:\n")
	for p := range plants {
		fmt.Fprintf(&text, "- id: p%02d\n  lines:\n", p)
		for l := range benchLines {
			fmt.Fprintf(&text, "  - {id: l%02d, nodes: 5, slots: 16}\n", l)
		}
	}
	file, err := fleet.Parse("fleet.yaml", []byte(text.String()))
	if err != nil {
		b.Fatal(err)
	}
	for p, plant := range file.Plants {
		for l := range plant.Lines {
			for n := range listedNames {
				plant.Lines[l].Models = append(plant.Lines[l].Models, fleet.ModelName(fmt.Sprintf("part%04d", (p*benchNames/plants+5*l+n)%benchNames)))
			}
		}
	}
	s, apply := rollout.New("test", plan.Digest{}), rollout.ApplyFleet{File: file}
	s.Runs.Current, s.Models = 1, map[plan.Version]api.ModelRecord{}
	for name := range benchNames {
		for number := range 3 {
			v := benchVersion(name, number+1)
			s.Models[v] = benchRecord(v)
		}
		apply.Initials = append(apply.Initials, benchVersion(name, 1))
	}
	return s, apply
}

// aged returns the state with so many releases on each track of p01.
func aged(s *rollout.State, releases int) *rollout.State {
	old := *s
	old.Good, old.Models = rollout.ByTrack[[]plan.Release]{}, map[plan.Version]api.ModelRecord{}
	for line := range s.Fleet.Lines("p01") {
		for _, model := range line.Models {
			var good []plan.Release
			for number := releases; number > 0; number-- {
				v := plan.Version(fmt.Sprint(model, "-v", number))
				old.Models[v], good = benchRecord(v), append(good, plan.Release{Version: v, Since: plan.Epoch(number)})
			}
			old.Good.Set(model.On(line.ID), good)
		}
	}
	return &old
}

func benchRecord(v plan.Version) api.ModelRecord {
	model := plan.Model{Name: fleet.ModelName(v[:8]), Digest: sha256.Sum256([]byte(v)), Index: sha256.Sum256([]byte(v + "i")), Size: 6e8}
	return api.ModelRecord{Version: v, Model: model, Generation: 1}
}

// BenchmarkNames measures the leader with 2,000 model names, 60,000 tracks and 100 rollouts.
func BenchmarkNames(b *testing.B) { benchmarkNames(b, 24) }

// BenchmarkTenfold is BenchmarkNames with 30,000 nodes.
func BenchmarkTenfold(b *testing.B) { benchmarkNames(b, 240) }

func benchmarkNames(b *testing.B, plants int) {
	empty, apply := fleetOfNames(b, plants)
	enact := func(s *rollout.State, c rollout.Command) *rollout.State {
		next, _, err := s.Enact(rollout.Request{By: rollout.FirstAdmin, Command: c})
		if err != nil {
			b.Fatal(err)
		}
		return next
	}
	s, t, now := enact(empty, apply), New([32]byte{}, 0), time.Minute
	var arrival Arrival
	for _, p := range s.Fleet.Plants {
		arrival = Arrival{Plant: p.ID, Agent: 1}
		beacon := t.Exchange(s, arrival, now).Beacon
		arrival.Report.Agent.Beacon = beacon
		for _, line := range p.Lines {
			n := health.Node{Beacon: beacon, Counted: beacon, Default: health.Track{Epoch: s.Epoch, State: health.Current}}
			for _, model := range line.Models[:namesInUse] {
				n.SetTrack(health.Track{Model: model, Epoch: s.Epoch, Serving: plan.Version(model + "-v1"), Since: 1, State: health.Current})
			}
			for _, listed := range line.Nodes {
				n.ID = listed.ID
				arrival.Report.Nodes = append(arrival.Report.Nodes, n)
			}
		}
		t.Exchange(s, arrival, now)
	}
	start := func(v plan.Version) rollout.Start {
		return rollout.Start{Spec: rollout.Spec{Version: v, Gate: plan.DefaultCriteria(), Running: t.Running(s, v, now)}}
	}
	for i := range benchRollouts {
		s = enact(s, start(benchVersion(i*benchNames/benchRollouts, 2)))
	}
	var size int
	encodePlan := func(s *rollout.State) func() {
		return func() {
			text, _ := json.Marshal(s.Plan("p01"))
			size = len(s2.EncodeSnappyBetter(nil, text))
		}
	}
	last, changed := rollout.Pack(s, "p00", nil), enact(s, start(benchVersion(1, 2)))
	packPlan := func(last *rollout.Packing, has plan.Inventory) func() {
		return func() {
			news := rollout.Pack(changed, "p00", last).Plan.Without(has)
			size = len(news.Body)
			for _, section := range news.Sections {
				size += len(section.Bytes())
			}
		}
	}
	for _, c := range []struct {
		name string
		run  func()
	}{
		{"first-apply", func() { enact(empty, apply) }},
		{"same-apply", func() { enact(s, rollout.ApplyFleet{File: apply.File}) }},
		{"start", func() { enact(s, start(benchVersion(1, 2))) }},
		{"rollback", func() { enact(s, rollout.Rollback{Version: benchVersion(0, 2)}) }},
		{"rollback-of-500", func() {
			var set rollout.Rollback
			for name := range 500 {
				set.Versions = append(set.Versions, benchVersion(name*benchNames/500, 1))
			}
			set.WithoutFallback = true
			enact(s, set)
		}},
		{"plan", encodePlan(s)},
		{"plan-in-sections", packPlan(nil, nil)},
		{"plan-changed-sections", packPlan(last, last.Plan.Inventory())},
		{"plan-after-50-releases", encodePlan(aged(s, 50))},
		{"snapshot", func() {
			text, _ := s.Encode()
			size = len(text)
		}},
		{"exchange", func() { t.Exchange(s, arrival, now) }},
		{"step", func() { t.Step(s, now) }},
		{"step-after-a-change", func() {
			s = new(*s)
			s.Seq++
			t.totals.next, t.confirmations.next = 0, 0
			t.Step(s, now)
		}},
		{"status", func() { _, _ = t.Status(s, fleet.Everything, now) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			c.run() // fills the leader's indexes
			for size = 0; b.Loop(); {
				c.run()
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
}
