package rollout

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
)

func TestEveryNodeGetsADefaultRolloutWithinItsPlantsWindow(t *testing.T) {
	s := founded(t, `plants:
  - {id: p1, time_zone: Europe/Berlin, windows: ["Sat 02:00-06:00"], lines: [{id: l1, nodes: 4}, {id: l2, nodes: [{id: a, slots: 1}, {id: b, slots: 1}]}]}
  - {id: p2, time_zone: Asia/Tokyo, windows: ["Sun 22:00-02:00"], lines: [{id: l1, nodes: 4}, {id: l2, nodes: [{id: a, slots: 1}, {id: b, slots: 1}]}]}
  - {id: p3, lines: [{id: l1, nodes: 4}]}
`)
	// duties says which of a plant's nodes run v2, and how.
	duties := func(s *State, plant int) (all [2][2]bool) {
		for i, line := range s.Plan(s.Fleet.Plants[plant].ID).Lines {
			c, good := line.Candidate, line.Good[0].Version == "v2"
			all[i] = [2]bool{good || c != nil && len(c.Kept) == 0, good || c != nil && !c.Shadow}
		}
		return all
	}
	now, finished := time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC), false
	next := Command(start(t, "version: v2"))
	for range 24 * 70 {
		before := s
		s, _, _ = s.Enact(Request{By: "ann", Time: now, Command: next}) // most are refused, as outside a window they must be
		for i, p := range s.Fleet.Plants {
			if duties(before, i) != duties(s, i) && !p.Calendar.Opens(now).Equal(now) {
				t.Fatalf("%s changes at %s: %s", p.ID, p.Calendar.In(now), s.History[len(s.History)-1].Summary)
			}
		}
		r := s.Rollouts["v2"]
		if r.Phase == api.Done {
			break
		}
		finished, now, next = finished || len(r.Finished) > 0, now.Add(time.Hour), judgement(s, "v2", gate.Advance)
		if len(r.Waiting) > 0 && now.Hour()%2 == 0 {
			next = OpenPlants{r.Release}
		}
	}
	if s.Rollouts["v2"].Phase != api.Done || !finished {
		t.Fatalf("the rollout ends as %+v", s.Rollouts["v2"])
	}
}

func TestAWaveWaitsForAClosedPlantUntilAllOfItIsSkipped(t *testing.T) {
	s := founded(t, `plants:
  - {id: p1, lines: [{id: l1, nodes: 2}]}
  - {id: p2, time_zone: UTC, windows: ["Sat 02:00-06:00"], lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}]}
`)
	s = commit(t, s, start(t, "version: v2\nwaves: [{on: ['*']}]"), Skip{"v2", "p2/l1"})
	says(t, s, judgement(s, "v2", gate.Advance), ErrRefused, "change window of p2")
	s = commit(t, s, Skip{"v2", "p2/l2"})
	wantGood(t, commit(t, s, judgement(s, "v2", gate.Advance)), "p1/l1", "v2", "v1")
}

func TestAWaveDoesNotWaitForTheWindowOfAPlantThatItNoLongerChanges(t *testing.T) {
	s := founded(t, `plants:
  - {id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}]}
  - {id: p2, time_zone: UTC, windows: ["Sat 02:00-06:00"], lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}]}
`)
	s = commit(t, s, start(t, "version: v2\nwaves: [{on: [p1/l1, p2/l1]}, {on: ['*']}]"), Skip{"v2", "p2/l1"})
	if r := pass(t, s, "v2").Rollouts["v2"]; r.Wave() != 2 || r.WaveIn("p2") != 1 {
		t.Errorf("the rollout is in wave %d, and in p2 in wave %d", r.Wave(), r.WaveIn("p2"))
	}
}
