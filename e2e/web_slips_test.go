package e2e

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrel/internal/api"
	"kestrel/internal/lab"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func (b *browser) goBack() { webEval[bool](b, "(setTimeout(() => history.back()), true)") }

func TestControlRoomLetsAnInspectorGoBackAndCorrectASlip(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant, traffic: noLabels})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	r.await(func() error {
		if queue := decode[part.Queue](r.inPlant("p01", 0, "queue", "-o", "json")); len(queue.Parts) < 4 {
			return fmt.Errorf("the queue has %d parts", len(queue.Parts))
		}
		return nil
	})
	must(t, r.cameras.stop())
	r.inPlant("p01", 0, "trace", "v1") // the agents now have every record, so the queue stands still

	b.open(room + "/queue")
	label := func(result string) (id string) {
		b.sees("#inspect")
		id = b.texts("#part")[0]
		b.press("[value=" + result + "]")
		b.sees("#saved", "Saved "+id+" as "+result)
		return id
	}
	label("good")
	slip := label("good")
	b.goBack()
	b.sees("#inspect:has(#gone)", slip, "Correct to defective")
	b.look("plant-queue-correction")
	label("defective")
	b.press("#correct")
	b.sees("#inspect:has(#gone)", slip)
	b.press("#next")
	b.sees("#inspect:not(:has(#gone))")
	b.open(room + "/part?id=" + url.QueryEscape(slip))
	b.sees("#labels", "2 labels", "correction: defective", "sent by quentin")
	b.press("#labels .correct")
	b.sees("#inspect:has(#gone)", slip)

	r.kill("p01/l01/n1")
	b.open(room + "/part?id=" + url.QueryEscape(slip))
	b.sees("#verdicts ~ #gaps", "p01/l01/n1")
}

func TestControlRoomOfAPlantSaysWhoCannotRollBack(t *testing.T) {
	r, b := webLab(t, setup{fleet: withLAN + onePlant})
	room, _ := r.signInAs(b, "vera", plan.PlantViewer)
	b.open(room + "/rollbacks/v1")
	b.sees("#confirm:not(:has(#reason)) #not-yours")
	must(t, r.Split(t.Context(), lab.Reset, "p01/site/1"))
	b.sees("#confirm #isolated", "may be the one that is cut off")
	r.inLab(0, "heal", "p01/site/1").says("healed")
	b.sees("#confirm:not(:has(#isolated))")
	for _, target := range []string{"*", "hq/leader", "p01/l01"} {
		r.inLab(0, "heal", target)
	}
}

func TestControlRoomKeepsWhatWasTypedAndFitsLargeText(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	r.publish("v2", goodModel)
	room := b.signIn(r.webLink())
	b.open(room + "/start/v2")
	b.enter("#reason input", "for the new camera")
	b.choose("[name=file]", "version: v2\nwaves: [{on: [p09]}]")
	b.press("#go")
	b.sees("#refusal", "p09")
	if typed := webEval[string](b, "document.querySelector('#reason input').value"); typed != "for the new camera" {
		t.Errorf("the reason is now %q", typed)
	}

	b.open(room + "/rollbacks/v1")
	b.sees("#confirm:not(:has(#targets))") // v2 has passed no gate

	b.open(room)
	for _, width := range []int64{390, 800} {
		b.do(chromedp.EmulateViewport(width, 844))
		if got := webEval[int64](b, "(document.documentElement.style.fontSize = '30px', document.querySelector('.top').scrollWidth)"); got > width {
			t.Errorf("with large text the header is %d pixels wide on a screen of %d", got, width)
		}
	}
}

func TestControlRoomOfAPlantSaysThatAVersionIsOnlyInShadow(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "otto", plan.PlantOperator)
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01/l01], shadow: true}, {on: ['*'], approve: true}]\n"+neverPassingGate)
	b.reloadsUntil(room+"/rollbacks/v2", "#confirm", "v2 is in shadow on 2 nodes", "no verdict changes")
	if shown := b.texts("#confirm")[0]; strings.Contains(shown, "fall back") {
		t.Errorf("the page shows %q", shown)
	}

	hq := b.signIn(r.webLink())
	b.open(hq + "/rollbacks/v2")
	b.sees("#confirm:not(:has(#targets))", "in shadow")
	r.run("rollout", "cancel", "v2")
	b.open(hq + "/start/v2")
	b.sees("#again")
	b.sees("#waves", "shadow", "p01/l01", "on approval")
}

func TestControlRoomCallsNoLineHeldBackThatAWaiverLetThrough(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant, traffic: noLabels})
	r.trial("v2")
	room := b.signIn(r.webLink())
	b.open(room + "/rollouts/v2")
	b.sees("#bases", "held back")
	r.promote("v2")
	b.sees("main:has(#headline .well) #bases", "let through by an operator's waiver")
	if shown := b.texts("#bases")[0]; strings.Contains(shown, "held back") {
		t.Errorf("the page shows %q", shown)
	}
}

func TestControlRoomAdvisesNoExcuseOfTheOnlyCanary(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+neverPassingGate)
	r.awaitServing("p01", "v2")
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "it looks wrong")
	b.signIn(r.webLink())
	b.sees("#rollout-v2 .person")
	b.press("#ways-v2")
	b.sees("#reason", "p01 has rolled back v2 by itself: cancel the rollout and start it on other lines")
	b.sees("#cancel")
}

func TestControlRoomExplainsAReportsTwoCountsOfDefects(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	r.publish("v2", runtime.Sim{Recall: 0.1})
	r.start("v2", "waves: [{on: [p01], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	r.awaitRollout("v2", api.RolledBack, 1)
	room := b.signIn(r.webLink())
	b.do(chromedp.EmulateViewport(390, 844))
	b.sees("#ended-v2", "rolled back")
	if webEval[bool](b, "document.querySelector('#ended-v2 bdi').checkVisibility()") {
		t.Error("on a phone, the reason of a failed rollout stands before the plants")
	}
	b.open(room + "/rollbacks/v2/report")
	b.sees("#grounds", "version rejected")
}

func TestControlRoomTakesNamedSubfoldersAndSpeaksPlainlyOfADeadAgent(t *testing.T) {
	r, b := webLab(t, setup{fleet: "classes: [crack]\n" + onePlant})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	r.kill("p01/site/2")
	const saved = "A-1~caught=v1~missed=~at=1772431230000~fr=0.png"
	images := folderOf(t, map[string]string{"crack/" + saved: platePNG(1), "May/b.png": platePNG(2)})
	add := func(subfolders string) {
		b.open(room + "/references")
		b.choose("#add [name=line]", "l01")
		b.choose("#add [name=truth]", "defective")
		b.choose("#add [name=subfolders]", subfolders)
		b.attach("#folder", images)
		b.press("#add button")
	}
	add("")
	b.sees("#added", "Nothing was added", `"May"`)
	add("May")
	b.sees("#added", "Added 2 references", "it does not answer")
	b.open(room + "/references/l01?text=crack")
	b.sees("[name=only]", "disputed")
	b.press(".gallery a")
	b.sees("#reference", "crack", "Judged", "Mar 2026", "imported later")
	for _, path := range []string{"/", "/labels", "/queue", "/references", "/trace?version=v1", "/part?id=A-1"} {
		b.open(room + path)
		if shown := b.texts("main")[0]; strings.Contains(shown, "dial tcp") {
			t.Errorf("%s shows %q", path, shown)
		}
	}
}
