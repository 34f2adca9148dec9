package e2e

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/jpeg"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/examples/onnx/graph"
	"kestrel/examples/onnx/plate"
	"kestrel/internal/api"
	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/platform/wire"
	"kestrel/oip"
	"kestrel/runner"
	"kestrel/station"
)

const loneNodes = "plants:\n  - {id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]}\n"

// fromTheManual returns the model.json under a heading of docs/models.md.
func fromTheManual(t *testing.T, heading string) string {
	match := regexp.MustCompile("(?s)### " + heading + "\n\n```json\n(.*?)```").FindSubmatch(contentsOf(t, "../docs/models.md"))
	if match == nil {
		t.Fatalf("the manual has no model.json under %q", heading)
	}
	return string(match[1])
}

// cameraFrames returns 5-megapixel JPEGs of a gray part: clean, with a dark scratch, and with a bright pit.
var cameraFrames = sync.OnceValue(func() map[string]oip.Tensor {
	frames := map[string]oip.Tensor{}
	for name, mark := range map[string]struct {
		at    image.Rectangle
		level byte
	}{"": {}, "scratch": {image.Rect(800, 900, 1600, 1080), 20}, "pit": {image.Rect(1100, 900, 1300, 1100), 255}} {
		img := &image.Gray{Pix: bytes.Repeat([]byte{128}, 2448*2048), Stride: 2448, Rect: image.Rect(0, 0, 2448, 2048)}
		for y := mark.at.Min.Y; y < mark.at.Max.Y; y++ {
			copy(img.Pix[img.PixOffset(mark.at.Min.X, y):], bytes.Repeat([]byte{mark.level}, mark.at.Dx()))
		}
		var file bytes.Buffer
		_ = jpeg.Encode(&file, img, nil) // a buffer takes every write
		frames[name] = oip.Bytes(file.Bytes())
	}
	return frames
})

// yoloExport has the input and output of YOLOv8, with one box for each of 400 cells. A dark cell scores as a scratch, and
// a bright one as a pit.
func yoloExport(gain float32) *graph.Graph {
	g := &graph.Graph{}
	g.Input("images", "FP32", 1, 3, 640, 640)
	g.Op("cells", "AveragePool", []string{"images"}, graph.Ints("kernel_shape", 32, 32), graph.Ints("strides", 32, 32))
	g.Op("gray", "ReduceMean", []string{"cells"}, graph.Ints("axes", 1))
	g.Op("row", "Flatten", []string{"gray"})
	g.Weights("slopes", []float32{-gain, gain}, 1, 2, 1)
	g.Weights("biases", []float32{0.3 * gain, -0.7 * gain}, 1, 2, 1)
	g.Op("scaled", "Mul", []string{"row", "slopes"})
	g.Op("logits", "Add", []string{"scaled", "biases"})
	g.Op("scores", "Sigmoid", []string{"logits"})
	g.Weights("boxes", slices.Repeat([]float32{320}, 4*400), 1, 4, 400)
	g.Op("output0", "Concat", []string{"boxes", "scores"}, graph.Int("axis", 1))
	g.Output("output0", "FP32", 1, 6, 400)
	return g
}

// patchCoreExport scores each patch by its distance from the nearest in a memory bank, which has plain patches of about
// a good part's gray. Its score has no dimensions, and its bank is external data.
func patchCoreExport(gain float32) *graph.Graph {
	g := &graph.Graph{External: true}
	g.Input("input", "FP32", 1, 3, 224, 224)
	g.Op("patches", "AveragePool", []string{"input"}, graph.Ints("kernel_shape", 8, 8), graph.Ints("strides", 8, 8))
	g.Op("features", "ReduceMean", []string{"patches"}, graph.Ints("axes", 1))
	g.Weights("bank", []float32{0.2, 0.23, 0.26}, 1, 3, 1, 1)
	g.Weights("gain", []float32{gain}, 1)
	g.Op("differences", "Sub", []string{"features", "bank"})
	g.Op("distances", "Abs", []string{"differences"})
	g.Op("nearest", "ReduceMin", []string{"distances"}, graph.Ints("axes", 1))
	g.Op("anomaly_map", "Mul", []string{"nearest", "gain"})
	g.Op("pred_score", "ReduceMax", []string{"anomaly_map"}, graph.Int("keepdims", 0))
	g.Output("pred_score", "FP32")
	g.Output("anomaly_map", "FP32", 1, 1, 28, 28)
	return g
}

func saved(t *testing.T, g *graph.Graph, spec string) string {
	dir := t.TempDir()
	must(t, g.Save(dir, spec))
	return dir
}

