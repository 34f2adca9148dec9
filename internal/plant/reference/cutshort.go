package reference

import (
	"bytes"
	"encoding/binary"
	"image/jpeg"
	"io"
	"strings"

	"kestrel/internal/platform/tifftags"
)

// cutShort reports whether a picture lacks its end, as after a copy that was interrupted.
func cutShort(file []byte) bool {
	switch PictureType(file) {
	case "png":
		return !bytes.Contains(file, []byte("IEND"))
	case "jpeg":
		// A thumbnail has markers of its own, so the end must come after the last start of a scan. Some cameras write none.
		const startOfScan, endOfImage = "\xff\xda", "\xff\xd9"
		end := bytes.LastIndex(file, []byte(endOfImage))
		if end >= 0 && end > bytes.LastIndex(file, []byte(startOfScan)) {
			return false
		}
		const mostPixels = 1 << 26 // a header can claim gigabytes
		if size, err := jpeg.DecodeConfig(bytes.NewReader(file)); err != nil || size.Width*size.Height > mostPixels {
			return true
		}
		_, err := jpeg.Decode(io.MultiReader(bytes.NewReader(file), strings.NewReader(endOfImage)))
		return err != nil
	case "bmp":
		return bmpCutShort(file)
	case "tiff":
		return tiffCutShort(file)
	}
	return false
}

// bmpCutShort goes by the picture's dimensions, since writers are careless with the header's own size of the file.
func bmpCutShort(file []byte) bool {
	var header struct {
		_                  [10]byte
		PixelsAt, InfoSize uint32
		Width, Height      int32
		_, Bits            uint16
		Compression        uint32
	}
	if _, err := binary.Decode(file, binary.LittleEndian, &header); err != nil {
		return true
	}
	const usualInfoSize, plain, bitFields = 40, 0, 3
	if header.InfoSize < usualInfoSize || header.Compression != plain && header.Compression != bitFields {
		return false
	}
	// Rows are padded to four bytes, and a negative height means that the top one comes first.
	row, rows := (int64(header.Width)*int64(header.Bits)+31)/32*4, max(int64(header.Height), -int64(header.Height))
	return row > 0 && (int64(len(file))-int64(header.PixelsAt))/row < rows
}

func tiffCutShort(file []byte) bool {
	tags, whole := tifftags.Read(file)
	for offsets, sizes := range map[uint16]uint16{tifftags.StripOffsets: tifftags.StripByteCounts, tifftags.TileOffsets: tifftags.TileByteCounts} {
		for i := range tags[offsets].Count {
			whole = whole && tags[offsets].At(i)+tags[sizes].At(i) <= len(file)
		}
	}
	return !whole
}
