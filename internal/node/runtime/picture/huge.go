package picture

import (
	"context"
	"encoding/binary"
	"image"
	"image/color"
	"slices"

	"golang.org/x/sync/semaphore"

	"kestrel/oip"
)

const (
	// hugeBytes is the memory for one decoding beyond which saving it matters more than saving time. A file of 300 kB can
	// stand for 256 MB of pixels.
	hugeBytes = 64 << 20
	// hugeBudget is the memory for the huge frames that one decoder works on. A frame that needs more is decoded alone.
	hugeBudget = 256 << 20
	// HugeAtOnce is the most huge frames that fit in it.
	HugeAtOnce = hugeBudget / (hugeBytes + 1)
)

// IsHuge reports whether a station has sent a picture's file of which the node decodes only a few at a time.
func (r *Recipe) IsHuge(t oip.Tensor) bool {
	return t.Datatype == "BYTES" && decodingMemory(r.Decoder, t.Data) > hugeBytes
}

// decodingMemory is about what the decoder needs for the file, or zero if it has no header.
func decodingMemory(decoder Decoder, file []byte) int {
	formats := losslessFormats
	if decoder == Go {
		formats = []format{pngFormat, jpegFormat}
	}
	memory := jpegMemory(file)
	if i := slices.IndexFunc(formats, func(f format) bool { return f.matches(file) }); i >= 0 {
		if config, err := formats[i].config(file); err == nil {
			memory = max(memory, pixelMemory(config))
		}
	}
	return memory
}

func newHugeBuffers(decoder Decoder, decode func(*helper, []byte) (decoded, error)) *buffers {
	budget := semaphore.NewWeighted(hugeBudget)
	bs := newBuffers(HugeAtOnce, func(h *helper, file []byte) (decoded, error) {
		memory := int64(min(decodingMemory(decoder, file), hugeBudget))
		_ = budget.Acquire(context.Background(), memory) // fails only if the context ends
		defer budget.Release(memory)
		return decode(h, file)
	})
	bs.huge = true
	return bs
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
