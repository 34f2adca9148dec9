package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	goruntime "runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"kestrel/examples/onnx/graph"
	"kestrel/internal/node/runtime"
	"kestrel/oip"
	"kestrel/runner"
)

// debianPython sees Debian's Python packages, which one earlier on PATH may not.
const debianPython = "/usr/bin/python3"

var picturesSeed = flag.Uint64("pictures-seed", 0, "the seed of the pictures that are compared with Pillow's and OpenCV's; new ones by default")

var jpegHelper = sync.OnceValue(func() error {
	_, err := onnxBuild("kestrel/cmd/kestrel-jpeg")
	return err
})

func needsJPEG(t testing.TB) {
	t.Helper()
	needs(t, "a C compiler and libjpeg-turbo", jpegHelper(), "apt-get install libjpeg-dev")
}

func needsPillowAndOpenCV(t testing.TB) {
	t.Helper()
	err := onnxExplain(exec.Command(debianPython, "-c", "import PIL, cv2").CombinedOutput())
	needs(t, "Pillow and OpenCV", err, "apt-get install python3-pil python3-opencv")
}

// mirror loads a model that returns its input. fields go at the start of its model.json.
func mirror(t *testing.T, fields, input string) runtime.Model {
	t.Helper()
	var in runner.Input
	must(t, json.Unmarshal([]byte(input), &in))
	g, dir := graph.Graph{}, t.TempDir()
	g.Input("x", in.Datatype, in.Shape...)
	g.Op("y", "Identity", []string{"x"})
	g.Output("y", in.Datatype, in.Shape...)
	must(t, g.Save(dir, fmt.Sprintf(`{%s "runtime": "onnx", "file": "model.onnx", "options": {"threads": 1}, "input": %s,
		"output": {"name": "y", "reduce": "max", "reject_above": 0.5}, "return": ["y"]}`, fields, input)))
	return onnxLoad(t, dir)
}

// seenBy returns the input that a mirror gets for a frame.
func seenBy(t *testing.T, mirror runtime.Model, sent oip.Tensor) (oip.Tensor, error) {
	frame := runtime.NewFrame(sent)
	defer frame.Close()
	result, err := mirror.Judge(t.Context(), "A", frame)
	if err != nil {
		return oip.Tensor{}, err
	}
	return result.Outputs[0], nil
}

