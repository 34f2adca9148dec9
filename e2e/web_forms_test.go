package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// fields returns what a form would send, with a reason.
func (b *browser) fields(selector, reason string) url.Values {
	b.t.Helper()
	b.sees(selector + " button")
	fields, err := url.ParseQuery(webEval[string](b, "new URLSearchParams(new FormData(document.querySelector(%q))).toString()", selector))
	b.must(err)
	fields.Set("reason", reason)
	return fields
}

// otherTab returns a client without script that is signed in with a configuration's token.
func (r *rig) otherTab(room, configFile string, role pki.Role) *http.Client {
	r.t.Helper()
	operator, err := config.LoadOperator(configFile)
	must(r.t, err)
	client := webClient(r.t, r.CA(), role)
	webCall(r.t, client, http.MethodPost, room+"/sign-in", url.Values{"token": {operator.Token}}).is(http.StatusOK)
	return client
}

func TestControlRoomConfirmsARollbackWithItsTwinsAndLostFallbacks(t *testing.T) {
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 1}]}]\n"})
	folder := r.model("v2", goodModel, smallModel)
	r.run("model", "publish", folder, "--version", "v2")
	r.start("v2", "waves: [{on: [p01/l01]}]\n"+neverPassingGate)
	r.promote("v2")
	r.awaitServing("p01/l01", "v2")
	r.run("model", "publish", folder, "--version", "v3")
	r.Verdicts.Publish("v3", seeded(goodModel, "v2"))
	hq, plant := b.signIn(r.webLink()), b.signIn(r.webLink("--config", r.PlantConfig("p01")))

	b.open(hq + "/rollbacks/v3")
	b.sees("#confirm", "This also withdraws v2", "on 2 nodes", "1 line will fall back to v1")
	b.look("confirm-twin")
	r.start("v3", "waves: [{on: [p01/l02]}]\n"+neverPassingGate)
	r.awaitServing("p01/l02", "v3")
	b.open(plant + "/rollbacks/v2")
	b.sees("#confirm", "This also withdraws v3", "on 3 nodes", "2 lines will fall back to v1")
	r.run("rollout", "cancel", "v3")
	r.awaitServing("p01/l02", "v1")

	for _, room := range []string{hq, plant} {
		b.open(room + "/rollbacks/v1")
		b.sees("#last-fallback", "p01/l01")
	}
	r.inPlant("p01", 0, "rollback", "v1", "--reason", "tidying up").says("No version to fall back to is left on p01/l01")
}

func TestARollbackNamesTheLinesThatLoseTheirLastFallback(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	r.run("rollback", "v1").says("no version to fall back to is left on")
}

func TestControlRoomOfAPlantWithdrawsItsOnlyVersion(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	b.open(b.signIn(r.webLink("--config", r.PlantConfig("p01"))) + "/rollbacks/v1")
	b.enter("#without-fallback input", " ")
	b.enter("#reason input", "passes cracked hubs\r")
	b.sees("#progress", "Rolling back v1 here")
	b.press("#roll-back")
	b.sees("#choose", "v1 is rolled back already")
}

func TestControlRoomForeseesARefusedSwapAndStopsALineOnlyForTheSwapThatItShowed(t *testing.T) {
	const lone, dead = "p01/l01/n1", "p01/l01/n2"
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}]\n"})
	r.publish("v2", goodModel)
	r.start("v2", atOnce+oneSlotGate)
	r.awaitServing("*", "v2")
	hq, plant := b.signIn(r.webLink()), b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.open(plant + "/rollbacks/v2")
	b.sees("#confirm", "1 line will fall back to v1")
	r.kill(dead)
	for _, room := range []string{plant, hq} {
		b.open(room + "/rollbacks/v2")
		b.sees("#confirm", "1 line will refuse", lone)
	}

	r.rollBack("v2")
	r.awaitNodes(lone, health.Refused, "min_serving_per_line")
	b.open(plant + "/nodes/" + lone)
	form, tab := b.fields("#node", "the belt stands"), r.otherTab(plant, r.PlantConfig("p01"), pki.Site)
	shown := form.Get("version")
	form.Set("version", "v0") // as from a page that was opened for an earlier swap
	webCall(t, tab, http.MethodPost, plant+"/nodes/"+lone, form).is(http.StatusConflict, "now waits to leave v2")
	form.Set("version", shown)
	intended := form.Get("intended")
	form.Set("intended", "v3") // as from one for a swap from the same version to another
	webCall(t, tab, http.MethodPost, plant+"/nodes/"+lone, form).is(http.StatusConflict, "now waits to take v1")
	r.allowStall("p01/l01")
	form.Set("intended", intended)
	webCall(t, tab, http.MethodPost, plant+"/nodes/"+lone, form).is(http.StatusOK)
	r.awaitServing(lone, "v1")
}

