package tracker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
)

func must[T any](t testing.TB) func(T, error) T {
	return func(v T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

// started returns the standard fleet in the first wave of v2, under a leader that has heard nothing.
func started(t *testing.T) *script {
	s := &script{world: newWorld()}
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	must[api.Result](t)(s.commit(rollout.Request{Command: rollout.Start{Spec: must[rollout.Spec](t)(s.spec("v2"))}}))
	s.failOver()
	return s
}

// send delivers a report a second later, and returns the answer's beacon.
func (w *world) send(plant fleet.PlantID, agent int, report health.Report) health.Beacon {
	w.now += time.Second
	return w.tracker.Exchange(w.state, tracker.Arrival{Plant: plant, Agent: agent, Report: report}, w.now).Beacon
}

func TestTheNewestReportWinsThroughEitherAgent(t *testing.T) {
	s := started(t)
	var beacons []health.Beacon
	for range 4 {
		beacons = append(beacons, s.send("p01", 1, health.Report{}))
	}
	for i, c := range []struct {
		why       string
		plant     fleet.PlantID
		boot, seq uint64
		beacon    health.Beacon
		kept      bool
	}{
		{"the first", "p01", 1, 5, beacons[1], true},
		{"an earlier one of the boot", "p01", 1, 4, beacons[1], false},
		{"a later one under the same beacon", "p01", 1, 6, beacons[1], true},
		{"another boot with an older beacon", "p01", 7, 99, beacons[0], false},
		{"another boot with a newer beacon", "p01", 2, 1, beacons[2], true},
		{"the first boot again", "p01", 1, 7, beacons[1], false},
		{"a beacon that this leader never issued", "p01", 3, 1, 12345, false},
		{"another plant speaking for the node", "p02", 2, 2, beacons[3], false},
	} {
		mark := plan.Version(fmt.Sprint("mark", i))
		s.send(c.plant, 1+i%2, health.Report{Nodes: []health.Node{{ID: "p01/l01/n1", Boot: c.boot, Seq: c.seq, Beacon: c.beacon, Default: health.Track{Serving: mark}}}})
		if shown := must[api.FleetView](t)(s.tracker.Status(s.state, "p01/l01/n1", s.now)).Nodes[0].Version; (shown == mark) != c.kept {
			t.Errorf("%s: kept is %t", c.why, !c.kept)
		}
	}
}

func TestTalliesOfBothAgentsCountOnce(t *testing.T) {
	s := started(t)
	key := health.Key{Scope: "p01/l01", Rollout: s.state.Rollouts["v2"].Since, Wave: 1}
	send := func(plant fleet.PlantID, agent int, key health.Key, cell health.Cell) {
		s.send(plant, agent, health.Report{Tallies: []health.Tally{{Key: key, Counts: health.Counts{Neither: cell}}}})
	}
	send("p01", 1, key, health.Cell{Judged: 100})
	send("p01", 2, key, health.Cell{Judged: 120})
	send("p01", 1, key, health.Cell{Judged: 110})
	send("p02", 1, key, health.Cell{Judged: 500})
	send("p01", 1, key, health.Cell{Judged: 500, Labelled: 400, Defective: 450})
	send("p01", 1, health.Key{Scope: "p01/l02", Rollout: key.Rollout, Wave: 1}, health.Cell{Judged: 500})
	send("p02", 1, health.Key{Scope: "p01", Rollout: key.Rollout, Wave: 1}, health.Cell{Judged: 500})
	send("p01", 2, health.Key{Scope: "p01", Rollout: key.Rollout, Wave: 1}, health.Cell{Judged: 130})
	e := must[api.Explanation](t)(s.tracker.Explain(s.state, "v2", s.now)).Evidence
	if e.Whole.Judged != 130 || len(e.Lines) != 1 || e.Lines[0].Judged != 120 {
		t.Errorf("the wave has %d parts, want 130, and the lines %+v, want one with 120", e.Whole.Judged, e.Lines)
	}
}

func TestAPlantThatGetsNoPlanStillHearsOfRollbacks(t *testing.T) {
	s := started(t)
	must[api.Result](t)(s.commit(rollout.Request{Command: rollout.Rollback{Version: "v2"}}))
	c := s.tracker.Exchange(s.state, tracker.Arrival{Plant: "p09", Agent: 1}, s.now)
	if c.Epoch != 0 || len(c.Withdrawn) != 1 || c.Withdrawn[0] != "v2" {
		t.Errorf("it is told %+v", c)
	}
}

func TestADownloadShowsItsProgressAndMeasuresTheLink(t *testing.T) {
	s := started(t)
	var beacon health.Beacon
	for i := range int64(5) {
		beacon = s.send("p02", 1, health.Report{Agent: health.Agent{Beacon: beacon, Fetch: health.Fetch{Version: "v2", Have: i * 5e6}}})
	}
	want := api.Delivery{Version: "v2", Have: 20e6, Size: 600e6, Nodes: 4}
	if got := must[api.FleetView](t)(s.tracker.Status(s.state, "p02", s.now)).Plants[0].Deliveries[0]; got != want {
		t.Errorf("the delivery is %+v, want %+v", got, want)
	}
	link := must[api.Preview](t)(s.tracker.Preview(s.state, s.state.Rollouts["v2"].Spec, s.now)).Links[1]
	if link != (api.LinkPreview{Plant: "p02", Rate: 40e6, Measured: true, Seconds: 120}) {
		t.Errorf("the link is %+v", link)
	}
}

// BenchmarkLeader times the leader's work for 240 plants and 30,000 nodes, all of them required.
func BenchmarkLeader(b *testing.B) {
	var text strings.Builder
	text.WriteString("plants:\n")
	for p := range 240 {
		fmt.Fprintf(&text, "- id: p%d\n  lines:\n", p)
		for l := range 25 {
			fmt.Fprintf(&text, "  - {id: l%d, nodes: 5}\n", l)
		}
	}
	w := newWorld()
	file := must[*fleet.File](b)(fleet.Parse("fleet.yaml", []byte(text.String())))
	spec := must[rollout.Spec](b)(rollout.ParseSpec("rollout.yaml", []byte("version: v2\nwaves: [{on: p0/l0}, {on: '*'}]\ngate: {min_soak: 30d}")))
	for _, c := range []rollout.Command{
		publish("v1", "v1"), publish("v2", "v2"), rollout.ApplyFleet{File: file, Initial: "v1"}, rollout.Start{Spec: spec}, rollout.Advance{Version: "v2"},
	} {
		must[api.Result](b)(w.commit(rollout.Request{Reason: "a reason", Command: c}))
	}
	_ = w.run(10 * time.Second)
	w.recording = true
	if err := w.run(time.Second); err != nil || w.state.Rollouts["v2"].Wave() != 2 {
		b.Fatal("the rollout did not reach its last wave: ", err)
	}
	b.Run("every plant reports", func(b *testing.B) {
		for b.Loop() {
			for _, a := range w.tape {
				w.tracker.Exchange(w.state, a, w.now)
			}
		}
	})
	b.Run("step", func(b *testing.B) {
		for b.Loop() {
			w.tracker.Step(w.state, w.now)
		}
	})
	b.Run("step with new counts", func(b *testing.B) {
		for b.Loop() {
			w.now += time.Second
			w.live("p0")
			w.tracker.Step(w.state, w.now)
		}
	})
	b.Run("summary", func(b *testing.B) {
		w.tracker.Summary(w.state, w.now)
		for b.Loop() {
			w.tracker.Summary(w.state, w.now)
		}
	})
	b.Run("status", func(b *testing.B) {
		for b.Loop() {
			must[api.FleetView](b)(w.tracker.Status(w.state, fleet.Everything, w.now))
		}
	})
}
