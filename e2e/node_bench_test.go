package e2e

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/image/bmp"
	"golang.org/x/image/tiff"

	"kestrel/examples/onnx/graph"
	"kestrel/internal/lab"
	"kestrel/internal/node/runtime"
	"kestrel/oip"
	"kestrel/station"
)

var timedKestrel = flag.String("kestrel", "", "the path of another build for the node's benchmarks, with its helpers beside it")

// benchLine is a lab of one line whose first model is v1, during a rollout of v2.
type benchLine struct {
	*lab.Lab
	nodes []lab.Process
}

func newBenchLine(b *testing.B, line, v1, v2, rollout string) *benchLine {
	dir := b.TempDir()
	options := lab.Options{Binary: cmp.Or(*timedKestrel, binary), Dir: dir, Fleet: filepath.Join(dir, "fleet.yaml"), Model: v1}
	must(b, os.WriteFile(options.Fleet, []byte("plants: [{id: p01, lines: [{id: l01, "+line+"}]}]\nlab: {link: {rate: 20Gbps, rtt: 1ms}}\n"), 0o644))
	running, err := lab.Up(b.Context(), options)
	must(b, err)
	b.Cleanup(func() { must(b, running.Down()) })
	l := &benchLine{Lab: running}
	status, err := l.Status(b.Context())
	must(b, err)
	l.nodes = slices.DeleteFunc(status.Processes, func(p lab.Process) bool { return p.Role != "node" })
	path, err := l.WriteRollout("v2", rollout)
	must(b, err)
	l.run(b, "model", "publish", v2, "--version", "v2")
	l.run(b, "rollout", "start", path)
	l.awaitLoad(b, "v2", 1)
	return l
}

func (l *benchLine) run(b *testing.B, args ...string) {
	_, err := l.Run(b.Context(), args...)
	must(b, err)
}

// awaitLoad waits until a node has loaded the version so often, and returns how long the last load took.
func (l *benchLine) awaitLoad(b *testing.B, version string, count int) (took time.Duration) {
	loaded := regexp.MustCompile(`msg=loaded version=` + version + ` took=(\S+)`)
	must(b, lab.Await(b.Context(), time.Minute, func(context.Context) (err error) {
		for _, node := range l.nodes {
			log, _ := os.ReadFile(node.Log)
			if loads := loaded.FindAllSubmatch(log, -1); len(loads) >= count {
				took, err = time.ParseDuration(string(loads[count-1][1]))
				return err
			}
		}
		return errors.New("no node has loaded " + version)
	}))
	return took
}

// timeVerdicts sends a part at each tick, whether or not the last has its verdict. One that gets none counts as a second.
func (l *benchLine) timeVerdicts(b *testing.B, every time.Duration, frame oip.Tensor) {
	client, err := station.New([]string{l.nodes[0].URL}, station.Options{Line: "p01/l01"})
	must(b, err)
	defer client.Close()
	var mu sync.Mutex
	var times []time.Duration
	var parts sync.WaitGroup
	late, scores := 0, map[float32]bool{}
	for tick := time.Tick(every); b.Loop(); <-tick {
		parts.Go(func() {
			began := time.Now()
			verdict, err := client.Judge(b.Context(), fmt.Sprint(began.UnixNano()), frame)
			took := time.Since(began)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				scores[verdict.Score] = true
			} else {
				took = time.Second
			}
			times = append(times, took)
			if took > 80*time.Millisecond {
				late++
			}
		})
	}
	parts.Wait()
	if len(scores) != 1 {
		b.Errorf("one frame got the scores %v", scores)
	}
	onnxReport(b, times)
	b.ReportMetric(100*float64(late)/float64(len(times)), "%late")
}

const inShadow = "waves: [{on: [p01], shadow: true}, {on: [p01]}]\n" + neverPassingGate

// modelThatTakes writes a model of pictures that needs about so long on this machine.
func modelThatTakes(b *testing.B, takes time.Duration, threads int, filter string) string {
	const layers = 20
	model, fastest := onnxLoad(b, convolutions(b, layers, threads, filter)), time.Hour
	for range 20 {
		fastest = min(fastest, onnxTime(b, model, oip.Tensor{Datatype: "FP32", Shape: []int64{3, 224, 224}, Data: make([]byte, 3*224*224*4)}))
	}
	// The first layer has few channels, and takes next to no time.
	return convolutions(b, 1+max(1, int(math.Round((layers-1)*float64(takes)/float64(fastest)))), threads, filter)
}

