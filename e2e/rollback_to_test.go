package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

func TestRollbackToSaysWhatServesMeanwhile(t *testing.T) {
	if inVirtualTime(t, TestRollbackToSaysWhatServesMeanwhile) {
		return
	}
	r := up(t, setup{fleet: twoPlants, loadMS: 1000})
	r.trial("v2")
	r.promote("v2")
	r.exits(0, "rollout", "plan", r.rolloutFile("v1", atOnce)).says("cancels")
	r.trial("v3")
	r.promote("v3")
	r.awaitServing("*", "v3")
	began := clock.Now()
	r.run("rollback", "v3", "--to", "v1").says("will serve v2 until v1 has loaded", "roll it back too")
	r.awaitServing("*", "v1")
	r.withdrawnAt("v3")
	if !slices.ContainsFunc(r.verdicts("*", began), func(a traffic.Attempt) bool { return a.Version == "v2" }) {
		t.Error("the lines stayed on v3 while v1 loaded, although they had v2 in memory")
	}
}

func TestRollbackNamesTheNodeThatItTakesToBeOff(t *testing.T) {
	if inVirtualTime(t, TestRollbackNamesTheNodeThatItTakesToBeOff) {
		return
	}
	const line = "plants: [{id: p01, lines: [{id: l01, nodes: [n1, n2, {id: n3, maintenance: %t}]}]}]\n"
	r := up(t, setup{fleet: fmt.Sprintf(line, false)})
	r.kill("p01/l01/n3")
	r.change("fleet", "apply", r.file("repair.yaml", r.fleetText(fmt.Sprintf(line, true))))
	r.publish("v2", goodModel)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("p01/l01/n1", "v2")
	r.run("rollback", "v2", "--wait").says("taken to be off", "p01/l01/n3", "2 of 2 nodes")
	r.run("rollout", "report", "v2").says("taken to be off", "p01/l01/n3")
	pages, room := webClient(t, r.CA(), pki.HQ), r.process(r.leader()).URL
	webCall(t, pages, http.MethodPost, room+"/sign-in", url.Values{"token": {r.webToken("vera", plan.Viewer, "")}})
	webCall(t, pages, http.MethodGet, room+"/rollbacks/v2/report", nil).is(http.StatusOK, "taken to be off", "p01/l01/n3")
}
