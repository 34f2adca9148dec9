package e2e

import (
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// middle returns where an element's middle is on the screen.
func (b *browser) middle(selector string) [2]float64 {
	b.t.Helper()
	b.sees(selector)
	return webEval[[2]float64](b, "(r => [r.x + r.width / 2, r.y + r.height / 2])(document.querySelector(%q).getBoundingClientRect())", selector)
}

// clickTwice clicks twice on one spot, whatever lies there by the second time.
func (b *browser) clickTwice(selector string, gap time.Duration) {
	b.t.Helper()
	at := b.middle(selector)
	b.do(chromedp.MouseClickXY(at[0], at[1]), chromedp.Sleep(gap), chromedp.MouseClickXY(at[0], at[1]))
}

func (r *rig) entries(action api.Action) []api.Entry {
	r.t.Helper()
	return slices.DeleteFunc(r.history(), func(e api.Entry) bool { return e.Action != action })
}

func TestControlRoomActsOnceAndKeepsTheRecordStraight(t *testing.T) {
	const threePlants = "plants: [{id: p01, lines: [{id: l01, nodes: 1}]}, {id: p02, lines: [{id: l01, nodes: 1}]}, {id: p03, lines: [{id: l01, nodes: 1}]}]\n"
	r, b := webLab(t, setup{fleet: threePlants})
	room := b.signIn(r.webLink())
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02], approve: true}, {on: [p03], approve: true}]\n"+neverPassingGate)
	r.advance("v2")
	page := room + "/rollouts/v2"

	b.do(chromedp.EmulateViewport(390, 844))
	b.open(page)
	pause := b.middle("#pause-v2")
	b.press("#pause-v2")
	b.sees("#steer", "Pause the rollout of v2?", "p01")
	b.enter("#reason input", "change of shift")
	b.clickTwice("#steer button", 200*time.Millisecond)
	r.awaitRollout("v2", api.Paused, 1, "change of shift")
	b.sees("#headline", "paused") // the form's own answer, which would abort another navigation
	b.open(page)
	if resume := b.middle("#resume-v2"); math.Hypot(resume[0]-pause[0], resume[1]-pause[1]) > 2 || len(r.entries(api.ActionResume)) > 0 {
		t.Errorf("a double click on Pause resumed, or the button moved from %v to %v", pause, resume)
	}
	r.run("rollout", "resume", "v2")

	b.press("#approve-v2")
	b.sees("#steer", "Approve wave 2 of v2?", "p02")
	b.look("approve")
	b.enter("#reason input", "the lab agrees")
	b.clickTwice("#steer button", 0)
	r.awaitRollout("v2", api.Running, 2)
	// A colleague has had the same page open, and another uses the command line.
	admin, err := config.LoadOperator(r.OperatorConfig())
	must(t, err)
	colleague := webClient(t, r.CA(), pki.HQ)
	webCall(t, colleague, http.MethodPost, room+"/sign-in", url.Values{"token": {admin.Token}}).is(http.StatusOK)
	webCall(t, colleague, http.MethodPost, page+"/approve", url.Values{"wave": {"2"}}).is(http.StatusConflict, "Nothing was changed", "approved already")
	webCall(t, colleague, http.MethodPost, page+"/approve", url.Values{"wave": {"3"}, "run": {"1"}}).is(http.StatusConflict, "started again")
	r.run("rollout", "approve", "v2", "--wave", "2").says("approved already")
	r.exits(2, "rollout", "approve", "v2", "--wave", "4")
	if approvals := r.entries(api.ActionApprove); len(approvals) != 1 || approvals[0].Reason != "the lab agrees" {
		t.Fatalf("the approvals are %+v", approvals)
	}
	r.run("rollout", "approve", "v2")
	r.advance("v2")
	r.awaitRollout("v2", api.Running, 3)
	r.promote("v2")

	r.rollBackAndWait("v2", "--reason", "misses cracks")
	for range 2 {
		r.rollBack("v2", "--reason", "and pores too")
	}
	r.publish("v3", goodModel)
	r.start("v3", atOnce+neverPassingGate)
	b.open(page)
	b.sees("#decisions", "misses cracks", "and pores too", "the nodes · 3 of 3 nodes confirmed")
	if passed, notes := b.count("#waves .passed"), r.entries(api.ActionNote); passed != 3 || len(notes) != 1 {
		t.Errorf("%d waves are shown as passed, and the second reason is noted %d times", passed, len(notes))
	}
	b.open(room)
	b.sees("#rollout-v3", "running")
	b.sees("#ended-v2", "rolled back", "misses cracks")
	b.look("fleet-after-rollback")
}

