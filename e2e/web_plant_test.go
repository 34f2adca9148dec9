package e2e

import (
	"bytes"
	"fmt"
	"image/png"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui"
	"kestrel/oip"
)

// signInAs signs in at p01's first agent with a new token.
func (r *rig) signInAs(b *browser, name string, role plan.Role) (room, token string) {
	r.t.Helper()
	room, token = r.process("p01/site/1").URL, r.webToken(name, role, "p01")
	r.awaitWhole()
	b.open(room + "/sign-in")
	b.enter("[name=token]", token+"\r")
	b.sees("footer", "Signed in as "+name, string(role))
	return room, token
}

func (b *browser) choose(selector, value string) {
	b.t.Helper()
	b.sees(selector)
	if webEval[string](b, "(e => (e.value = %q, e.value))(document.querySelector(%q))", value, selector) != value {
		b.t.Fatalf("%s does not offer %q", selector, value)
	}
}

func (b *browser) attach(selector string, paths ...string) {
	b.t.Helper()
	b.sees(selector)
	b.do(chromedp.SetUploadFiles(chromedp.CSS(selector), paths))
}

func (b *browser) texts(selector string) []string {
	b.t.Helper()
	return webEval[[]string](b, "[...document.querySelectorAll(%q)].map(e => e.textContent.trim())", selector)
}

// seesPictures waits for the images, which must be as many and as wide as given.
func (b *browser) seesPictures(selector string, widths ...int) {
	b.t.Helper()
	const load = "Promise.all([...document.querySelectorAll(%q)].map(i => (i.loading = 'eager', i.decode().then(() => i.naturalWidth))))"
	if got := webEval[[]int](b, load, selector); !slices.Equal(got, widths) {
		b.t.Errorf("the pictures in %s are %v wide, want %v", selector, got, widths)
	}
}

func platePNG(seed uint64) string {
	var file bytes.Buffer
	_ = png.Encode(&file, plate.Draw(rand.New(rand.NewPCG(seed, 0)), plate.Scratch))
	return file.String()
}

// rawPlates makes the cameras send raw frames of 16 bits, whose first byte tells a simulated model the truth.
func rawPlates(o *traffic.Options) {
	noLabels(o)
	o.Image = func(defective bool) oip.Tensor {
		defect, truth := plate.None, byte('G')
		if defective {
			defect, truth = plate.Scratch, 'D'
		}
		var data []byte
		for _, grey := range plate.Draw(rand.New(rand.NewPCG(rand.Uint64(), 0)), defect).Pix {
			data = append(data, 0, grey)
		}
		data[0] = truth
		return oip.Tensor{Name: "image", Datatype: "UINT16", Shape: []int64{plate.Size, plate.Size}, Data: data}
	}
}

