package rollout

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
)

func TestALineThatHadNoShadowIsHeldWhenItsWaveBegins(t *testing.T) {
	const plants = `plants:
  - {id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: [a, {id: b, slots: 1}]}, {id: l3, nodes: [{id: a, slots: 1}, {id: b, slots: 1}]}]}
  - {id: p2, labels: none, lines: [{id: l1, nodes: 1}]}
`
	for _, waves := range []string{"", "waves: [{on: p1/l1}, {on: '*'}]"} {
		s := commit(t, founded(t, plants), start(t, "version: v2\n"+waves))
		for s.Rollouts["v2"].Wave() < len(s.Rollouts["v2"].Spec.Waves) {
			s = pass(t, s, "v2")
		}
		if holds := s.Standing(); len(holds) != 1 || holds[0].Scope != "p1/l2" || !candidate(s, "p1/l2").Shadow {
			t.Errorf("with %q the holds are %+v", waves, holds)
		}
	}
}

func TestAnUntriedLineIsHeldWhileThePromotionWaitsForAnotherPlant(t *testing.T) {
	const closed = "  - {id: p2, time_zone: UTC, windows: ['Sat 02:00-06:00'], lines: [{id: l1, nodes: 2}]}"
	s := commit(t, founded(t, grid(1, 1)), start(t, "version: v2\nwaves: [{on: '*'}]"))
	s = commit(t, s, ApplyFleet{File: fleetFile(t, "plants:\n  - {id: p1, lines: [{id: l1, nodes: 5}, {id: l2, nodes: 2}]}\n"+closed), Initial: "v1"})
	j := judgement(s, "v2", gate.Advance)
	j.Decision.Untried = []fleet.LineID{"p1/l2"}
	s = commit(t, s, j)
	if c := candidate(s, "p1/l2"); !slices.Contains(s.Rollouts["v2"].Finished, "p1") || !c.Shadow {
		t.Errorf("the line gets %+v", c)
	}
}

func TestAFilesShadowWaveLeavesThePromotedVersionItsSecondOpinion(t *testing.T) {
	s := commit(t, ship(t, founded(t, grid(1, 1)), "v2", "p1"), publish("v3"), start(t, "version: v3\nwaves: [{on: p1, shadow: true}, {on: p1}]"))
	if c, required := candidate(s, "p1/l1"), s.Targets["v3"].Required[0]; len(c.FallbackKeepers) != 1 || len(required) != 5 {
		t.Errorf("the shadow spares %v, and requires %v", c.FallbackKeepers, required)
	}
	if c := candidate(pass(t, s, "v3"), "p1/l1"); len(c.FallbackKeepers) > 0 {
		t.Errorf("the next wave spares %v", c.FallbackKeepers)
	}
}

func TestALateOfferHasTheLimitsOfItsFile(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), start(t, "version: v2\nwaves: [{on: p1}]\ngate: {max_false_reject_rate: 0.01, min_recall: 0.9}"))
	j := judgement(s, "v2", gate.Advance)
	j.Taken = nil
	if limits := candidate(commit(t, s, j), "p1/l1").Limits; limits.MaxFalseRejectRate != 0.01 || limits.MinRecall != 0.9 {
		t.Errorf("got %+v", limits)
	}
}

func TestTalliesThatHaveASkippedLinesPartsDecideNothing(t *testing.T) {
	s := commit(t, founded(t, grid(3, 2)), start(t, "version: v2\nwaves: [{on: '*'}]"), Skip{"v2", "p2/l1"}, Skip{"v2", "p3"})
	r := s.Rollouts["v2"].Release
	wave, later := health.Tally{Key: health.Key{Rollout: r.Since, Wave: 1}}, health.Tally{Key: health.Key{Rollout: r.Since}}
	promoted := pass(t, s, "v2")
	for when, s := range map[string]*State{"in the rollout": s, "after it": promoted, "in the next of the version": commit(t, promoted, startOn(t, "v2", "p3"))} {
		for plant, want := range map[fleet.PlantID]int{"p1": 2, "p2": 1, "p3": 0} {
			if got := s.Evidence(quality.Plants{plant: {wave, later}}, plant, r); len(got) != want {
				t.Errorf("%s, %d tallies of %s count, want %d", when, len(got), plant, want)
			}
		}
	}
}

func TestAnotherNodeTakesOverTheShadowOfOneThatCannotRunIt(t *testing.T) {
	plants := func(first string) string {
		return "settings: {min_serving_per_line: 2}\nplants: [{id: p1, lines: [{id: l1, nodes: 4}]}, {id: p2, lines: [{id: l1, nodes: [" + first + ", b, c]}]}]"
	}
	s := pass(t, commit(t, founded(t, plants("a")), start(t, "version: v2")), "v2")
	for _, c := range []Command{Excuse{"v2", "p2/l1/a"}, ApplyFleet{File: fleetFile(t, plants("{id: a, slots: 1}"))}} {
		next := commit(t, s, c)
		if spared := candidate(next, "p2/l1").FallbackKeepers; slices.Contains(spared, "p2/l1/b") || next.Epoch == s.Epoch {
			t.Errorf("after %T the shadow spares %v, at epoch %d after %d", c, spared, next.Epoch, s.Epoch)
		}
	}
}

