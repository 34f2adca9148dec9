package tracker

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestAnEmergencyOpensWindowsAndFreezesForItsOwnRolloutOnly(t *testing.T) {
	for name, closeFleet := range map[string]func(*works){
		"freeze": func(h *works) { h.do(rollout.Freeze{}) },
		"window": func(h *works) {
			h.do(rollout.ApplyFleet{File: h.file(strings.Replace(worksFile, "id: p01,", "id: p01, time_zone: UTC, windows: ['Sat 10:00-11:00'],", 1))})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newWorks(t)
			closeFleet(h)
			h.runs("p01/l01", "a1", "b1")
			urgent := h.spec("{version: a2, waves: [{on: '*'}]}")
			urgent.Emergency = true
			h.wantRefusal(rollout.Start{Spec: urgent}, "--reason")
			h.do(rollout.Start{Spec: urgent})
			h.do(rollout.Start{Spec: h.spec("{version: b2, waves: [{on: '*'}]}")})
			h.report()
			if h.wantOffers("p01/l01", "a2"); !slices.Contains(h.lease.Lease("p01/l01"), "a2") || h.s.Rollouts["a2"].Phase != api.Running {
				t.Errorf("the rollout is %s, and the word is %+v", h.s.Rollouts["a2"].Phase, h.lease)
			}
			h.promoteA2()
		})
	}
}

func TestNoPublisherAndUnderTwoPeopleNobodyAloneDeclaresAnEmergency(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "a1")
	urgent := h.spec("version: a2")
	urgent.Emergency, urgent.ByPublisher = true, true
	h.wantRefusal(rollout.Start{Spec: urgent}, "the role operator")
	urgent.ByPublisher, h.s.Fleet.Settings.TwoPeople = false, true
	h.do(rollout.Start{Spec: urgent})
	h.wantOffers("p01/l01", "")
	h.wantRefusal(rollout.Approve{Version: "a2"}, "another person")
	if why := h.status().Rollouts[0].NeedsPerson; !strings.Contains(why, "emergency") {
		t.Errorf("the second person is told only %q", why)
	}
}

func TestAnEmergencyMakesNoFileADifferentOne(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "a1", "b1")
	start := func(text string, emergency bool) rollout.Start {
		spec := h.spec(text)
		spec.Emergency = emergency
		return rollout.Start{Spec: spec}
	}
	h.do(start("version: a2", false))
	h.wantRefusal(start("version: a2", true), "no emergency")
	h.do(start("version: b2", true))
	h.do(start("version: b2", false))
	if !h.s.Rollouts["b2"].Spec.Emergency {
		t.Error("repeating its file has ended an emergency")
	}
}

func TestAnEmergencyLetsALineReturnToItsHeadInAFreeze(t *testing.T) {
	h := shopOnV1(t)
	h.s.Runs.Current = 1
	h.promotesUnheard("v2")
	r := h.s.Rollouts["v2"].Release
	h.do(rollout.Take{Lines: map[fleet.LineID]plan.Epoch{"p01/l01": r.Since}})
	h.do(rollout.HoldFleet{Release: r, Seq: h.s.Seq})
	h.serves("v1", "v1")
	h.do(rollout.Freeze{})
	h.do(rollout.Lift{Version: "v2", Scope: fleet.Everything})
	mayReturn := func() bool {
		var c health.Confirmation
		h.tracker.giveLease(&c, h.s, h.s.Fleet.Plant("p01"), h.now)
		return slices.Contains(c.Lease("p01/l01"), "v2")
	}
	if mayReturn() {
		t.Fatal("the freeze does not keep the line on v1")
	}
	h.publish("v3", "shaft")
	urgent, err := rollout.ParseSpec("rollout.yaml", []byte("version: v3"))
	if err != nil {
		t.Fatal(err)
	}
	urgent.Emergency = true
	h.do(rollout.Start{Spec: urgent})
	if !mayReturn() {
		t.Error("the line can never run the emergency's shadow")
	}
}
