package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// confirms gives a reason on the page that asks the question, and waits for the rollout's page.
func (b *browser) confirms(question, reason string) {
	b.t.Helper()
	b.sees("#steer h1", question)
	b.enter("#reason input", reason+"\r")
	b.sees("#decisions", reason)
}

func (b *browser) waives(wave int, version plan.Version) {
	b.t.Helper()
	b.sees("#waive", fmt.Sprint("wave ", wave))
	b.press("#waive")
	b.confirms(fmt.Sprintf("Waive the gate of wave %d of %s?", wave, version), fmt.Sprint("no time for wave ", wave))
}

func TestControlRoomStartsARolloutAndGetsItPastItsBlockers(t *testing.T) {
	const lines = "lines: [{id: l01, nodes: 2}, {id: l02, nodes: 1}]"
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, " + lines + "}, {id: p02, " + lines + "}]\n", traffic: noLabels})
	r.publish("v2", goodModel)
	room := b.signIn(r.webLink())

	// The default waves and gate, which nobody has to type.
	b.open(room + "/rollouts")
	b.press("#start")
	b.press("#choose a[href$='/v2']")
	b.sees("#waves", "Wave 1", "shadow")
	b.sees("#gate", "max_recall_drop")
	b.enter("#reason input", "the weekly release")
	b.clickTwice("#go", 0)
	b.sees("#decisions", "the weekly release")
	r.Verdicts.Allow("v2", r.entries(api.ActionStart)[0].Epoch)
	b.waives(1, "v2")
	b.sees("#headline", "wave 2 of")
	b.press("#cancel")
	b.confirms("Cancel the rollout of v2?", "the wrong week")
	b.sees("#headline", "cancelled")

	// A file of one's own starts only once its plan has been shown.
	r.kill("p01/l01/n2")
	b.open(room + "/start/v2")
	setFile := func(text string) { webEval[string](b, "document.querySelector('[name=file]').value = %q", text) }
	setFile("version: v2\nwavs: []\n")
	b.press("#replan")
	b.sees("#refusal", "rollout.yaml:2", "wavs")
	setFile("version: v2\n")
	b.press("#replan")
	b.sees("#go")
	setFile("version: v2\nwaves: [{on: [p01]}, {on: [p02], approve: true}]\n")
	b.press("#go")
	b.sees("#edited", "Nothing was started")
	b.sees("#waves", "Wave 2", "on approval")
	b.press("#go")

	b.sees("#reason", "Waits for a person", "required nodes are silent")
	b.look("blocked")
	// An update that shortens what stands above a button leaves it the focus.
	kept := webEval[bool](b, `new Promise(done => {
		const button = document.querySelector("#waive"), stray = new Text("stray");
		document.querySelector("#more").before(stray);
		button.focus();
		setInterval(() => stray.data == "stray" && stray.isConnected || done(document.activeElement === button), 50);
	})`)
	if !kept {
		t.Error("a live update has taken the focus")
	}
	b.press("[id='way-p01/l01/n2'] .excuse")
	b.confirms("Excuse p01/l01/n2 in the rollout of v2?", "its power supply failed")
	b.press("#skip")
	b.enter("#scope input", "p02/l02\r")
	b.confirms("Skip p02/l02 in the rollout of v2?", hostile)
	b.open(room)
	b.sees("#rollout-v2", "Waits for a person: wave 2 needs approval")
	b.press("#approve-v2")
	b.confirms("Approve wave 2 of v2?", "the lab agrees")
	b.waives(1, "v2")
	b.sees("#headline", "wave 2 of 2")

	// A colleague's page still offers to waive the first wave, and a viewer has no say.
	for token, status := range map[string]int{r.webToken("omar", plan.Operator, ""): http.StatusConflict, r.webToken("vera", plan.Viewer, ""): http.StatusForbidden} {
		colleague, wave := webClient(t, r.CA(), pki.HQ), map[int]string{http.StatusConflict: "1", http.StatusForbidden: "2"}[status]
		webCall(t, colleague, http.MethodPost, room+"/sign-in", url.Values{"token": {token}})
		webCall(t, colleague, http.MethodPost, room+"/rollouts/v2/advance", url.Values{"wave": {wave}, "reason": {"late"}}).is(status, "Nothing was changed")
	}
	b.waives(2, "v2")
	b.sees("#headline", "done")
	r.awaitServing("p02/l01", "v2")
	r.neverServed("p02/l02", "v2", 0)
	if starts, waivers := len(r.entries(api.ActionStart)), len(r.entries(api.ActionAdvance)); starts != 2 || waivers != 3 {
		t.Errorf("the history has %d starts and %d waivers", starts, waivers)
	}

	b.open(room + "/history")
	b.enter("#search input", "POWER n2\r")
	b.sees("#entries:not(:has(li + li))", "its power supply failed")
	b.open(room + "/history?search=" + url.QueryEscape(hostile))
	b.sees("#entries:not(:has(li + li)):not(:has(#planted))", "p02/l02 is skipped")
	if found := decode[[]api.Entry](r.run("history", "--search", "wrong week", "-o", "json")); len(found) != 1 || found[0].Action != api.ActionCancel {
		t.Errorf("the command found %+v", found)
	}
}

