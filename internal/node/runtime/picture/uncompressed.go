package picture

import (
	"cmp"
	"encoding/binary"
	"image"
	"image/color"
	"math"
	"unsafe"

	"kestrel/internal/platform/tifftags"
)

// The functions here find the pixels of an uncompressed file where they lie, since copying them takes several times as long
// as resizing. Each gets a header that Go's decoder has accepted, and returns nil for any file but a plain and whole one.
// That decoder then reads or refuses it.

func bmpInPlace(file []byte, config image.Config) decoded {
	// The shortest header is the only one that gives no meaning to a fourth byte of a pixel.
	const shortHeader = 40
	le := binary.LittleEndian
	offset, header, bits := int(le.Uint32(file[10:])), le.Uint32(file[14:]), int(le.Uint16(file[28:]))
	p := &pixels[uint8]{size: image.Pt(config.Width, config.Height), channels: 3, bgr: true, bottomUp: int32(le.Uint32(file[22:])) > 0}
	switch {
	case bits == 8 && isGrayRamp(config.ColorModel):
		p.channels = 1
	case bits == 32:
		p.pixelGap = 1
	case bits != 24:
		return nil
	}
	p.rowGap = -(p.size.X * bits / 8) & 3
	end := offset + p.size.Y*p.stride()
	if end > len(file) {
		return nil
	}
	p.levels = file[offset:end]
	if bits == 32 && header != shortHeader && !isOpaque(p.levels) {
		return nil
	}
	return p
}

// isGrayRamp reports whether the model is a palette in which each index is its own level.
func isGrayRamp(model color.Model) bool {
	palette, _ := model.(color.Palette)
	for i, c := range palette {
		if level := uint8(i); c != (color.RGBA{level, level, level, math.MaxUint8}) {
			return false
		}
	}
	return len(palette) == 256
}

// isOpaque reports whether every fourth byte is 255.
func isOpaque(quads []byte) bool {
	common := uint32(math.MaxUint32)
	for _, pixel := range viewAs[uint32](quads) {
		common &= pixel
	}
	return common>>24 == math.MaxUint8
}

func tiffInPlace(file []byte, config image.Config) decoded {
	const blackIsZero, rgb = 1, 2
	tags, whole := tifftags.Read(file)
	value := func(tag uint16) int { return tags[tag].At(0) }
	bits, channels, colors := value(tifftags.BitsPerSample), tags[tifftags.BitsPerSample].Count, value(tifftags.Photometric)
	plain := whole && value(tifftags.Compression) <= 1 && value(tifftags.Predictor) <= 1 && value(tifftags.TileWidth) == 0
	if !plain || bits < 8 || colors != blackIsZero && colors != rgb || channels > 3 {
		return nil
	}
	size := image.Pt(config.Width, config.Height)
	stride, stripRows := size.X*channels*bits/8, min(cmp.Or(value(tifftags.RowsPerStrip), size.Y), size.Y)
	start := value(tifftags.StripOffsets)
	end := start
	for strip := 0; strip*stripRows < size.Y; strip++ {
		length := stride * min(stripRows, size.Y-strip*stripRows)
		if strip >= tags[tifftags.StripOffsets].Count || tags[tifftags.StripOffsets].At(strip) != end || tags[tifftags.StripByteCounts].At(strip) != length {
			return nil
		}
		end += length
	}
	switch {
	case end > len(file):
		return nil
	case bits == 8:
		return &pixels[uint8]{size: size, channels: channels, levels: file[start:end]}
	}
	return &pixels[uint16]{size: size, channels: channels, levels: viewAs[uint16](file[start:end]), bigEndian: file[0] == 'M'}
}

// viewAs returns the same memory as wider numbers, without any odd bytes at its end. Nodes run on amd64 and arm64, which are
// little-endian and read at any address.
func viewAs[Wide uint16 | uint32 | uint64, Narrow level](narrow []Narrow) []Wide {
	count := len(narrow) * int(unsafe.Sizeof(Narrow(0))) / int(unsafe.Sizeof(Wide(0)))
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*Wide)(unsafe.Pointer(&narrow[0])), count)
}