func TestControlRoomLetsAQualityEngineerLabelAndFindParts(t *testing.T) {
	r, b := webLab(t, setup{fleet: "classes: [crack, pore]\n" + onePlant, traffic: rawPlates})
	room, token := r.signInAs(b, "quentin", plan.PlantQuality)
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	r.await(func() error {
		// The test skips one part, and wants a second look at the next. Disagreements come first.
		if queue := decode[part.Queue](r.inPlant("p01", 0, "queue", "-o", "json")); len(queue.Parts) < 10 || !r.versionsDisagreeOn(queue.Parts[1].Part) {
			return fmt.Errorf("the queue has %d parts, and must begin with two disagreements", len(queue.Parts))
		}
		return nil
	})
	must(t, r.cameras.stop())
	r.inPlant("p01", 0, "trace", "v1") // the agents now have every record, so the queue stands still

	b.press("nav a[href='/labels']")
	b.sees("#waiting", "would like labels")
	b.look("plant-labels")
	b.press("#first")
	b.sees("#inspect", "left")
	b.seesPictures("#inspect img", plate.Size)
	if text := b.texts("main")[0]; strings.Contains(text, "v1") || strings.Contains(text, "v2") || strings.Contains(text, "reject") {
		t.Errorf("the queue gives a verdict away: %s", text)
	}
	skipped := b.texts("#part")[0]
	b.press("#skip")
	b.sees("#inspect[action*='skipped=']")
	id := b.texts("#part")[0]
	b.choose("[name=class]", "crack")
	at := b.middle("[value=defective]")
	b.do(chromedp.MouseClickXY(at[0], at[1]))
	b.sees("#saved", "Saved "+id+" as defective")
	// The second half of a double click falls on the next part's button. A click that got through would mark the window.
	webEval[bool](b, "(addEventListener('submit', () => (window.name = 'submitted')), true)")
	at = b.middle("[value=defective]")
	b.do(chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
	if webEval[string](b, "window.name") != "" {
		t.Fatal("a double click has labelled the next part too")
	}
	if next := b.texts("#part")[0]; next == id || next == skipped || id == skipped {
		t.Errorf("after skipping %s and labelling %s comes %s", skipped, id, next)
	}
	b.look("plant-queue")

	// Only that part has a label, so only it can want a second look. Its picture has left the node by now, or is about to.
	b.open(room + "/labels")
	b.sees("#waiting", "a second look at 1.")
	b.press("#second")
	b.sees("#part", id)
	b.seesPictures("#inspect img", plate.Size)
	b.press("[value=good]")
	b.sees("#done", "No part waits for a second look")

	b.open(room + "/labels")
	b.attach("#upload [type=file]", r.file("two.csv", "part,serial number,result\na,b,OK\n"))
	b.choose("#upload [name=line]", "l01")
	b.press("#upload button")
	b.sees("#refusal", "Nothing was saved", "two.csv", "could each be the part")
	b.look("plant-labels-refused")
	b.attach("#upload [type=file]", r.file("audit.csv", "\ufeffAudit\r\nSeriennummer;Ergebnis\r\n"+id+";i.O.\r\n"+strings.ReplaceAll(hostile, ";", "")+";n.i.O.\r\n"))
	b.choose("#upload [name=kind]", "correction")
	b.press("#upload button")
	b.sees("#sent", "Saved 2 labels from audit.csv", "1 of them fit no part", "<img id=planted")
	b.look("plant-labels-sent")

	b.press("nav a[href='/part']")
	b.enter("#find input", " "+id+"\r")
	// A station also asks the line mate of a node that has been silent for 20 ms.
	answers := slices.DeleteFunc(r.verdicts("p01", 0), func(a traffic.Attempt) bool { return a.Part != id })
	b.sees("#verdicts", prose.Count(len(answers), "verdict")+" on "+id, "by v1 on p01/l01/n", "v2 would")
	b.sees("#labels", "3 labels", "label: defective (crack)", "second look: good", "correction: good")
	b.look("plant-part")
	r.inPlant("p01", 0, "find", id).says("v1", "crack", "second look", "correction")
	r.inPlant("p01", 1, "find", id+"x").says("no verdict")
	b.open(room + "/part?id=" + url.QueryEscape(hostile))
	b.seesOnlyText("#no-record")

	client := webClient(t, r.CA(), pki.Site)
	webCall(t, client, http.MethodPost, room+"/sign-in", url.Values{"token": {token}}).is(http.StatusOK)
	webCall(t, client, http.MethodPost, room+"/rollbacks/v2", url.Values{"reason": {"mine"}}).is(http.StatusForbidden, "plant-quality")
	if b.count("#roll-back") > 0 {
		t.Error("a quality engineer is offered a rollback")
	}
}

func TestControlRoomManagesReferencesAndShowsWhatAVersionMisses(t *testing.T) {
	r, b := webLab(t, setup{fleet: "classes: [crack]\nplants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 1}]}]\n", traffic: noLabels})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	const oddName = "<img id=planted> a rather long name for a picture of a plate, as cameras give them 2026-03-02T06_00_30.png"
	files := map[string]string{oddName: platePNG(0), "copy.png": platePNG(0), "Thumbs.db": "x", "notes.txt": "x", "broken.png": "<html>"}
	for i := range 29 {
		files[fmt.Sprintf("plate-%02d.png", i)] = platePNG(uint64(1 + i))
	}
	paths, _ := filepath.Glob(filepath.Join(folderOf(t, files), "*"))

	b.press("nav a[href='/references']")
	b.choose("#add [name=line]", "l02")
	b.choose("#add [name=truth]", "defective")
	b.choose("#add [name=class]", "crack")
	b.attach("#files", paths...)
	b.press("#add button")
	b.sees("#added", "Added 30 references", "had 1 already", "notes.txt", "broken.png: it is not a PNG")
	b.look("plant-references")
	b.choose("#add [name=truth]", "defective")
	b.attach("#folder", folderOf(t, map[string]string{"good/a.png": platePNG(99)}))
	b.press("#add button")
	b.sees("#added", "Nothing was added", "says the opposite")

	b.press("#sets a[href$='l02']")
	b.sees("#gallery", "30 references", "1 to 24 of 30", oddName)
	b.seesPictures(".gallery img", slices.Repeat([]int{plate.Size}, 24)...)
	b.look("plant-gallery")
	b.press("[rel=next]")
	b.sees("#gallery", "25 to 30 of 30")
	b.enter("[name=text]", "PLANTED\r")
	b.sees("#gallery h2", "1 reference")
	b.press(".gallery a")
	b.sees("#reference", oddName, "crack", "Imported")
	b.look("plant-reference")
	b.press("#remove")
	b.sees("main", "Removed "+oddName, "29 references")
	if b.count("#planted") > 0 {
		t.Error("a file's name became markup")
	}

	// Simulated models tell a defect by its first byte, which no picture can have.
	masters := t.TempDir()
	must(t, traffic.WriteReferences(masters, "m", 600, true))
	r.references(0, "add", masters, "--defective")
	r.publishSized("v1b", seeded(firstModel, "v1"), 2*smallModel)
	r.start("v1b", "waves: [{on: [p01/l01], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	b.reloadsUntil(room+"/references", "#sets", "600 of 600 scored")
	b.look("plant-scoring")
	r.run("rollout", "cancel", "v1b", "--reason", "it is the same")
	r.publish("v2", badModel)
	r.start("v2", "waves: [{on: [p01/l01], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	r.awaitProvenOnImages("v2")
	r.run("rollback", "v2", "--reason", "it misses master images")
	b.open(room + "/rollbacks/v2")
	b.press("#missed")
	b.sees("#gallery", "The version that it was compared with catches these", "m-D", "caught by v1")
	b.look("plant-missed")
	b.open(room + "/missed/v1")
	b.sees("#gallery", "None is known")
	b.open(room + "/missed/v22")
	b.sees("#problem", "no version")
}

func TestControlRoomShowsAViewerAllAndLetsThemChangeNothing(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant, traffic: noLabels})
	r.references(0, "add", folderOf(t, map[string]string{"a.png": platePNG(1)}), "--good")
	reference := "/reference/l01/" + string(r.listed()[0].Key)
	room, token := r.signInAs(b, "vera", plan.PlantViewer)
	r.awaitParts("p01", 200)
	must(t, r.cameras.stop())

	rows := strings.Split(strings.TrimSpace(r.inPlant("p01", 0, "trace", "v1").stdout), "\n")[1:]
	slices.SortStableFunc(rows, func(a, b string) int {
		return strings.Compare(a[strings.Index(a, ",")+1:], b[strings.Index(b, ",")+1:])
	})
	b.open(room + "/trace?version=v1")
	b.sees("#parts h2", ui.Count(len(rows), "pass verdict"))
	b.look("plant-trace")
	shown := b.texts("#parts tbody th")
	b.press("[rel=next]")
	b.sees(".pager", "51 to 100")
	for i, id := range append(shown, b.texts("#parts tbody th")...) {
		// Two parts of one millisecond may stand in either order, and a part that two nodes judged has two rows.
		judged := strings.Split(rows[i], ",")[1]
		if !slices.ContainsFunc(rows, func(row string) bool { return strings.HasPrefix(row, id+","+judged+",") }) {
			t.Fatalf("row %d of the page is %s, where a part of %s belongs:\n%s", i, id, judged, strings.Join(rows, "\n"))
		}
	}
	b.press("#parts tbody a")
	b.sees("#verdicts", "passed by v1")

	r.kill("p01/l01/n2")
	b.open(room)
	b.press(".resolve")
	b.sees("#not-yours", "plant-operator")
	for _, path := range []string{"/", "/rollbacks/v1", "/nodes/p01/l01/n2", "/labels", "/references", reference} {
		b.open(room + path)
		if b.count("#problem, #roll-back, main form[method=post] button, [type=file]") > 0 {
			t.Errorf("%s fails, or offers a viewer a change", path)
		}
	}
	client := webClient(t, r.CA(), pki.Site)
	webCall(t, client, http.MethodPost, room+"/sign-in", url.Values{"token": {token}}).is(http.StatusOK)
	form := url.Values{"reason": {"mine"}, "kind": {"replace_node"}, "result": {"good"}, "part": {"a"}, "line": {"l01"}, "judged": {"2026-03-02T06:00:30Z"}}
	for _, path := range []string{"/rollbacks/v1", "/nodes/p01/l01/n2", "/queue", reference} {
		webCall(t, client, http.MethodPost, room+path, form).is(http.StatusForbidden, "plant-viewer")
	}
	const upload = "--b\r\nContent-Disposition: form-data; name=image; filename=a\r\n\r\nD\r\n--b--\r\n"
	for _, path := range []string{"/labels", "/references", "/v1/references?line=l01&defective=true"} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, room+path, strings.NewReader(upload))
		must(t, err)
		req.Header = http.Header{"Content-Type": {"multipart/form-data; boundary=b"}, "Authorization": {"Bearer " + token}}
		resp, err := client.Do(req)
		must(t, err)
		if must(t, resp.Body.Close()); resp.StatusCode != http.StatusForbidden {
			t.Errorf("a viewer's upload to %s gets %s", path, resp.Status)
		}
	}
}

