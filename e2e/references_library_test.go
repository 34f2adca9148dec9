package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/wire"
	"kestrel/internal/rpc"
	"kestrel/oip"
	"kestrel/station"
)

// references runs a command of 'plant references' for the line p01/l01.
func (r *rig) references(want int, args ...string) output {
	r.t.Helper()
	return r.inPlant("p01", want, slices.Concat([]string{"references"}, args, []string{"--line", "l01"})...)
}

func (r *rig) listed(flags ...string) []reference.Listed {
	r.t.Helper()
	return decode[reference.Listing](r.references(0, append([]string{"list", "-o", "json"}, flags...)...)).References
}

// awaitListed waits until the line has so many references, and the agent that answers has all their images.
func (r *rig) awaitListed(want int, flags ...string) (found []reference.Listed) {
	r.t.Helper()
	r.await(func() error {
		found = r.listed(flags...)
		return checkListed(found, want)
	})
	return found
}

// awaitListedAlone is awaitListed for a plant with one agent down, whose list must say that there may be more.
func (r *rig) awaitListedAlone(want int) []reference.Listed {
	r.t.Helper()
	var listing reference.Listing
	r.await(func() error { // a new agent gives no list until its last image is synced
		out, _ := r.Run(r.t.Context(), "plant", "references", "list", "-o", "json", "--line", "l01", "--config", r.PlantConfig("p01"))
		listing = reference.Listing{}
		if err := json.Unmarshal(out, &listing); err != nil {
			return err
		}
		return checkListed(listing.References, want)
	})
	r.references(3, "list").says("there may be more")
	return listing.References
}

func checkListed(found []reference.Listed, want int) error {
	if len(found) != want || slices.ContainsFunc(found, func(l reference.Listed) bool { return l.Lacking }) {
		return fmt.Errorf("want %d whole references, got %d: %.500v", want, len(found), fmt.Sprint(found))
	}
	return nil
}

// awaitFiles waits until a folder in the data folders of the machines has so many files, all told.
func (r *rig) awaitFiles(folder string, enough func(n int) bool, machines ...string) {
	r.t.Helper()
	var patterns []string
	for _, name := range machines {
		patterns = append(patterns, filepath.Join(r.process(name).Data, folder, "*"))
	}
	r.await(func() error {
		n, drafts := 0, 0
		for _, pattern := range patterns {
			files, _ := filepath.Glob(pattern)
			unfinished, _ := filepath.Glob(filepath.Join(filepath.Dir(pattern), ".*"))
			n, drafts = n+len(files), drafts+len(unfinished)
		}
		if !enough(n) || !enough(n-drafts) {
			return fmt.Errorf("%v have %d files in %s", machines, n, folder)
		}
		return nil
	})
}

func exactly(want int) func(int) bool { return func(n int) bool { return n == want } }

func (r *rig) pretendRoom(bytes int64, machines ...string) {
	r.t.Helper()
	r.step("the disks of %v have %d bytes free", machines, bytes)
	for _, name := range machines {
		must(r.t, os.WriteFile(filepath.Join(r.process(name).Data, roomFile), []byte(strconv.FormatInt(bytes, 10)), 0o644))
	}
}

