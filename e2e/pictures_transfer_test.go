package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/knownissue"
	"kestrel/oip"
)

// plateJPEG returns OpenCV's file of a noisy gray plate that is 512 pixels wide. Its first rows do not depend on its height.
func plateJPEG(t *testing.T, seed, rows int, option string) []byte {
	t.Helper()
	needsPillowAndOpenCV(t)
	file, err := exec.Command(debianPython, "-c", fmt.Sprintf(`import cv2, numpy, sys
from cv2 import *
levels = numpy.random.RandomState(%d).randint(40, 80, (%d, 512)).astype("uint8")
sys.stdout.buffer.write(cv2.imencode(".jpg", levels, [IMWRITE_JPEG_QUALITY, 80, %s])[1].tobytes())`, seed, rows, option)).Output()
	must(t, err)
	return file
}

func plateMirror(t *testing.T, decoder string) runtime.Model {
	t.Helper()
	needsONNX(t)
	needsJPEG(t)
	return mirror(t, `"decoder": "`+decoder+`",`, `{"name": "x", "datatype": "UINT8", "shape": [1, 32, 32, 1], "image": {"layout": "NHWC", "colors": "gray", "resize": true}}`)
}

func beforeTheEnd(file, spare []byte) []byte {
	return slices.Concat(file[:len(file)-2], spare, file[len(file)-2:])
}

// withHeight changes only the header, so that the rows below are left over.
func withHeight(file []byte, rows byte) []byte {
	file = slices.Clone(file)
	copy(file[bytes.Index(file, []byte{0xff, 0xc0})+5:], []byte{0, rows})
	return file
}

// junk has no marker in it.
func junk(seed uint64, size int) []byte {
	noise, data := rand.New(rand.NewPCG(seed, 1)), make([]byte, size)
	for i := range data {
		data[i] = byte(noise.IntN(0xff))
	}
	return data
}

func TestWholeJPEGsWithSpareBytesKeepTheirPixels(t *testing.T) {
	const restarts = "IMWRITE_JPEG_RST_INTERVAL, 64"
	plate, padded := plateJPEG(t, 1, 120, ""), plateJPEG(t, 1, 120, restarts)
	for marker := byte(0xd0); marker < 0xd8; marker++ {
		padded = bytes.ReplaceAll(padded, []byte{0xff, marker}, []byte{0x55, 0xff, marker})
	}
	kinds := map[string][]byte{
		"filler":                  beforeTheEnd(plate, bytes.Repeat([]byte{0x55}, 1000)),
		"stuffed filler":          beforeTheEnd(plate, bytes.Repeat([]byte{0xff, 0}, 500)),
		"zeros":                   beforeTheEnd(plate, make([]byte, 1000)),
		"more rows":               withHeight(plateJPEG(t, 1, 128, ""), 120),
		"progressive":             beforeTheEnd(plateJPEG(t, 1, 120, "IMWRITE_JPEG_PROGRESSIVE, 1"), junk(1, 16)),
		"more rows with restarts": withHeight(plateJPEG(t, 1, 128, restarts), 120),
	}
	for size := range 128 {
		kinds[fmt.Sprint(size, " bytes of junk")] = beforeTheEnd(plate, junk(uint64(size), size))
	}
	for _, decoder := range []string{"go", "libjpeg-turbo"} {
		if decoder != "go" {
			kinds["a byte before each restart"], kinds["zeros for the end marker"] = padded, slices.Concat(plate[:len(plate)-2], make([]byte, 100))
		}
		model := plateMirror(t, decoder)
		want, err := seenBy(t, model, oip.Bytes(plate))
		must(t, err)
		for name, file := range kinds {
			if got, err := seenBy(t, model, oip.Bytes(file)); err != nil || !bytes.Equal(got.Data, want.Data) {
				t.Errorf("%s: %s: %v", decoder, name, err)
			}
		}
	}
}

func TestAJPEGWithAHoleOfZerosIsRefused(t *testing.T) {
	plate := plateJPEG(t, 1, 120, "")
	for _, decoder := range []string{"go", "libjpeg-turbo"} {
		model := plateMirror(t, decoder)
		for cut := len(plate) / 4; cut < len(plate)*3/4; cut += 997 {
			for name, file := range map[string][]byte{
				"to its end":    slices.Concat(plate[:cut], make([]byte, len(plate)-cut-2), plate[len(plate)-2:]),
				"in its buffer": slices.Concat(plate[:cut], make([]byte, 512*120), plate[len(plate)-2:]),
				"of one packet": slices.Concat(plate[:cut], make([]byte, 1400), plate[cut+1400:]),
			} {
				if _, err := seenBy(t, model, oip.Bytes(file)); !errors.Is(err, runtime.ErrBadInput) {
					t.Errorf("%s: a hole %s from byte %d: %v", decoder, name, cut, err)
				}
			}
		}
	}
}

func TestEveryJPEGThatEndsInASlightlyLongerOneIsRefused(t *testing.T) {
	model, plate, before := plateMirror(t, "libjpeg-turbo"), plateJPEG(t, 1, 120, ""), plateJPEG(t, 2, 120, "")
	if len(before) < len(plate) {
		plate, before = before, plate
	}
	judged, sent := 0, 0
	for cut := len(plate) / 4; cut < len(plate)*3/4; cut += 31 {
		sent++
		if _, err := seenBy(t, model, oip.Bytes(slices.Concat(plate[:cut], before[cut:]))); err == nil {
			judged++
		}
	}
	knownissue.Expect(t, judged == 0, "%d of %d were judged", judged, sent)
}

func TestNoWholeJPEGIsRefusedForLongJunk(t *testing.T) {
	model, plate, refused := plateMirror(t, "libjpeg-turbo"), plateJPEG(t, 1, 120, ""), 0
	for seed := range uint64(2000) {
		if _, err := seenBy(t, model, oip.Bytes(beforeTheEnd(plate, junk(seed, 130)))); err != nil {
			refused++
		}
	}
	knownissue.Expect(t, refused == 0, "%d of 2,000 were refused", refused)
}
