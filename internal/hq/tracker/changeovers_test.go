package tracker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestOnlyARequiredNodeThatHasRunTheCandidateMayMakeAnotherProduct(t *testing.T) {
	for _, tried := range []bool{false, true} {
		h := newWorks(t)
		h.runs("p01/l01", "a1")
		h.do(rollout.Start{Spec: h.spec("{version: a2, waves: [{on: '*'}]}")})
		if tried {
			h.runs("p01/l01", "a2")
		}
		h.runs("p01/l01", "b1")
		if r := h.status().Rollouts[0]; strings.Contains(fmt.Sprint(r.Blockers), "p01/l01/n1") == tried {
			t.Errorf("with tried %t, the wave waits for %v", tried, r.Blockers)
		}
	}
}

func TestAFleetFileWithManyNewNamesGetsAShortAnswer(t *testing.T) {
	h := newWorks(t)
	var names []string
	var initials []plan.Version
	for i := range 250 {
		name := fmt.Sprint("m", i)
		names = append(names, name)
		if i%2 == 0 {
			model, v := plan.Model{Name: fleet.ModelName(name)}, plan.Version(name+"-1")
			copy(model.Digest[:], v)
			h.do(rollout.Publish{Version: v, Model: model})
			initials = append(initials, v)
		}
	}
	file := h.file(strings.ReplaceAll(worksFile, "c]", "c, "+strings.Join(names, ", ")+"]"))
	_, result, err := h.s.Decide(rollout.Request{By: rollout.FirstAdmin, Command: rollout.ApplyFleet{File: file, Initials: initials}})
	answer := strings.Join(result.Details, "\n")
	if err != nil || len(result.Details) > 24 || !strings.Contains(answer, "add 250 models on p01/l02") || strings.Count(answer, "and 117 more like these") != 2 {
		t.Errorf("%v, in %d rows:\n%.2000s", err, len(result.Details), answer)
	}
}

func TestSilenceLeavesNoLineOutOfTheWaves(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "a1")
	h.runs("p01/l02", "b1")
	h.now += time.Hour
	if running := h.tracker.Running(h.s, "a2", h.now); !running["p01/l01"] || len(running) != 1 {
		t.Errorf("by their last reports, the model runs on %v", running)
	}
}

func TestALineThatTheLeaderHasNeverHeardMayBeRunning(t *testing.T) {
	h := newWorks(t)
	h.add("c2")
	// Only p02 has c alone, and could begin without the others.
	h.do(rollout.Start{Spec: h.spec("{version: c2, waves: [{on: '*'}]}")})
	if !h.s.Rollouts["c2"].Unplanned {
		t.Errorf("a new leader has planned the waves %+v", h.s.Targets["c2"])
	}
	if running := h.tracker.Running(h.s, "c2", h.now+time.Hour); len(running) != 2 {
		t.Errorf("once they are overdue, the waves take %v", running)
	}
}
