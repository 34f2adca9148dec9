package picture

import (
	"encoding/binary"
	"image"
	"math"
	"math/rand/v2"
	"testing"

	"kestrel/internal/plant/linewatch"
	"kestrel/oip"
)

func noisyGray(size image.Point) *image.Gray {
	img := image.NewGray(image.Rectangle{Max: size})
	_, _ = rand.NewChaCha8([32]byte{}).Read(img.Pix) // never fails
	return img
}

func TestAFrameLooksTheSameInEveryFormThatAStationMaySend(t *testing.T) {
	size := image.Pt(40, 30)
	img := noisyGray(size)
	var deep []uint16
	var colors, floats, halves, shorts, longs []byte
	for _, level := range img.Pix {
		deep, colors = append(deep, 257*uint16(level)), append(colors, level, level, level)
		bits := math.Float32bits(float32(level) + 1)
		floats = binary.LittleEndian.AppendUint32(floats, bits)
		shorts, longs = binary.LittleEndian.AppendUint16(shorts, uint16(level)-128), binary.LittleEndian.AppendUint32(longs, uint32(level)-128)
		halves = binary.LittleEndian.AppendUint16(halves, uint16(bits>>13-112<<10))
	}
	want := (&pixels[uint8]{size: size, channels: 1, levels: img.Pix}).look().Values[linewatch.Contrast]
	for name, look := range map[string]linewatch.Look{
		"16 bits":      (&pixels[uint16]{size: size, channels: 1, levels: deep}).look(),
		"colors":       (&pixels[uint8]{size: size, channels: 3, levels: colors}).look(),
		"Go's decoder": goPicture{img}.look(),
		"bytes, NHWC":  lookOfTensor(oip.Tensor{Datatype: "UINT8", Shape: []int64{1, 30, 40, 3}, Data: colors}),
		"floats":       lookOfTensor(oip.Tensor{Datatype: "FP32", Shape: []int64{1, 1, 30, 40}, Data: floats}),
		"INT16":        lookOfTensor(oip.Tensor{Datatype: "INT16", Shape: []int64{30, 40}, Data: shorts}),
		"INT32":        lookOfTensor(oip.Tensor{Datatype: "INT32", Shape: []int64{30, 40}, Data: longs}),
		"half floats":  lookOfTensor(oip.Tensor{Datatype: "FP16", Shape: []int64{30, 40}, Data: halves}),
	} {
		if got := look.Values[linewatch.Contrast]; want < 50 || math.Abs(got-want) > linewatch.Shallow.Grain {
			t.Errorf("%s: the contrast is %g, want %g", name, got, want)
		}
	}
	prepared := Frame{Tensor: oip.Tensor{Datatype: "UINT8", Shape: []int64{1, 30, 40, 3}, Data: colors}}
	if prepared.MeasureTensor(); !prepared.Look().Prepared {
		t.Error("a model's input is taken for a camera's frame")
	}
	if look := lookOfTensor(oip.Tensor{Datatype: "FP32", Shape: []int64{1, 1200}, Data: floats}); look != (linewatch.Look{}) {
		t.Errorf("a list of numbers is taken for a picture: %v", look)
	}
}

// BenchmarkLook is all that the watch costs a part. Each frame lies elsewhere in more memory than any cache holds, which is
// worse than one that has just been decoded.
func BenchmarkLook(b *testing.B) {
	memory := noisyGray(image.Pt(1<<15, 1<<14)).Pix
	for name, size := range map[string]image.Point{"224x224": {224, 224}, "1920x1080": {1920, 1080}, "5472x3648": {5472, 3648}} {
		b.Run(name, func(b *testing.B) {
			var counter linewatch.Counter
			for b.Loop() {
				frame := pixels[uint8]{size: size, channels: 3, levels: memory[rand.IntN(len(memory)-3*size.X*size.Y):]}
				counter.See(linewatch.Part{Looks: map[string]linewatch.Look{"": frame.look()}})
			}
		})
	}
}