// folderOf writes files into a new folder.
func folderOf(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for name, content := range files {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	return dir
}

// shade returns a small PNG, which differs for each n.
func shade(n uint8) string {
	picture := image.NewGray(image.Rect(0, 0, 48, 32))
	for i := range picture.Pix {
		picture.SetGray(i%48, i/48, color.Gray{Y: n + uint8(i%48*3)})
	}
	var file strings.Builder
	_ = png.Encode(&file, picture)
	return file.String()
}

func TestQualityEngineerImportsAFolderAsItIs(t *testing.T) {
	if inVirtualTime(t, TestQualityEngineerImportsAFolderAsItIs) {
		return
	}
	r := up(t, setup{fleet: "classes: [crack, pore]\n" + onePlant, traffic: noLabels})
	const oddName = `Schicht 2/Riß "groß"; 100%.PNG`
	cracks := folderOf(t, map[string]string{
		"a.png": shade(1), "a - Copy.png": shade(1), oddName: shade(2), "monday/a.png": shade(3),
		"Thumbs.db": "x", ".DS_Store": "x", "__MACOSX/._a.png": "x", "notes.txt": "from the audit",
	})
	r.references(0, "add", cracks, "--defective", "--class", "Crack", "--subfolder", "monday", "--subfolder", "Schicht 2").says("Added 3 references", "had 1 already", "notes.txt")
	r.references(0, "add", cracks, "--subfolder", "*", "--defective").says("Added 0 references", "had 4 already")
	r.references(0, "list").says(oddName, "monday/a.png", "crack", "imported")

	r.references(2, "add", cracks).says("--defective|--good")
	r.references(2, "add", cracks, "--subfolder", "*", "--defective", "--class", "dent").says("crack, pore")
	r.references(2, "add", cracks, "--subfolder", "*", "--good", "--class", "crack").says("a good part cannot")
	r.inPlant("p01", 2, "references", "add", cracks, "--subfolder", "*", "--good", "--line", "l09").says("no line", "l01")
	r.references(2, "add", filepath.Join(cracks, "nowhere"), "--good").says("nowhere")

	good := folderOf(t, map[string]string{"a.png": shade(4), "b.png": shade(2), "half.png": shade(5)[:60], "empty.png": "", "huge.png": shade(6)})
	must(t, os.Truncate(filepath.Join(good, "huge.png"), 5<<30))
	r.references(2, "add", good, "--good").says("Added 1 reference.", `"b.png": the line has the same image as defective`, "cut short", "empty.png", "64 MiB")

	saved := t.TempDir()
	r.references(0, "list", "--good", "--save", saved)
	if file, err := os.ReadFile(filepath.Join(saved, "l01", "good", "a.png")); string(file) != shade(4) {
		t.Errorf("the saved image differs: %v", err)
	}
	r.references(2, "remove", "a.png", "nothing.png").says("nothing.png", "nothing was removed")
	r.references(0, "remove", "a.png", "--good").says("Removed 1 reference")
	r.references(0, "remove", "--all").says("Removed 3 references")
	r.awaitFiles("references/images", exactly(0), "p01/site/1", "p01/site/2")

	pairs := folderOf(t, map[string]string{"A1_top.png": shade(1), "A1_depth.raw": "123456", "A2_top.png": shade(2)})
	r.references(2, "add", pairs, "--defective", "--inputs", "top,depth", "--shape", "2x3").says("Added 1 reference.", `"A2": it has no file for the input depth`)
	r.references(0, "list", "--save", saved)
	r.references(0, "add", filepath.Join(saved, "l01", "defective"), "--defective", "--inputs", "top,depth", "--shape", "2x3").says("had 1 already")
}

func TestImportedReferencesSurviveALostDiskAndRemovalsStay(t *testing.T) {
	const one, two = "p01/site/1", "p01/site/2"
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	masters := t.TempDir()
	must(t, traffic.WriteReferences(masters, "m", 1500, true))
	r.references(0, "add", masters, "--defective").says("Added 1500 references")

	// The command has returned, so the second disk must have them already.
	r.kill(one, two)
	r.wipe(one)
	r.boot(one, two)
	r.awaitFiles("references/images", exactly(1500), one)
	r.kill(two)
	r.awaitListedAlone(1500)

	r.references(3, "remove", "m-D00001.img").says("Removed 1 reference", "only one site agent")
	r.references(3, "add", folderOf(t, map[string]string{"late.img": "D late"}), "--defective").says("Added 1 reference", "only one site agent")
	r.kill(one)
	r.boot(two, one)
	r.await(func() error {
		_, err := os.Stat(filepath.Join(r.process(two).Data, "references", "images", reference.DigestOf(reference.Frame{oip.Bytes([]byte("D late"))}.Encode()).String()))
		return err
	})
	r.kill(one)
	if found := r.awaitListedAlone(1500); found[0].ID != "late.img" || found[1].ID != "m-D00002.img" {
		t.Errorf("the second agent begins with %s and %s", found[0].ID, found[1].ID)
	}

	r.boot(one)
	r.freeze(one)
	r.references(3, "remove", "late.img").says("Removed 1 reference")
	r.thaw(one)
	r.awaitListed(1499)
}

// rejectedPart sends defective parts until one is rejected, and returns its id and image.
func (r *rig) rejectedPart(line *station.Line, prefix string) (id string, sent []byte) {
	r.t.Helper()
	for i := 0; ; i++ {
		id, sent = fmt.Sprintf("%s-%d", prefix, i), fmt.Appendf(nil, "D image of %s-%d", prefix, i)
		verdict, err := line.Judge(r.t.Context(), id, oip.Bytes(sent))
		must(r.t, err)
		if verdict.Reject {
			return id, sent
		}
	}
}

func (r *rig) stationAt(nodes ...string) *station.Line {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, r.process(node).URL)
	}
	line, err := station.New(urls, station.Options{Line: path.Dir(nodes[0]), Timeout: patience, Dial: wire.Dial})
	must(r.t, err)
	r.t.Cleanup(line.Close)
	return line
}