func TestAWaiverFreesItsWavesLinesThatHadNoShadow(t *testing.T) {
	s := pass(t, commit(t, founded(t, grid(1, 4)), start(t, "version: v2\nwaves: [{on: p1/l1}, {on: '*', require: p1/l2}]")), "v2")
	s = answers(t, commit(t, s, alarmOf(s, "v2", "p1/l4")), Advance{Version: "v2"}, "p1/l2, p1/l3 will serve v2 without waiting")
	wantServes(t, s, "v2", "p1/l2", "p1/l3")
	wantServes(t, s, "v1", "p1/l4")
}

func TestRollbackToNamesTheLiftThatALineWithOnlyAHeldOfferNeeds(t *testing.T) {
	s := passed(t, founded(t, grid(1, 2)), "p1/l2")
	s = answers(t, s, Rollback{Version: "v1", To: "v2"}, "p1/l2 will mark every verdict of v2")
	track := fleet.TrackID{Line: "p1/l2"}
	if remedy := s.Remedy(track); !strings.Contains(remedy, "kestrel rollout lift v2 p1/l2") {
		t.Errorf("the remedy is %q", remedy)
	}
	if s = commit(t, s, Lift{Version: "v2", Scope: "p1/l2"}, Rollback{Version: "v1", To: "v2"}); s.marks(track) {
		t.Error("the remedy leaves the line without a good version")
	}
}

func TestALineThatHadNoShadowIsHeldAlthoughAnotherReliesOnTheVersion(t *testing.T) {
	s := commit(t, founded(t, grid(1, 2)), start(t, "{version: v2, waves: [{on: p1/l1}, {on: p1}]}"), ApplyFleet{File: fleetFile(t, grid(2, 2)), Initial: "v2"})
	wantServes(t, commit(t, s, judgement(s, "v2", gate.Advance)), "v1", "p1/l2")
}

func TestALineInMaintenanceWaitsForItsOwnLabels(t *testing.T) {
	const roster = "plants: [{id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: [{id: n1, maintenance: true}]}]}]"
	for waves, untried := range map[string][]fleet.LineID{"[{on: p1/l1}, {on: p1, require: [p1/l1]}]": nil, "[{on: p1}]": {"p1/l2"}} {
		s := commit(t, founded(t, roster), start(t, "version: v2\nwaves: "+waves))
		j := judgement(s, "v2", gate.Advance)
		j.Decision.Untried = untried
		if s = commit(t, s, j); !s.HeldOn("p1/l2", s.Rollouts["v2"].Release) {
			t.Errorf("with the waves %s, the line is not held", waves)
		}
	}
}

func TestAWaiverFreesNoLineOfTheNextWave(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), start(t, "{version: v2, waves: [{on: p1}, {on: '*'}]}"), Advance{Version: "v2"})
	s = commit(t, s, judgement(s, "v2", gate.Advance))
	wantServes(t, s, "v1", "p2/l1")
	wantServes(t, commit(t, s, Advance{Version: "v2"}), "v2", "p2/l1")
}

func TestALineThatIsAddedToAPlantWhichHasFinishedIsHeld(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), start(t, "{version: v2, waves: [{on: '*'}]}"))
	s.Rollouts["v2"].Finished = []fleet.PlantID{"p1"} // the promotion waits for the window of p2
	wantServes(t, commit(t, s, ApplyFleet{File: fleetFile(t, grid(2, 2))}), "v1", "p1/l2", "p2/l2")
}

func TestALineWhoseOnlyTwoSlotNodeIsInMaintenanceIsHeld(t *testing.T) {
	const roster = "plants: [{id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: [{id: n1, maintenance: true}, {id: n2, slots: 1}, {id: n3, slots: 1}]}]}]"
	s := commit(t, founded(t, roster), start(t, "{version: v2, waves: [{on: p1/l1}, {on: p1, require: [p1/l1]}]}"))
	wantServes(t, commit(t, s, judgement(s, "v2", gate.Advance)), "v1", "p1/l2")
}

func TestTheLastWaiverCoversNoLineThatIsInNoWave(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), startOn(t, "v2", "p1"), Advance{Version: "v2"}, ApplyFleet{File: fleetFile(t, grid(1, 2))})
	if s = commit(t, s, judgement(s, "v2", gate.Advance)); !s.HeldOn("p1/l2", s.Rollouts["v2"].Release) {
		t.Error("the new line is not held")
	}
}

func TestTalliesThatHaveARetiredLinesPartsDecideNothing(t *testing.T) {
	s := pass(t, commit(t, founded(t, grid(2, 2)), start(t, "version: v2\nwaves: [{on: '*'}]")), "v2")
	r := s.Rollouts["v2"].Release
	tallies := []health.Tally{{Key: health.Key{Rollout: r.Since, Wave: 1}, Epoch: r.Since}, {Key: health.Key{Rollout: r.Since}, Epoch: s.Epoch}}
	smaller := fleetFile(t, strings.Replace(grid(2, 2), "  - {id: l2, nodes: 5}\n", "", 1))
	s = commit(t, s, ApplyFleet{File: smaller, Retire: everything})
	tallies = append(tallies, health.Tally{Key: health.Key{Rollout: r.Since}, Epoch: s.Epoch})
	for plant, want := range map[fleet.PlantID]int{"p1": 1, "p2": 3} {
		if got := s.Evidence(quality.Plants{plant: tallies}, plant, r); len(got) != want || got[want-1].Epoch != s.Epoch {
			t.Errorf("%d tallies of %s count, want the last %d", len(got), plant, want)
		}
	}
}
