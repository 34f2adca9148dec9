package e2e

import (
	"net/http"
	"net/url"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

func TestFleetGetGivesAFileThatChangesNothing(t *testing.T) {
	if inVirtualTime(t, TestFleetGetGivesAFileThatChangesNothing) {
		return
	}
	r := up(t, setup{fleet: "plants:\n  - {id: p01, name: 'Győr: east', link_rate: 100Mbps, tags: {product: shaft}, lines: [{id: l01, nodes: [n1, {id: n2, slots: 1}]}]}\n"})
	got := r.run("fleet", "get").says("Győr: east", "link_rate: 100Mbps", "product: shaft", "{id: n2, slots: 1}")
	if result := r.change("fleet", "apply", r.file("got.yaml", got.stdout)); result.Changed {
		t.Errorf("%+v, from\n%s", result, got.stdout)
	}
}

func TestAReleaseHasAReportWithEachWavesEvidenceAndItsWaivers(t *testing.T) {
	if inVirtualTime(t, TestAReleaseHasAReportWithEachWavesEvidenceAndItsWaivers) {
		return
	}
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}\n"})
	r.run("model", "publish", r.model("v2", goodModel, smallModel), "--version", "v2", "--meta", "run=<b>4711\x1b[2J")
	r.start("v2", "waves: [{on: [p01/l01]}, {on: ['*'], approve: true}]\n"+neverPassingGate)
	r.exits(2, "rollout", "report", "v2").says("has not passed")
	r.run("rollout", "approve", "v2", "--reason", "change 815")
	r.advance("v2")
	r.awaitRollout("v2", api.Running, 2)
	r.promote("v2")

	report := decode[api.ReleaseReport](r.run("rollout", "report", "v2", "-o", "json"))
	if len(report.Evidence()) != 2 || report.StartedBy != "admin" || !report.Passed.After(report.Started) || len(report.Taken) == 0 {
		t.Errorf("the report is %+v", report)
	}
	facts := []string{report.Model.Digest.String(), "min_soak: 1h", "of wave 1 were waived", "of wave 2 were waived", "an urgent fix", "change 815"}
	r.run("rollout", "report", "v2").says(facts...).says(`run=<b>4711\u001b`)
	pages, room := webClient(t, r.CA(), pki.HQ), r.process(r.leader()).URL
	webCall(t, pages, http.MethodPost, room+"/sign-in", url.Values{"token": {r.webToken("vera", plan.Viewer, "")}})
	webCall(t, pages, http.MethodGet, room+"/rollouts/v2/report", nil).is(http.StatusOK, append(facts, "run=&lt;b&gt;4711")...)
}