// patientStation asks one node, and waits for it however loaded the machine is.
func (r *rig) patientStation(node string) *station.Line {
	line, err := station.New([]string{r.process(node).URL}, station.Options{Line: path.Dir(node), Deadline: patience, Timeout: patience, Dial: wire.Dial})
	must(r.t, err)
	r.t.Cleanup(line.Close)
	return line
}

// exportTrial has two versions of an export, and what both must make of cameraFrames.
type exportTrial struct {
	heading string
	v1, v2  *graph.Graph
	// want has each line's verdicts on the three frames, and output the returned tensor.
	want   map[string]string
	output string

	lines  map[string]*station.Line
	serial atomic.Int64
}

func (e *exportTrial) judge(ctx context.Context, line, frame string) (oip.Verdict, error) {
	return e.lines[line].Judge(ctx, fmt.Sprint("part-", e.serial.Add(1)), cameraFrames()[frame])
}

// check returns the version's score for the pit.
func (e *exportTrial) check(t *testing.T, version string) (score float32) {
	t.Helper()
	for line, want := range e.want {
		var got []string
		for _, frame := range []string{"", "scratch", "pit"} {
			v, err := e.judge(t.Context(), line, frame)
			must(t, err)
			verdict := "pass"
			if v.Reject {
				verdict = strings.TrimSpace("reject " + v.Class)
			}
			if out := v.Outputs(); v.Version != version || len(out) != 1 || fmt.Sprint(out[0].Name, " ", out[0].Datatype, " ", out[0].Shape) != e.output {
				t.Fatalf("%s gave %d outputs; want %s to give %s", v.Version, len(out), version, e.output)
			}
			got, score = append(got, verdict), v.Score
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("%s on %s: got %q, want %s", version, line, got, want)
		}
	}
	return score
}

func (e *exportTrial) passesGoodParts(ctx context.Context) error {
	for line := range e.lines {
		if v, err := e.judge(ctx, line, ""); ctx.Err() == nil && (err != nil || v.Reject) {
			return fmt.Errorf("a good part on %s: rejected %v, %w", line, v.Reject, err)
		}
	}
	return nil
}

func TestExportsFromTheManualGoThroughARolloutAndARollback(t *testing.T) {
	needsONNX(t)
	needsJPEG(t)
	t.Parallel()
	for _, e := range []*exportTrial{
		{
			heading: "A YOLO export", v1: yoloExport(20), v2: yoloExport(30), output: "output0 FP32 [1 6 400]",
			want: map[string]string{"l01": "pass, reject scratch, reject pit", "l02": "pass, reject scratch, reject pit"},
		},
		{
			heading: "A PatchCore export", v1: patchCoreExport(1), v2: patchCoreExport(1.05), output: "anomaly_map FP32 [1 1 28 28]",
			// The second line has a higher threshold of its own.
			want: map[string]string{"l01": "pass, reject, reject", "l02": "pass, pass, pass"},
		},
	} {
		t.Run(e.heading, func(t *testing.T) {
			spec := fromTheManual(t, e.heading)
			r := up(t, setup{fleet: loneNodes, model: saved(t, e.v1, spec)})
			e.lines = map[string]*station.Line{"l01": r.patientStation("p01/l01/n1"), "l02": r.patientStation("p01/l02/n1")}
			before := e.check(t, "v1")
			r.always(200*time.Millisecond, e.passesGoodParts)
			r.run("model", "publish", saved(t, e.v2, spec), "--version", "v2")
			r.start("v2", "waves: [{on: p01/l01, shadow: true}, {on: '*'}]\n"+neverPassingGate)
			r.advance("v2")
			r.awaitRollout("v2", api.Running, 2)
			r.promote("v2")
			if after := e.check(t, "v2"); after <= before {
				t.Errorf("v2 scores a pit at %v, and v1 at %v", after, before)
			}
			r.run("rollback", "v2", "--wait")
			if again := e.check(t, "v1"); again != before {
				t.Errorf("v1 scored a pit at %v, and now at %v", before, again)
			}
		})
	}
}