func TestControlRoomShowsQualityRollsBackToANamedVersionAndReports(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	for _, v := range []plan.Version{"v2", "v3"} {
		r.trial(v)
		r.promote(v)
	}
	room := b.signIn(r.webLink())
	b.press("nav a[href='/quality']")
	b.sees("#stage-promoted:has(line.new):has(line.old)", "v3 after promotion", "Recall", "False rejects")
	b.sees("#by-plant", "p01", "p02")
	b.press("#by-plant a")
	b.sees("#all-plants", "in p01")
	csv := webEval[string](b, "fetch(document.querySelector('#download').href).then(r => r.text())")
	if !strings.HasPrefix(csv, "version,stage,from") || !strings.Contains(csv, ",p02,") {
		t.Errorf("the download is\n%s", csv)
	}
	r.exits(2, "rollout", "report", "v1").says("has not been rolled back")
	r.run("rollout", "report", "v3").says("Release of v3")
	b.open(room + "/models")
	b.press("a[href='/rollouts/v3/report']")
	b.sees("#report", "Report on the release of v3", "were waived")
	b.look("release-report")

	r.cut("p02")
	b.open(room + "/rollbacks/v3")
	b.press("#targets a[href$='v1']")
	b.sees("#confirm", "Roll back v3 everywhere, to v1?", "will serve v1")
	b.enter("#reason input", hostile+"\r")
	b.sees("#progress", "Rolling back v3")
	r.Verdicts.Withdraw("v3", r.withdrawnAt("v3"))
	r.awaitServing("p01", "v1")
	report := room + "/rollbacks/v3/report"
	b.reloadsUntil(report, "#summary", "by admin", "<img id=planted", "2 of 4 nodes have confirmed", "On 1 line", "leaves out p02")
	b.look("report-open")

	r.heal("p02")
	r.awaitServing("*", "v1")
	batches := func(parts map[string]bool) int64 { return int64(len(parts)+9) / 10 * 10 }
	passed, suspect := batches(r.trace("v3")), batches(r.trace("v3", "--suspect"))
	// The figures must outlive the leader that heard them, and the agents that counted them.
	r.kill("p01/site", "hq/leader")
	r.boot("p01/site")
	r.await(func() error {
		got := decode[api.Report](r.run("rollout", "report", "v3", "-o", "json"))
		if len(got.Plants) != 2 || got.Plants[0].Passed != passed || got.Plants[0].Suspect != suspect || got.Confirmed.IsZero() || got.Incomplete || suspect >= passed {
			return fmt.Errorf("the traces have %d and %d parts, and the report %+v", passed, suspect, got)
		}
		return nil
	})
	r.run("rollout", "report", "v3").says("Out of service on all 4 nodes", "p01/l01", "SUSPECT", "started the rollout of v3", "Evidence of wave 1")
	room = b.signIn(r.webLink())
	b.open(room + "/rollouts/v3")
	b.press("#report")
	b.sees("#summary", "Out of service on all 4 nodes", "On 2 lines")
	b.sees("#lines", "p01/l01", "p02/l01")
	b.sees("#events", "published v3", "rolled back v3", "4 of 4 nodes confirmed")
	b.look("report-small")
	b.print("report-small")
}

