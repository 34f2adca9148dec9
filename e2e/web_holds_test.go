package e2e

import (
	"errors"
	"net/http"
	"net/url"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// The version rejects far too much, which holds it without any label.
func TestControlRoomLiftsAHold(t *testing.T) {
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}]\n", traffic: func(o *traffic.Options) { noLabels(o) }})
	room := b.signIn(r.webLink())
	r.publish("v2", runtime.Sim{Recall: 1, FalseRejectRate: 0.5})
	r.start("v2", atOnce+heldGate)
	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Holds) == 0 {
			return errors.New("nothing is held")
		}
		return nil
	})
	r.awaitServing("p01/l01", "v1")

	viewer := webClient(t, r.CA(), pki.HQ)
	webCall(t, viewer, http.MethodPost, room+"/sign-in", url.Values{"token": {r.webToken("vera", plan.Viewer, "")}})
	webCall(t, viewer, http.MethodPost, room+"/rollouts/v2/lift", url.Values{"scope": {"*"}, "reason": {"why not"}}).is(http.StatusForbidden)

	b.open(room)
	b.sees("#holds", "v2", "p01", "on an alarm")
	b.look("holds")
	b.press("#holds .lift")
	b.sees("#steer", "Lift the hold of v2?", "p01")
	b.enter("#reason input", "we want it stricter")
	b.press("#steer button")
	b.sees("#decisions", "is lifted", "we want it stricter")
	if lifts := r.entries(api.ActionLiftHold); len(lifts) != 1 || len(lifts[0].Lifted) != 1 {
		t.Errorf("the lifts are %+v", lifts)
	}
	r.awaitServing("p01/l01", "v2")
}
