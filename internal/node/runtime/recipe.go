package runtime

import (
	"image"
	"slices"

	"kestrel/internal/node/runtime/picture"
	"kestrel/internal/platform/yamlfile"
	"kestrel/runner"
)

// defaultPad is the gray with which YOLO models are trained.
const defaultPad = 114

// readRecipe reads an input's "image". It also returns the name of a setting that needs the decoder picture.Turbo, if any.
func readRecipe(v yamlfile.Value, in runner.Input) (r *picture.Recipe, needsTurbo string) {
	r = &picture.Recipe{Float: in.Datatype == "FP32"}
	turboOnly := []string{"frame", "crop", "letterbox", "pad", "resize_to", "bits", "raw"}
	names := append([]string{"layout", "colors", "resize"}, turboOnly...)
	if r.Float {
		names = append(names, "divide_by", "mean", "std")
	} else if in.Datatype != "UINT8" {
		v.Failf("an image can become FP32 or UINT8, not %s", in.Datatype)
	}
	f := v.Fields(names...)
	layout := f["layout"].Required().OneOf("", "NCHW", "NHWC")
	r.Planar = layout == "NCHW"
	r.Colors = f["colors"].Required().OneOf("", picture.Gray, picture.RGB, picture.BGR)
	r.Raw = f["raw"].OneOf("", picture.RGB, picture.BGR)
	r.Bits = f["bits"].Int(0, 8, 16)
	readSize(r, v, layout, in.Shape)
	readGeometry(r, f)
	if r.Float {
		// A wrong scale gives wrong verdicts and no error, so none is assumed.
		positive := func(x float32) bool { return x > 0 }
		r.DivideBy = float32Of(f["divide_by"].Required(), 1, "a positive number, such as 255 for values from 0 to 1", positive)
		r.Mean = readPerColor(f["mean"], r, 0, "a number", nil)
		r.Std = readPerColor(f["std"], r, 1, "a positive number", positive)
	}
	if i := slices.IndexFunc(turboOnly, func(name string) bool { return f[name].Present() }); i >= 0 {
		return r, turboOnly[i]
	}
	if r.Filter != "" && !f["resize"].Is("true") {
		return r, "named filters"
	}
	return r, ""
}

// readSize takes the picture's size from the input's shape, which may leave out the batch.
func readSize(r *picture.Recipe, v yamlfile.Value, layout string, shape []int64) {
	dims := shape
	if len(dims) == 4 && dims[0] == 1 {
		dims = dims[1:]
	}
	if len(dims) != 3 {
		v.Failf("the shape %v is not that of one %s image", shape, layout)
		return
	}
	channels, height, width := dims[0], dims[1], dims[2]
	if !r.Planar {
		height, width, channels = dims[0], dims[1], dims[2]
	}
	if channels != int64(r.Channels()) {
		v.Failf("the shape %v as %s has %d colors, but %s has %d", shape, layout, channels, r.Colors, r.Channels())
	}
	r.Size = image.Pt(int(width), int(height))
}

func readGeometry(r *picture.Recipe, f map[string]yamlfile.Value) {
	side := func(v yamlfile.Value, least int) int { return v.Required().Int(least, least, picture.MaxSide) }
	if f["crop"].Present() {
		crop := f["crop"].Fields("x", "y", "width", "height")
		r.Crop = image.Rect(0, 0, side(crop["width"], 1), side(crop["height"], 1)).Add(image.Pt(side(crop["x"], 0), side(crop["y"], 0)))
	}
	for _, v := range oneOrMore(f["frame"]) {
		size := v.Fields("width", "height")
		frame := image.Rect(0, 0, side(size["width"], 1), side(size["height"], 1))
		if !r.Crop.In(frame) {
			v.Failf("a frame of %dx%d pixels does not hold the crop", frame.Dx(), frame.Dy())
		}
		r.Frames = append(r.Frames, frame.Size())
	}
	r.Filter = readFilter(f["resize"])
	r.Letterbox = f["letterbox"].Bool()
	r.Pad = f["pad"].Int(defaultPad, 0, 255)
	if to := f["resize_to"]; to.IsScalar() {
		r.ShorterSide = side(to, max(r.Size.X, r.Size.Y))
	} else if to.Present() {
		size := to.Fields("width", "height")
		r.ResizeTo = image.Pt(side(size["width"], r.Size.X), side(size["height"], r.Size.Y))
	}
	switch {
	case r.Letterbox && f["resize_to"].Present():
		f["letterbox"].Failf("give either letterbox or resize_to")
	case r.Letterbox && r.Filter == "":
		f["letterbox"].Failf(`letterbox needs "resize" to name a filter; YOLO models are trained with "bilinear"`)
	case f["resize_to"].Present() && r.Filter == "":
		f["resize_to"].Failf(`resize_to needs "resize" to name a filter`)
	case f["pad"].Present() && !r.Letterbox:
		f["pad"].Failf(`pad needs "letterbox": true`)
	case r.Filter == "" && !r.Crop.Empty() && r.Crop.Size() != r.Size:
		f["crop"].Failf(`the crop has %dx%d pixels, and the model takes %dx%d; add "resize"`, r.Crop.Dx(), r.Crop.Dy(), r.Size.X, r.Size.Y)
	}
}

func oneOrMore(v yamlfile.Value) []yamlfile.Value {
	switch {
	case v.IsList():
		return v.List()
	case v.Present():
		return []yamlfile.Value{v}
	}
	return nil
}

func readFilter(v yamlfile.Value) picture.Filter {
	switch {
	case v.Is("true"):
		return picture.PillowBilinear
	case v.Is("false"):
		return ""
	}
	return picture.Filter(v.OneOf("",
		string(picture.OpenCVBilinear), string(picture.PillowBilinear), string(picture.PillowBicubic), string(picture.PillowLanczos)))
}

func readPerColor(v yamlfile.Value, r *picture.Recipe, absent float32, want string, valid func(float32) bool) []float32 {
	if !v.Present() {
		return slices.Repeat([]float32{absent}, r.Channels())
	}
	var values []float32
	for _, item := range v.List() {
		values = append(values, float32Of(item, absent, want, valid))
	}
	if len(values) != r.Channels() {
		v.Failf("mean and std need one number for each color, and %s has %d", r.Colors, r.Channels())
	}
	return values
}
