package tracker

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
)

// tryingV2 returns a shop in whose only wave the evidence is waived.
func tryingV2(t *testing.T) *shop {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.publish("v2", "shaft")
	h.makes("shaft", "v1")
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: v2, waves: [{on: p01}]}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.do(rollout.Advance{Version: "v2"})
	return h
}

func TestAWaveThatWaitsBehindASilentNodeCallsAPerson(t *testing.T) {
	for _, cause := range []health.Cause{health.WaitingForLineMate, health.NoCopy, health.WaitingForLine} {
		h := tryingV2(t)
		h.do(rollout.Excuse{Version: "v2", Scope: "p01/l01/n2"})
		for start := h.now; h.now < start+time.Hour; {
			h.reports(health.Node{Default: health.Track{Epoch: h.s.Epoch, Serving: "v1", State: health.Pending, Cause: cause, About: "v2"}})
		}
		view, err := h.tracker.Rollout(h.s, "v2", h.now)
		if err != nil || !strings.Contains(view.NeedsPerson, "p01/l01/n2 is silent: bring that back") {
			t.Errorf("%s: the rollout is %+v: %v", cause, view, err)
		}
	}
}

func TestANodeThatIsFallingBackFromTheCandidateHoldsItsWave(t *testing.T) {
	for state, holds := range map[health.State]bool{health.Current: false, health.Pending: true} {
		h := tryingV2(t)
		for range 5 {
			h.reports(health.Node{Default: health.Track{Epoch: h.s.Epoch, Serving: "v2", State: health.Current}}, health.Node{Default: health.Track{Epoch: h.s.Epoch, Serving: "v2", State: state}})
		}
		view, err := h.tracker.Rollout(h.s, "v2", h.now)
		if err != nil || strings.Contains(view.Reason, "p01/l01/n2") != holds {
			t.Errorf("with a node that is %s, the rollout is %+v: %v", state, view, err)
		}
	}
}
