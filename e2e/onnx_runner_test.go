package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"kestrel/examples/onnx/graph"
	"kestrel/examples/onnx/plate"
	"kestrel/internal/lab"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/oip"
)

func onnxLoad(t testing.TB, dir string) runtime.Model {
	t.Helper()
	if err := runtime.Check(dir); err != nil {
		t.Fatal(err)
	}
	model, err := runtime.Load(t.Context(), dir, "p01/l01/n1")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { model.Close() })
	return model
}

func onnxSave(t testing.TB, g *graph.Graph, datatype, shape string) string {
	t.Helper()
	dir := t.TempDir()
	if err := g.Save(dir, fmt.Sprintf(`{"runtime": "onnx", "file": "model.onnx", "options": {"threads": 4.0},
		"input": {"name": "x", "datatype": %q, "shape": %s}, "output": {"name": "y", "index": 0, "reject_above": 0.5}}`, datatype, shape)); err != nil {
		t.Fatal(err)
	}
	return dir
}

// onnxDense writes a model of fully connected layers, each of 4 MiB.
func onnxDense(t testing.TB, layers int) string {
	const width = 1024
	g, weights, from := &graph.Graph{External: true}, make([]float32, width*width), "x"
	g.Input("x", "FP32", 1, width)
	for i := range layers {
		for j := range weights {
			weights[j] = (rand.Float32() - 0.5) / 9
		}
		name := strconv.Itoa(i)
		g.Weights("w"+name, weights, width, width)
		g.Op(name, "MatMul", []string{from, "w" + name})
		from = name
	}
	g.Op("y", "Sigmoid", []string{from})
	g.Output("y", "FP32", 1, width)
	return onnxSave(t, g, "FP32", "[1, 1024]")
}

