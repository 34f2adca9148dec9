package runtime

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/platform/yamlfile"
	"kestrel/oip"
	"kestrel/runner"
)

// input is a tensor that a model takes, and how to make it from what a station sends.
type input struct {
	runner.Input
	// recipe is nil unless the model.json says how to turn a picture into the tensor.
	recipe *picture.Recipe
	// needsTurbo names a setting of the recipe that the decoder picture.Go does not have, if there is one.
	needsTurbo string
	at         yamlfile.Position
}

const maxRank = 8

func readInputs(one, several yamlfile.Value) []input {
	items := several.List()
	switch {
	case !several.Present():
		items = []yamlfile.Value{one.Required()}
	case one.Present():
		several.Failf(`give either "input" or "inputs"`)
	case len(items) == 0 || len(items) > maxTensors:
		several.Failf("inputs must list 1 to %d inputs", maxTensors)
	}
	var inputs []input
	total, sent := 0.0, 0.0
	for _, v := range items[:min(len(items), maxTensors)] {
		in := readInput(v)
		if slices.ContainsFunc(inputs, func(other input) bool { return other.Name == in.Name }) {
			v.Failf("the input %.80q is listed twice", in.Name)
		}
		total += in.Size()
		if in.recipe == nil {
			sent += in.Size()
		}
		if total > runner.MaxFrame {
			v.Failf("the input is larger than the limit of %d MiB", runner.MaxFrame>>20)
		}
		if sent >= oip.MaxBody {
			v.Failf(`the input does not fit in a request of %d MiB; add "image", and send a PNG or JPEG`, oip.MaxBody>>20)
		}
		inputs = append(inputs, in)
	}
	return inputs
}

func readInput(v yamlfile.Value) input {
	f := v.Fields("name", "datatype", "shape", "image")
	in := input{at: v.Position()}
	in.Name = tensorName(f["name"])
	in.Datatype = f["datatype"].Required().OneOf("", "FP32", "FP16", "FP64", "UINT8", "INT8", "UINT16", "INT16", "INT32", "INT64")
	const want = "shape must be a list of up to 8 positive whole numbers, such as [1, 3, 224, 224]; give a dynamic dimension the size that stations send"
	for _, item := range f["shape"].Required().List() {
		dim, err := strconv.ParseInt(item.Text(""), 10, 64)
		if err != nil || dim < 1 {
			item.Failf(want)
		}
		in.Shape = append(in.Shape, dim)
	}
	if len(in.Shape) == 0 || len(in.Shape) > maxRank {
		f["shape"].Failf(want)
	}
	if f["image"].Present() {
		in.recipe, in.needsTurbo = readRecipe(f["image"], in.Input)
	}
	return in
}

// fits reports whether a station has sent the very tensor that the model takes.
func (in input) fits(sent oip.Tensor) bool {
	return sent.Datatype == in.Datatype && slices.Equal(squeeze(sent.Shape), squeeze(in.Shape)) && len(sent.Data) == int(in.Size())
}

// isPicture reports whether the recipe applies to what a station has sent.
func (in input) isPicture(sent oip.Tensor) bool {
	r := in.recipe
	// A raw frame can have the input's shape, and still have its colors in another order.
	return r != nil && (sent.Datatype == "BYTES" || r.TakesRaw(sent) && (!in.fits(sent) || r.Raw != ""))
}

// prepare returns the bytes of the model's input. Unless the station sent a picture, they are its own.
func (in input) prepare(ctx context.Context, sent *picture.Frame) ([]byte, error) {
	switch {
	case in.isPicture(sent.Tensor):
		return in.recipe.Input(ctx, sent)
	case !in.fits(sent.Tensor):
		return nil, fmt.Errorf("%w: it takes %s, not %s %v", ErrBadInput, in.takes(), sent.Datatype, sent.Shape)
	case !finite(in.Datatype, sent.Data):
		// A ReLU or a pooling layer can turn these into a score that looks fine.
		return nil, fmt.Errorf("%w: the tensor holds NaN or infinity", ErrBadInput)
	}
	sent.MeasureTensor()
	return sent.Data, nil
}

func (in input) takes() string {
	tensor := fmt.Sprintf("%s %v", in.Datatype, in.Shape)
	switch {
	case in.recipe == nil:
		return tensor
	case in.recipe.Decoder == picture.Go:
		return tensor + " or a PNG or JPEG as BYTES"
	}
	return tensor + ", a picture's file as BYTES, or a raw frame as UINT8 or UINT16 [height width] or [height width 3]"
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

// texture gives an element of a sample, from its noise and its place in the input. All three are from 0 to 1.
type texture func(noise, place float32) float32

// putLevel writes an element of each datatype in which any value will do. Wider whole numbers may be indexes or sizes.
var putLevel = map[string]func(element []byte, level float32){
	"UINT8": func(element []byte, level float32) { element[0] = byte(256 * level) },
	"INT8":  func(element []byte, level float32) { element[0] = byte(256*level) - 128 },
	"FP32":  func(element []byte, level float32) { binary.LittleEndian.PutUint32(element, math.Float32bits(level)) },
	"FP64": func(element []byte, level float32) {
		binary.LittleEndian.PutUint64(element, math.Float64bits(float64(level)))
	},
	// No recipe makes FP16, so the level is from 0 to 1. The factor moves the exponent's bias from 127 to 15.
	"FP16": func(element []byte, level float32) {
		binary.LittleEndian.PutUint16(element, uint16(math.Float32bits(level*0x1p-112)>>13))
	},
}

// sample returns an input for the warm-up, which is the same on every machine. Without a texture it is the one that no
// model may refuse: noise in the datatypes of pictures, since zeros can take a model's short cuts, and zeros in the others.
func (in input) sample(level texture) []byte {
	data, put := make([]byte, int(in.Size())), putLevel[in.Datatype]
	black, white := float32(0), float32(1)
	switch r := in.recipe; {
	case put == nil || level == nil && in.Datatype != "UINT8" && in.Datatype != "FP32":
		return data
	case level == nil:
		level = func(noise, _ float32) float32 { return noise }
	case r != nil && r.Float:
		black, white = r.Scaled(0, 0), r.Scaled(255, 0)
	}
	noise, step := rand.New(rand.NewPCG(0, 0)), oip.ElementSize(in.Datatype)
	for i := 0; i < len(data); i += step {
		put(data[i:], black+(white-black)*level(noise.Float32(), float32(i)/float32(len(data))))
	}
	return data
}
