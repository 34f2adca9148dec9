package rollout

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

func ownRollback(plant string, v plan.Version) Heard {
	return Heard{Plant: fleet.PlantID(plant), Local: plan.Local{Kind: plan.OperatorRollback, Version: v}}
}

// bury is what HQ does with the rollbacks of another history.
type bury struct{ other *State }

func (c bury) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.buryWithdrawals(c.other.withdrawals(), c.other.WithdrawnFiles(), "rolled back in another history")
	return nil
}

func TestAnotherHistorysRollbackWithdrawsTheFilesOfAVersionThatHQNeverKnew(t *testing.T) {
	old := founded(t, grid(2, 1))
	lost := commit(t, old, publish("v3"), Rollback{Version: "v3"})
	again := Publish{Version: "again", Model: publish("v3").Model}
	s := commit(t, ship(t, commit(t, old, again), "again", "p2"), bury{lost})
	wantServes(t, s, "v1", "p2/l1")

	// Files that come later are withdrawn as they arrive, so that there is a name to bring them back from.
	s = says(t, commit(t, old, bury{lost}), again, nil, "publish --from again")
	if !s.IsWithdrawn("again") {
		t.Error("the files are in service again")
	}
	s = ship(t, commit(t, s, Republish{From: "again", Version: "v3b"}), "v3b", "p2")
	if change, _, _ := s.Decide(request(bury{lost})); change != nil {
		t.Errorf("the same rollback has ended what a person brought back: %v", change.Entry.Details)
	}
}

func TestAPlantsRollbackTakesATwinThatWasMadeWithFromBeforeIt(t *testing.T) {
	s := ship(t, commit(t, ship(t, founded(t, grid(1, 2)), "v2", "p1/l1"), Republish{From: "v2", Version: "v2b"}), "v2b", "p1/l2")
	s = commit(t, s, ownRollback("p1", "v2"))
	wantServes(t, s, "v1", "p1/l1", "p1/l2")
	if unheard := s.Unheard("p1", s.Plan("p1").Locals); len(unheard) > 0 {
		t.Errorf("what the plan repeats is news: %v", unheard)
	}
}

func TestFilesThatAreBroughtBackOutliveOnlyTheRollbacksBeforeThat(t *testing.T) {
	s := commit(t, ship(t, founded(t, grid(1, 1)), "v2", "p1"), ownRollback("p1", "v2"))
	s = ship(t, commit(t, s, Republish{From: "v2", Version: "v2b"}), "v2b", "p1")
	wantServes(t, s, "v2b", "p1/l1")
	s = commit(t, s, Rollback{Version: "v2"})
	wantServes(t, s, "v1", "p1/l1")
	s = ship(t, commit(t, s, Republish{From: "v2", Version: "v2c"}), "v2c", "p1")
	var m fence.Memory
	if m.Take(s.Plan("p1"), nil); !m.Line("p1/l1").MayStamp("v2c") || !m.Line("p1/l1").Banned("v2b") {
		t.Errorf("a node has %v as withdrawn", m.Withdrawn)
	}
}

func TestAnUpgradeTakesNoVersionOutOfService(t *testing.T) {
	s := commit(t, ship(t, founded(t, grid(2, 1)), "v2", "p1"), Rollback{Version: "v2"}, Republish{From: "v2", Version: "v2b"})
	s = commit(t, ship(t, s, "v2b", "'*'"), ownRollback("p2", "v2b"), Republish{From: "v2", Version: "v2c"})
	s = ship(t, s, "v2c", "p2")
	stored := *s
	stored.Models = maps.Clone(s.Models)
	for v, m := range stored.Models {
		m.Generation = 0
		stored.Models[v] = m
	}
	for line, v := range map[fleet.LineID]plan.Version{"p1/l1": "v2b", "p2/l1": "v2c"} {
		var m fence.Memory
		if m.Take(stored.Plan(line.Plant()), nil); !m.Line(line).IsGood(v) {
			t.Errorf("%s has lost %s", line, v)
		}
	}
	wantServes(t, commit(t, &stored, Rollback{Version: "v2b"}), "v1", "p1/l1", "p2/l1")
}

func TestANodeStopsWithdrawnFilesUnderANameThatNoRollbackKnew(t *testing.T) {
	old := founded(t, grid(1, 1))
	lost := commit(t, old, publish("v3"), Rollback{Version: "v3"})
	other := ship(t, commit(t, old, Publish{Version: "again", Model: publish("v3").Model}), "again", "p1")
	var m fence.Memory
	if m.Take(lost.Plan("p1"), nil); !m.Take(other.Plan("p1"), nil) || m.Line("p1/l1").MayStamp("again") {
		t.Error("the files of HQ's rollback may judge parts")
	}
	order := plan.NewOrder(plan.Decision{Local: ownRollback("p1", "v3").Local}.Stopping(lost.Files("v3")))
	m = fence.Memory{Plan: other.Plan("p1")}
	if m.Obey(order); m.Line("p1/l1").IsGood("again") {
		t.Error("the files of the plant's rollback are good")
	}
}

