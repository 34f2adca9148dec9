package tracker

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestAPlantOnWhichAMissedVersionHasFailedWaitsOnlyForItsWindow(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	h.publish("v2", "shaft")
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: v2, waves: [{on: p01}]}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.do(rollout.Judgement{Rollout: h.s.Rollouts["v2"].Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Missed: []fleet.PlantID{"p01"}})
	for _, step := range []struct {
		rollout.Command
		waits bool
	}{{rollout.Freeze{}, true}, {rollout.Unfreeze{}, false}} {
		h.do(step.Command)
		failed := health.Node{Epoch: h.s.Epoch, Serving: "v1", Holds: []plan.Version{"v1"}, Cause: health.LoadFailed, About: "v2"}
		h.reports(failed, failed)
		if waits := h.s.Good["p01/l01"][0].Missed; waits != step.waits {
			t.Errorf("after %T the plant waits: %v", step.Command, waits)
		}
	}
}

func TestAFreezeHoldsAPlantThatHasAMissedVersionsFilesAndHasYetToServeIt(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	h.publish("v2", "shaft")
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: v2, waves: [{on: p01}]}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.do(rollout.Judgement{Rollout: h.s.Rollouts["v2"].Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Missed: []fleet.PlantID{"p01"}})
	if !h.s.Good["p01/l01"][0].Missed {
		t.Fatal("the plant has not missed the promotion")
	}
	reportHeld := func() {
		held := health.Node{Epoch: h.s.Epoch, Serving: "v1", Holds: []plan.Version{"v1", "v2"}}
		h.reports(held, held)
	}
	reportHeld()
	h.do(rollout.Freeze{})
	reportHeld()
	knownissue.Expect(t, h.s.Good["p01/l01"][0].Missed, "in the freeze, the plan lets the line begin to serve v2")
}

func TestALineThatNeverLeftTheOlderVersionBeginsNoWayBackInAFreeze(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	h.serves("v1", "v1") // v2 does not load there
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: v1, waves: [{on: p01}]}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.do(rollout.Freeze{})
	why := h.tracker.closedTo(h.s, h.s.Rollouts["v1"], h.s.Fleet.Plant("p01"), h.now)
	knownissue.Expect(t, why != "", "the plant counts as having begun, so its other lines would swap")
}

func TestANodeThatRefusesAnEarlierRollbackConfirmsALaterOne(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3")
	refusing := health.Node{Epoch: h.s.Epoch, Serving: "v1", Holds: []plan.Version{"v1"}, Cause: health.LineMinimum, About: "v1"}
	h.do(rollout.Rollback{Version: "v1"})
	h.do(rollout.Rollback{Version: "v3"})
	refusing.Withdrawn = []plan.Version{"v1", "v3"}
	for range 2 {
		h.reports(refusing, health.Node{Epoch: h.s.Epoch, Serving: "v2"})
	}
	r, err := h.tracker.Rollback(h.s, "v3", h.now)
	if err != nil {
		t.Fatal(err)
	}
	if !r.Done {
		t.Errorf("the rollback waits for %v", r.Waiting)
	}
}
