package runtime

import (
	"io"
	"os"
	"path/filepath"
	goruntime "runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/examples/onnx/graph"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime/picture"
)

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func otherRunnersFolder(t *testing.T) string {
	dir := folder(t, strings.Replace(exampleSpec, `"onnx"`, `"torch"`, 1))
	write(t, filepath.Join(dir, "model.onnx"), "weights")
	return dir
}

func TestAModelThatIsStillBeingWrittenIsRefused(t *testing.T) {
	t.Parallel()
	// Each write closes its file again, and those in place leave its size alone.
	for name, change := range map[string]func(dir string, step int) error{
		"growing": func(dir string, step int) error {
			return os.WriteFile(filepath.Join(dir, "model.onnx"), make([]byte, 9+step), 0o600)
		},
		"in place": func(dir string, _ int) error {
			return os.WriteFile(filepath.Join(dir, "model.onnx"), []byte("WEIGHTS"), 0o600)
		},
		"more files": func(dir string, step int) error {
			return os.WriteFile(filepath.Join(dir, "shard-"+strings.Repeat("1", step%100)), []byte("more"), 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, done := otherRunnersFolder(t), make(chan error)
			go func() {
				_, err := Gather(t.Context(), dir)
				done <- err
			}()
			for step := 0; ; step++ {
				select {
				case err := <-done:
					wantError(t, err, "still being written")
					return
				case <-time.After(settleTime / 20):
					if err := change(dir, step); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
}

func TestACopyThatHasStalledIsRefused(t *testing.T) {
	if goruntime.GOOS != "linux" {
		t.Skip("only Linux says whether a file is open")
	}
	dir := otherRunnersFolder(t)
	weights, err := os.OpenFile(filepath.Join(dir, "model.onnx"), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	age(t, dir)
	for _, path := range []string{dir, weights.Name()} {
		_, err = Gather(t.Context(), path)
		wantError(t, err, "model.onnx is open for writing")
	}
	weights.Close()
	if _, err := Gather(t.Context(), dir); err != nil {
		t.Error(err)
	}
}

func TestPublishingTellsAStalledCopyFromZerosInAnotherRunnersFile(t *testing.T) {
	const size = 4 * unfilledTail
	dir := otherRunnersFolder(t)
	shard := filepath.Join(dir, "shard")
	write(t, shard, "weights")
	if err := os.Truncate(shard, size); err != nil {
		t.Fatal(err)
	}
	stalled := endsInHole(t, shard)
	age(t, dir)
	_, refusal := Gather(t.Context(), dir)
	write(t, shard, "weights"+string(make([]byte, size)))
	if !stalled || endsInHole(t, shard) {
		t.Skip("this file system does not tell a hole from zeros")
	}
	wantError(t, refusal, "shard ends in a MiB that was never written")
	age(t, dir)
	if _, err := Gather(t.Context(), dir); err != nil {
		t.Errorf("a file that was written to its end, with zeros: %v", err)
	}
}

func endsInHole(t *testing.T, path string) bool {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	hole, err := file.Seek(0, unix.SEEK_HOLE)
	return err == nil && hole <= unfilledTail
}

func TestNeedsListsTheDigestsThatEachReleaseGivesAFolder(t *testing.T) {
	for _, written := range []string{onnxSpec, "\ufeff" + onnxSpec, "\n " + onnxSpec} {
		dir := onnxFolder(t, written)
		age(t, dir)
		g, err := Gather(t.Context(), dir)
		if err != nil {
			t.Fatal(err)
		}
		for _, decoder := range []picture.Decoder{picture.Strict, picture.Turbo} {
			write(t, filepath.Join(dir, SpecFile), string(withDecoder([]byte(strings.TrimPrefix(written, "\ufeff")), decoder)))
			stored, err := modelstore.Scan(dir)
			if err != nil {
				t.Fatal(err)
			}
			needs, err := Needs(stored)
			for i, form := range append(g.Earlier, g.Upload) {
				if err != nil || !slices.Contains(needs.FolderDigests, form.Model.Digest) {
					t.Errorf("%.5q with %s lacks form %d: %v", written, decoder, i, err)
				}
			}
		}
	}
}

func TestAPointerInPlaceOfAnyFileIsRefused(t *testing.T) {
	const pointer = "version https://git-lfs.github.com/spec/v1\noid sha256:ab\nsize 400000000\n"
	for name, dir := range map[string]string{
		"model.onnx": otherRunnersFolder(t), "shards/2.safetensors": otherRunnersFolder(t), SpecFile: otherRunnersFolder(t),
		graph.DataFile: onnxFolder(t, onnxSpec), simWeights: folder(t, `{"runtime": "sim"}`),
	} {
		write(t, filepath.Join(dir, name), pointer)
		wantError(t, Check(dir), name+" is a Git LFS pointer")
	}
}

func TestPublishingRecordsTheDecoder(t *testing.T) {
	stated := strings.Replace(onnxSpec, `"file"`, `"decoder": "go", "file"`, 1)
	tensorsOnly := strings.Replace(onnxSpec, `,
  "image": {"layout": "NCHW", "colors": "RGB", "divide_by": 255, "std": [1, 1, 1]}`, "", 1)
	for written, want := range map[string]string{
		"\ufeff" + onnxSpec: `{"decoder": "strict", ` + onnxSpec[1:], stated: stated, tensorsOnly: tensorsOnly,
	} {
		dir := onnxFolder(t, written)
		age(t, dir)
		g, err := Gather(t.Context(), dir)
		if err != nil {
			t.Fatal(err)
		}
		uploaded, err := io.ReadAll(g.Upload.Open())
		if err != nil || int64(len(uploaded)) != g.Upload.Len() || !strings.Contains(string(uploaded), want) {
			t.Errorf("the upload of %s lacks %s: %v", written, want, err)
		}
		if contents(t, dir)[SpecFile] != written {
			t.Error("the user's file has changed")
		}
	}
}
