package runtime

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/examples/onnx/graph"
	"kestrel/internal/modelstore"
)

// contents returns every file under dir by its path.
func contents(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(filepath.Join(dir, path))
		files[path] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// age makes the files under dir so old that Gather does not wait for them.
func age(t *testing.T, dir string) {
	t.Helper()
	for name := range contents(t, dir) {
		if err := os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFileStandsForItsModelAndNothingElse(t *testing.T) {
	sim, nested := t.TempDir(), folder(t, strings.Replace(onnxSpec, graph.File, "./export/"+graph.File, 1))
	export := filepath.Join(nested, "export")
	err := errors.Join(WriteSim(sim, DefaultSim(), 10), os.CopyFS(export, os.DirFS(onnxFolder(t, onnxSpec))), os.Remove(filepath.Join(export, SpecFile)))
	if err != nil {
		t.Fatal(err)
	}
	for dir, names := range map[string][]string{
		onnxFolder(t, onnxSpec):         {SpecFile, graph.File, graph.DataFile},
		nested:                          {SpecFile},
		sim:                             {SpecFile, simWeights},
		folder(t, `{"runtime": "sim"}`): {SpecFile},
	} {
		want, stranger := contents(t, dir), filepath.Join(dir, "parts.csv")
		if err := os.WriteFile(stranger, []byte("A-1041"), 0o600); err != nil {
			t.Fatal(err)
		}
		wantError(t, Check(stranger), "is not a file of the model that")
		age(t, dir)
		t.Chdir(dir)
		for _, name := range append(names, filepath.Join(dir, SpecFile)) {
			g, err := Gather(t.Context(), name)
			if err != nil {
				t.Fatal(err)
			}
			gathered := g.copied
			if got := contents(t, gathered); !maps.Equal(got, want) {
				t.Errorf("%s brings %q, want %q", name, got, want)
			}
			g.Discard()
			if _, err := os.Stat(gathered); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("the copy is left behind: %v", err)
			}
		}
		g, err := Gather(t.Context(), dir)
		if err != nil {
			t.Fatal(err)
		}
		g.Discard()
		asWritten := g.Upload
		if len(g.Earlier) > 0 {
			asWritten = g.Earlier[len(g.Earlier)-1]
		}
		if whole, err := modelstore.Scan(dir); err != nil || whole.Model != asWritten.Model || len(contents(t, dir)) != len(want)+1 {
			t.Errorf("the folder is not taken whole and left alone: %v", err)
		}
	}
}

func TestWeightsWithoutModelJSONAreRefused(t *testing.T) {
	dir := onnxFolder(t, onnxSpec)
	if err := os.Remove(filepath.Join(dir, SpecFile)); err != nil {
		t.Fatal(err)
	}
	wantError(t, Check(dir), "has no model.json")
	wantError(t, Check(filepath.Join(dir, graph.DataFile)), "needs a model.json beside it")
	wantError(t, Check(filepath.Join(dir, graph.File)), `takes "image" as FP32 [any, 3, 8, 8], and gives "scores" as FP32 [any, 2]`)
	wantError(t, Check(os.DevNull), "neither a folder nor a plain file")
}
