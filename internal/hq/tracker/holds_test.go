package tracker

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestAHoldThatALaterRolloutsLabelsCannotLiftCallsAPersonAtOnce(t *testing.T) {
	for scope, want := range map[fleet.Scope]bool{"p01/l01": false, "p01": true, fleet.Everything: true} {
		h := shopOnV1(t)
		for _, v := range []plan.Version{"v2", "v3"} {
			h.promotesUnheard(v)
			h.do(rollout.Take{Lines: map[fleet.LineID]plan.Epoch{"p01/l01": h.s.Rollouts[v].Since}})
		}
		if r := h.s.Rollouts["v2"].Release; scope == fleet.Everything {
			h.do(rollout.HoldFleet{Release: r, Seq: h.s.Seq})
		} else {
			h.do(rollout.Heard{Plant: "p01", Local: plan.Hold{Version: "v2", Since: r.Since, Scope: scope}.Local(plan.GroundSurge)})
		}
		s, _, err := h.s.Enact(rollout.Request{Reason: "back", Command: rollout.Start{Spec: h.s.Rollouts["v2"].Spec}})
		if err != nil {
			t.Fatal(err)
		}
		if holds := h.tracker.holds(s, map[fleet.LineID]fleet.Scope{"p01/l01": "p01"}, h.now); len(holds) != 1 || holds[0].NeedsPerson != want {
			t.Errorf("%s: the holds are %+v", scope, holds)
		}
		h.now += time.Hour
		if why := h.tracker.decide(s, s.Rollouts["v2"], h.now).Reason; strings.Contains(why, "no labels can lift") != want {
			t.Errorf("%s: the wave says %q", scope, why)
		}
	}
}

func TestAHoldIsShownUnderTheNameThatItNowKeepsFromServing(t *testing.T) {
	h := shopOnV1(t)
	first := h.starts("v2")
	h.do(rollout.Heard{Plant: "p01", Local: plan.Hold{Version: "v2", Since: first.Since, Scope: "p01/l01"}.Local(plan.GroundSurge)})
	spec := first.Spec
	spec.Version = "twin"
	for _, c := range []rollout.Command{rollout.Cancel{Version: "v2"}, rollout.Republish{From: "v2", Version: "twin"}, rollout.Start{Spec: spec}} {
		var err error
		if h.s, _, err = h.s.Enact(rollout.Request{Reason: "again", Command: c}); err != nil {
			t.Fatal(err)
		}
	}
	r := h.s.Rollouts["twin"].Release
	h.do(rollout.Judgement{Rollout: r, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Taken: map[fleet.LineID]plan.Epoch{"p01/l01": r.Since}})
	holds := h.tracker.holds(h.s, map[fleet.LineID]fleet.Scope{"p01/l01": "p01"}, h.now)
	if len(holds) != 1 || holds[0].Version != "twin" || !strings.Contains(holds[0].Reason, "the alarm rang for v2") {
		t.Errorf("the holds are %+v", holds)
	}
}

func TestAVersionWithoutTheComparisonIsNotPromotedUnderAHoldThatFollowedTheWaiver(t *testing.T) {
	h := shopOnV1(t)
	h.publish("v2", "shaft")
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: v2, waves: [{on: p01}], gate: {max_recall_drop: off, min_recall: 0.5}}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.do(rollout.Advance{Version: "v2"})
	says := func(outcome gate.Outcome, want string) {
		t.Helper()
		h.now += time.Minute
		if d := h.tracker.judge(h.s, h.s.Rollouts["v2"], assessment{}, h.now); d.Outcome != outcome || !strings.Contains(d.Reason, want) {
			t.Errorf("the gate says %v, %q, want %v, %q", d.Outcome, d.Reason, outcome, want)
		}
	}
	hold := plan.Hold{Version: "v2", Since: h.s.Rollouts["v2"].Since, Scope: "p01"}
	h.do(rollout.Heard{Plant: "p01", Local: hold.Local(plan.GroundPassesRejects)})
	says(gate.Wait, "kestrel rollout lift v2 p01")
	h.do(rollout.LiftHolds{Version: "v2", Holds: []plan.Hold{hold}})
	says(gate.Advance, "waived")
}

