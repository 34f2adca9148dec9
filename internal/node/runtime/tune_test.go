package runtime

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/modelstore"
)

func TestTuningChangesOnlyTheThresholdThatItNames(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "v2")
	if err := os.CopyFS(dir, os.DirFS("../../../examples/onnx/v2")); err != nil {
		t.Fatal(err)
	}
	read := func() (api.Tuning, string) {
		files, err := modelstore.Scan(dir)
		if err != nil {
			t.Fatal(err)
		}
		needs, needsErr := Needs(files)
		s, err := readSpec(filepath.Join(dir, SpecFile))
		if err := errors.Join(needsErr, err); err != nil {
			t.Fatal(err)
		}
		child := s.(*childSpec)
		return needs.Tuning, fmt.Sprint(child.output.thresholdsOn("p01/l01/n1", child.overrides), child.output.thresholdsOn("p01/l02/n1", child.overrides))
	}
	tune := func(scopes []fleet.Scope, field string, threshold float64) error {
		path := filepath.Join(dir, SpecFile)
		spec, readErr := os.ReadFile(path)
		spec, err := Tune(spec, scopes, field, threshold)
		if err := errors.Join(readErr, os.WriteFile(path, spec, 0o600)); err != nil {
			t.Fatal(err)
		}
		return err
	}
	before, _ := read()
	for _, step := range []struct {
		on        []fleet.Scope
		threshold float64
		want      string
	}{
		{nil, 0.6, "[0.6] [0.6] false false"},
		{[]fleet.Scope{"p01/l01"}, 0.45, "[0.45] [0.6] false true"},
		{nil, 0.7, "[0.45] [0.7] true false"},
		{[]fleet.Scope{"p01"}, 0.8, "[0.45] [0.8] true false"},
		{[]fleet.Scope{"p01/l02"}, 0.8, "[0.45] [0.8] true true"},
		{[]fleet.Scope{"p01/l02"}, 0.4, "[0.45] [0.4] true false"},
		{[]fleet.Scope{"p01/l01"}, 0.3, "[0.3] [0.4] false true"},
		{[]fleet.Scope{"p01"}, 0.2, "[0.3] [0.4] true true"},
	} {
		if err := tune(step.on, "reject_above", step.threshold); err != nil {
			t.Fatal(err)
		}
		after, thresholds := read()
		if got := fmt.Sprint(thresholds, " ", after.Skips(before, "p01/l01"), after.Skips(before, "p01/l02")); got != step.want {
			t.Errorf("%v on %v gives %s, want %s", step.threshold, step.on, got, step.want)
		}
		before = after
	}
	if err := tune(nil, "reject_below", 0.5); err == nil {
		t.Error("tuning has turned the model's verdicts round")
	}
}

func TestTuningAPlantOrLineErasesNoThresholdsByClass(t *testing.T) {
	const inPlant = `, "overrides": [{"scope": "p01", "reject_above": {"stain": "never"}}]`
	for _, c := range []struct {
		own, overrides string
		on             fleet.Scope
		want           error
	}{
		{`{"crack": 0.2, "stain": 0.8}`, "", "p01/l01", errByClass},
		{`{"crack": 0.2, "stain": 0.8}`, "", "p01", errByClass},
		{`0.5`, inPlant, "p01/l01", errByClass},
		{`0.5`, inPlant, "p02/l01", nil},
		{`{"crack": 0.2, "stain": "never"}`, "", "p01/l01", nil},
	} {
		s, err := specWith(`"reduce": "max", "classes": ["crack", "stain"], "reject_above": `+c.own, c.overrides)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Tune(s.(*childSpec).text, []fleet.Scope{c.on}, "reject_above", 0.7); !errors.Is(err, c.want) {
			t.Errorf("%s%s on %s: %v", c.own, c.overrides, c.on, err)
		}
	}
}
