package picture

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"io"
	"runtime"
	"slices"

	"golang.org/x/image/bmp"
	"golang.org/x/image/tiff"

	"kestrel/oip"
)

// format is a kind of file that a Go package reads.
type format struct {
	magic        string
	decodeConfig func(io.Reader) (image.Config, error)
	decode       func(io.Reader) (image.Image, error)
	// shortCut gives the same pixels sooner for the files that cameras write, and nil for any other.
	shortCut func(file []byte, config image.Config) decoded
}

var (
	jpegFormat = format{"\xff\xd8", jpeg.DecodeConfig, jpeg.Decode, nil}
	pngFormat  = format{"\x89PNG", png.DecodeConfig, png.Decode, nil}
	// Every correct decoder gives the same pixels for these.
	losslessFormats = []format{
		{pngFormat.magic, png.DecodeConfig, png.Decode, plainPNG},
		{"BM", bmp.DecodeConfig, bmp.Decode, bmpInPlace},
		{"II*\x00", tiff.DecodeConfig, tiff.Decode, tiffInPlace},
		{"MM\x00*", tiff.DecodeConfig, tiff.Decode, tiffInPlace},
	}
)

const sendAsBinary = "send the file as a binary tensor, not as base64"

func (f format) matches(file []byte) bool { return bytes.HasPrefix(file, []byte(f.magic)) }

// IsJPEG reports whether a station's tensor is a JPEG file.
func IsJPEG(t oip.Tensor) bool { return t.Datatype == "BYTES" && jpegFormat.matches(t.Data) }

// config reads the file's header.
func (f format) config(file []byte) (_ image.Config, err error) {
	defer survive(&err)
	config, err := f.decodeConfig(bytes.NewReader(file))
	if err != nil {
		return config, damaged("the image is damaged, or of a kind that is not supported: %v", err)
	}
	return config, nil
}

// survive makes a deferred refusal of a panic. Decoders have panicked on malformed files before, and no frame may end a node.
func survive(err *error) {
	if fault := recover(); fault != nil {
		*err = damaged("the image is damaged: %v", fault)
	}
}

type opaqueImage interface {
	image.RGBA64Image
	Opaque() bool
}

// read decodes and converts the file if its size passes the check.
func (f format) read(file []byte, check func(width, height int) error, convert func(opaqueImage) decoded) (_ decoded, err error) {
	defer survive(&err)
	config, err := f.config(file)
	if err != nil {
		return nil, err
	}
	if err := check(config.Width, config.Height); err != nil {
		return nil, err
	}
	if f.shortCut != nil {
		if p := f.shortCut(file, config); p != nil {
			return p, nil
		}
	}
	if pixelMemory(config) > hugeBytes {
		// The collector would otherwise let the last few such frames pile up.
		runtime.GC()
	}
	whole, err := f.decode(bytes.NewReader(file))
	if err != nil {
		return nil, damaged("the image is damaged, or of a kind that is not supported: %v", err)
	}
	img, ok := whole.(opaqueImage)
	if !ok || !img.Opaque() {
		// Some tools would show the model black there, and others the hidden colors.
		return nil, unreadable("the image has transparent pixels")
	}
	return convert(img), nil
}

func decodeTurbo(h *helper, file []byte) (decoded, error) {
	if jpegFormat.matches(file) {
		return h.decode(file)
	}
	i := slices.IndexFunc(losslessFormats, func(f format) bool { return f.matches(file) })
	if i < 0 {
		return nil, damaged("the bytes are neither a PNG nor a JPEG, BMP or TIFF; %s", sendAsBinary)
	}
	if err := checkTIFF(file); err != nil {
		return nil, err
	}
	p, err := losslessFormats[i].read(file, checkSize, pack)
	if err == nil && isDeepNegative(file) {
		return doubted{p, errDeepNegative}, nil
	}
	return p, err
}

