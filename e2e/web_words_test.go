package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

func TestControlRoomSendsAWaitingSignOutFromTheSignInPageToo(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	newLink := func() string { return r.webLink("--config", r.PlantConfig("p01")) }
	signOutInVain := func() {
		t.Helper()
		b.sees("#lines")
		r.kill("p01/site")
		b.press("footer button")
		b.sees("body.signing-out")
		b.open("about:blank")
		r.boot("p01/site")
		r.awaitWhole()
	}
	room := b.signIn(newLink())
	signOutInVain()
	b.open(room + "/sign-in")
	b.sees("body:not(:has(#sign-out)) #sign-in")
	b.open(room)
	b.sees("#sign-in")

	used := newLink()
	b.signIn(used)
	signOutInVain()
	b.open(used)
	b.sees("#sign-in", "This link has been used")

	b.signIn(newLink())
	signOutInVain()
	b.signIn(newLink())
	b.sees("#lines")
}

func TestControlRoomSaysOnAPageThatIsNotLiveThatItsAgentIsFrozen(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.open(room + "/trace")
	b.sees("#query")
	// No request is given up, so only the page's own watch can raise the banner.
	webEval[bool](b, "(AbortSignal.timeout = () => new AbortController().signal, true)")
	r.freeze("p01/site/1")
	b.sees(".stale #notice", "This site agent does not answer")
	r.thaw("p01/site/1")
	b.sees("body:not(.stale) #query")
}

func TestControlRoomGivesOneAnswerToALabelFileThatSavesNothing(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	for _, file := range []string{"part,line,result\n", "part,line,result\nA-1,l99,OK\n"} {
		b.open(room + "/labels")
		b.attach("#upload [type=file]", r.file("labels.csv", file))
		b.press("#upload button")
		b.sees("#sent, #refusal")
		if said := b.texts("#sent, #refusal"); b.count("main .well") > 0 || len(said) != 1 || strings.Contains(said[0], "Not all") {
			t.Errorf("for %q the page says %q", file, said)
		}
	}
}

func TestControlRoomDatesWhatItDoesNotUpdate(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	b.open(b.signIn(r.webLink("--config", r.PlantConfig("p01"))) + "/nodes/p01/l01/n1")
	b.sees("#shown", "As of", "does not update")

	r.trial("v2")
	r.run("rollout", "skip", "v2", "p02", "--reason", "retooling")
	room := b.signIn(r.webLink())
	b.open(room + "/rollouts/v2/cancel")
	b.sees("#left-out", "p02")
	r.kill("hq/2", "hq/3")
	b.sees(".stale #notice", "HQ has no majority")
	webEval[bool](b, "(document.querySelector('main form').submit(), true)")
	b.sees("#problem", "Nothing was changed", "HQ had no majority when the form was sent")
	r.boot("hq/2", "hq/3")
	b.sees("body:not(.stale) #problem")
	if shown := webEval[string](b, "document.body.innerText"); strings.Contains(shown, "has no majority") {
		t.Errorf("the page shows %q", shown)
	}
}

func TestControlRoomForeseesARefusedSwapToANamedVersion(t *testing.T) {
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}]}]}]\n"})
	r.publish("v2", goodModel)
	b.open(b.signIn(r.webLink()) + "/rollbacks/v1?to=v2")
	b.sees("#confirm", "These lines will refuse the swap", "p01/l01/n1")
}

func TestControlRoomPromisesNoFallbackThatHasFailedOnTheLine(t *testing.T) {
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}]\n"})
	r.publish("v2", except(goodModel, runtime.Override{Scope: "p01/l02", LoadFails: new(true)}))
	r.start("v2", atOnce+neverPassingGate)
	r.run("rollout", "excuse", "v2", "p01/l02", "--reason", "it does not load there")
	r.awaitServing("p01/l01", "v2")
	r.advance("v2")
	r.run("rollout", "wait", "v2")
	hq, plant := b.signIn(r.webLink()), b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	for _, room := range []string{plant, hq} {
		b.reloadsUntil(room+"/rollbacks/v1", "#unfit", "p01/l02", "v2", "has failed there")
		if shown := webEval[string](b, "document.body.innerText"); strings.Contains(shown, "will fall back to v2") {
			t.Errorf("the page shows %q", shown)
		}
	}
	b.look("confirm-unfit")
	r.inPlant("p01", 0, "rollback", "v1", "--reason", "a drill").says("p01/l02 would fall back to v2, which has failed there", "kestrel rollback v1 --to")
}

func TestControlRoomTakesDefectsFromAFolderCalledPassed(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	b.open(room + "/references")
	b.attach("#folder", filepath.Join(folderOf(t, map[string]string{"passed/a.png": platePNG(99)}), "passed"))
	b.choose("#add [name=line]", "l01")
	b.choose("#add [name=truth]", "defective")
	b.press("#add button")
	b.sees("#added", "Added 1 reference")
}

func TestControlRoomBlamesNoSoundServerAfterAFailedDownload(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room := b.signIn(r.webLink())
	r.kill("hq/2", "hq/3")
	b.sees(".stale #notice", "HQ has no majority")
	b.open(room + "/quality/v1/csv")
	b.sees(".stale #notice", "HQ has no majority")
	r.boot("hq/2", "hq/3")
	b.sees("body:not(.stale) #problem", "The file could not be made", "Reload")
}

func TestControlRoomStartsNoRolloutAgainFromAnOldPlanAndSaysWhatGoesBack(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	r.publish("v2", goodModel)
	room := b.signIn(r.webLink())
	b.open(room + "/start/v2")
	b.sees("#go")
	r.start("v2", atOnce+neverPassingGate)
	r.run("rollout", "cancel", "v2")
	b.press("#go")
	b.sees("#problem", "Nothing was changed", "has been cancelled since")

	r.start("v2", atOnce+neverPassingGate)
	r.promote("v2")
	b.open(room + "/start/v1")
	b.sees("#warnings", "back from a newer version")
}
