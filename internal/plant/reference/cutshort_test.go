package reference

import (
	"bytes"
	"image"
	"image/jpeg"
	"image/png"
	"io"
	"testing"

	"golang.org/x/image/bmp"
	"golang.org/x/image/tiff"
)

func TestAPictureOfAnyFormatThatIsCutShortIsNoticed(t *testing.T) {
	files := map[string][]byte{
		// Cameras put the tags before the pixels, where Go's encoder puts them after.
		"TIFF with its tags first": append([]byte("II*\x00\x08\x00\x00\x00\x02\x00"+
			"\x11\x01\x04\x00\x01\x00\x00\x00\x26\x00\x00\x00\x17\x01\x03\x00\x01\x00\x00\x00\x40\x00\x00\x00\x00\x00\x00\x00"), make([]byte, 0x40)...),
	}
	for name, encode := range map[string]func(io.Writer, image.Image) error{
		"PNG": png.Encode, "BMP": bmp.Encode,
		"JPEG": func(w io.Writer, m image.Image) error { return jpeg.Encode(w, m, nil) },
		"TIFF": func(w io.Writer, m image.Image) error { return tiff.Encode(w, m, nil) },
	} {
		var file bytes.Buffer
		if err := encode(&file, image.NewGray(image.Rect(0, 0, 37, 50))); err != nil {
			t.Fatal(err)
		}
		files[name] = file.Bytes()
	}
	for name, file := range files {
		if cutShort(file) {
			t.Errorf("a whole %s is refused", name)
		}
		for _, size := range []int{SignatureSize, len(file) / 2, len(file) - 30} {
			if !cutShort(file[:size]) {
				t.Errorf("%d of the %d bytes of a %s pass for whole", size, len(file), name)
			}
		}
	}
}

func TestAWholeJPEGWithoutAnEndMarkerIsNotCutShort(t *testing.T) {
	var file bytes.Buffer
	if err := jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 37, 50)), nil); err != nil {
		t.Fatal(err)
	}
	frame, found := bytes.CutSuffix(file.Bytes(), []byte("\xff\xd9"))
	if !found {
		t.Fatal("the encoder wrote no end marker")
	}
	if cutShort(frame) {
		t.Error("a frame with all of its rows is refused")
	}
}