func TestLabelsMakeChangeAndWithdrawReferences(t *testing.T) {
	if inVirtualTime(t, TestLabelsMakeChangeAndWithdrawReferences) {
		return
	}
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: "classes: [crack]\n" + onePlant, traffic: noLabels})
	must(t, r.cameras.stop())
	line := r.stationAt(node)
	defect, sent := r.rejectedPart(line, "a")
	falseReject, _ := r.rejectedPart(line, "b")
	label := func(rows string, flags ...string) {
		t.Helper()
		r.inPlant("p01", 0, append([]string{"labels", r.file("labels.csv", "part,result,class\n"+rows), "--line", "l01"}, flags...)...)
	}

	// The images outlast a restart of the node, and are collected even though their labels came while it was away.
	r.inPlant("p01", 0, "trace", "v1")
	r.await(func() error { return r.keepsImage(node, "image of "+falseReject) })
	r.kill(node)
	label(defect + ",NOK,crack\n" + falseReject + ",OK,\n")
	r.boot(node)
	found := r.awaitListed(2)
	if got := found[0]; got.ID != defect || !got.Defective || got.Class != "crack" || got.Origin != reference.Collected || got.CaughtBy != "v1" || found[1].Defective {
		t.Errorf("got %+v", found)
	}
	saved := t.TempDir()
	r.references(0, "list", "--save", saved)
	if file, err := os.ReadFile(filepath.Join(saved, "l01", "defective", "crack", defect+found[0].NameTag()+".bin")); !bytes.Equal(file, sent) {
		t.Errorf("the reference is %q, not what the station sent: %v", file, err)
	}
	r.await(func() error {
		if r.keepsImage(node, "image of "+defect) == nil {
			return fmt.Errorf("%s still holds the image", node)
		}
		return nil
	})

	label(falseReject+",NOK,\n", "--correction")
	r.awaitListed(2, "--defective")
	label(defect+",OK,\n"+falseReject+",NOK,\n", "--second-look")
	r.await(func() error {
		if left := r.listed(); len(left) != 2 || !left[0].Disputed || left[1].ID != falseReject || left[1].Disputed || !left[1].Confirmed {
			return fmt.Errorf("after the second looks there are %+v", left)
		}
		return nil
	})
	r.references(0, "remove", falseReject)
	label(falseReject+",OK,\n"+defect+",OK,\n", "--correction")
	r.await(func() error {
		if left := r.listed(); len(left) != 1 || left[0].ID != defect || left[0].Defective || left[0].Disputed {
			return fmt.Errorf("after a removal and corrections there are %+v", left)
		}
		return nil
	})
	r.inPlant("p01", 0, "status").says("removed references from line p01/l01: 1 image")
}

