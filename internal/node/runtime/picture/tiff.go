package picture

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// The numbers of TIFF's tags, and of some of their values.
const (
	tagBits, tagCompression, tagColors, tagFillOrder    = 258, 259, 262, 266
	tagOrientation, tagSamples, tagPlanar, tagPredictor = 274, 277, 284, 317

	lzw, deflate, oldDeflate = 5, 8, 32946
	rgbColors                = 2
)

// tiffTag has the number of a tag's values, and the value if there is one.
type tiffTag struct{ count, value uint32 }

// checkTIFF refuses a TIFF for which Go's decoder would give other pixels than Pillow and OpenCV, and no error.
// It passes any other file.
func checkTIFF(file []byte) error {
	tags, odd := tiffTags(file), ""
	samples := tags[tagSamples].value
	switch {
	case tags[tagOrientation].value > 1:
		odd = "Orientation turns or mirrors it"
	case tags[tagFillOrder].value > 1:
		odd = "FillOrder reverses its bits"
	case samples > 1 && tags[tagPlanar].value > 1:
		odd = "PlanarConfiguration keeps its colors apart"
	case samples > 1 && (tags[tagColors].value != rgbColors || tags[tagBits].count != samples):
		odd = "SamplesPerPixel does not fit its colors or its BitsPerSample"
	case tags[tagPredictor].value > 1 && !slices.Contains([]uint32{lzw, deflate, oldDeflate}, tags[tagCompression].value):
		odd = "Predictor does not go with its compression"
	default:
		return nil
	}
	return unreadable("the TIFF's tag %s, which is not supported; have the camera write a plain TIFF, or another format", odd)
}

// tiffTags returns the tags of the first page, as far as the file holds them.
func tiffTags(file []byte) map[uint16]tiffTag {
	const headerSize, entrySize, typeByte, typeShort = 8, 12, 1, 3
	var order binary.ByteOrder
	switch {
	case len(file) < headerSize:
		return nil
	case bytes.HasPrefix(file, []byte("II")):
		order = binary.LittleEndian
	case bytes.HasPrefix(file, []byte("MM")):
		order = binary.BigEndian
	default:
		return nil
	}
	at := int(order.Uint32(file[4:]))
	if at+2 > len(file) {
		return nil
	}
	tags, entries := map[uint16]tiffTag{}, file[at+2:]
	for i := range min(int(order.Uint16(file[at:])), len(entries)/entrySize) {
		entry := entries[i*entrySize:]
		tag := tiffTag{count: order.Uint32(entry[4:]), value: order.Uint32(entry[8:])}
		switch order.Uint16(entry[2:]) {
		case typeByte:
			tag.value = uint32(entry[8])
		case typeShort:
			tag.value = uint32(order.Uint16(entry[8:]))
		}
		tags[order.Uint16(entry)] = tag
	}
	return tags
}