func TestControlRoomResolvesNodesFromTheirRows(t *testing.T) {
	const lone, dead, waiting = "p01/l01/n1", "p01/l01/n2", "p01/l02/n1"
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}, {id: l02, nodes: 2}]}]\n"})
	room, _ := r.signInAs(b, "otto", plan.PlantOperator)
	resolve := func(node, state, button, reason string) {
		t.Helper()
		row := fmt.Sprintf("[id='at-%s']", node)
		b.sees(row, state)
		b.press(row + " .resolve")
		b.sees("#node", button)
		b.enter("#reason input", reason+"\r")
		b.sees("#decisions", "otto", reason)
	}
	r.publish("v2", goodModel)
	r.start("v2", atOnce+oneSlotGate)
	r.awaitServing("*", "v2")
	r.kill(dead)
	r.rollBack("v2")
	r.awaitNodes(lone, health.Refused, "min_serving_per_line")
	b.sees("#lines", "refused", "unknown")
	b.look("plant-rows")
	b.open(room + "/nodes/" + lone)
	b.look("plant-node")
	b.open(room)

	end := r.allowStall("p01/l01")
	resolve(lone, "refused", "Let line p01/l01 stop for the swap", "the belt stands")
	r.awaitServing(lone, "v1")
	end()
	resolve(dead, "unknown", "Let a spare replace "+dead, "its fan died")
	b.open(room + "/nodes/" + dead)
	b.sees("#node:not(:has(button))", "has been ordered already")
	b.open(room)

	// With no other node running and the other agent off, a node that restarts waits for a person.
	r.cut("p01")
	r.allowStall("p01")
	r.kill("p01/site/2", lone, "p01/l02")
	r.boot(waiting)
	resolve(waiting, "has restarted", "Start "+waiting+" without waiting", "the others are in repair")
	r.awaitServing(waiting, "v1")
}

