package runtime

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image/color"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/node/runtime/picture"
	"kestrel/oip"
	"kestrel/runner"
)

const deepInput = `"datatype": "FP32", "shape": [1, 1, 17, 17], "image": {"layout": "NCHW", "colors": "gray", "divide_by": 255, "bits": 12, "resize": `

func strictInputOf(t *testing.T, fields string) input {
	t.Helper()
	in := inputOf(t, fields)
	in.recipe.Decoder = picture.Strict
	return in
}

// gapToFloats returns by how many levels a deepInput is off, for a frame of black and white noise. A resize in floats is linear.
// So a frame of half the contrast, which no step clips, shows what the full one must give. Doubling it doubles its rounding.
func gapToFloats(t *testing.T, in input) (gap float64) {
	t.Helper()
	const side, white = 24, 4095
	resized := func(dark, bright uint16) []float32 {
		noise, data := rand.New(rand.NewPCG(1, 1)), []byte(nil)
		for range side * side {
			data = binary.LittleEndian.AppendUint16(data, []uint16{dark, bright}[noise.IntN(2)])
		}
		input, err := in.from(oip.Tensor{Datatype: "UINT16", Shape: []int64{side, side}, Data: data})
		if err != nil {
			t.Fatal(err)
		}
		values, _ := runner.Floats(input)
		return values
	}
	full := resized(0, white-1)
	for i, half := range resized(1024, 1024+white/2) {
		gap = max(gap, math.Abs(float64(full[i]*white-2*(half*white-1024))))
	}
	return gap
}

func TestTheStrictDecoderResizesDeepFramesAsInFloats(t *testing.T) {
	for _, filter := range []string{"pillow-lanczos", "pillow-bicubic", "pillow-bilinear", "bilinear"} {
		if gap := gapToFloats(t, strictInputOf(t, deepInput+`"`+filter+`"}`)); gap > 4 {
			t.Errorf("%s: a pixel is %.0f levels off", filter, gap)
		}
	}
}

func TestAnOvershootDoesNotWrapAroundInAnInputOfBytes(t *testing.T) {
	in := strictInputOf(t, `"datatype": "UINT8", "shape": [1, 1, 1, 16], "image": {"layout": "NCHW", "colors": "gray", "resize": "pillow-lanczos"}`)
	edge := oip.Tensor{Datatype: "UINT16", Shape: []int64{1, 8}, Data: append(make([]byte, 8), bytes.Repeat([]byte{0xff}, 8)...)}
	got, err := in.from(edge)
	if err != nil {
		t.Fatal(err)
	}
	for x, level := range got {
		if bright := x >= len(got)/2; bright != (level > 127) {
			t.Fatalf("got %v", got)
		}
	}
}

func TestTheStrictDecoderRefusesADeepTIFFWhoseWhiteIsZero(t *testing.T) {
	type tags = map[uint16][]uint16
	in := strictInputOf(t, grayInput+`}`)
	for _, file := range []oip.Tensor{tiffOf(tags{258: {16}}), tiffOf(tags{262: {0}}), asPNG(plain(3, 2, color.White))} {
		if _, err := in.from(file); err != nil {
			t.Error(err)
		}
	}
	_, err := in.from(tiffOf(tags{258: {16}, 262: {0}}))
	if wantError(t, err, "white is zero"); !errors.Is(err, ErrBadInput) || !errors.Is(err, ErrDoubtfulFrame) || errors.Is(err, ErrDamagedFrame) {
		t.Errorf("%v is not marked as a doubt", err)
	}
}

func TestANodeWithAnOldHelperDoesNotReportTheStrictDecoder(t *testing.T) {
	bin := t.TempDir()
	t.Setenv("PATH", bin)
	for says, want := range map[string]bool{"kestrel-jpeg: libjpeg-turbo 2.1.5": false, picture.HelperIsStrict: true} {
		if err := os.WriteFile(filepath.Join(bin, "kestrel-jpeg"), []byte("#!/bin/sh\necho '"+says+"'\n"), 0o700); err != nil {
			t.Fatal(err)
		}
		var report health.Node
		survey := &Survey{}
		survey.store([]string{picture.HelperName}, !helperIsOld(t.Context()))
		if survey.Describe(&report); report.Runners.Has(health.StrictDecoder) != want {
			t.Errorf("with a helper that says %q, the node reports %q", says, report.Runners)
		}
	}
}
