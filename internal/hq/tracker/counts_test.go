package tracker_test

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
)

// begun returns the standard fleet with a rollout of v2 that has the given waves and gate.
func begun(t *testing.T, file string) *script {
	s := &script{world: newWorld(), read: func(string) string { return "{version: v2, " + file + "}" }}
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	s.play(t, "hq start v2.yaml")
	return s
}

// play runs lines of a script, and returns what the last one prints.
func (s *script) play(t *testing.T, lines ...string) string {
	t.Helper()
	var out strings.Builder
	for _, line := range lines {
		out.Reset()
		s.out = &out
		kind, args, _ := strings.Cut(line, " ")
		if err := map[string]func(words) error{"hq": s.hq, "sim": s.sim, "show": s.show}[kind](strings.Fields(args)); err != nil {
			t.Fatalf("%s: %v", line, err)
		}
	}
	return out.String()
}

// giveDefects sets a line's counts in wave 1 to 2,000 labelled defects, of which the candidate loses and gains so many.
func (s *script) giveDefects(line fleet.LineID, lost, gained int64) {
	all := func(n int64) health.Cell { return health.Cell{Judged: n, Labelled: n, Defective: n} }
	s.plants[line.Plant()].counts[health.Key{Rollout: s.state.Rollouts["v2"].Since, Wave: 1}] = map[fleet.LineID]health.Counts{
		line: {Both: all(2000 - lost - gained), OnlyIncumbent: all(lost), OnlyCandidate: all(gained), Neither: health.Cell{Judged: 1e6}},
	}
}

func (s *script) agentOf(id fleet.PlantID) health.Agent {
	p := s.plants[id]
	return health.Agent{Beacon: p.confirmed.Beacon, Epoch: p.plan.Epoch, Mark: p.plan.Point().Mark}
}

func (s *script) commitTotals(t *testing.T) {
	s.state = must[*rollout.State](t)(s.state.WithQuality(s.tracker.UnsavedQuality(s.state)))
}

// The version is two points worse in p01, which proves nothing there. What p02 has decides for the fleet.
func TestANewLeaderJudgesTheFleetOnAllPlants(t *testing.T) {
	for name, c := range map[string]struct {
		lost, gained int64
		away         string
		withdrawn    bool
	}{
		"p02 is better, and a moment late": {10, 80, "3s", false},
		"p02 is better, and cut off":       {10, 80, "10m", false},
		"p02 is as bad, and cut off":       {50, 10, "10m", true},
	} {
		t.Run(name, func(t *testing.T) {
			s := begun(t, "waves: [{on: [p01/l01, p02/l01]}], gate: {min_soak: 24h}")
			s.play(t, "sim fault idle *", "sim run 5s")
			s.giveDefects("p01/l01", 50, 10)
			s.giveDefects("p02/l01", c.lost, c.gained)
			if c.away != "3s" {
				for _, lines := range s.plants["p02"].counts {
					total := gate.Summarize(0, 1, lines)[0]
					total.Key = health.Key{Scope: "p02", Version: "v2", Rollout: s.state.Rollouts["v2"].Since, Wave: 1}
					s.send("p02", 1, health.Report{Agent: s.agentOf("p02"), Tallies: []health.Tally{total}})
				}
				s.commitTotals(t)
			}
			s.play(t, "sim failover", "sim fault cut p02", "sim run "+c.away)
			if !c.withdrawn {
				s.play(t, "sim heal cut", "sim run 2m")
			}
			if s.state.IsWithdrawn("v2") != c.withdrawn {
				t.Error(s.play(t, "show rollout v2"))
			}
		})
	}
}

func TestCountsFromBeforeAWipePassNoWave(t *testing.T) {
	s := begun(t, "waves: [{on: p01/l01}, {on: '*', approve: true}], gate: {min_soak: 1m}")
	s.play(t, "sim run 2m")
	clear(s.plants["p01"].counts)
	if got := s.play(t, "sim fault unlabelled *", "sim run 10s", "hq approve v2", "sim run 10s", "show rollout v2"); !strings.Contains(got, "wave 1: p01/l01 has no labels") {
		t.Error(got)
	}
}

func TestADeadAgentsReferencesHoldNothing(t *testing.T) {
	s := begun(t, "waves: [{on: p01/l01}], gate: {min_soak: 1m}")
	s.send("p01", 2, health.Report{References: []health.References{{Line: "p01/l01", Size: 2000, Defects: 2000}}})
	if got := s.play(t, "sim run 2m", "show rollout v2"); !strings.HasPrefix(got, "done") {
		t.Errorf("the only running agent says that the line has no references: %s", got)
	}
}

