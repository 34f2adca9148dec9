package runtime

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"kestrel/oip"
	"kestrel/runner"
)

// input is the tensor that a model takes, and how to make it from what a station sends.
type input struct {
	runner.Input
	// picture is nil unless the model.json says how to turn an encoded image into the tensor.
	picture *picture
}

const maxRank = 8

func (in *input) parse(v value) error {
	var image value
	err := v.object(fields{
		"name":     name(&in.Name),
		"datatype": oneOf(&in.Datatype, "FP32", "FP16", "FP64", "UINT8", "INT8", "UINT16", "INT16", "INT32", "INT64"),
		"shape": into(&in.Shape, "a list of up to 8 positive whole numbers, such as [1, 3, 224, 224]; give a dynamic dimension the size that stations send",
			func(shape []int64) bool { return len(shape) > 0 && len(shape) <= maxRank && slices.Min(shape) > 0 }),
		"image": noting(&image, func(value) error { return nil }),
	}, "name", "datatype", "shape")
	switch {
	case err != nil:
		return err
	case in.size() > runner.MaxFrame:
		return v.errorf("the input is larger than the limit of %d MiB", runner.MaxFrame>>20)
	case image.raw != nil:
		in.picture, err = parsePicture(image, in.Input)
	case in.size() >= oip.MaxBody:
		return v.errorf(`the input does not fit in a request of %d MiB; add "image", and send a PNG or JPEG`, oip.MaxBody>>20)
	}
	return err
}

// size returns the tensor's bytes, as a float so that no shape overflows it.
func (in *input) size() float64 {
	size := float64(oip.ElementSize(in.Datatype))
	for _, dim := range in.Shape {
		size *= float64(dim)
	}
	return size
}

// prepare returns the bytes of the model's input. They may be those of the image.
func (in *input) prepare(image oip.Tensor) ([]byte, error) {
	switch {
	case image.Datatype == "BYTES" && in.picture != nil:
		return in.picture.tensor(image.Data)
	case image.Datatype != in.Datatype || !slices.Equal(squeeze(image.Shape), squeeze(in.Shape)) || len(image.Data) != int(in.size()):
		takes := fmt.Sprintf("%s %v", in.Datatype, in.Shape)
		if in.picture != nil {
			takes += " or a PNG or JPEG as BYTES"
		}
		return nil, fmt.Errorf("it takes %s, not %s %v", takes, image.Datatype, image.Shape)
	case !finite(in.Datatype, image.Data):
		// A ReLU or a pooling layer can turn these into a score that looks fine.
		return nil, errors.New("the tensor holds NaN or infinity")
	}
	return image.Data, nil
}

// squeeze drops the dimensions of 1, such as the batch, which do not change where any element lies.
func squeeze(shape []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(shape), func(dim int64) bool { return dim == 1 })
}

// finite reports whether no element has all the bits of its exponent set. Those lie in its last two bytes.
func finite(datatype string, data []byte) bool {
	exponent, isFloat := map[string]uint16{"FP16": 0x7c00, "FP32": 0x7f80, "FP64": 0x7ff0}[datatype]
	size := oip.ElementSize(datatype)
	for i := size - 2; isFloat && i < len(data); i += size {
		if binary.LittleEndian.Uint16(data[i:])&exponent == exponent {
			return false
		}
	}
	return true
}

// sample returns an input for the warm-up: noise where any value will do, since zeros can take a model's short cuts.
func (in *input) sample() []byte {
	data := make([]byte, int(in.size()))
	switch in.Datatype {
	case "UINT8":
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	case "FP32":
		noise := rand.New(rand.NewPCG(0, 0))
		for element := range slices.Chunk(data, 4) {
			binary.LittleEndian.PutUint32(element, math.Float32bits(noise.Float32()))
		}
	}
	return data
}