func TestONNXModelDoesNotChangeWithItsDisk(t *testing.T) {
	needsONNX(t)
	const size = 1 << 18
	// ONNX Runtime packs the weights of a matrix product into memory of its own, but leaves these in their file.
	g := graph.Graph{External: true}
	g.Input("x", "FP32", 1)
	g.Weights("w", slices.Repeat([]float32{1}, size), size)
	g.Op("product", "Mul", []string{"x", "w"})
	g.Op("y", "ReduceMin", []string{"product"})
	g.Output("y", "FP32", 1)
	dir := filepath.Join(t.TempDir(), "two  spaces")
	must(t, os.Rename(onnxSave(t, &g, "FP32", "[1]"), dir))
	model, weights := onnxLoad(t, dir), filepath.Join(dir, graph.DataFile)
	file, err := os.OpenFile(weights, os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	for _, damage := range []func() error{
		func() error { _, err := file.WriteAt(make([]byte, 4096), size); return err },
		func() error { return file.Truncate(0) },
	} {
		must(t, damage())
		one := oip.Tensor{Datatype: "FP32", Shape: []int64{1}, Data: []byte{0, 0, 0x80, 0x3f}}
		if got, err := model.Judge(t.Context(), "A", runtime.NewFrame(one)); err != nil || got.Score != 1 {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
}

// The messages are those of a node of release 3, which may still be running when this runner is installed.
func TestONNXRunnerAnswersANodeThatOffersNoNumbers(t *testing.T) {
	needsONNX(t)
	g := graph.Graph{}
	g.Input("x", "UINT8", 2)
	g.Op("y", "Identity", []string{"x"})
	g.Output("y", "UINT8", 2)
	order := json.RawMessage(`{"protocol":1,"file":"model.onnx","input":{"name":"x","datatype":"UINT8","shape":[2]},"output":"y","options":{}}`)
	command := supervisor.Command{Program: filepath.Join(filepath.Dir(binary), "kestrel-onnx"), Dir: onnxSave(t, &g, "UINT8", "[2]")}
	process, err := supervisor.Start(t.Context(), command, order)
	must(t, err)
	defer process.Close()
	if reply, err := process.WarmUp(t.Context(), []byte{1, 2}); err != nil || string(reply) != "\x00\x00\x80\x3f\x00\x00\x00\x40" {
		t.Errorf("got %x, %v; want the floats 1 and 2", reply, err)
	}
}

func TestONNXOutputsOfEveryKind(t *testing.T) {
	needsONNX(t)
	for _, datatype := range []string{"FP32", "FP64", "INT32", "INT64", "UINT8", "BOOL"} {
		// A score that is reduced from a map of anomalies has no dimension at all.
		for op, shape := range map[string][]int64{"Identity": {1}, "Squeeze": {}} {
			var g graph.Graph
			g.Input("x", "UINT8", 1)
			g.Op("cast", "Cast", []string{"x"}, graph.Int("to", int64(onnxfile.ElementType(datatype))))
			g.Op("y", op, []string{"cast"})
			g.Output("y", datatype, shape...)
			model := onnxLoad(t, onnxSave(t, &g, "UINT8", "[1]"))
			for level := range byte(2) {
				if got, err := model.Judge(t.Context(), "A", runtime.NewFrame(oip.Tensor{Datatype: "UINT8", Shape: []int64{1}, Data: []byte{level}})); err != nil || got.Reject != (level == 1) {
					t.Errorf("%s %v of %d: %v, %v", datatype, shape, level, got, err)
				}
			}
		}
	}
}

// An export that ends in a squeeze gives a list of scores, but a lone one with no dimension.
func TestONNXOutputsMayLoseTheirDimensionForOnePart(t *testing.T) {
	needsONNX(t)
	if wrong := squeezedDetections(t); len(wrong) > 0 {
		t.Error(wrong)
	}
}

func TestONNXOutputsMayLoseADimensionThatTheirFileStates(t *testing.T) {
	needsONNX(t)
	if wrong := squeezedDetections(t, onnxfile.Dynamic); len(wrong) > 0 {
		t.Error(wrong)
	}
}

func TestONNXRunnerKeepsNoOutputsOfPartsWithOneDetection(t *testing.T) {
	needsONNX(t)
	const mapMiB, parts = 4, 200
	g, dir := graph.Graph{External: true}, t.TempDir()
	g.Input("x", "FP32", 2, 1)
	g.Op("row", "Squeeze", []string{"x"})
	g.Op("keep", "Cast", []string{"row"}, graph.Int("to", int64(onnxfile.ElementType("BOOL"))))
	g.Op("kept", "Compress", []string{"row", "keep"}, graph.Int("axis", 0))
	g.Op("y", "Squeeze", []string{"kept"})
	g.Output("y", "FP32")
	g.Weights("w", slices.Repeat([]float32{1}, mapMiB<<17), mapMiB<<17)
	g.Op("map", "Mul", []string{"x", "w"})
	g.Output("map", "FP32")
	must(t, g.Save(dir, `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "x", "datatype": "FP32", "shape": [2, 1]},
			"output": {"name": "y", "reduce": "max", "reject_above": 0.5}, "return": ["map"]}`))
	model := onnxLoad(t, dir)
	for i := range parts {
		// The first float is 0 and 2 in turn.
		data := []byte{0, 0, 0, byte(i % 2 * 0x40), 0, 0, 0, 0}
		if got, err := model.Judge(t.Context(), "A", runtime.NewFrame(oip.Tensor{Datatype: "FP32", Shape: []int64{2, 1}, Data: data})); err != nil || got.Reject != (i%2 == 1) {
			t.Fatalf("part %d: %v, %v", i, got.Score, err)
		}
	}
	pids := childrenNamed(os.Getpid(), "kestrel-onnx", graph.DataFile)
	if len(pids) != 1 {
		t.Fatalf("found the runners %v", pids)
	}
	process, err := procfs.NewProc(pids[0])
	must(t, err)
	stat, err := process.Stat()
	must(t, err)
	if got := stat.ResidentMemory() >> 20; got > parts/4*mapMiB {
		t.Errorf("the runner has %d MiB after %d parts with a map of %d MiB", got, parts, mapMiB)
	}
}

// squeezedDetections returns what goes wrong with such a model, whose file gives its scores the stated shape.
func squeezedDetections(t *testing.T, stated ...int64) (wrong []string) {
	g, dir := graph.Graph{}, t.TempDir()
	g.Input("x", "UINT8", 3)
	g.Op("keep", "Cast", []string{"x"}, graph.Int("to", int64(onnxfile.ElementType("BOOL"))))
	g.Op("kept", "Compress", []string{"x", "keep"}, graph.Int("axis", 0))
	g.Op("y", "Squeeze", []string{"kept"})
	g.Output("y", "UINT8", stated...)
	g.Op("all", "Identity", []string{"x"})
	g.Output("all", "UINT8")
	must(t, g.Save(dir, `{"runtime": "onnx", "file": "model.onnx", "input": {"name": "x", "datatype": "UINT8", "shape": [3]},
			"output": {"name": "y", "reduce": "max", "reject_above": 0.5}, "return": ["all"]}`))
	model := onnxLoad(t, dir)
	for _, found := range [][]byte{{0, 0, 0}, {0, 7, 0}, {0, 0, 0}, {4, 0, 0}, {0, 0, 5}, {1, 2, 0}, {0, 3, 0}} {
		got, err := model.Judge(t.Context(), "A", runtime.NewFrame(oip.Tensor{Datatype: "UINT8", Shape: []int64{3}, Data: found}))
		if err != nil || got.Score != float32(slices.Max(found)) {
			wrong = append(wrong, fmt.Sprintf("with %v: %+v, %v", found, got, err))
		}
	}
	return wrong
}

func TestONNXNaNGivesNoVerdict(t *testing.T) {
	needsONNX(t)
	var g graph.Graph
	g.Input("x", "FP32", 1)
	g.Op("y", "Div", []string{"x", "x"})
	g.Output("y", "FP32", 1)
	_, err := onnxLoad(t, onnxSave(t, &g, "FP32", "[1]")).Judge(t.Context(), "A", runtime.NewFrame(oip.Tensor{Datatype: "FP32", Shape: []int64{1}, Data: make([]byte, 4)}))
	if err == nil || !strings.Contains(err.Error(), "NaN") || errors.Is(err, runtime.ErrCrashed) {
		t.Errorf("0/0: %v", err)
	}
}

func TestONNXLoadErrorsReachTheNode(t *testing.T) {
	needsONNX(t)
	var g graph.Graph
	g.Input("x", "FP32", 1)
	g.Op("y", "Conjure", []string{"x"})
	g.Output("y", "FP32", 1)
	if _, err := runtime.Load(t.Context(), onnxSave(t, &g, "FP32", "[1]"), "p01/l01/n1"); err == nil || !strings.Contains(err.Error(), "Conjure") {
		t.Errorf("an unknown operator: %v", err)
	}
}

// onnxThreads returns the niceness of each thread of this process's runners that loads or infers.
func onnxThreads() (niceness []int) {
	for _, pid := range childrenNamed(os.Getpid(), "kestrel-onnx", graph.DataFile) {
		stats, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
		for _, path := range stats {
			stat, _ := os.ReadFile(path)
			if f := strings.Fields(string(stat)); len(f) > 18 && (f[1] == "(onnx-worker)" || f[0] == strconv.Itoa(pid)) {
				nice, _ := strconv.Atoi(f[18])
				niceness = append(niceness, nice)
			}
		}
	}
	return niceness
}

func TestONNXLoadsAtLowPriorityAndInfersAtNormal(t *testing.T) {
	needsONNX(t)
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	must(t, err)
	own, dir := 20-priority, onnxDense(t, 25)
	lowered := min(19, own+10)
	// On a loaded machine a whole load can pass between two looks.
	must(t, lab.Await(t.Context(), patience, func(ctx context.Context) error {
		seen, loaded := false, make(chan runtime.Model, 1)
		go func() {
			model, err := runtime.Load(ctx, dir, "p01/l01/n1")
			if loaded <- model; err != nil {
				t.Error(err)
			}
		}()
		for len(loaded) == 0 {
			seen = seen || slices.Contains(onnxThreads(), lowered)
		}
		model := <-loaded
		if model == nil {
			return nil
		}
		defer model.Close()
		// The loading thread may still be on its way out.
		if got := slices.Sorted(slices.Values(onnxThreads())); len(got) < 4 || got[3] != own {
			t.Fatalf("the four inference threads have the niceness %v, want %d", got, own)
		}
		if !seen {
			return errors.New("the load kept its normal priority")
		}
		return nil
	}))
	if left := childrenNamed(os.Getpid(), "kestrel-onnx", graph.DataFile); len(left) > 0 {
		t.Errorf("the runners %v still hold their memory", left)
	}
}

// onnxReport reports percentiles of the times in microseconds.
func onnxReport(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	for name, share := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "max-µs": 1} {
		b.ReportMetric(float64(times[int(share*float64(len(times)-1))].Microseconds()), name)
	}
}

// BenchmarkONNXVerdict times verdicts whose models do next to nothing, which leaves what kestrel adds.
func BenchmarkONNXVerdict(b *testing.B) {
	needsONNX(b)
	var g graph.Graph
	g.Input("x", "FP32", 1, 3, 224, 224)
	g.Op("y", "Shape", []string{"x"})
	g.Output("y", "INT64", 4)
	for _, c := range []struct {
		name, dir string
		image     oip.Tensor
	}{
		{"example", onnxExample + "v2", oip.Bytes(plate.PNG(true))},
		{"tensor", onnxSave(b, &g, "FP32", "[1, 3, 224, 224]"), oip.Tensor{Datatype: "FP32", Shape: []int64{1, 3, 224, 224}, Data: make([]byte, 3*224*224*4)}},
	} {
		model := onnxLoad(b, c.dir)
		b.Run(c.name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				times = append(times, onnxTime(b, model, c.image))
			}
			onnxReport(b, times)
		})
	}
}