func TestTotalsOfACancelledRolloutDoNotCountAgain(t *testing.T) {
	s := begun(t, "waves: [{on: p01/l01}], gate: {min_soak: 1h}")
	cancelled := s.losses("p01", 0, 100)
	s.play(t, "sim run 5s", "sim fault cut p01", "hq cancel v2", "hq start v2.yaml")
	for i, tally := range []health.Tally{cancelled, s.losses("p01", 0, 100)} {
		s.send("p01", 1, health.Report{Agent: s.agentOf("p01"), Tallies: []health.Tally{tally}})
		if unsaved := s.tracker.UnsavedQuality(s.state); len(unsaved.Tallies) != i {
			t.Errorf("after the rollout of epoch %d, HQ has %+v", tally.Rollout, unsaved.Tallies)
		}
	}
}

func TestALossInACancelledRolloutDoesNotCountAgainstTheNext(t *testing.T) {
	s := begun(t, "waves: [{on: p01/l01}], gate: {min_soak: 1h}")
	cancelled := s.losses("p01", 500, 1000)
	s.play(t, "sim run 5s", "hq cancel v2", "hq start v2.yaml", "hq advance v2", "sim run 10s")
	s.send("p01", 1, health.Report{Agent: s.agentOf("p01"), Tallies: []health.Tally{cancelled}})
	if got := s.play(t, "sim run 10s", "show rollout v2"); !strings.HasPrefix(got, "done") || len(s.state.Standing()) > 0 {
		t.Errorf("%s, with the holds %v", got, s.state.Standing())
	}
}

func TestHQsWatchToleratesTheLossThatTheFileAllows(t *testing.T) {
	for lost, want := range map[int64]bool{300: false, 1500: true} {
		s := promoted(t, standardFleet, "{max_recall_drop: 0.1}")
		tally := s.losses("p01", lost, 10000)
		s.send("p01", 1, health.Report{Tallies: []health.Tally{tally}})
		if err := s.run(2 * time.Second); err != nil || s.state.IsWithdrawn("v2") != want {
			t.Errorf("%v of 10,000 defects lost: withdrawn is %t, %v", lost, !want, err)
		}
	}
}

// v2 loses 5% of a plant's defects. Only its rollout to p02, which runs or has ended, allows that.
func TestHQsWatchAllowsEachPlantTheLossOfItsOwnFile(t *testing.T) {
	for _, ended := range []bool{false, true} {
		for plant, want := range map[fleet.PlantID]bool{"p01": true, "p02": false} {
			s := promoted(t, strings.Replace(standardFleet, "id: p02,", "id: p04,", 1), "{}")
			files := map[string]string{
				"fleet.yaml": standardFleet + "  - {id: p04, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}\n",
				"v2.yaml":    "version: v2\nwaves: [{on: p02}]\ngate: {max_recall_drop: 0.1}",
			}
			s.read = func(name string) string { return files[name] }
			s.play(t, "hq apply fleet.yaml v1", "sim run 10s", "hq start v2.yaml", "sim run 10s")
			if ended {
				s.play(t, "hq advance v2", "sim run 10s")
			}
			if phase := s.state.Rollouts["v2"].Phase; phase.Active() == ended {
				t.Fatalf("v2 is %s", phase)
			}
			tally := s.losses(plant, 500, 10000)
			s.send(plant, 1, health.Report{Tallies: []health.Tally{tally}})
			if err := s.run(2 * time.Second); err != nil || s.state.IsWithdrawn("v2") != want {
				t.Errorf("a loss in %s, when the rollout has ended is %t: withdrawn is %t, %v", plant, ended, !want, err)
			}
		}
	}
}

// The fleet's alarms take a plant's newest stretch for the present.
func TestOneWrongClockMovesNoStretch(t *testing.T) {
	const wrong = 48 * 60
	for name, c := range map[string]struct{ nodes, agent int64 }{"the nodes'": {wrong, 0}, "the agent's": {0, wrong}, "HQ's": {wrong, wrong}} {
		s := promoted(t, standardFleet, "{}")
		tally, agent := s.losses("p01", 0, 100), s.agentOf("p01")
		want := tally.Span.From + min(c.nodes, c.agent)
		tally.Stretch.From += c.nodes
		tally.Span.From += c.agent
		agent.ClockUnix = s.wall.Unix() + 60*c.agent
		s.tracker.Exchange(s.state, tracker.Arrival{Plant: "p01", Agent: 2, Wall: s.wall, Report: health.Report{Agent: agent, Tallies: []health.Tally{tally}}}, s.now)
		got := s.tracker.UnsavedQuality(s.state).Tallies
		if last := got[len(got)-1]; last.Key != tally.Key || last.Span.From != want {
			t.Errorf("with %s clock wrong, the stretch is off by %d minutes", name, last.Span.From-want)
		}
	}
}