func contentsOf(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

// photographs returns the test pictures of Go's image packages, in every subsampling and compression that they cover.
func photographs(t *testing.T) (paths []string) {
	out, err := exec.Command("go", "list", "-f", "{{.Dir}}", "image", "golang.org/x/image/tiff").Output()
	must(t, err)
	dirs := strings.Split(strings.TrimSpace(string(out)), "\n")
	for _, pattern := range []string{
		dirs[0] + "/testdata/*.jpeg", dirs[1] + "/../testdata/*280x360.jpeg", dirs[1] + "/../testdata/video-001.[bt]*",
		dirs[1] + "/../testdata/video-001-[ptu]*.tiff", dirs[1] + "/../testdata/blue-purple-pink-large.png",
	} {
		found, _ := filepath.Glob(pattern)
		for _, path := range found {
			if !strings.Contains(path, "cmyk") && !strings.Contains(path, "truncated") {
				paths = append(paths, path)
			}
		}
	}
	if len(paths) == 0 {
		t.Fatalf("found no pictures in %q", dirs)
	}
	return paths
}

func TestModelsSeeThePixelsOfPillowAndOpenCV(t *testing.T) {
	needsONNX(t)
	needsJPEG(t)
	needsPillowAndOpenCV(t)
	t.Parallel()
	seed := *picturesSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Logf("-pictures-seed %d", seed)
	reference := exec.CommandContext(t.Context(), debianPython, append([]string{"pictures_reference.py", t.TempDir(), fmt.Sprint(seed)}, photographs(t)...)...)
	reference.Stderr = t.Output()
	listed, err := reference.Output()
	must(t, err)
	var models []struct {
		Input json.RawMessage
		Cases []struct {
			oip.Tensor
			Frame, Want string
			Allowed     float64
		}
	}
	must(t, json.Unmarshal(listed, &models))
	compared := 0
	for _, m := range models {
		model, strict := mirror(t, "", string(m.Input)), mirror(t, `"decoder": "strict",`, string(m.Input))
		for _, c := range m.Cases {
			c.Data = contentsOf(t, c.Frame)
			for decoder, model := range map[string]runtime.Model{"libjpeg-turbo": model, "strict": strict} {
				got, err := seenBy(t, model, c.Tensor)
				if err != nil {
					t.Errorf("%s: %s as %s: %v", decoder, filepath.Base(c.Frame), m.Input, err)
				} else if gap := largestGap(t, got, contentsOf(t, c.Want)); !(gap <= c.Allowed) {
					t.Errorf("%s: %s as %s is off by %g, and may be by %g", decoder, filepath.Base(c.Frame), m.Input, gap, c.Allowed)
				}
			}
			compared++
		}
		must(t, errors.Join(model.Close(), strict.Close()))
	}
	if t.Logf("compared %d tensors", compared); compared < 200 {
		t.Error("the reference made too few cases")
	}
}

func largestGap(t *testing.T, got oip.Tensor, want []byte) (gap float64) {
	ours, err := runner.Values(got)
	must(t, err)
	theirs, err := runner.Values(oip.Tensor{Datatype: got.Datatype, Data: want})
	must(t, err)
	if len(ours) != len(theirs) {
		return math.Inf(1)
	}
	for i := range ours {
		gap = max(gap, math.Abs(float64(ours[i]-theirs[i])))
	}
	return gap
}

func TestDamagedJPEGsAreRefusedAndADeadHelperIsReplaced(t *testing.T) {
	needsONNX(t)
	needsJPEG(t)
	model := mirror(t, "", `{"name": "x", "datatype": "UINT8", "shape": [1, 8, 8, 3], "image": {"layout": "NHWC", "colors": "RGB", "resize": "bilinear"}}`)
	good := contentsOf(t, "testdata/pictures/color.jpg")
	want, err := seenBy(t, model, oip.Bytes(good))
	must(t, err)
	size := bytes.Index(good, []byte{0xff, 0xc0}) + 5
	for name, c := range map[string]struct {
		file  []byte
		cause string
	}{
		"cut short":      {good[:len(good)*3/4], "Premature end"},
		"a lost packet":  {slices.Concat(good[:len(good)*3/4], []byte{0xff, 0xd9}), "premature end of data"},
		"only its start": {good[:2], "damaged"},
		"vast":           {slices.Concat(good[:size], []byte{0xf0, 0, 0xf0, 0}, good[size+4:]), "61440x61440 pixels; the limit"},
	} {
		if _, err := seenBy(t, model, oip.Bytes(c.file)); !errors.Is(err, runtime.ErrBadInput) || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s: %v", name, err)
		}
	}
	helpers := childrenNamed(os.Getpid(), "kestrel-jpeg", ".")
	if len(helpers) == 0 {
		t.Fatal("no helper runs")
	}
	for _, pid := range helpers {
		must(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	if got, err := seenBy(t, model, oip.Bytes(good)); err != nil || !bytes.Equal(got.Data, want.Data) {
		t.Errorf("after the helper was killed: %v", err)
	}
}

// A station sends its driver's whole buffer, also when the transfer into it has broken off.
func TestAJPEGThatBreaksOffInItsBufferIsRefused(t *testing.T) {
	needsONNX(t)
	needsJPEG(t)
	needsPillowAndOpenCV(t)
	// The plate before was noisier, so its file is longer. OpenCV can write restart markers.
	const write = `import cv2, numpy, sys
for name, noise, every in ("plate", 40, 0), ("before", 250, 0), ("restarts", 40, 2):
    levels = numpy.random.RandomState(1).randint(0, noise, (96, 128), "uint8")
    cv2.imwrite(f"{sys.argv[1]}/{name}.jpg", levels, [cv2.IMWRITE_JPEG_QUALITY, 50, cv2.IMWRITE_JPEG_RST_INTERVAL, every])`
	dir := t.TempDir()
	must(t, onnxExplain(exec.Command(debianPython, "-c", write, dir).CombinedOutput()))
	plate, before, restarts := contentsOf(t, dir+"/plate.jpg"), contentsOf(t, dir+"/before.jpg"), contentsOf(t, dir+"/restarts.jpg")
	for marker := byte(0xd0); marker < 0xd8; marker++ {
		restarts = bytes.ReplaceAll(restarts, []byte{0xff, marker}, append(make([]byte, marker%4), 0xff, marker))
	}
	zeros, end := make([]byte, 128*96), len(plate)-2
	for decoder, padded := range map[string][][]byte{"libjpeg-turbo": {restarts}, "go": nil} {
		model := mirror(t, `"decoder": "`+decoder+`",`, `{"name": "x", "datatype": "UINT8", "shape": [1, 8, 8, 1], "image": {"layout": "NHWC", "colors": "gray", "resize": true}}`)
		for i, whole := range append(padded, plate, slices.Concat(plate, zeros), slices.Concat(plate, before), slices.Concat(plate[:end], zeros[:50], plate[end:])) {
			if _, err := seenBy(t, model, oip.Bytes(whole)); err != nil {
				t.Errorf("%s: whole frame %d: %v", decoder, i, err)
			}
		}
		for cut := len(plate) / 2; cut < len(plate)*3/4; cut += 17 {
			if _, err := seenBy(t, model, oip.Bytes(slices.Concat(plate[:cut], zeros))); !errors.Is(err, runtime.ErrBadInput) {
				t.Errorf("%s: %d bytes and then zeros: %v", decoder, cut, err)
			}
		}
	}
}

// The sums for a file without a decoder come from the first release's code. If a new Go, golang.org/x/image or
// libjpeg-turbo changes a sum, keep the old code for its decoder, and give the new one another name.
func TestPublishedVersionsKeepTheirPixels(t *testing.T) {
	needsONNX(t)
	needsJPEG(t)
	if goruntime.GOARCH != "amd64" {
		t.Skip("other processors round the floats of the decoder go differently")
	}
	t.Parallel()
	for fields, want := range map[string]string{
		``:                            "27bf2fac7d746bc05be462bfadfd15c7ccf8476f9e0577782af4ed126e08c483",
		`"decoder": "go",`:            "27bf2fac7d746bc05be462bfadfd15c7ccf8476f9e0577782af4ed126e08c483",
		`"decoder": "libjpeg-turbo",`: "86086311855d603b3122f741eb82484fe9319654501b6814e5fe1a44b57b29e3",
		`"decoder": "strict",`:        "86086311855d603b3122f741eb82484fe9319654501b6814e5fe1a44b57b29e3",
	} {
		sum := sha256.New()
		for _, input := range []string{
			`"datatype": "FP32", "shape": [1, 3, 40, 56], "image": {"layout": "NCHW", "colors": "RGB", "divide_by": 255, "mean": [0.4, 0.5, 0.6], "std": [0.2, 0.3, 0.4]}`,
			`"datatype": "FP32", "shape": [1, 1, 17, 23], "image": {"layout": "NCHW", "colors": "gray", "divide_by": 255, "resize": true}`,
			`"datatype": "UINT8", "shape": [1, 64, 64, 3], "image": {"layout": "NHWC", "colors": "BGR", "resize": true}`,
		} {
			model := mirror(t, fields, `{"name": "x", `+input+`}`)
			for _, name := range []string{"color.jpg", "gray.jpg", "color.png", "deep.png"} {
				got, err := seenBy(t, model, oip.Bytes(contentsOf(t, "testdata/pictures/"+name)))
				must(t, err)
				sum.Write(got.Data)
			}
			must(t, model.Close())
		}
		if got := fmt.Sprintf("%x", sum.Sum(nil)); got != want {
			t.Errorf("with {%s} the tensors have the sum %s, want %s", fields, got, want)
		}
	}
}
