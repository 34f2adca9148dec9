package e2e

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"kestrel/internal/node/runtime"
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

// with120Rows changes only the header, so that the rows below are left over.
func with120Rows(file []byte) []byte {
	file = slices.Clone(file)
	copy(file[bytes.Index(file, []byte{0xff, 0xc0})+5:], []byte{0, 120})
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
		"more rows":               with120Rows(plateJPEG(t, 1, 128, "")),
		"many more rows":          beforeTheEnd(with120Rows(plateJPEG(t, 1, 200, "")), junk(1, 300)),
		"an earlier frame's end":  slices.Concat(plate[:len(plate)-2], plateJPEG(t, 2, 120, "")[len(plate)/2:]),
		"progressive":             beforeTheEnd(plateJPEG(t, 1, 120, "IMWRITE_JPEG_PROGRESSIVE, 1"), junk(1, 16)),
		"more rows with restarts": with120Rows(plateJPEG(t, 1, 128, restarts)),
	}
	for size := range 128 {
		kinds[fmt.Sprint(size, " bytes of junk")] = beforeTheEnd(plate, junk(uint64(size), size))
	}
	for _, decoder := range []string{"go", "libjpeg-turbo"} {
		if decoder != "go" {
			kinds["a byte before each restart"], kinds["zeros for the end marker"] = padded, slices.Concat(plate[:len(plate)-2], make([]byte, 100))
			kinds["no end marker"], kinds["junk for the end marker"] = plate[:len(plate)-2], slices.Concat(plate[:len(plate)-2], junk(1, 300))
			kinds["junk with markers"] = beforeTheEnd(plate, []byte("spare\xff\x42bytes\xff\xd8"))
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

func TestNoWholeJPEGIsRefusedForLongJunk(t *testing.T) {
	model, plate, refused := plateMirror(t, "libjpeg-turbo"), plateJPEG(t, 1, 120, ""), 0
	for seed := range uint64(2000) {
		if _, err := seenBy(t, model, oip.Bytes(beforeTheEnd(plate, junk(seed, 130)))); err != nil {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("%d of 2,000 were refused", refused)
	}
}

func TestNoWholeJPEGWithAFlatLowerEdgeIsRefusedForZeros(t *testing.T) {
	model, refused := plateMirror(t, "libjpeg-turbo"), 0
	// With optimized tables, the black ground's blocks are coded as zeros. Some of the frames end with a full byte.
	output, err := exec.Command(debianPython, "-c", `import cv2, numpy
for seed in range(64):
    levels = numpy.zeros((240, 320), "uint8")
    levels[30:170, 40:280] = numpy.random.RandomState(seed).normal(100, 3, (140, 240))
    print(cv2.imencode(".jpg", levels, [cv2.IMWRITE_JPEG_QUALITY, 60, cv2.IMWRITE_JPEG_OPTIMIZE, 1])[1].tobytes().hex())`).Output()
	must(t, err)
	for line := range bytes.FieldsSeq(output) {
		file, err := hex.AppendDecode(nil, line)
		must(t, err)
		want, err := seenBy(t, model, oip.Bytes(file))
		must(t, err)
		// The second looks just like a packet that was lost above the picture's last rows.
		for _, spare := range [][]byte{make([]byte, 256), append(make([]byte, 256), junk(1, 256)...)} {
			if got, err := seenBy(t, model, oip.Bytes(beforeTheEnd(file, spare))); err != nil || !bytes.Equal(got.Data, want.Data) {
				refused++
			}
		}
	}
	if refused > 0 {
		t.Errorf("%d of 128 were refused or changed", refused)
	}
}

// judgedCuts breaks the plate's transfer off in many places, in a buffer that holds other bytes, and counts the frames that pass.
func judgedCuts(t *testing.T, passes passRule, model runtime.Model, plate, buffer []byte) (judged int) {
	t.Helper()
	for cut := len(plate) / 4; cut < len(plate)*3/4; cut += 499 {
		if passes(t, model, slices.Concat(plate[:cut], buffer[cut:])) {
			judged++
		}
	}
	return judged
}

func TestAJPEGThatEndsInAFillByteIsRefused(t *testing.T) {
	model, plate := plateMirror(t, "libjpeg-turbo"), plateJPEG(t, 1, 120, "")
	for _, fill := range []byte{0x55, 0xaa, 0xcd, 0xff} {
		if judged := judgedCuts(t, unrefused, model, plate, bytes.Repeat([]byte{fill}, 512*120)); judged > 0 {
			t.Errorf("%d were judged that end in the byte %x", judged, fill)
		}
	}
}

// A stale tail gives such codes in most frames.
func TestAJPEGWhoseCodesEndInTheMiddleOfARowIsRefused(t *testing.T) {
	// Each of its 1,024 blocks takes six bits.
	gray := image.NewGray(image.Rect(0, 0, 512, 128))
	copy(gray.Pix, bytes.Repeat([]byte{128}, len(gray.Pix)))
	var whole bytes.Buffer
	must(t, jpeg.Encode(&whole, gray, nil))
	spareRow := with120Rows(whole.Bytes())
	// Rows of 65 blocks end after 975, within a byte, and the next would end after 1,040.
	broken := slices.Clone(spareRow)
	copy(broken[bytes.Index(broken, []byte{0xff, 0xc0})+7:], []byte{520 >> 8, 520 & 0xff})
	for _, decoder := range []string{"go", "libjpeg-turbo"} {
		model := plateMirror(t, decoder)
		_, err := seenBy(t, model, oip.Bytes(spareRow))
		must(t, err)
		if _, err := seenBy(t, model, oip.Bytes(broken)); !errors.Is(err, runtime.ErrBadInput) {
			t.Errorf("%s: %v", decoder, err)
		}
	}
}

// judgedStaleTails counts the frames that pass, of 51 that end in a longer frame's bytes.
func judgedStaleTails(t *testing.T, passes passRule, decoder string) (judged int) {
	t.Helper()
	model, plate, before := plateMirror(t, decoder), plateJPEG(t, 1, 120, ""), plateJPEG(t, 2, 160, "")
	for _, buffer := range [][]byte{before, beforeTheEnd(before, junk(1, 16)), before[:len(before)-10]} {
		judged += judgedCuts(t, passes, model, plate, buffer)
	}
	return judged
}

// discJPEG returns Pillow's file of a noisy disc on black. With optimized tables, zeros are the codes of a black block.
func discJPEG(t *testing.T, optimized bool) []byte {
	t.Helper()
	needsPillowAndOpenCV(t)
	file, err := exec.Command(debianPython, "-c", fmt.Sprintf(`import numpy, sys
from PIL import Image
y, x = numpy.mgrid[:480, :640]
levels = numpy.where(numpy.hypot(x - 320, y - 240) < 170, numpy.random.RandomState(1).normal(100, 4, x.shape), 0)
Image.fromarray(numpy.dstack([levels, levels * 0.9, levels * 0.8]).astype("uint8")).save(sys.stdout.buffer, "JPEG", optimize="%t" == "true")`, optimized)).Output()
	must(t, err)
	return file
}

// judgedHoles loses a packet of the file in many places, and counts the frames that pass.
func judgedHoles(t *testing.T, passes passRule, model runtime.Model, file []byte) (judged int) {
	t.Helper()
	const packet = 1400
	for at := 2000; at+2*packet < len(file); at += packet / 4 {
		broken := slices.Clone(file)
		clear(broken[at : at+packet])
		if passes(t, model, broken) {
			judged++
		}
	}
	return judged
}

// passRule says whether a broken file has got through.
type passRule func(t *testing.T, model runtime.Model, file []byte) bool

// unrefused reports whether a frame gets any verdict.
func unrefused(t *testing.T, model runtime.Model, file []byte) bool {
	t.Helper()
	_, err := seenBy(t, model, oip.Bytes(file))
	if err != nil && !errors.Is(err, runtime.ErrBadInput) {
		t.Fatal(err)
	}
	return err == nil
}

// unmarked reports whether a frame gets a verdict that is not marked as doubtful.
func unmarked(t *testing.T, model runtime.Model, file []byte) bool {
	t.Helper()
	frame := runtime.NewFrame(oip.Bytes(file))
	defer frame.Close()
	_, err := model.Judge(t.Context(), "A", frame)
	if err != nil && !errors.Is(err, runtime.ErrBadInput) {
		t.Fatal(err)
	}
	return err == nil && frame.Doubt() == nil
}