// keepsImage fails unless one of the node's held images has the text.
func (r *rig) keepsImage(node, text string) error {
	files, _ := filepath.Glob(filepath.Join(r.process(node).Data, "held", "*"))
	for _, file := range files {
		if content, _ := os.ReadFile(file); bytes.Contains(content, []byte(text)) {
			return nil
		}
	}
	return fmt.Errorf("%s holds no %q", node, text)
}

func TestReferencesGiveWayOnAFullDiskAndObeyTheFleetFile(t *testing.T) {
	if inVirtualTime(t, TestReferencesGiveWayOnAFullDiskAndObeyTheFleetFile) {
		return
	}
	const agent = "p01/site/1"
	nodes := []string{"p01/l01/n1", "p01/l01/n2"}
	some := func(n int) bool { return n > 0 }
	r := up(t, setup{fleet: onePlant})
	r.references(0, "add", folderOf(t, map[string]string{"a.img": "D a"}), "--defective")
	r.awaitFiles("references/images", func(n int) bool { return n > 1 }, agent)

	r.pretendRoom(4<<30, agent)
	r.awaitFiles("references/images", exactly(1), agent)
	r.pretendRoom(2<<30, agent, "p01/site/2")
	r.references(1, "add", folderOf(t, map[string]string{"b.img": "D b"}), "--defective").says("under 4 GiB free")
	r.awaitFiles("references/images", exactly(2), agent, "p01/site/2")
	r.references(0, "list").says("nearly full", "lacks the images")
	r.awaitFiles("held", some, nodes...)
	r.pretendRoom(1<<30, nodes...)
	r.awaitFiles("held", exactly(0), nodes...)
	r.awaitParts("*", 20)

	r.pretendRoom(1<<40, append(nodes, agent, "p01/site/2")...)
	off := strings.Replace(onePlant, "id: p01,", "id: p01, references: {collect: false},", 1)
	r.run("fleet", "apply", r.file("off.yaml", r.fleetText(off))).says("imported only")
	r.awaitListed(1)
	r.awaitFiles("held", exactly(0), nodes...)
	r.awaitFiles("references/images", exactly(1), agent)
}

func TestAFullSetRotatesAlikeAtBothAgents(t *testing.T) {
	if inVirtualTime(t, TestAFullSetRotatesAlikeAtBothAgents) {
		return
	}
	// A node needs room for the rejects of several seconds, or only chance leaves any for the agents' next round.
	const imageSize, space, nodeSpace = 50_000, 1_000_000, 3_000_000
	machines := []string{"p01/site/1", "p01/site/2", "p01/l01/n1", "p01/l01/n2"}
	small := strings.Replace(onePlant, "id: p01,", "id: p01, references: {agent_space: 1MB, node_space: 3MB},", 1)
	r := up(t, setup{fleet: small, traffic: func(o *traffic.Options) {
		o.Rejects.Share = 0.5 // the others fill the nodes
		o.Image = func(defective bool) oip.Tensor {
			data := make([]byte, imageSize)
			_, _ = rand.Read(data)
			data[0] = map[bool]byte{true: 'D', false: 'G'}[defective]
			return oip.Bytes(data)
		}
	}})
	// The set must rotate while the nodes are full: their unlabelled rejects are then about one and a half times their space.
	r.awaitParts("*", 1000)
	var early []reference.Listed
	r.await(func() error {
		now := r.listed()
		if len(early) == 0 {
			early = now
		}
		if len(early) == 0 || slices.ContainsFunc(now, func(l reference.Listed) bool { return l.Key == early[0].Key }) {
			return fmt.Errorf("none of %d references has been replaced", len(now))
		}
		return nil
	})
	must(t, r.cameras.stop())

	for _, name := range machines {
		r.awaitFiles("held", func(n int) bool { return n*imageSize <= nodeSpace }, name)
	}
	r.await(func() error {
		var kept [2][]string
		for i := range kept {
			kept[i], _ = fs.Glob(os.DirFS(r.process(machines[i]).Data), "references/images/*")
		}
		if n := len(kept[0]); n*imageSize < space/2 || n*imageSize > space || !slices.Equal(kept[0], kept[1]) {
			return fmt.Errorf("the agents have %d and %d images, or not the same", n, len(kept[1]))
		}
		return nil
	})
}