func TestControlRoomResumesOnlyThePauseThatItShowedAndGivesHQsAnswer(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	r.trial("v2")
	room := b.signIn(r.webLink())
	resume, tab := room+"/rollouts/v2/resume", r.otherTab(room, r.OperatorConfig(), pki.HQ)
	r.run("rollout", "pause", "v2", "--reason", "lunch")
	b.open(resume)
	old := b.fields("#steer", "lunch is over")
	r.run("rollout", "resume", "v2")
	r.run("rollout", "pause", "v2", "--reason", "the lab has found missed cracks")
	webCall(t, tab, http.MethodPost, resume, old).is(http.StatusConflict, "Nothing was changed", "since you looked")
	r.awaitRollout("v2", api.Paused, 1)

	b.open(resume)
	second := b.fields("#steer", "so do I")
	b.open(resume)
	b.confirms("Resume the rollout of v2?", "the labels were wrong")
	webCall(t, tab, http.MethodPost, resume, second).is(http.StatusConflict, "Nothing was changed", "is running")

	r.publish("v9", goodModel)
	b.open(room + "/rollbacks/v2?to=v9")
	b.press("#decide button")
	b.sees("#answer", "will NOT serve v9", "v1")
	b.look("rollback-answer")

	// HQ knows what it has planned, and not that no cut-off plant still judges with a version.
	b.open(room + "/models")
	b.sees("#model-v9 td", "published")
}

func TestControlRoomRollsBackWithoutAMajority(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.promote("v2")
	token := r.webToken("olga", plan.Operator, "")
	room := b.signIn(r.webLink())
	b.open(room + "/rollbacks")
	r.cut("p02")
	r.kill("hq/2", "hq/3")
	b.sees(".stale #notice", "HQ has no majority")
	b.press("#roll-back")
	b.sees("#choose", "HQ has no majority", "v2")
	b.press("#choose a[href$='/v2']")
	b.sees("#confirm", "HQ has no majority")
	b.look("confirm-no-majority")
	b.enter("#reason input", "misses cracks\r")
	b.sees("#suspended", "v2 is suspended in p01", "has not reached p02", "admin ordered it", "misses cracks")
	if !webEval[bool](b, "document.querySelector('#suspended').checkVisibility()") {
		t.Error("the banner hides the answer")
	}
	if shown := webEval[string](b, "document.body.innerText"); strings.Contains(shown, "Nothing was changed") || strings.Contains(shown, "may or may not") {
		t.Errorf("the page shows %q", shown)
	}
	b.look("answer-no-majority")
	colleague := webClient(t, r.CA(), pki.HQ)
	webCall(t, colleague, http.MethodPost, room+"/sign-in", url.Values{"token": {token}}).is(http.StatusServiceUnavailable, "v2 is suspended in p01")
	webCall(t, colleague, http.MethodPost, room+"/rollbacks/v2", url.Values{"reason": {"so it does here"}}).is(http.StatusOK, "so it does here")
	for _, node := range []string{"p01/l01/n1", "p01/l01/n2"} {
		r.await(func() error {
			if got := webCall(t, http.DefaultClient, http.MethodGet, r.process(node).URL+"/v2/models/inspect", nil); !strings.Contains(got.body, `"v1"`) {
				return fmt.Errorf("%s says %s", node, got.body)
			}
			return nil
		})
	}
	r.boot("hq/2", "hq/3")
	r.heal("p02")
	b.sees("#progress", "v2 is out of service", "olga had ordered", "admin had ordered")
	r.Verdicts.Withdraw("v2", r.withdrawnAt("v2"))
	b.reloadsUntil(room+"/rollbacks/v2/report", "#summary", "ordered", "and saved", "of the order")
	b.sees("#events", "ordered", "saved", "so it does here")
	r.run("history", "v2").says("olga had ordered")
}

func TestControlRoomKeepsASignOutThatItsServerDidNotAnswer(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "lena", plan.PlantOperator)
	b.sees("#lines")
	r.kill("p01/site/1")
	b.press("footer button")
	b.sees("body.signing-out")
	if shown := webEval[string](b, "document.body.innerText"); !strings.Contains(shown, "not signed out yet") || strings.Contains(shown, "l01") {
		t.Errorf("the page shows %q", shown)
	}
	r.boot("p01/site/1")
	b.sees("#sign-in")
	b.open(room)
	b.sees("#sign-in")
}

