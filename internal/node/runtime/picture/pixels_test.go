package picture

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/image/bmp"
	"golang.org/x/image/tiff"
	"pgregory.net/rapid"

	"kestrel/oip"
)

// The comparison with Pillow and OpenCV is among the tests in e2e. This one tries the shapes that no camera has.
func TestAPlainFrameOfAnyShapeStaysPlain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		side := rapid.OneOf(rapid.IntRange(1, 4), rapid.IntRange(1, 400))
		r := Recipe{
			Decoder: Turbo, Raw: RGB, Pad: 99, Size: image.Pt(side.Draw(t, "width"), side.Draw(t, "height")),
			Colors: rapid.SampledFrom([]string{Gray, RGB, BGR}).Draw(t, "colors"),
			Filter: rapid.SampledFrom([]Filter{PillowBilinear, PillowBicubic, PillowLanczos, OpenCVBilinear}).Draw(t, "filter"),
			Planar: rapid.Bool().Draw(t, "planar"), Letterbox: rapid.Bool().Draw(t, "letterbox"),
		}
		if !r.Letterbox && rapid.Bool().Draw(t, "middle") {
			r.ShorterSide = max(r.Size.X, r.Size.Y) + side.Draw(t, "excess") - 1
		}
		shape := []int64{1 + int64(side.Draw(t, "rows")), int64(side.Draw(t, "columns")), rapid.SampledFrom([]int64{1, 3}).Draw(t, "channels")}
		datatype := rapid.SampledFrom([]string{"UINT8", "UINT16"}).Draw(t, "datatype")
		data := bytes.Repeat([]byte{99}, int(shape[0]*shape[1]*shape[2])*oip.ElementSize(datatype))
		got, err := r.Input(t.Context(), &Frame{Tensor: oip.Tensor{Datatype: datatype, Shape: shape, Data: data}})
		if err != nil || len(got) != r.Size.X*r.Size.Y*r.Channels() || slices.Min(got) != 99 || slices.Max(got) != 99 {
			t.Fatalf("got %v, %v", got, err)
		}
	})
}

func FuzzLosslessFormats(f *testing.F) {
	var asPNG, asBMP, asTIFF bytes.Buffer
	img := image.NewGray(image.Rect(0, 0, 5, 3))
	_, _, _ = png.Encode(&asPNG, img), bmp.Encode(&asBMP, img), tiff.Encode(&asTIFF, img, nil)
	for _, file := range []*bytes.Buffer{&asPNG, &asBMP, &asTIFF} {
		f.Add(file.Bytes())
	}
	r := Recipe{Decoder: Turbo, Colors: RGB, Filter: OpenCVBilinear, Size: image.Pt(2, 2)}
	f.Fuzz(func(t *testing.T, file []byte) {
		frame := &Frame{Tensor: oip.Bytes(file)}
		defer frame.Close()
		if got, err := r.Input(t.Context(), frame); err == nil && len(got) != 12 {
			t.Errorf("got %v", got)
		}
	})
}

func TestOneLevelThatIsTooHighIsFoundAnywhere(t *testing.T) {
	r := Recipe{Decoder: Strict, Bits: 12, Colors: Gray, Filter: OpenCVBilinear, Size: image.Pt(2, 2)}
	const rows, columns = 5, 9
	for at := range rows * columns {
		// A request's images start at any address.
		data := bytes.Repeat([]byte{0x0f}, 1+2*rows*columns)[1:]
		data[2*at], data[2*at+1] = 0, 0x10
		_, err := r.Input(t.Context(), &Frame{Tensor: oip.Tensor{Datatype: "UINT16", Shape: []int64{rows, columns}, Data: data}})
		if err == nil || !strings.Contains(err.Error(), "has the level 4096") {
			t.Errorf("at pixel %d: %v", at, err)
		}
	}
}

func TestOnlyEqualRecipesShareAnInput(t *testing.T) {
	recipe := func() *Recipe {
		return &Recipe{Decoder: Strict, Colors: Gray, Filter: OpenCVBilinear, Size: image.Pt(2, 2)}
	}
	frame := &Frame{Tensor: oip.Tensor{Datatype: "UINT8", Shape: []int64{3, 3}, Data: make([]byte, 9)}}
	first, _ := recipe().Input(t.Context(), frame)
	if second, err := recipe().Input(t.Context(), frame); err != nil || &first[0] != &second[0] {
		t.Errorf("equal recipes made an input each: %v", err)
	}
	// This finds a field that has been added to Recipe, and not to its comparison.
	for field := range reflect.TypeFor[Recipe]().Fields() {
		if !field.IsExported() {
			continue
		}
		other := recipe()
		v := reflect.ValueOf(other).Elem().FieldByIndex(field.Index)
		for v.Kind() == reflect.Struct {
			v = v.Field(0)
		}
		switch v.Kind() {
		case reflect.Bool:
			v.SetBool(true)
		case reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		default:
			v.Set(reflect.ValueOf(77).Convert(v.Type()))
		}
		if frame.inputFor(other) == frame.inputFor(recipe()) {
			t.Errorf("recipes with another %s share an input", field.Name)
		}
	}
}

func TestARecipeFollowsFramesThatChangeTheirKind(t *testing.T) {
	d, least := dice{rand.New(rand.NewPCG(5, 6))}, image.Pt(8, 8)
	for seed := range uint64(10) {
		recipe := func() *Recipe {
			r := dice{rand.New(rand.NewPCG(seed, 0))}.recipe(least)
			r.Bits = 8 * int(seed%2)
			return r
		}
		used := recipe()
		for range 30 {
			size, channels, bgr := least.Mul(pick(d, 1, 1, 2)), pick(d, 1, 3), pick(d, false, true)
			var p decoded = &pixels[uint8]{size: size, channels: channels, bgr: bgr, levels: d.levels(3 * size.X * size.Y)}
			if d.IntN(2) == 0 {
				p = &pixels[uint16]{size: size, channels: channels, bgr: bgr, levels: slices.Repeat([]uint16{0, 255, 255, 9, 0}, size.X*size.Y)}
			}
			want, _ := p.input(recipe())
			if got, err := p.input(used); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("got %v, %v; a fresh recipe gives %v", got, err, want)
			}
		}
	}
}