func TestControlRoomSaysWhatItCannotSee(t *testing.T) {
	const lines = "lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]"
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, " + lines + "}, {id: p02, " + lines + "}]\n"})
	r.trial("v2")
	r.promote("v2")
	hq := b.signIn(r.webLink())
	r.allowStall("*")
	r.kill("p01/l02", "p02/l02")
	r.cut("p02")
	cut := time.Now()

	b.sees("h1", "No node is known to serve on p01/l02")
	b.sees("#plant-p02", "no report")
	b.look("fleet-stopped-line")
	b.open(hq + "/rollbacks/v2")
	b.sees("#confirm", "1 plant cannot be reached", "p02")
	b.sees("#unheard", "p01/l02")
	b.look("confirm-unheard")

	r.kill("p02/site")
	r.boot("p02/site/1")
	plant := b.signIn(r.webLink("--config", r.PlantConfig("p02")))
	if away, told := time.Since(cut), decode[api.SiteStatus](r.inPlant("p02", 0, "status", "-o", "json")).HQAge; told < (away - 5*time.Second).Seconds() {
		t.Errorf("the plant has been cut off for %s, and its restarted agent says %.0f s", away, told)
	}
	b.sees("h1.alarm", "No node is known to serve on p02/l02")
	b.sees("#cut-off", "Not every line is known to inspect")
	b.sees("#concerns", "p02/site/2", "silent for")
	b.look("site-cut-off")
	b.open(plant + "/rollbacks/v2")
	b.sees("#unheard", "p02/l02")

	// A new leader has never heard the plant, which serves v2 all the same.
	r.rollBack("v2")
	r.kill("hq/leader")
	b.signIn(r.webLink())
	b.sees("#rollback-v2", "3 nodes may still be on v2", "1 of 4 nodes confirmed")
	b.look("fleet-rollback-unheard")
}

func TestControlRoomOfAPlantCountsNoFrozenNodeAsConfirmed(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01], shadow: true}, {on: [p01]}]\n"+neverPassingGate)
	r.awaitShadow("p01")
	r.freeze("p01/l01/n2")
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "misses cracks")
	b.open(room + "/rollbacks/v2")
	b.sees("#progress", "Rolling back v2", "1 of 2 nodes confirmed", "p01/l01/n2")
	r.thaw("p01/l01/n2")
	b.sees("#progress", "v2 is out of service here")
}

func TestControlRoomRaisesNoAlarmAtAChangeOfLeader(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.awaitWhole()
	leader := r.leader()
	follower := slices.DeleteFunc([]string{"hq/1", "hq/2"}, func(name string) bool { return name == leader })[0]
	b.open(r.process(follower).URL)
	b.enter("[name=token]", r.webToken("vera", plan.Viewer, "")+"\r")
	b.sees("h1", "All 4 nodes are current")
	webEval[bool](b, `(window.alarms = [], new MutationObserver(() => alarms.push(...[...document.querySelectorAll(".alarm")].map(e => e.textContent)))
		.observe(document.body, {subtree: true, childList: true, attributes: true, characterData: true}), true)`)
	// The plant is slow to find the new leader, so that the page is sure to show the time between.
	r.cut("p02")
	r.kill(leader)
	b.sees("h1", "yet to report")
	b.look("new-leader")
	r.heal("p02")
	b.sees("h1", "All 4 nodes are current")
	if alarms := webEval[[]string](b, "alarms"); len(alarms) > 0 {
		t.Errorf("the page raised %q", alarms)
	}
}

func TestControlRoomPagesThatAreNotLive(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	token := r.webToken("lena", plan.PlantOperator, "p01")
	r.awaitWhole()
	first, second := r.process("p01/site/1").URL, r.process("p01/site/2").URL
	signIn := func(room string) {
		t.Helper()
		b.open(room + "/trace")
		b.enter("[name=token]", token+"\r")
		b.sees("#query")
	}
	signIn(first)
	signIn(second)
	b.press("footer button")
	b.sees("#sign-in")
	b.open(first)
	b.sees("#sign-in", "this session has been ended")

	// An agent that is down during a sign-out hears of it when it is back.
	signIn(first)
	signIn(second)
	r.kill("p01/site/1")
	b.press("footer button")
	b.sees("#sign-in")
	r.boot("p01/site/1")
	b.open(first + "/trace")
	b.sees("#sign-in")

	signIn(first)
	r.kill("p01/site/1")
	b.enter("[name=version]", "v1\r")
	b.sees(".stale #notice", "This site agent does not answer", strings.TrimPrefix(second, "https://"))
	b.press("nav a")
	b.look("trace-lost")
	r.boot("p01/site/1")
	b.sees("body:not(.stale) #query")

	r.run("token", "revoke", "lena")
	b.sees("#sign-in", "You are signed out")
}

func TestControlRoomTellsAMistypedPartFromASafeOne(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	id := r.awaitParts("p01", 1)[0].Part
	r.trial("v2")
	room := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.open(room + "/trace?version=v2&part=" + url.QueryEscape(id))
	b.sees("#parts", "0 pass verdicts")
	b.sees("#others", "by v1")
	b.look("trace-safe")
	b.enter("[name=part]", "x\r")
	b.sees("#no-record", "no record of")
	if b.count("main .well") > 0 {
		t.Error("a mistyped part is shown in green")
	}
	b.look("trace-mistyped")

	// The download is of the fields as they stand, not as they were last traced.
	b.open(room + "/trace?version=v2")
	dir := t.TempDir()
	_, err := chromedp.Call(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: dir})
	must(t, err)
	b.enter("[name=suspect]", " ")
	b.press("#download")
	r.await(func() error {
		_, err := os.Stat(filepath.Join(dir, "p01-v2-suspect.csv"))
		return err
	})
}

func TestControlRoomOfAnAgentThatHearsNobodySaysSo(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant + withLAN})
	r.trial("v2")
	room := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	r.cut("p01/site/1")
	b.open(room + "/")
	b.sees("#headline", "hears no other machine")
	b.sees("#isolated", strings.TrimPrefix(r.process("p01/site/2").URL, "https://"))
	b.open(room + "/nodes/p01/l01/n1")
	b.sees("#isolated", "may be the one that is cut off")
}