func TestControlRoomNamesWhatARolloutLeavesOutAndWhatIsApproved(t *testing.T) {
	const line = "lines: [{id: l01, nodes: 1}]"
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, " + line + "}, {id: p02, " + line + "}, {id: p03, " + line + "}]\n"})
	r.publish("v2", goodModel)
	r.start("v2", "except: [p03]\nwaves: [{on: [p01], shadow: true}, {on: ['*'], approve: true}]\n"+neverPassingGate)
	r.awaitShadow("p01")
	room := b.signIn(r.webLink())
	b.open(room + "/rollbacks/v2")
	b.sees("#in-shadow", "1 line")
	b.sees("#confirm", "v2 is in shadow on 1 node")
	b.open(room + "/rollouts/v2/approve?wave=2")
	b.sees("#left-out", "p03")
	b.confirms("Approve wave 2 of v2?", "the lab agrees")
	b.sees("#waves", "Wave 2 ahead · approved")
	b.sees("#why", "Except:", "p03")
}

func TestControlRoomGetsTheDefaultWavesOfASmallFleetPastADeadCanary(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	r.start("v2", "")
	canary := decode[api.Explanation](r.run("rollout", "explain", "v2", "-o", "json")).Waves[0].On[0]
	r.allowStall(canary)
	r.kill(string(canary))
	room := b.signIn(r.webLink())
	b.open(room + "/rollouts/v2")
	b.sees("#reason", "Waits for a person", "start it again with their lines under except")
	b.look("dead-canary")
	b.press("#cancel")
	b.confirms("Cancel the rollout of v2?", "the canary is dead")
	b.open(room + "/start/v2?" + url.Values{"file": {fmt.Sprintf("version: v2\nexcept: [%s]\n", canary)}}.Encode())
	b.press("#go")
	b.sees("#headline", "running")
	again := decode[api.Explanation](r.run("rollout", "explain", "v2", "-o", "json"))
	r.Verdicts.Allow("v2", again.Epoch)
	b.sees("#why", "Except:", string(canary))
	if again.Waves[0].On[0] == canary {
		t.Errorf("the first wave is on %s again", canary)
	}
}

func TestControlRoomSaysFirstThatACutOffPlantMayStillRunAWithdrawnVersion(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.promote("v2")
	b.signIn(r.webLink())
	b.sees("#legend", "v2")
	r.cut("p02")
	b.sees("#plant-p02", "no report", "was on v2")
	r.rollBack("v2")
	b.sees("h1.alarm", "may still be on v2, which was rolled back")
	b.look("fleet-cut-off-in-a-rollback")
	r.heal("p02")
	b.sees("h1", "are current")
}

func TestControlRoomRefusesAnUnknownPlaceBeforeItAsksForAReason(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.trial("v2")
	room := b.signIn(r.webLink())
	for _, verb := range []string{"excuse", "skip"} {
		b.open(room + "/rollouts/v2/" + verb + "?scope=p99")
		b.sees("#problem", "p99")
		b.open(room + "/rollouts/v2/" + verb + "?scope=p02")
		b.enter("#reason input", "  ")
		if webEval[bool](b, "document.querySelector('#steer').checkValidity()") {
			t.Errorf("the form to %s takes a blank reason", verb)
		}
	}
}

func TestControlRoomOffersNoWayOutThatHQRefuses(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	r.allowStall("p01")
	r.kill("p01/l01/n2")
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+neverPassingGate)
	room := b.signIn(r.webLink())
	refuses := func(action, why string) {
		t.Helper()
		b.open(room + "/rollouts/v2/" + action)
		b.sees("#steer")
		if said := b.texts("#steer")[0]; !strings.Contains(said, why) || b.count("#reason input") > 0 {
			t.Errorf("the page for %s asks for a reason, or lacks HQ's refusal: %s", action, said)
		}
	}
	const way = "[id='way-p01/l01/n2']"
	offers := func(buttons int, why string) {
		t.Helper()
		b.open(room + "/rollouts/v2")
		b.sees(way)
		if said := b.texts(way)[0]; !strings.Contains(said, why) || b.count(way+" .button") != buttons {
			t.Errorf("want %d buttons and %q, got: %s", buttons, why, said)
		}
	}

	r.step("the wave has only one line")
	offers(1, "skipping p01/l01 would leave no required node")
	refuses("skip?scope=p01/l01", "would leave no required node")
	refuses("excuse?scope=p01", "would leave no required node")
	refuses("skip?scope=p02/l01/n1", "skip takes a plant or a line")

	r.step("the visitor has started the rollout, and may not ease it alone")
	colleague := r.webToken("omar", plan.Operator, "")
	r.run("fleet", "apply", r.file("two.yaml", "settings: {two_people: true}\n"+twoPlants))
	offers(0, "another person must")
	b.look("refused-ways")
	refuses("excuse?scope=p01/l01/n2", "another person must")
	refuses("advance?wave=1", "another person must")

	b.signIn(r.webLink("--config", r.configWith(r.OperatorConfig(), colleague)))
	offers(1, "would leave no required node")
	b.press(way + " .excuse")
	b.confirms("Excuse p01/l01/n2 in the rollout of v2?", "its fan broke")
}