func TestControlRoomsFitLongNamesAndHaveAPageForEveryAddress(t *testing.T) {
	long := func(start string) string { return start + strings.Repeat("W", 64-len(start)) }
	plant, line, node, v := strings.ToLower(long("plant")), long("line"), long("node"), long("v")
	r, b := webLab(t, setup{fleet: fmt.Sprintf("plants: [{id: %s, lines: [{id: %s, nodes: [%s, n2, n3]}]}]\n", plant, line, node)})
	r.publish(plan.Version(v), goodModel)
	room := b.signIn(r.webLink())
	b.press("footer button")
	b.enter("[name=token]", r.webToken(long("token"), plan.Operator, "")+"\r")
	b.sees("footer", "Times are in")
	lookAt := func(room, prefix string, paths ...string) {
		t.Helper()
		for i, path := range paths {
			b.open(room + path)
			b.sees("main:not(:has(#problem))")
			b.look(fmt.Sprint("long-", prefix, i))
		}
	}
	lookAt(room, "plan", "/start", "/start/"+v)
	r.start(plan.Version(v), fmt.Sprintf("waves: [{on: [%s/%s], shadow: true}, {on: [%[1]s]}]\n%[3]s", plant, line, neverPassingGate))
	r.advance(plan.Version(v))
	r.awaitServing("*", plan.Version(v))
	r.kill(plant + "/" + line + "/" + node)
	b.open(room + "/rollouts/" + v)
	b.sees(".ways", node)
	lookAt(room, "hq", "/", "/plants/"+plant, "/rollouts", "/rollouts/"+v, "/rollouts/"+v+"/skip?scope="+plant+"/"+line, "/quality", "/models", "/history",
		"/rollbacks", "/rollbacks/"+v, "/rollbacks/"+v+"?to=v1")
	site := b.signIn(r.webLink("--config", r.PlantConfig(fleet.PlantID(plant))))
	lookAt(site, "site", "/", "/trace?version="+v, "/rollbacks", "/rollbacks/"+v, "/nodes/"+plant+"/"+line+"/"+node,
		"/part?id="+url.QueryEscape(r.awaitParts("*", 1)[0].Part), "/labels", "/queue", "/references", "/references/"+line, "/missed/"+v)
	r.rollBack(plan.Version(v), "--reason", strings.Repeat("W", 300))
	b.reloadsUntil(room+"/rollbacks/"+v+"/report", "#lines", line)
	lookAt(room, "after", "/", "/rollbacks/"+v, "/rollbacks/"+v+"/report")
	lookAt(site, "site-after", "/", "/rollbacks/"+v)

	for _, room := range []string{room, site} {
		for _, path := range []string{"/no/such/page", "/static/none.css", "/sign-out", "/" + strings.Repeat("W", 500)} {
			b.open(room + path)
			b.sees("#problem", "There is no such page", "Back to the overview")
			b.look("long-unknown")
		}
	}
	webCall(t, webClient(t, r.CA(), pki.HQ), http.MethodGet, room+"/v1/nothing", nil).is(http.StatusNotFound, `{"error"`)
	agent := webClient(t, r.CA(), pki.Site)
	webCall(t, agent, http.MethodGet, site+"/v1/nothing", nil).is(http.StatusNotFound, `{"error"`)
	webCall(t, agent, http.MethodPut, site+"/v1/labels", nil).is(http.StatusMethodNotAllowed, `{"error"`)
}