func TestADetectorWithTwoCamerasMayFindAnyNumberOfBoxes(t *testing.T) {
	needsONNX(t)
	g := &graph.Graph{}
	g.Input("top", "FP32", 1, 1, 1, 2)
	g.Input("side", "FP32", 1, 1, 1, 2)
	g.Weights("least", []float32{0.25}, 1)
	g.Op("both", "Concat", []string{"top", "side"}, graph.Int("axis", 3))
	g.Op("row", "ReduceMax", []string{"both"}, graph.Ints("axes", 0, 1, 2), graph.Int("keepdims", 0))
	g.Op("found", "Greater", []string{"row", "least"})
	g.Op("scores", "Compress", []string{"row", "found"})
	g.Weights("cameras", []float32{0, 0, 1, 1}, 4)
	g.Op("numbers", "Cast", []string{"cameras"}, graph.Int("to", int64(onnxfile.ElementType("INT64"))))
	g.Op("labels", "Compress", []string{"numbers", "found"})
	g.Output("scores", "FP32", onnxfile.Dynamic)
	g.Output("labels", "INT64", onnxfile.Dynamic)
	const camera = `"datatype": "FP32", "shape": [1, 1, 1, 2], "image": {"layout": "NCHW", "colors": "gray", "divide_by": 100}`
	r := up(t, setup{fleet: onnxOneNode, model: saved(t, g, `{"runtime": "onnx", "file": "model.onnx",
		"inputs": [{"name": "side", `+camera+`}, {"name": "top", `+camera+`}], "return": ["labels"],
		"output": {"name": "scores", "reduce": "max", "class_output": "labels", "classes": ["dent", "burr"], "reject_above": {"dent": 0.9, "burr": 0.5}}}`)})
	line := r.patientStation(onnxNode)
	for levels, want := range map[[4]byte]string{{0, 0, 0, 0}: "false 0  [0]", {80, 30, 0, 0}: "false 0.8 dent [2]", {80, 30, 0, 60}: "true 0.6 burr [3]"} {
		raw := func(name string, data []byte) oip.Tensor {
			return oip.Tensor{Name: name, Datatype: "UINT8", Shape: []int64{1, 2}, Data: data}
		}
		v, err := line.JudgeImages(t.Context(), fmt.Sprint(levels), raw("top", levels[:2]), raw("side", levels[2:]))
		must(t, err)
		if got := fmt.Sprint(v.Reject, " ", v.Score, " ", v.Class, " ", v.Outputs()[0].Shape); got != want {
			t.Errorf("%v: got %q, want %q", levels, got, want)
		}
	}
}

func TestARolloutIsToldOfAMissingJPEGHelper(t *testing.T) {
	needsONNX(t)
	needsJPEG(t)
	if helperIsOnTheSystem() {
		t.Skip("this machine has kestrel-jpeg installed, so no node can lack it")
	}
	bin := t.TempDir()
	install := func(program string) {
		must(t, os.Symlink(filepath.Join(filepath.Dir(binary), program), filepath.Join(bin, program)))
	}
	must(t, os.WriteFile(filepath.Join(bin, "kestrel"), contentsOf(t, binary), 0o755))
	install("kestrel-onnx")
	r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1", binary: filepath.Join(bin, "kestrel")})
	line := r.patientStation(onnxNode)
	_, err := line.Judge(t.Context(), "A", oip.Bytes(plate.PNG(false)))
	must(t, err)
	r.onnxPublish("v2")
	file := r.rolloutFile("v2", atOnce+neverPassingGate)
	awaitPlan := func(want string, refused bool) {
		t.Helper()
		r.await(func() error {
			out, err := r.Command(t.Context(), "rollout", "plan", file).CombinedOutput()
			if (err != nil) != refused || !strings.Contains(string(out), want) || want == "" && strings.Contains(string(out), "jpeg") {
				return fmt.Errorf("want %q, and a refusal %v, in:\n%s", want, refused, out)
			}
			return nil
		})
	}
	awaitPlan("kestrel-jpeg is missing on "+onnxNode, false)

	var frame bytes.Buffer
	must(t, jpeg.Encode(&frame, image.NewGray(image.Rect(0, 0, 48, 48)), nil))
	request, err := oip.NewRequest("B", oip.Bytes(frame.Bytes()))
	must(t, err)
	if _, err := request.Send(t.Context(), http.DefaultTransport, r.process(onnxNode).URL); err == nil || !strings.Contains(err.Error(), "kestrel-jpeg") {
		t.Errorf("a JPEG got %v", err)
	}
	awaitPlan("install it there", true)
	if out := r.exits(1, "rollout", "start", file); !strings.Contains(out.stderr, onnxNode) {
		t.Errorf("start said %s", out.stderr)
	}

	install("kestrel-jpeg")
	awaitPlan("", false)
	_, err = line.Judge(t.Context(), "C", oip.Bytes(frame.Bytes()))
	must(t, err)
	r.run("rollout", "start", file)
}

func helperIsOnTheSystem() bool {
	_, onPath := exec.LookPath("kestrel-jpeg")
	_, atHome := os.Stat(filepath.Join(runner.Home, "kestrel-jpeg"))
	return onPath == nil || atHome == nil
}
