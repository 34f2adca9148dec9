package picture

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"io"
	"sync"

	"github.com/klauspost/compress/zlib"
)

// The filters by which a PNG's row is stored as its difference from a prediction.
const (
	filterLeft = 1 + iota
	filterAbove
	filterMean
	filterPaeth
)

// plainPNG reads a sound PNG that has no palette, interlacing or transparency in about half the time that Go's decoder takes.
// It returns nil for any other, which that decoder then reads or refuses.
func plainPNG(file []byte, config image.Config) decoded {
	stream, ok := pngStream(file)
	if !ok {
		return nil
	}
	// These are at fixed places, since the header is the first chunk.
	depth, colorType, interlaced := int(file[24]), file[25], file[28] != 0
	samples := map[byte]int{0: 1, 2: 3, 6: 4}[colorType]
	if interlaced || samples == 0 || depth < 8 || samples == 4 && depth > 8 {
		return nil
	}
	size := image.Pt(config.Width, config.Height)
	switch data := pngRows(stream, size, samples*depth/8); {
	case data == nil || samples == 4 && !isOpaque(data):
		return nil
	case depth == 8:
		return &pixels[uint8]{size: size, channels: min(samples, 3), pixelGap: samples / 4, levels: data}
	default:
		return &pixels[uint16]{size: size, channels: samples, bigEndian: true, levels: viewAs[uint16](data)}
	}
}

// pngStream joins a file's compressed data, if all of its chunks are sound and no other bears on the pixels.
func pngStream(file []byte) (stream []byte, ok bool) {
	const signature, framing = 8, 12
	var pieces [][]byte
	for rest, previous := file[signature:], ""; len(rest) >= framing; {
		length := int(binary.BigEndian.Uint32(rest))
		if length > len(rest)-framing || crc32.ChecksumIEEE(rest[4:8+length]) != binary.BigEndian.Uint32(rest[8+length:]) {
			break
		}
		kind := string(rest[4:8])
		switch {
		case (kind == "IHDR") != (previous == ""), kind == "PLTE", kind == "tRNS", kind == "IDAT" && pieces != nil && previous != kind:
			return nil, false
		case kind == "IDAT":
			pieces = append(pieces, rest[8:8+length])
		case kind == "IEND":
			return bytes.Join(pieces, nil), length == 0
		}
		rest, previous = rest[framing+length:], kind
	}
	return nil, false
}

// pngRows returns nil unless the stream has just the picture's rows. Inflating them cannot be shared among cores,
// so a second one undoes the filters meanwhile.
func pngRows(stream []byte, size image.Point, pixelBytes int) []byte {
	// batch is enough rows to be worth waking a thread for.
	const batch = 64
	compressed := bytes.NewReader(stream)
	inflated, err := zlib.NewReader(compressed)
	if err != nil {
		return nil
	}
	stride := size.X * pixelBytes
	// The row above the first counts as zeros.
	data, filters := make([]byte, stride*(1+size.Y)), make([]byte, size.Y)
	row := func(y int) []byte { return data[(1+y)*stride:][:stride] }

	ready := make(chan int, 1+size.Y/batch)
	var unfiltering sync.WaitGroup
	defer unfiltering.Wait()
	defer close(ready)
	unfiltering.Go(func() {
		y := 0
		for last := range ready {
			for ; y <= last; y++ {
				unfilter(filters[y], row(y), row(y-1), pixelBytes)
			}
		}
	})
	for y := range size.Y {
		if _, err := io.ReadFull(inflated, filters[y:y+1]); err != nil || filters[y] > filterPaeth {
			return nil
		}
		if _, err := io.ReadFull(inflated, row(y)); err != nil {
			return nil
		}
		if y%batch == batch-1 || y == size.Y-1 {
			ready <- y
		}
	}
	// Only this read checks the stream's sum.
	if _, err := io.ReadFull(inflated, make([]byte, 1)); !errors.Is(err, io.EOF) || compressed.Len() > 0 {
		return nil
	}
	return data[stride:]
}

// unfilter adds its prediction to each byte of a row. It goes through one byte of every pixel at a time, so that the
// neighbours stay in registers.
func unfilter(filter byte, row, above []byte, step int) {
	above = above[:len(row)]
	for first := range step {
		var left, corner byte
		switch filter {
		case filterLeft:
			for i := first; i < len(row); i += step {
				left += row[i]
				row[i] = left
			}
		case filterAbove:
			for i := first; i < len(row); i += step {
				row[i] += above[i]
			}
		case filterMean:
			for i := first; i < len(row); i += step {
				left = row[i] + byte((int(left)+int(above[i]))/2)
				row[i] = left
			}
		case filterPaeth:
			for i := first; i < len(row); i += step {
				left = row[i] + byte(paeth(int(left), int(above[i]), int(corner)))
				row[i], corner = left, above[i]
			}
		}
	}
}

// paeth returns the first of the neighbours that is nearest to left+above-corner. It is written so as to need no branch,
// which a sensor's noise would make unpredictable.
func paeth(left, above, corner int) int {
	a, b := above-corner, left-corner
	return min(max(a, -a)<<10|left, max(b, -b)<<10|1<<8|above, max(a+b, -a-b)<<10|2<<8|corner) & 0xff
}