func TestARolloutLeavesOutAPlantThatHasRolledTheVersionBack(t *testing.T) {
	s := commit(t, ship(t, founded(t, grid(2, 1)), "v2", "p2"), ownRollback("p2", "v2"))
	says(t, s, startOn(t, "v2", "p2/l1"), ErrBadInput, "leaves out p2, where v2 was rolled back")
	s = says(t, s, startOn(t, "v2", "'*'"), nil, "leaves out p2, where v2 was rolled back")
	if lines := slices.Collect(maps.Keys(s.Targets["v2"].Lines)); !slices.Equal(lines, []fleet.LineID{"p1/l1"}) {
		t.Errorf("the rollout has %v", lines)
	}
}

func TestARollbackNamesTheVersionsInServiceWithTheSameWeightsAndLeavesThem(t *testing.T) {
	with := func(v plan.Version, weights byte) Command {
		return PublishChecked{Publish: publish(v), Needs: api.ModelNeeds{Weights: plan.Digest{weights}}}
	}
	s := commit(t, founded(t, grid(1, 2)), with("v3", 1), with("tuned", 1), with("unused", 1), with("other", 2), fromFolderOf("again", "v3"))
	s = commit(t, ship(t, ship(t, ship(t, s, "v3", "p1"), "tuned", "p1/l1"), "other", "p1/l2"), Rollback{Version: "v3"})
	details := s.History[len(s.History)-1].Details
	for v, want := range map[string]bool{"tuned": true, "again": true, "unused": false, "other": false} {
		if slices.ContainsFunc(details, func(d string) bool { return strings.HasPrefix(d, v+" ") }) != want || s.IsWithdrawn(plan.Version(v)) {
			t.Errorf("%s: the answer is %q, and %v are withdrawn", v, details, s.withdrawals())
		}
	}
}

func TestAProvenLossTakesALinesOnlyVersionAndSaysWhatToDo(t *testing.T) {
	s := commit(t, ship(t, withShaftLine(t), "v2", "p1/l1"), ProvenLoss{Version: "v2"})
	wantGood(t, s, "p1/l1", "v1")
	if !s.NoGoodVersion(fleet.TrackID{Line: "p1/l3"}) || !strings.Contains(s.Remedy(fleet.TrackID{Line: "p1/l3"}), "rollback v2 --to") {
		t.Errorf("after a loss on p1/l1, p1/l3 has the good versions %v", s.Fallbacks(fleet.TrackID{Line: "p1/l3"}))
	}
}

func TestARollbackAwaitsALineThatWasAddedAfterItsPlantsLastWave(t *testing.T) {
	plants := func(toFirst, toSecond string) string {
		return `plants:
  - {id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}` + toFirst + `]}
  - {id: p2, time_zone: UTC, windows: ["Sat 02:00-06:00"], lines: [{id: l1, nodes: 2}` + toSecond + `]}
`
	}
	const l3, l4 = ", {id: l3, nodes: 2}", ", {id: l4, nodes: 2}"
	noWindows := strings.Replace(plants("", ""), `time_zone: UTC, windows: ["Sat 02:00-06:00"], `, "", 1)
	s := commit(t, founded(t, noWindows), start(t, "version: v2\nexcept: [p1/l2]\nwaves: [{on: ['*']}]"))
	// Each plant gets a line during the last wave, so the promotion needs their windows.
	s = commit(t, s, ApplyFleet{File: fleetFile(t, plants(l3, l3)), Initial: "v1"})
	s = commit(t, s, judgement(s, "v2", gate.Advance))
	if finished := s.Rollouts["v2"].Finished; len(finished) != 1 || finished[0] != "p1" {
		t.Fatalf("the rollout has finished in %v, want p1", finished)
	}
	s = commit(t, s, ApplyFleet{File: fleetFile(t, plants(l3+l4, l3)), Initial: "v1"})
	given := s.Plan("p1").Lines[3].Candidate != nil
	s = commit(t, s, Rollback{Version: "v2"})
	if !given || !awaits(s, "v2", "p1/l4") {
		t.Errorf("p1/l4 was given v2: %t. The rollback waits for %v", given, s.Withdrawn["v2"].Exposed)
	}
}

