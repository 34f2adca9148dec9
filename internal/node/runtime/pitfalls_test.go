package runtime

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/examples/onnx/graph"
	"kestrel/internal/node/runtime/onnxfile"
)

func TestPublishingRefusesThresholdsThatWouldPassDefects(t *testing.T) {
	const classes = `"reduce": "max", "classes": ["scratch", "pit"], `
	for _, c := range []struct{ output, plant, line, want string }{
		{classes + `"reject_below": 0.5`, "", "", "reject_below reads only the highest score"},
		{`"reduce": "max", "classes": ["bolt"], "reject_below": 0.5`, "", "", ""},
		{classes + `"reject_above": {"scratch": 0.6, "pit": "never"}`, `{"pit": 0.8}`, `0.3`, `p01 turns the class "pit" on`},
		{classes + `"reject_above": {"scratch": 0.6, "pit": "never"}`, `{"pit": 0.8}`, `{"*": 0.3}`, `p01 turns the class "pit" on`},
		{classes + `"reject_above": {"scratch": 0.6, "pit": "never"}`, `{"pit": 0.8}`, `{"pit": 0.3, "*": 0.3}`, ""},
		{classes + `"reject_above": {"scratch": 0.6, "pit": "never"}`, `{"pit": 0.8}`, `{"scratch": 0.3}`, ""},
		{classes + `"reject_above": 0.6`, `{"scratch": "never"}`, `{"pit": "never"}`, "no class could ever reject a part on p01/l01"},
	} {
		overrides := ""
		if c.plant != "" {
			overrides = fmt.Sprintf(`{"scope": "p01/l01", "reject_above": %s}, {"scope": "p01", "reject_above": %s}`, c.line, c.plant)
		}
		dir := folder(t, fmt.Sprintf(`{"runtime": "fake", "file": "model.json", "input": {"name": "x", %s},
			"output": {"name": "y", %s}, "overrides": [%s]}`, oneNumber, c.output, overrides))
		if err := Check(dir); c.want != "" {
			wantError(t, err, c.want)
		} else if err != nil {
			t.Errorf("%+v: %v", c, err)
		}
		if _, err := readSpec(filepath.Join(dir, SpecFile)); err != nil {
			t.Errorf("%+v would no longer load where it is published: %v", c, err)
		}
	}
}

func TestPublishingRefusesAPlaneForEachClass(t *testing.T) {
	const open = onnxfile.Dynamic
	for shape, refused := range map[*[]int64]bool{
		{open, 2, open, open}: true, {1, 2, open}: true, {open, open, 2}: false, {open, open}: false, {1, open, open, 2}: false,
	} {
		g, dir := graph.Graph{}, t.TempDir()
		g.Input("x", "FP32", 1)
		g.Output("y", "FP32", *shape...)
		if err := g.Save(dir, `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", `+twoClasses+`}}`); err != nil {
			t.Fatal(err)
		}
		if err := Check(dir); refused != (err != nil) {
			t.Errorf("%v: %v", *shape, err)
		}
	}
}

func TestPublishingRefusesWeightsThatACopyHasYetToFill(t *testing.T) {
	const count = 1 << 20
	g, dir := graph.Graph{External: true}, t.TempDir()
	g.Input("x", "FP32", 1)
	g.Weights("w", slices.Repeat([]float32{1}, count), count)
	g.Output("y", "FP32", 1)
	if err := g.Save(dir, `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "x", `+oneNumber+`}, "output": {"name": "y", "reject_above": 0.5}}`); err != nil {
		t.Fatal(err)
	}
	if err := Check(dir); err != nil {
		t.Fatal(err)
	}
	for _, size := range []int64{count, 4 * count} {
		if err := os.Truncate(filepath.Join(dir, graph.DataFile), size); err != nil {
			t.Fatal(err)
		}
	}
	wantError(t, Check(dir), "ends in a MiB of zeros")
}

func TestALinesOneThresholdIsNotPublishedOverAClassThatItsPlantTurnedOff(t *testing.T) {
	check := func(overrides string) error {
		return Check(folder(t, fmt.Sprintf(`{"runtime": "fake", "file": "model.json", "input": {"name": "x", %s},
			"output": {"name": "y", "reduce": "max", "classes": ["scratch", "pit"], "reject_above": 0.6},
			"overrides": [{"scope": "p01", "reject_above": {"pit": "never"}}%s]}`, oneNumber, overrides)))
	}
	if err := check(""); err != nil {
		t.Fatal(err)
	}
	wantError(t, check(`, {"scope": "p01/l01", "reject_above": 0.3}`), `p01 turns the class "pit" off`)
	wantError(t, check(`, {"scope": "p01/l01", "reject_above": {"*": 0.3}}`), `p01 turns the class "pit" off`)
	for _, clear := range []string{`{"*": 0.3, "pit": "never"}`, `{"*": 0.3, "pit": 0.3}`, `{"scratch": 0.3}`} {
		if err := check(`, {"scope": "p01/l01", "reject_above": ` + clear + `}, {"scope": "p02/l01", "reject_above": 0.3}`); err != nil {
			t.Errorf("with %s: %v", clear, err)
		}
	}
}
