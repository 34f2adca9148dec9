package runtime

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image/color"
	"math"
	"math/rand/v2"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/node/runtime/supervisor"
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

func TestDeepFramesAreResizedAsInFloats(t *testing.T) {
	for _, filter := range []string{"pillow-lanczos", "pillow-bicubic", "pillow-bilinear", "bilinear"} {
		if gap := gapToFloats(t, inputOf(t, deepInput+`"`+filter+`"}`)); gap > 4 {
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

// doubtOf returns why the verdict on a frame would be marked, and why it would be refused.
func doubtOf(t *testing.T, in input, sent oip.Tensor, cameras fleet.Cameras) (mark, refusal error) {
	frame := NewFrame(sent).From(cameras)
	defer frame.Close()
	_, refusal = in.prepare(t.Context(), frame.inputs[0])
	return frame.Doubt(), refusal
}

// Pillow gives the stored levels, as does OpenCV if it keeps the depth.
func TestADeepTIFFWhoseWhiteIsZeroIsInDoubtUnlessItsLineSaysSo(t *testing.T) {
	earlier, negative := inputOf(t, grayInput+`, "bits": 16}`), tiffOf(map[uint16][]uint16{258: {16}, 262: {0}})
	if mark, refusal := doubtOf(t, earlier, negative, fleet.Cameras{TrailingBytes: true}); mark == nil || refusal != nil {
		t.Errorf("an earlier decoder: marked for %v, refused for %v", mark, refusal)
	}
	for _, in := range []input{earlier, strictInputOf(t, grayInput+`}`)} {
		if err := errors.Join(doubtOf(t, in, negative, fleet.Cameras{WhiteIsZero: true})); err != nil {
			t.Errorf("%s: %v", in.recipe.Decoder, err)
		}
	}
}

func TestTheDecoderGoVouchesForNoJPEGWithoutTheHelper(t *testing.T) {
	t.Setenv("PATH", "")
	if _, err := supervisor.Find(picture.HelperName); err == nil {
		t.Skip("this machine has kestrel-jpeg installed")
	}
	mark, refusal := doubtOf(t, inputOf(t, grayInput+`, "resize": true}`), asJPEG(plain(16, 16, color.White)), fleet.Cameras{TrailingBytes: true})
	if wantError(t, mark, "needs the program kestrel-jpeg"); refusal != nil {
		t.Error(refusal)
	}
}

func TestAFrameOfAnotherSizeThanTheModelStatesIsRefused(t *testing.T) {
	const small, large = `{"width": 8, "height": 6}`, `{"width": 9, "height": 9}`
	for frame, want := range map[string]string{small: `has 9x9 pixels, and the model's "frame" 8x6`, large: "", "[" + small + "," + large + "]": ""} {
		in := strictInputOf(t, grayInput+`, "resize": true, "frame": `+frame+`}`)
		for _, sent := range []oip.Tensor{asPNG(plain(9, 9, color.White)), {Datatype: "UINT8", Shape: []int64{9, 9}, Data: make([]byte, 81)}} {
			_, err := in.from(sent)
			if want != "" {
				wantError(t, err, want)
			}
			if errors.Is(err, ErrDoubtfulFrame) != (want != "") {
				t.Errorf("%s: %v", frame, err)
			}
		}
	}
}