func TestAHoldAfterAWaiverKeepsTheNextWaveBackUntilItsGiverWaivesAgain(t *testing.T) {
	h := shopOnV1(t)
	h.publish("v2", "shaft")
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: v2, waves: [{on: p01, shadow: true}, {on: p01}]}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.do(rollout.Advance{Version: "v2"})
	h.do(rollout.Heard{Plant: "p01", Local: plan.Hold{Version: "v2", Since: h.s.Rollouts["v2"].Since, Scope: "p01"}.Local(plan.GroundPassesRejects)})
	h.now += time.Minute
	r := h.s.Rollouts["v2"]
	d := h.tracker.judge(h.s, r, assessment{}, h.now)
	if person := needsPerson(h.s, r, assessment{}, d, 0); d.Outcome != gate.Wait || !strings.Contains(person, "after the waiver") || len(h.tracker.referenceDoubtsToClear(h.s, r)) > 0 {
		t.Fatalf("the gate says %v, %q, and asks a person: %q", d.Outcome, d.Reason, person)
	}
	if h.s, _, err = h.s.Enact(rollout.Request{By: "bea", Reason: "a false alarm", Command: rollout.Advance{Version: "v2"}}); err != nil {
		t.Fatal(err)
	}
	if due := h.tracker.referenceDoubtsToClear(h.s, h.s.Rollouts["v2"]); len(due) != 1 || due[0].By != "bea" {
		t.Errorf("%+v is due, want a lift by bea", due)
	}
}

// The plant is cut off just after it has asked, so its report stays fresh for minutes.
func TestALiftThatCanChangeNothingHoldsUpNoAdvance(t *testing.T) {
	h := shopOnV1(t)
	hold := plan.Hold{Version: "v2", Since: h.starts("v2").Since, Scope: "p01/l01"}
	h.do(rollout.Heard{Plant: "p01", Local: hold.Local(plan.GroundSurge)})
	agent := health.Agent{Lifts: []plan.Hold{hold}}
	for range 2 {
		agent.Beacon = h.tracker.Exchange(h.s, Arrival{Plant: "p01", Agent: 1, Report: health.Report{Agent: agent}}, h.now).Beacon
	}
	if due := h.tracker.liftsDue(h.s, h.now); len(due) != 1 {
		t.Fatalf("%+v is due, want the lift", due)
	}
	h.do(rollout.Rollback{Version: "v2"})
	if due := h.tracker.Step(h.s, h.now); len(due) > 0 {
		t.Errorf("every step puts %+v before any advance", due)
	}
}

func TestStatusListsTheHoldOfARestingProductAndCallsNobody(t *testing.T) {
	for _, ground := range []plan.Ground{plan.GroundUntried, plan.GroundIdle} {
		h := newWorks(t)
		h.runs("p01/l01", "a1")
		h.runs("p01/l02", "a1")
		h.do(rollout.Start{Spec: h.spec("{version: a2, waves: [{on: p01/l01}, {on: p01/l02}]}")})
		r := h.s.Rollouts["a2"].Release
		if ground == plan.GroundIdle {
			h.do(rollout.Heard{Plant: "p01", Local: plan.Hold{Version: "a2", Since: r.Since, Scope: "p01/l02"}.Local(ground)})
		}
		h.promoteA2()
		h.now += 25 * time.Hour
		for _, serving := range []plan.Version{"a1", "b1", "a1"} {
			h.runs("p01/l02", serving)
			holds := h.status().Holds
			if len(holds) != 1 || holds[0].Scope != "p01/l02" || holds[0].Routine != (ground == plan.GroundUntried) || holds[0].NeedsPerson != (serving == "a1") {
				t.Errorf("%s, while the line serves %s: the holds are %+v", ground, serving, holds)
			}
		}
	}
}