func TestNoReferenceLeavesThePlantAndItSeesWhatAVersionMisses(t *testing.T) {
	if inVirtualTime(t, TestNoReferenceLeavesThePlantAndItSeesWhatAVersionMisses) {
		return
	}
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	r.tapped("p01")
	masters := t.TempDir()
	must(t, traffic.WriteReferences(masters, traffic.ReferencePrefix, 600, true))
	r.references(0, "add", masters, "--defective", "--class", "secret-class")
	r.publish("v2", badModel)
	r.start("v2", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	r.awaitProvenOnImages("v2")

	saved := t.TempDir()
	missed := decode[reference.Listing](r.references(0, "missed", "v2", "--save", saved, "-o", "json")).References
	files, _ := filepath.Glob(filepath.Join(saved, "l01", "defective", "*", "*"))
	if len(missed) == 0 || len(files) != len(missed) {
		t.Fatalf("%d references are missed, and %d saved", len(missed), len(files))
	}
	for _, m := range missed {
		if before, after := seeded(firstModel, "v1").Rejects("p01/l01/n1", m.ID, true), seeded(badModel, "v2").Rejects("p01/l01/n1", m.ID, true); !before || after {
			t.Errorf("%s is listed, but v1 rejects it: %t, and v2: %t", m.ID, before, after)
		}
	}

	secrets := []string{traffic.ReferencePrefix, traffic.ImageMark, "secret-class"}
	for _, l := range r.listed() {
		secrets = append(secrets, string(l.Key), l.Image.String())
	}
	var outside []byte
	for _, m := range r.tapped("p01") {
		if m.ToHQ {
			outside = append(append(outside, m.Head...), m.Body...)
		}
	}
	if !bytes.Contains(outside, []byte(`"imported"`)) {
		t.Fatalf("the tap has not seen the counts of references:\n%.2000s", outside)
	}
	r.kill("hq")
	must(t, filepath.WalkDir(r.process("hq/1").Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		outside = append(outside, content...)
		return err
	}))
	for _, secret := range secrets {
		if bytes.Contains(outside, []byte(secret)) {
			t.Fatalf("%q has left the plant", secret)
		}
	}
}

func TestAgentDescribesItsAPI(t *testing.T) {
	if inVirtualTime(t, TestAgentDescribesItsAPI) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	trust, err := pki.OperatorTLS(r.CA(), pki.Site)
	must(t, err)
	get := func(path string) (int, []byte) {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, r.process("p01/site/1").URL+path, nil)
		must(t, err)
		resp, err := rpc.NewClient(trust, nil).Do(req)
		must(t, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		must(t, err)
		return resp.StatusCode, body
	}
	var doc struct {
		Paths map[string]map[string]any
	}
	_, body := get("/v1/openapi.json")
	must(t, json.Unmarshal(body, &doc))
	hasFields(t, doc.Paths[reference.PathReferences], "get", "post")
	for _, path := range []string{"/v1/trace", "/v1/orders", "/v1/release", "/v1/replacements"} {
		hasFields(t, doc.Paths[path], "post")
	}
	for path, methods := range doc.Paths {
		if status, _ := get(path); methods["get"] != nil && status != http.StatusUnauthorized {
			t.Errorf("GET %s without a token gives %d", path, status)
		}
	}
}