func TestAPlantsRollbackEndsTheFilesThatWerePublishedAgainBeforeIt(t *testing.T) {
	rollBack := func(plant fleet.PlantID) Heard {
		return Heard{Plant: plant, Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}
	}
	s := commit(t, release(t, founded(t, grid(2, 1)), "v2", gate.Evidence{}), rollBack("p1"), Republish{From: "v2", Version: "v2b"}, rollBack("p2"))
	if !s.WithdrawnIn("p2", "v2b") || s.WithdrawnIn("p1", "v2b") {
		t.Errorf("the plants' rollbacks are %v", s.Locals)
	}
	if s = commit(t, s, Republish{From: "v2", Version: "v2c"}, rollBack("p1"), rollBack("p2")); s.WithdrawnIn("p2", "v2c") || s.WithdrawnIn("p1", "v2b") {
		t.Errorf("after repeated reports, the plants' rollbacks are %v", s.Locals)
	}
}

func TestARollbackGivesAnyVersionToALineWhoseFallbacksAreDeleted(t *testing.T) {
	s := founded(t, grid(1, 1))
	for _, v := range []plan.Version{"v2", "v3", "v4"} {
		s = release(t, s, v, gate.Evidence{})
	}
	s = commit(t, s, DeleteModel{Version: "v1"}, Rollback{Version: "v4"}, Rollback{Version: "v3"}, publish("v5"))
	for _, s := range []*State{s, commit(t, s, Rollback{Version: "v2", WithoutFallback: true})} {
		if v := commit(t, s, Rollback{Version: "v2", To: "v5"}).serves(fleet.TrackID{Line: "p1/l1"}); v != "v5" {
			t.Errorf("the line is to serve %s", v)
		}
	}
}

func TestAPlantsLateRollbackEndsTheFilesThatHQHadRolledBackAndPublishedAgain(t *testing.T) {
	for _, kind := range []plan.LocalKind{plan.OperatorRollback, plan.CountsRollback} {
		late := Heard{Plant: "p2", Local: plan.Local{Kind: kind, Version: "v2"}}
		withdrawn := commit(t, release(t, founded(t, grid(2, 1)), "v2", gate.Evidence{}), Rollback{Version: "v2"})
		again := []Command{Republish{From: "v2", Version: "v2b"}, start(t, "{version: v2b, waves: [{on: '*'}]}")}
		running := commit(t, withdrawn, again...)
		s := answers(t, running, late, "v2b has the same files, so it is rolled back there too")
		if !s.Plan("p2").Locals.Withdrawn("v2b") || s.Epoch == running.Epoch || s.WithdrawnIn("p1", "v2b") || s.Rollouts["v2b"].Phase != api.Paused {
			t.Errorf("%s: v2b is %s, and the plants' rollbacks are %v", kind, s.Rollouts["v2b"].Phase, s.Locals)
		}
		if s = commit(t, s, Republish{From: "v2", Version: "v2c"}, late); s.WithdrawnIn("p2", "v2c") {
			t.Errorf("%s: a repeated report ends files that were published after it", kind)
		}
		otherLine := Heard{Plant: "p2", Local: plan.Local{Kind: plan.CountsRollback, Version: "v2", Line: "p2/l1"}}
		if s = commit(t, commit(t, commit(t, withdrawn, late), again...), late, otherLine); s.WithdrawnIn("p2", "v2b") {
			t.Errorf("%s: a rollback that HQ knew has outlasted publish --from", kind)
		}
		if s = commit(t, running, Heard{Plant: "p2", Local: plan.Local{Kind: plan.Remembered, Version: "v2"}}); s.WithdrawnIn("p2", "v2b") {
			t.Error("the memory of HQ's own rollback ends v2b")
		}
	}
}

func TestAnOvertakenRollbackInAPlantTakesNoLinesLastVersion(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), Rollback{Version: "v1", WithoutFallback: true}, Republish{From: "v1", Version: "v1b"}, Rollback{Version: "v1", To: "v1b"})
	s = commit(t, s, Confirmed{Version: "v1", Epoch: s.Epoch, On: []fleet.Scope{"p1"}, Count: 5, Nodes: 10})
	s = answers(t, s, Heard{Plant: "p1", Local: s.Plan("p1").Informed(plan.Local{Kind: plan.OperatorRollback, Version: "v1"})}, "knew to be withdrawn")
	// The plant that had not heard of HQ's rollback has given up the lines' last version knowingly.
	s = commit(t, s, Heard{Plant: "p2", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}})
	if s.WithdrawnIn("p1", "v1b") || !s.WithdrawnIn("p2", "v1b") {
		t.Errorf("the plants' rollbacks are %v", s.Locals)
	}
}
