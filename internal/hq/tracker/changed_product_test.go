package tracker

import (
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// beforeSecondWave starts a rollout of a2 whose first wave is p01/l01, on four lines that all run a1.
func beforeSecondWave(t *testing.T, waves string) *works {
	h := newWorks(t)
	const line = "nodes: 2, slots: 3, models: [a, b, c]"
	file := fmt.Sprintf("plants:\n- {id: p01, lines: [{id: l01, %[1]s}, {id: l02, %[1]s}, {id: l03, %[1]s}, {id: l04, %[1]s}]}\n- {id: p02, lines: [{id: l01, nodes: 2, models: [c]}]}", line)
	h.do(rollout.ApplyFleet{File: h.file(file), Initials: []plan.Version{"a1", "b1", "c1"}})
	for _, l := range h.s.Fleet.Plants[0].Lines {
		h.runs(l.ID, "a1")
	}
	h.do(rollout.Start{Spec: h.spec("{version: a2" + waves + "}")})
	return h
}

func (h *works) pass() {
	r := h.s.Rollouts["a2"]
	h.do(rollout.Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}})
}

func (h *works) wantRequired(want string) {
	h.Helper()
	h.report()
	h.report()
	if got := fmt.Sprint(h.s.Targets["a2"].RequiredLines(h.s.Rollouts["a2"].Wave())); got != want {
		h.Errorf("the wave requires %s, want %s", got, want)
	}
}

const twoWaves = ", waves: [{on: p01/l01}, {on: '*'}]"

func TestALineThatChangesProductBeforeItsWaveDoesNotBlockIt(t *testing.T) {
	h := beforeSecondWave(t, twoWaves)
	h.runs("p01/l01", "a2")
	h.runs("p01/l02", "b1")
	h.pass()
	h.runs("p01/l03", "a2")
	h.runs("p01/l04", "a2")
	h.wantRequired("[p01/l03 p01/l04]")

	// It gets no version untried, neither during the rollout nor after it.
	h.runs("p01/l02", "a1")
	h.wantOffers("p01/l02", "")
	if blockers := fmt.Sprint(h.status().Rollouts[0].Blockers); strings.Contains(blockers, "p01/l02") {
		t.Errorf("the wave waits for %s", blockers)
	}
	h.pass()
	h.report()
	h.report()
	h.wantOffers("p01/l02", "a2?")
}

func TestAPlantWhoseRequiredLinesAllChangeProductGivesItsEvidenceFromAnother(t *testing.T) {
	h := beforeSecondWave(t, "")
	for h.s.Rollouts["a2"].Wave() < 3 {
		h.pass()
	}
	// The canary keeps its wave, which no other line could carry.
	h.runs("p01/l01", "b1")
	h.wantRequired("[p01/l01]")
	h.runs("p01/l01", "a2")

	h = beforeSecondWave(t, ", waves: [{on: p01/l01}, {on: '*', require: [p01/l02]}]")
	h.s.Rollouts["a2"].DefaultWaves = true
	h.runs("p01/l02", "b1")
	h.runs("p01/l03", "b1")
	h.pass()
	h.report()
	h.wantRequired("[p01/l04]")
}

func TestAWaveStillWaitsForALineThatHasNotClearlyChangedProduct(t *testing.T) {
	for name, c := range map[string]struct {
		waves string
		then  func(*works)
	}{
		"the file names it": {", waves: [{on: p01/l01}, {on: '*', require: [p01/l02, p01/l03, p01/l04]}]", func(h *works) { h.runs("p01/l02", "b1") }},
		"it is idle": {twoWaves, func(h *works) {
			h.tracks["p01/l02"] = []health.Track{{Model: "a", Serving: "a1", State: health.Current, Idle: true}}
		}},
		"it is loading the name": {twoWaves, func(h *works) {
			h.tracks["p01/l02"] = []health.Track{{Model: "a", State: health.Pending}, {Model: "b", Serving: "b1", State: health.Current}}
		}},
		"the rollout is paused": {twoWaves, func(h *works) {
			h.do(rollout.Pause{Version: "a2"})
			h.runs("p01/l02", "b1")
		}},
		"it has judged parts in the wave": {twoWaves, func(h *works) {
			h.report()
			h.tracker.watch(h.s.Rollouts["a2"]).wave.judged["p01/l02"] = 10
			h.runs("p01/l02", "b1")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := beforeSecondWave(t, c.waves)
			h.pass()
			c.then(h)
			h.wantRequired("[p01/l02 p01/l03 p01/l04]")
			if r := h.s.Rollouts["a2"]; r.Phase == api.Done {
				t.Error("the rollout is done")
			}
		})
	}
}