func convolutions(b *testing.B, layers, threads int, filter string) string {
	const width = 64
	var g graph.Graph
	g.Input("0", "FP32", 1, 3, 224, 224)
	channels, stride := int64(3), int64(5)
	for i := range layers {
		weights := make([]float32, width*channels*9)
		for j := range weights {
			weights[j] = (rand.Float32() - 0.5) / 7
		}
		g.Weights(fmt.Sprint("w", i), weights, width, channels, 3, 3)
		g.Op(fmt.Sprint(i+1), "Conv", []string{fmt.Sprint(i), fmt.Sprint("w", i)}, graph.Ints("strides", stride, stride), graph.Ints("pads", 1, 1, 1, 1))
		channels, stride = width, 1
	}
	g.Op("y", "ReduceMax", []string{fmt.Sprint(layers)})
	g.Output("y", "FP32", 1, 1, 1, 1)
	dir := b.TempDir()
	must(b, g.Save(dir, fmt.Sprintf(`{"runtime": "onnx", "file": "model.onnx", "options": {"threads": %d}, "output": {"name": "y", "reject_above": 1e9},
		"input": {"name": "0", "datatype": "FP32", "shape": [1, 3, 224, 224],
			"image": {"layout": "NCHW", "colors": "RGB", "raw": "RGB", "bits": 12, "resize": %q, "divide_by": 255}}}`, threads, filter)))
	return dir
}

// cameraFrame draws a turned disc on a dark belt, with a sensor's noise.
func cameraFrame(b *testing.B, size image.Point, format string) oip.Tensor {
	gray, colors := image.NewGray(image.Rectangle{Max: size}), image.NewRGBA(image.Rectangle{Max: size})
	var deep, rgb []byte
	for i := range gray.Pix {
		level := 40.0
		if radius := math.Hypot(float64(i%size.X-size.X/2), float64(i/size.X-size.Y/2)); radius < 0.4*float64(size.Y) {
			level = 180 + 20*math.Sin(radius/3)
		}
		g := byte(level + 3*rand.NormFloat64())
		gray.Pix[i], deep, rgb = g, append(deep, g<<4, g>>4), append(rgb, g, g-g/8+rand.N[byte](4), g-g/4+rand.N[byte](4))
		copy(colors.Pix[4*i:], append(rgb[3*i:], 255))
	}
	shape := []int64{int64(size.Y), int64(size.X)}
	var file bytes.Buffer
	switch format {
	case "mono8":
		return oip.Tensor{Datatype: "UINT8", Shape: shape, Data: gray.Pix}
	case "mono12":
		return oip.Tensor{Datatype: "UINT16", Shape: shape, Data: deep}
	case "rgb8":
		return oip.Tensor{Datatype: "UINT8", Shape: append(shape, 3), Data: rgb}
	case "gray-bmp":
		must(b, bmp.Encode(&file, gray))
	case "bmp":
		must(b, bmp.Encode(&file, colors))
	case "gray-tiff":
		must(b, tiff.Encode(&file, gray, nil))
	case "jpeg":
		must(b, jpeg.Encode(&file, colors, &jpeg.Options{Quality: 90}))
	case "gray-png":
		must(b, png.Encode(&file, gray))
	}
	return oip.Bytes(file.Bytes())
}

// BenchmarkCameraFrames sends one node 40 frames a second, which two models of 4 ms judge. Give it a number of parts, as in -benchtime 400x.
func BenchmarkCameraFrames(b *testing.B) {
	needsONNX(b)
	needsJPEG(b)
	for _, filter := range []string{"bilinear", "pillow-bilinear", "pillow-lanczos"} {
		b.Run(filter, func(b *testing.B) {
			const takes = 4 * time.Millisecond
			l := newBenchLine(b, "nodes: 1", modelThatTakes(b, takes, 1, filter), modelThatTakes(b, takes, 1, filter), inShadow)
			for _, size := range []image.Point{{1920, 1080}, {2592, 1944}, {4024, 3036}} {
				for _, format := range []string{"mono8", "mono12", "rgb8", "gray-bmp", "bmp", "gray-tiff", "jpeg", "gray-png"} {
					b.Run(fmt.Sprintf("%dMP-%s", size.X*size.Y/1e6, format), func(b *testing.B) {
						l.timeVerdicts(b, 25*time.Millisecond, cameraFrame(b, size, format))
					})
				}
			}
		})
	}
}

// BenchmarkVerdictsBesideALargeShadow sends 6 parts a second to two models that each keep four cores busy for 40 ms at best.
func BenchmarkVerdictsBesideALargeShadow(b *testing.B) {
	needsONNX(b)
	const takes = 40 * time.Millisecond
	l := newBenchLine(b, "nodes: 1", modelThatTakes(b, takes, 4, "bilinear"), modelThatTakes(b, takes, 4, "bilinear"), inShadow)
	l.timeVerdicts(b, time.Second/6, cameraFrame(b, image.Pt(1920, 1080), "mono8"))
}

// BenchmarkOneSlotRollback times the load of 790 MB that a rollback needs, beside the runner's own load and warm-up.
func BenchmarkOneSlotRollback(b *testing.B) {
	needsONNX(b)
	large := onnxDense(b, 188)
	l := newBenchLine(b, "nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]", large, onnxDense(b, 1), atOnce+oneSlotGate)
	l.run(b, "rollback", "v2")
	took := l.awaitLoad(b, "v1", 2)
	for b.Loop() {
		model, err := runtime.Load(b.Context(), large, "p01/l01/n1")
		must(b, err)
		b.StopTimer()
		must(b, model.Close())
		b.StartTimer()
	}
	b.ReportMetric(took.Seconds(), "node-s")
}
