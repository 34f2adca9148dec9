package e2e

import (
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

func TestControlRoomKeepsAReferencesClassAndShowsADeepGreyAsGrey(t *testing.T) {
	r, b := webLab(t, setup{fleet: "classes: [crack]\n" + onePlant, traffic: noLabels})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	grey := image.NewGray16(image.Rect(0, 0, 48, 32))
	draw.Draw(grey, grey.Rect, image.NewUniform(color.Gray16{Y: 0x8080}), image.Point{}, draw.Src)
	var file strings.Builder
	must(t, png.Encode(&file, grey))
	add := func(path string) {
		b.open(room + "/references")
		b.choose("#add [name=line]", "l01")
		b.choose("#add [name=truth]", "defective")
		b.attach("#folder", folderOf(t, map[string]string{path: file.String()}))
		b.press("#add button")
	}
	add("crack/a.png")
	b.sees("#added", "Added 1 reference")
	add("a.png")
	b.sees("#added", "already")
	b.open(room + "/references/l01")
	b.press(".gallery a")
	b.sees("#reference", "crack")
	const level = `(async (img, canvas) => (await img.decode(), canvas.drawImage(img, 0, 0), canvas.getImageData(0, 0, 1, 1).data[0]))
		(document.querySelector('main img'), new OffscreenCanvas(1, 1).getContext('2d'))`
	if got := webEval[int](b, level); got != 128 {
		t.Errorf("a middle grey shows as the level %d", got)
	}
}

func TestControlRoomRefusesAFileThatCouldSaveADefectAsGood(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant, traffic: noLabels})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	for column, text := range map[string]string{
		"Failed":  "part,line,Failed\nA-1,l01,F\n",
		"Not OK":  "part,line,Result,Not OK\nA-1,l01,OK,yes\n",
		"Defects": "part,line,Status,Defects\nA-1,l01,OK,2\n",
	} {
		b.open(room + "/labels")
		b.attach("#upload [type=file]", r.file("lab.csv", text))
		b.press("#upload button")
		b.sees("main:not(:has(#sent)) #refusal", column)
	}
}

func TestControlRoomBlamesNoIDsForTheRecordsThatACrashHasLost(t *testing.T) {
	needsClocks(t)
	r, b := webLab(t, setup{fleet: onePlant, traffic: noLabels})
	r.awaitParts("p01/l01", 40)
	r.inPlant("p01", 0, "trace", "v1") // the agents now have records of this boot
	b.signIn(r.webLink())
	var labels strings.Builder
	for i := range 30 {
		fmt.Fprintf(&labels, "LOST-%d,l01,false\n", i)
	}
	r.inPlant("p01", 0, "labels", r.file("lab.csv", "part,line,defective\n"+labels.String()))
	must(t, r.SetClock(t.Context(), 2*time.Minute, "*")) // the newest labels do not count yet
	b.sees("#concerns", "labels fit no part")
	r.kill("p01/l01/n1")
	r.boot("p01/l01/n1")
	r.await(func() error {
		if shown := b.texts("main")[0]; strings.Contains(shown, "fit no part") {
			return fmt.Errorf("the page shows %q", shown)
		}
		return nil
	})
}

func TestControlRoomSearchesTheHistoryByDayAndByAWordsStem(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	r.trial("v2")
	r.run("rollout", "pause", "v2", "--reason", "not approved yet")
	day := r.entries(api.ActionPause)[0].Time.UTC()
	room := b.signIn(r.webLink())
	for words, want := range map[string]string{
		"approval " + day.Format(time.DateOnly):     "not approved yet",
		day.AddDate(0, 0, -3).Format(time.DateOnly): "There is no entry",
	} {
		b.open(room + "/history")
		b.enter("#search input", words+"\r")
		b.sees("#entries:not(:has(li + li))", want)
	}
}

func TestControlRoomLeadsWithAuditedRecallOrSaysThatThereIsNone(t *testing.T) {
	for name, c := range map[string]struct {
		setup       setup
		chart, says string
	}{
		"audits":    {setup{fleet: onePlant}, ":has(line.new)", "Audited recall"},
		"no labels": {setup{fleet: onePlant, traffic: noLabels}, ":not(:has(svg))", "There is no audited recall"},
	} {
		t.Run(name, func(t *testing.T) {
			r, b := webLab(t, c.setup)
			r.trial("v2")
			b.open(b.signIn(r.webLink()) + "/quality")
			b.sees("#stage-rollout .chart:first-child"+c.chart, "Audited recall", c.says)
			b.sees("#stage-rollout", "when their parts were judged", "once a minute")
		})
	}
}

func TestControlRoomOffersNoOtherProductsVersionToReturnTo(t *testing.T) {
	r, b := webLab(t, setup{fleet: `plants:
  - {id: p01, tags: {product: shaft}, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2, tags: {product: knuckle}}]}
`})
	for v, on := range map[plan.Version]struct {
		product string
		line    fleet.Scope
	}{"v2": {"shaft", "p01/l01"}, "v3": {"knuckle", "p01/l02"}} {
		model := goodModel
		model.Tags = fleet.TagFilter{"product": {on.product}}
		r.publish(v, model)
		r.start(v, atOnce+neverPassingGate)
		r.awaitServing(on.line, v)
		r.promote(v)
	}
	b.open(b.signIn(r.webLink()) + "/rollbacks/v3")
	b.sees("#targets:not(:has(a[href$='v2']))", "v1")
}

func TestAnOrderThatReachesTheLeaderAfterTheRollbackIsInTheHistory(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	r.trial("v2")
	token, olga, apart := r.webToken("olga", plan.Operator, ""), webClient(t, r.CA(), pki.HQ), r.process("hq/3").URL
	webCall(t, olga, http.MethodPost, apart+"/sign-in", url.Values{"token": {token}}).is(http.StatusOK, "olga")
	r.cut("hq/3")
	webCall(t, olga, http.MethodPost, apart+"/rollbacks/v2", url.Values{"reason": {"misses cracks"}}).is(http.StatusOK, "misses cracks")
	r.run("rollback", "v2")
	r.heal("hq/3")
	b.open(b.signIn(r.webLink()) + "/history?search=ordered")
	b.sees("#entries", "after that was done", "olga had ordered", "misses cracks")
}