func onnxTime(b *testing.B, model runtime.Model, image oip.Tensor) time.Duration {
	began := time.Now()
	if _, err := model.Judge(b.Context(), "A", runtime.NewFrame(image)); err != nil {
		b.Fatal(err)
	}
	return time.Since(began)
}

// BenchmarkONNXBesideALoad times a 100 MB model's verdicts, 25 ms apart, while an 800 MB one is loaded and unloaded.
func BenchmarkONNXBesideALoad(b *testing.B) {
	needsONNX(b)
	serving, large := onnxLoad(b, onnxDense(b, 24)), onnxDense(b, 191)
	image := oip.Tensor{Datatype: "FP32", Shape: []int64{1024}, Data: make([]byte, 4096)}
	beside := func(name string, work func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				done := make(chan bool, 1)
				go func() {
					work(b)
					done <- true
				}()
				for ; len(done) == 0; time.Sleep(25 * time.Millisecond) {
					times = append(times, onnxTime(b, serving, image))
				}
			}
			onnxReport(b, times)
		})
	}
	beside("rest", func(*testing.B) { time.Sleep(time.Second) })
	beside("load", func(b *testing.B) {
		model, err := runtime.Load(b.Context(), large, "p01/l01/n1")
		if err != nil || model.Close() != nil {
			b.Error("the large model failed:", err)
		}
	})
}