func TestControlRoomSaysOfAPartThatItsVersionIsWithdrawnAndALabelIsForAnotherLine(t *testing.T) {
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]}]\n"})
	r.trial("v2")
	r.promote("v2")
	r.awaitServing("*", "v2")
	room := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.reloadsUntil(room+"/trace?version=v2", "#parts", "/n1")
	id, other := b.texts("#parts tbody a")[0], "l01"
	if strings.Contains(b.texts("#parts tbody .name")[0], other) {
		other = "l02"
	}
	r.rollBack("v2")
	r.awaitServing("*", "v1")
	r.inPlant("p01", 0, "labels", r.file("labels.csv", "part,line,result\n"+id+","+other+",NOK\n"))
	b.reloadsUntil(room+"/part?id="+url.QueryEscape(id), "#labels", "no verdict on this line")
	b.sees("#verdicts", "passed by v2", "which was rolled back")
}

func TestControlRoomSaysThatAGalleryMayLackWhatTheOtherAgentHas(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	r.kill("p01/site")
	r.boot("p01/site/1")
	room := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	for _, path := range []string{"/references/l01", "/missed/v1"} {
		b.open(room + path)
		b.sees("#gallery", "has not copied the other's references")
	}
}

func TestControlRoomCarriesNoColumnOverToTheNextFile(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	overruled := r.file("overruled.csv", "part,line,result,inspector result\nB-1,l01,OK,NOK\n")
	b.open(room + "/labels")
	b.attach("#upload [type=file]", overruled)
	b.press("#upload button")
	b.sees("#refusal", "does not know the column", "inspector result")
	b.press("#upload summary")
	b.enter("#upload [name=result-column]", "result")
	b.attach("#upload [type=file]", r.file("plain.csv", "part,line,result\nA-1,l01,OK\n"))
	b.press("#upload button")
	b.sees("#sent", "plain.csv")

	b.attach("#upload [type=file]", overruled)
	b.press("#upload button")
	b.sees("#sent, #refusal", "overruled.csv")
	if b.count("#refusal") == 0 {
		t.Errorf("the camera's verdict became a label: %q", b.texts("#sent"))
	}
}

func TestControlRoomTakesNoFileForCorrectionsAfterGoingBack(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	room, _ := r.signInAs(b, "quentin", plan.PlantQuality)
	b.open(room + "/labels")
	b.attach("#upload [type=file]", r.file("audit.csv", "part,line,result\nA-1,l01,OK\n"))
	b.choose("#upload [name=kind]", "correction")
	b.press("#upload button")
	b.sees("#sent, #refusal")
	webEval[bool](b, "(setTimeout(() => history.back()), true)")
	b.sees("main:not(:has(#sent, #refusal)) #upload")
	b.attach("#upload [type=file]", r.file("next.csv", "part,line,result\nA-2,l01,OK\n"))
	b.press("#upload button")
	b.sees("#sent, #refusal")
	b.reloadsUntil(room+"/part?id=A-2", "#labels", "1 label")
	if shown := b.texts("#labels")[0]; strings.Contains(shown, "correction") {
		t.Errorf("the next file gave %s", shown)
	}
}
