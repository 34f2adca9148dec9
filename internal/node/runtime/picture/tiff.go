package picture

import (
	"slices"

	"kestrel/internal/platform/tifftags"
)

// checkTIFF refuses a TIFF for which Go's decoder would give other pixels than Pillow and OpenCV, and no error.
// It passes any other file.
func checkTIFF(file []byte) error {
	const blackIsZero, rgb, differences = 1, 2, 2
	const group3, group4, lzw, deflate, oldDeflate = 3, 4, 5, 8, 32946
	tags, _ := tifftags.Read(file)
	value := func(tag uint16) int { return tags[tag].At(0) }
	var odd string
	switch samples := value(tifftags.SamplesPerPixel); {
	case value(tifftags.Orientation) > 1:
		odd = "Orientation turns or mirrors it"
	case value(tifftags.FillOrder) > 1:
		odd = "FillOrder reverses its bits"
	case samples > 1 && value(tifftags.PlanarConfiguration) > 1:
		odd = "PlanarConfiguration keeps its colors apart"
	case samples > 1 && (value(tifftags.Photometric) != rgb || tags[tifftags.BitsPerSample].Count != samples):
		odd = "SamplesPerPixel does not fit its colors or its BitsPerSample"
	case value(tifftags.Predictor) > 1 && !slices.Contains([]int{lzw, deflate, oldDeflate}, value(tifftags.Compression)):
		odd = "Predictor does not go with its compression"
	case value(tifftags.Predictor) > differences:
		odd = "Predictor is not one for whole numbers"
	case value(tifftags.Photometric) == blackIsZero && slices.Contains([]int{group3, group4}, value(tifftags.Compression)):
		odd = "Compression is a fax's and black is zero, so it would be read as its negative"
	case tags[tifftags.Photometric].Count == 0 && value(tifftags.BitsPerSample) == 16:
		// One that says that white is zero must pass: cv2.imread inverts it too, unless it is told to keep the depth.
		odd = "Photometric is missing, so its 16 bits would be read as their negative"
	default:
		return nil
	}
	return damaged("the TIFF's tag %s, which is not supported; have the camera write a plain TIFF, or another format", odd)
}

// isDeepNegative reports whether the file is a TIFF of 16 bits whose white is zero. Go's decoder and a plain cv2.imread invert
// it. Pillow does not, nor does OpenCV if it keeps the depth.
func isDeepNegative(file []byte) bool {
	const whiteIsZero = 0
	tags, _ := tifftags.Read(file)
	return tags[tifftags.BitsPerSample].At(0) == 16 && tags[tifftags.Photometric].At(0) == whiteIsZero
}
