package runtime

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/modelstore"
)

// withVariants writes a model of the runtime "probe" with those variants, and files for a and b.
func withVariants(t *testing.T, variants string, more ...string) string {
	t.Helper()
	dir := folder(t, `{"runtime": "probe", "file": "common", "options": {"threads": 1}, "input": {"name": "x", "datatype": "UINT8", "shape": [4]},
		"output": {"name": "y", "reject_above": 0.5}, "variants": [`+variants+`]}`)
	for _, name := range append(more, "common", "variants/a/weights", "variants/b/weights", "variants/b/run/linux-amd64/kestrel-other") {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil || os.WriteFile(path, []byte(name), 0o644) != nil {
			t.Fatal("cannot write", path)
		}
	}
	return dir
}

const (
	variantA = `{"name": "a", "tags": {"hw": ["a", "x"]}, "file": "variants/a/weights"}`
	variantB = `{"name": "b", "file": "variants/b/weights", "runtime": "other", "runner": "variants/b/run", "options": {"device": "gpu"}}`
)

func TestPublishingChecksEachVariant(t *testing.T) {
	for variants, want := range map[string]string{
		variantA:                  "give 2 to 8 variants",
		variantB + "," + variantA: "has no tags",
		variantA + "," + variantA: "two variants have the name",
		variantA + `, {"name": "b", "tags": {"hw": ["x", "b"]}}`:                                                   "overlap",
		variantA + `, {"name": "b", "tags": {"hw": "a", "gpu": "big"}}`:                                            "no node would run",
		variantA + `, {"name": "c", "tags": {"hw": "c"}}, {"name": "b", "tags": {"hw": ["a", "c"], "gpu": "big"}}`: "no node would run",
		variantA + `, {"name": "b", "file": "gone"}`:                                                               `no file "gone" (in the variant "b")`,
		variantA + `, {"name": "b", "file": "variants/a/weights"}`:                                                 `only nodes of "a" get`,
		variantA + `, {"name": "c"}`:                                                                               `no variant is named "b"`,
		variantA + `, {"name": "b", "runner": "variants/b/run"}`:                                                   "neither linux-amd64/kestrel-probe",
		variantA + `, {"name": "b", "runner": "../run"}`:                                                           "within the model's",
		variantA + `, {"name": "b", "runtime": "sim"}`:                                                             "a variant's runtime",
		variantA + `, {"name": "b", "runtime": "onnx"}`:                                                            `in the variant "b"`,
		variantA + `, {"name": "b", "options": 3}`:                                                                 "must be an object",
		variantA + `, {"name": "b", "output": {}}`:                                                                 "output",
		variantA + `, {"name": "../b"}`:                                                                            "../b",
		variantA + `, 7`:                                                                                           "model.json",
	} {
		if err := Check(withVariants(t, variants)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", variants, err, want)
		}
	}
	wantError(t, Check(withVariants(t, variantA+","+variantB, modelstore.ChosenFile)), "a node's copy")
	if err := Check(withVariants(t, `{"name": "big", "tags": {"hw": "a", "gpu": "big"}},`+variantA+","+variantB)); err != nil {
		t.Errorf("a special case before its general one: %v", err)
	}
}

func TestAVariantsCopyHasOnlyItsFilesAndRunsAsThatVariant(t *testing.T) {
	store, err := modelstore.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	whole, err := modelstore.Scan(withVariants(t, variantA+","+variantB))
	if err != nil {
		t.Fatal(err)
	}
	needs, err := Needs(whole)
	if _, stored := store.Receive(t.Context(), whole.Open()); err != nil || stored != nil {
		t.Fatal(err, stored)
	}
	for i, want := range []struct{ kind, options, folder string }{{"probe", `{"threads": 1}`, "a"}, {"other/bundled", `{"device": "gpu"}`, "b"}} {
		v := needs.Variants[i]
		derived, err := store.DeriveVariant(t.Context(), whole.Model.Digest, v.Name)
		if err != nil || derived != v.Model || v.Bundled.Exists() != (v.Runner == "") {
			t.Fatalf("HQ derives %+v for %+v: %v", derived, v, err)
		}
		dir := store.Dir(derived.Digest)
		s, err := readToRun(dir)
		if child, _ := s.(*childSpec); err != nil || string(child.kind()) != want.kind || string(child.options) != want.options {
			t.Errorf("%s runs as %+v: %v", v.Name, child, err)
		}
		if has, _ := filepath.Glob(filepath.Join(dir, "variants/*/weights")); !slices.Equal(has, []string{filepath.Join(dir, "variants", want.folder, "weights")}) {
			t.Errorf("%s has %v", v.Name, has)
		}
	}
	_, err = Load(t.Context(), whole.Dir(), node)
	wantError(t, err, "has variants")
}

func TestATuningKeepsTheVariantsAndANewRunnerIsNoTuning(t *testing.T) {
	dir := withVariants(t, variantA+","+variantB)
	base := func() string {
		t.Helper()
		files, err := modelstore.Scan(dir)
		if err != nil {
			t.Fatal(err)
		}
		needs, err := Needs(files)
		if err != nil || len(needs.Variants) != 2 || !needs.Variants[1].Bundled.Exists() {
			t.Fatalf("%+v, %v", needs, err)
		}
		return needs.Tuning.Base.String()
	}
	before := base()
	text, _ := os.ReadFile(filepath.Join(dir, SpecFile))
	tuned, err := Tune(text, nil, "reject_above", 0.4)
	if err != nil || os.WriteFile(filepath.Join(dir, SpecFile), tuned, 0o644) != nil || base() != before {
		t.Errorf("a new threshold is no tuning: %v", err)
	}
	if os.WriteFile(filepath.Join(dir, "variants/b/run/linux-amd64/library"), []byte("new"), 0o644) != nil || base() == before {
		t.Error("a new runner is a tuning")
	}
}
