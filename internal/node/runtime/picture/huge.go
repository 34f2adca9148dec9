package picture

import (
	"encoding/binary"
	"image"
	"image/color"
	"slices"

	"kestrel/oip"
)

// hugeBytes is the memory for one decoding beyond which saving it matters more than saving time. A file of 300 kB can
// stand for 256 MB of pixels.
const hugeBytes = 64 << 20

// IsHuge reports whether a station has sent a picture's file of which the node decodes only one at a time.
func (r *Recipe) IsHuge(t oip.Tensor) bool {
	if t.Datatype != "BYTES" {
		return false
	}
	if jpegMemory(t.Data) > hugeBytes {
		return true
	}
	formats := losslessFormats
	if r.Decoder == Go {
		formats = []format{pngFormat, jpegFormat}
	}
	return slices.ContainsFunc(formats, func(f format) bool {
		if !f.matches(t.Data) {
			return false
		}
		config, err := f.config(t.Data)
		return err == nil && pixelMemory(config) > hugeBytes
	})
}

// pixelMemory is the most that a decoder in Go needs for the picture.
func pixelMemory(config image.Config) int {
	if config.ColorModel == color.RGBA64Model || config.ColorModel == color.NRGBA64Model {
		return 8 * config.Width * config.Height
	}
	return 4 * config.Width * config.Height
}

// jpegMemory is about what libjpeg needs for the file, or zero if it has no JPEG's header. Go's reader of headers
// would not do, since it refuses kinds that libjpeg reads.
func jpegMemory(file []byte) int {
	const (
		baseline, tables, conditioning, lastKind = 0xc0, 0xc4, 0xcc, 0xcf
		firstRestart, lastRestart                = 0xd0, 0xd7
		progressive                              = 0x02
		headerSize                               = 10
	)
	if !jpegFormat.matches(file) {
		return 0
	}
	for at := 2; at+headerSize <= len(file); {
		segment := file[at:]
		switch marker := segment[1]; {
		case segment[0] != 0xff || marker == 0xff || marker <= 1 || marker >= firstRestart && marker <= lastRestart:
			at++
		case marker >= baseline && marker <= lastKind && marker != tables && marker != conditioning:
			samples := int(binary.BigEndian.Uint16(segment[5:])) * int(binary.BigEndian.Uint16(segment[7:])) * int(segment[9])
			if marker&progressive != 0 {
				// It keeps a coefficient of two bytes for each sample, until the last scan.
				return 3 * samples
			}
			return samples
		default:
			at += 2 + int(binary.BigEndian.Uint16(segment[2:]))
		}
	}
	return 0
}