// pack takes the pixels of an image that a decoder has just made, whose rows therefore have no gaps.
func pack(img opaqueImage) decoded {
	size := img.Bounds().Size()
	switch img := img.(type) {
	case *image.Gray:
		return &pixels[uint8]{size: size, channels: 1, levels: img.Pix}
	case *image.RGBA:
		return &pixels[uint8]{size: size, channels: 3, levels: img.Pix, pixelGap: 1}
	case *image.NRGBA:
		return &pixels[uint8]{size: size, channels: 3, levels: img.Pix, pixelGap: 1}
	case *image.Paletted:
		return lookUp(img)
	case *image.Gray16:
		return &pixels[uint16]{size: size, channels: 1, levels: viewAs[uint16](img.Pix), bigEndian: true}
	}
	levels := make([]uint16, 0, 3*size.X*size.Y)
	for y := range size.Y {
		for x := range size.X {
			c := img.RGBA64At(x, y)
			levels = append(levels, c.R, c.G, c.B)
		}
	}
	return &pixels[uint16]{size: size, channels: 3, levels: levels}
}

// lookUp replaces each index by its color. A gray camera's BMP has a palette of grays, and stays one channel.
func lookUp(img *image.Paletted) decoded {
	var palette [256]color.RGBA
	gray := true
	for i, c := range img.Palette {
		palette[i] = color.RGBAModel.Convert(c).(color.RGBA)
		gray = gray && palette[i].R == palette[i].G && palette[i].G == palette[i].B
	}
	if gray {
		for i, index := range img.Pix {
			img.Pix[i] = palette[index].R
		}
		return &pixels[uint8]{size: img.Rect.Size(), channels: 1, levels: img.Pix}
	}
	levels := make([]uint8, 0, 3*len(img.Pix))
	for _, index := range img.Pix {
		levels = append(levels, palette[index].R, palette[index].G, palette[index].B)
	}
	return &pixels[uint8]{size: img.Rect.Size(), channels: 3, levels: levels}
}

// rawShape returns the size and channels of a tensor that is a raw frame. It may have a batch of one.
func rawShape(t oip.Tensor) (size image.Point, channels int, ok bool) {
	shape := t.Shape
	for len(shape) > 2 && shape[0] == 1 {
		shape = shape[1:]
	}
	switch {
	case t.Datatype != "UINT8" && t.Datatype != "UINT16":
		return size, 0, false
	case len(shape) == 2:
		channels = 1
	case len(shape) == 3 && (shape[2] == 1 || shape[2] == 3):
		channels = int(shape[2])
	default:
		return size, 0, false
	}
	size = image.Pt(int(shape[1]), int(shape[0]))
	return size, channels, len(t.Data) == size.X*size.Y*channels*oip.ElementSize(t.Datatype)
}

// TakesRaw reports whether the tensor is a raw frame, and the recipe's decoder takes those.
func (r *Recipe) TakesRaw(t oip.Tensor) bool {
	size, _, ok := rawShape(t)
	// A file's bytes, or a flattened frame, with a batch of one would pass for a picture of one row.
	isList := min(size.X, size.Y) == 1 && min(r.Size.X, r.Size.Y) > 1
	return ok && !isList && r.Decoder != Go
}

// FittingFrame returns the size of a tensor that fits the model as it is, and may as well be a gray camera's own frame.
// One that has been cropped, or has colors in no stated order, is the station's work.
func (r *Recipe) FittingFrame(t oip.Tensor) (image.Point, bool) {
	size, channels, _ := rawShape(t)
	return size, r.TakesRaw(t) && channels == 1 && r.Crop.Empty() && (len(r.Frames) == 0 || slices.Contains(r.Frames, size))
}

func (r *Recipe) rawPixels(t oip.Tensor) (decoded, error) {
	size, channels, _ := rawShape(t)
	if err := checkSize(size.X, size.Y); err != nil {
		return nil, err
	}
	if channels == 3 && r.Raw == "" {
		// Cameras give either order, and the wrong one would give wrong verdicts and no error.
		return nil, unreadable(`the raw frame has three colors, and the model.json does not give their order as "raw": "RGB" or "BGR"`)
	}
	if t.Datatype == "UINT8" {
		return &pixels[uint8]{size: size, channels: channels, bgr: r.Raw == BGR, levels: t.Data}, nil
	}
	return &pixels[uint16]{size: size, channels: channels, bgr: r.Raw == BGR, levels: viewAs[uint16](t.Data)}, nil
}
