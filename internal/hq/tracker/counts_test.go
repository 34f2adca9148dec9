package tracker_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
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
	update := s.tracker.UnsavedQuality(s.state)
	update.Time = s.wall
	s.state = must[*rollout.State](t)(s.state.WithQuality(update))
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
					total.Key = health.Key{Scope: "p02", Version: "v2"}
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
	s.play(t, "sim run 5s", "sim fault cut p01", "hq cancel v2", "hq start v2.yaml")
	send := func() {
		s.send("p01", 1, health.Report{Agent: s.agentOf("p01"), Tallies: []health.Tally{{Key: health.Key{Scope: "p01", Version: "v2"}, Labels: 100}}})
	}
	send()
	if unsaved := s.tracker.UnsavedQuality(s.state); len(unsaved.Versions) > 0 {
		t.Errorf("a plant on the old plan has added %+v", unsaved.Versions)
	}
	s.play(t, "sim heal cut", "sim run 5s")
	send()
	if len(s.tracker.UnsavedQuality(s.state).Versions) == 0 {
		t.Error("a plant on the new plan has added nothing")
	}
}

func TestHQsWatchToleratesTheLossThatTheFileAllows(t *testing.T) {
	for lost, want := range map[float64]bool{300: false, 1500: true} {
		s := promoted(t, standardFleet, "{max_recall_drop: 0.1}")
		tally := health.Tally{Key: health.Key{Scope: "p01", Version: "v2"}, Labels: 10000}
		tally.Sums.Recall = health.Balance{Against: lost, Base: 10000}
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
			tally := health.Tally{Key: health.Key{Scope: fleet.Scope(plant), Version: "v2"}, Labels: 10000}
			tally.Sums.Recall = health.Balance{Against: 500, Base: 10000}
			s.send(plant, 1, health.Report{Tallies: []health.Tally{tally}})
			if err := s.run(2 * time.Second); err != nil || s.state.IsWithdrawn("v2") != want {
				t.Errorf("a loss in %s, when the rollout has ended is %t: withdrawn is %t, %v", plant, ended, !want, err)
			}
		}
	}
}

func TestStatusNamesADeadNodeThatKeepsALossFromBeingProven(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	s.play(t, "sim fault silent p01/l01/n2", "sim run 10m")
	n := *s.plants["p01"].nodes["p01/l01/n1"]
	n.Seq, n.Second = n.Seq+1, "v1"
	line := []fleet.LineID{"p01/l01"}
	s.send("p01", 1, health.Report{Nodes: []health.Node{n}, Tallies: []health.Tally{
		{Key: health.Key{Scope: "p01", Version: "v2"}, Labels: 100, Labelled: line, Unclear: line},
	}})
	got := must[api.FleetView](t)(s.tracker.Status(s.state, fleet.Everything, s.now)).Unwatched
	if !slices.ContainsFunc(got, func(u api.Unwatched) bool { return u.Lines == 1 && strings.Contains(u.Reason, "maintenance") }) {
		t.Errorf("got %+v", got)
	}
}

func TestStatusAsksForSecondLooksWhereWrongLabelsCouldExplainALoss(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	n := *s.plants["p01"].nodes["p01/l01/n1"]
	n.Seq, n.Second = n.Seq+1, "v1"
	line := []fleet.LineID{"p01/l01"}
	s.send("p01", 1, health.Report{Nodes: []health.Node{n}, Tallies: []health.Tally{
		{Key: health.Key{Scope: "p01", Version: "v2"}, Labels: 100, Labelled: line, Unclear: line},
	}})
	for _, u := range must[api.FleetView](t)(s.tracker.Status(s.state, fleet.Everything, s.now)).Unwatched {
		if u.Lines == 1 && strings.Contains(u.Reason, "second looks") {
			return
		}
	}
	t.Error("the line counts as watched")
}

func TestNodesOfTheFirstReleaseGetNoSplitLine(t *testing.T) {
	s := promoted(t, `
plants:
  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}
  - {id: p03, lines: [{id: l01, nodes: 2}]}
`, "{min_recall: 0.5}")
	spec := rollout.Spec{Version: "v3", Gate: plan.DefaultCriteria()}
	if err := s.tracker.Unmet(s.state, spec).Refusal; !errors.Is(err, rollout.ErrRefused) || !strings.Contains(err.Error(), "p01/l01/n1") || strings.Contains(err.Error(), "p03") {
		t.Errorf("got %v", err)
	}
	for _, n := range s.plants["p01"].nodes {
		n.Build = "2"
	}
	s.play(t, "sim run 3s")
	if err := s.tracker.Unmet(s.state, spec).Refusal; err != nil {
		t.Errorf("after the upgrade: %v", err)
	}
}
