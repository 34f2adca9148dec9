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
	r.awaitAnyHold()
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

func (r *rig) awaitAnyHold() {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Holds) == 0 {
			return errors.New("nothing is held")
		}
		return nil
	})
}

func TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants, traffic: func(o *traffic.Options) { noLabels(o) }})
	room := b.signIn(r.webLink())
	r.publish("v2", runtime.Sim{Recall: 1, FalseRejectRate: 0.5})
	r.start("v2", "waves: [{on: p01}, {on: p02, approve: true}]\n"+heldGate)
	r.awaitAnyHold()
	r.awaitServing("p01", "v1")
	const why = "so the version before it serves"

	b.open(room)
	b.sees("#rollout-v2 .held", "Held on p01", why)
	for _, page := range []string{"", "/approve?wave=2", "/advance?wave=1", "/lift?scope=p01"} {
		b.open(room + "/rollouts/v2" + page)
		b.sees(".held", "Held on p01", why)
	}

	if holds := decode[api.SiteStatus](r.inPlant("p01", 0, "status", "-o", "json")).Holds; len(holds) == 0 || holds[0].Version != "v2" {
		t.Errorf("the plant's status has the holds %+v", holds)
	}
	r.inPlant("p01", 0, "status").says("so it is held")
	plant := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.sees("#headline .wary", "")
	b.sees("#news", "v2", "so it is held")
	b.open(plant + "/nodes/p01/l01/n1")
	b.sees("#node .held", "so it is held")
}
