// Package tifftags reads the tags of a TIFF's first page, which Go's decoder keeps to itself.
package tifftags

import (
	"bytes"
	"encoding/binary"
)

// The numbers of some tags.
const (
	BitsPerSample       = 258
	Compression         = 259
	Photometric         = 262
	FillOrder           = 266
	StripOffsets        = 273
	Orientation         = 274
	SamplesPerPixel     = 277
	RowsPerStrip        = 278
	StripByteCounts     = 279
	PlanarConfiguration = 284
	Predictor           = 317
	TileWidth           = 322
	TileOffsets         = 324
	TileByteCounts      = 325
)

// Tag is a list of whole numbers. The zero value is empty.
type Tag struct {
	Count int
	size  int
	data  []byte
	order binary.ByteOrder
}

// At returns a value, or zero if there are too few.
func (t Tag) At(i int) int {
	switch {
	case i >= t.Count:
		return 0
	case t.size == 1:
		return int(t.data[i])
	case t.size == 2:
		return int(t.order.Uint16(t.data[2*i:]))
	}
	return int(t.order.Uint32(t.data[4*i:]))
}

// sizes has the bytes of TIFF's types BYTE, SHORT and LONG.
var sizes = map[uint16]int{1: 1, 3: 2, 4: 4}

// Read returns the tags that hold whole numbers, and whether the file has all of them. Any other file has none.
func Read(file []byte) (tags map[uint16]Tag, whole bool) {
	const headerSize, entrySize = 8, 12
	var order binary.ByteOrder
	switch {
	case len(file) < headerSize:
		return nil, false
	case bytes.HasPrefix(file, []byte("II")):
		order = binary.LittleEndian
	case bytes.HasPrefix(file, []byte("MM")):
		order = binary.BigEndian
	default:
		return nil, false
	}
	at := int(order.Uint32(file[4:]))
	if at+2 > len(file) {
		return nil, false
	}
	count, entries := int(order.Uint16(file[at:])), file[at+2:]
	tags, whole = map[uint16]Tag{}, count*entrySize <= len(entries)
	for i := range min(count, len(entries)/entrySize) {
		entry := entries[i*entrySize:]
		tag := Tag{Count: int(order.Uint32(entry[4:])), size: sizes[order.Uint16(entry[2:])], data: entry[8:], order: order}
		// What does not fit in the entry lies elsewhere.
		if length, offset := tag.Count*tag.size, int(order.Uint32(tag.data)); length > 4 {
			if offset+length > len(file) {
				whole = false
				continue
			}
			tag.data = file[offset:]
		}
		if tag.size > 0 {
			tags[order.Uint16(entry)] = tag
		}
	}
	return tags, whole
}
