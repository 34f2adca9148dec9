package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/oip"
)

func TestEachModelOfALineHasItsOwnLabelsReferencesAndWatch(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: noLabels, browser: true})
	must(t, r.cameras.stop())
	model := func(version plan.Version, recall float64) string {
		dir, sim := filepath.Join(t.TempDir(), "model"), goodModel
		sim.Recall, sim.FalseRejectRate = recall, 0
		must(t, runtime.WriteSim(dir, seeded(sim, version), smallModel))
		return dir
	}
	r.listNames(4, func(i int) string { return model(plan.Version(fmt.Sprint("first", i)), 1) }, "top", "bore")
	// Verdicts are counted below, so these stations must not ask the line mate of a node that is slow.
	top, bore := r.productWithin(patience, "top", []byte("G")), r.productWithin(patience, "bore", []byte("G"))
	top.firstVersion()
	bore.firstVersion()
	// Each part has a defect that only top can see.
	for _, id := range []string{"A", "B", "RED"} {
		_, err := top.Judge(t.Context(), id, oip.Bytes([]byte("D top of "+id)))
		must(t, err)
		_, err = bore.Judge(t.Context(), id, oip.Bytes([]byte("G bore of "+id)))
		must(t, err)
	}
	r.inPlant("p01", 0, "find", "RED").says("MODEL") // both agents then have every record

	r.inPlant("p01", 2, "labels", r.file("axles.csv", "part,line,model,result\nA,l01,Axle 300,NOK\n")).says("--model-column")
	ofBore := r.file("bore.csv", "part,line,bore result\nA,l01,OK\n")
	r.inPlant("p01", 2, "labels", ofBore).says("--result-model bore")
	r.inPlant("p01", 0, "labels", r.file("labels.csv", "part,line,model,result\nA,l01,Top,NOK\nA,l01,bore,OK\nB,l01,,NOK\n")).says("Labels saved: 3")
	r.inPlant("p01", 0, "labels", ofBore, "--result-column", "bore result", "--result-model", "bore") // a repeat
	history := decode[part.History](r.inPlant("p01", 0, "find", "A", "-o", "json"))
	if len(history.Verdicts) != 2 || history.Verdicts[0].Model == history.Verdicts[1].Model || len(history.Labels) != 2 || history.Labels[0].Model != "top" {
		t.Errorf("got %+v", history)
	}
	tuned := decode[part.Tuned](r.inPlant("p01", 0, "tune", "top-1", "--reject-above", "1.5", "-o", "json")).Lines[0]
	if tuned.Defective != (part.Rejects{Total: 1, Before: 1}) || tuned.Stopped != (part.Rejects{Total: 2, Before: 2}) {
		t.Errorf("got %+v", tuned)
	}
	r.awaitListed(1, "--model", "top")
	r.awaitListed(0, "--model", "bore")

	r.inPlant("p01", 0, "challenge", "l01", "--model", "Top", "--bad", "RED")
	r.inPlant("p01", 1, "challenge", "l01", "--model", "bore", "--bad", "RED")
	r.inPlant("p01", 0, "status").says("model bore: ")
	r.inPlant("p01", 0, "watch").says("p01/l01 top", "p01/l01 bore")

	masters := t.TempDir()
	for i := range 20 {
		must(t, os.WriteFile(filepath.Join(masters, fmt.Sprint("burr-", i)), fmt.Append(nil, "D burr ", i), 0o600))
	}
	r.references(2, "add", masters, "--defective").says("l01@bore")
	r.references(0, "add", masters, "--defective", "--model", "bore")
	r.run("model", "publish", model("bore-2", 0), "--version", "bore-2", "--model", "bore")
	defer bore.run()()
	r.change("rollout", "start", r.rolloutFile("bore-2", quickGate))
	r.awaitScoring("p01/l01", func(s api.Scoring) bool { return s.Model == "bore" && s.Outcome.Objects() })
	r.inPlant("p01", 0, "references", "missed", "bore-2").says("l01@bore", "burr-")
	tries := 0
	r.await(func() error {
		tries++
		_, err := bore.Judge(t.Context(), fmt.Sprint("C", tries), oip.Bytes([]byte("D bore")))
		if queue := r.inPlant("p01", 0, "queue", "--model", "Bore").stdout; err != nil || !strings.Contains(queue, ",l01,bore,") {
			return errors.Join(err, fmt.Errorf("the queue is %q", queue))
		}
		return nil
	})
	if version := bore.firstVersion(); version != "bore-1" {
		t.Errorf("%s serves", version)
	}

	b := newBrowser(t)
	room, _ := r.signInAs(b, "dana", plan.PlantQuality)
	b.open(room + "/watch")
	b.press("#watches a[href$='model=bore']")
	b.sees("#accept", "p01/l01 bore: alarm")
	b.open(room + "/references")
	b.press("#sets a[href$='top']")
	b.sees("#gallery", "1 reference")
	b.open(room + "/queue")
	b.sees("#model", "bore")
	labelled := b.texts("#part")[0]
	b.press("button[value=defective]")
	b.sees("#saved", "as defective")
	b.open(room + "/part?id=" + labelled)
	b.sees("#labels", "for bore")
}
