package e2e

import (
	"bytes"
	"image"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"kestrel/internal/node/runtime/picture"
	"kestrel/oip"
)

// BenchmarkFiveMegapixelFrame reports the median time from a JPEG to a model's input, beside that of the library which it follows.
func BenchmarkFiveMegapixelFrame(b *testing.B) {
	needsJPEG(b)
	needsPillowAndOpenCV(b)
	path := filepath.Join(b.TempDir(), "frame.jpg")
	python := func(b *testing.B, args ...string) string {
		cmd := exec.Command(debianPython, append([]string{"-B", "pictures_timing.py", path}, args...)...)
		// These let the libraries reuse their memory, as a node does, where they would fault it in for every frame.
		cmd.Env = append(os.Environ(), "MALLOC_MMAP_THRESHOLD_=33554432", "MALLOC_TRIM_THRESHOLD_=1000000000", "PILLOW_BLOCKS_MAX=16")
		out, err := cmd.Output()
		if err != nil {
			b.Fatal(err)
		}
		return string(bytes.TrimSpace(out))
	}
	python(b)
	jpeg, err := os.ReadFile(path)
	if err != nil {
		b.Fatal(err)
	}
	recipe := func(decoder picture.Decoder, filter picture.Filter, side int) *picture.Recipe {
		return &picture.Recipe{
			Decoder: decoder, Filter: filter, Size: image.Pt(side, side), Letterbox: side == 640,
			Colors: picture.RGB, Planar: true, Float: true, DivideBy: 255, Mean: []float32{0, 0, 0}, Std: []float32{1, 1, 1},
		}
	}
	stretch := recipe(picture.Turbo, picture.OpenCVBilinear, 256)
	for _, c := range []struct {
		name, library string
		versions      []*picture.Recipe
	}{
		{"bilinear-256", "stretch", []*picture.Recipe{stretch}},
		{"letterbox-640", "letterbox", []*picture.Recipe{recipe(picture.Turbo, picture.OpenCVBilinear, 640)}},
		{"pillow-256", "pillow", []*picture.Recipe{recipe(picture.Turbo, picture.PillowBilinear, 256)}},
		{"two-versions", "", []*picture.Recipe{stretch, stretch}},
		{"decoder-go", "", []*picture.Recipe{recipe(picture.Go, picture.PillowBilinear, 256)}},
	} {
		b.Run(c.name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				times = append(times, timeInputs(b, jpeg, c.versions))
			}
			slices.Sort(times)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "kestrel-ms")
			if c.library != "" {
				ms, _ := strconv.ParseFloat(python(b, c.library), 64)
				b.ReportMetric(ms, "library-ms")
			}
		})
	}
}

func timeInputs(b *testing.B, jpeg []byte, versions []*picture.Recipe) time.Duration {
	began, frame := time.Now(), &picture.Frame{Tensor: oip.Bytes(jpeg)}
	defer frame.Close()
	var judging sync.WaitGroup
	for _, r := range versions {
		judging.Go(func() {
			if _, err := r.Input(b.Context(), frame); err != nil {
				b.Error(err)
			}
		})
	}
	judging.Wait()
	return time.Since(began)
}
