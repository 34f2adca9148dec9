package picture

import (
	"bytes"
	"errors"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/node/runtime/supervisor"
)

// noisyJPEGs returns a gray and a colored frame with the standard tables.
func noisyJPEGs(t testing.TB) (files [][]byte) {
	t.Helper()
	size, noise := image.Rect(0, 0, 128, 128), rand.NewChaCha8([32]byte{})
	gray, colored := image.NewGray(size), image.NewRGBA(size)
	_, _ = noise.Read(gray.Pix)
	_, _ = noise.Read(colored.Pix)
	for _, img := range []image.Image{gray, colored} {
		var file bytes.Buffer
		if err := jpeg.Encode(&file, img, nil); err != nil {
			t.Fatal(err)
		}
		files = append(files, file.Bytes())
	}
	return files
}

func TestTheDecoderGoRefusesAHoleOfZerosWithoutTheHelper(t *testing.T) {
	t.Setenv("PATH", "")
	if _, err := supervisor.Find(HelperName); err == nil {
		t.Skip("this machine has kestrel-jpeg installed")
	}
	for _, whole := range noisyJPEGs(t) {
		for at := 1000; at < len(whole)-1500; at += 499 {
			for _, file := range [][]byte{
				slices.Concat(whole[:at], make([]byte, 1400), whole[at+1400:]), slices.Concat(whole[:at], make([]byte, 20_000), whole[len(whole)-2:]),
			} {
				sent := slices.Clone(file)
				if _, err := decodeGo(&helper{}, file); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "run of zeros") {
					t.Errorf("zeros from byte %d of %d: %v", at, len(file), err)
				}
				if !bytes.Equal(file, sent) {
					t.Fatal("the station's bytes, which other versions read too, have changed")
				}
			}
		}
	}
}

func TestTheDecoderGoKeepsThePixelsOfAFrameThatIsPaddedWithZeros(t *testing.T) {
	zeros := make([]byte, 1000)
	comment := slices.Concat([]byte{0xff, 0xfe, 1002 >> 8, 1002 & 0xff}, zeros)
	for _, whole := range noisyJPEGs(t) {
		want, err := jpeg.Decode(bytes.NewReader(whole))
		if err != nil {
			t.Fatal(err)
		}
		end := len(whole) - 2
		for name, file := range map[string][]byte{
			"before the end marker": slices.Concat(whole[:end], zeros, whole[end:]),
			"with a trailer":        slices.Concat(whole[:end], zeros, []byte("camera 3"), zeros, whole[end:]),
			"after the end marker":  slices.Concat(whole, zeros),
			"in a header":           slices.Concat(whole[:2], comment, whole[2:]),
			"between headers":       slices.Concat(whole[:2], zeros, whole[2:]),
			"in a last segment":     slices.Concat(whole[:end], comment, whole[end:]),
		} {
			if got, err := decodeGo(&helper{}, file); err != nil || !reflect.DeepEqual(got.(goPicture).RGBA64Image, want) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

// With optimized tables, zeros can be the codes of flat blocks.
func TestZerosThatAreAPicturesCodesAreNoHole(t *testing.T) {
	table := func(class byte) []byte { return slices.Concat([]byte{class << 4, 1}, make([]byte, 15), []byte{0}) }
	flat := slices.Concat(
		[]byte{0xff, 0xd8, 0xff, 0xdb, 0, 67, 0}, bytes.Repeat([]byte{1}, 64),
		[]byte{0xff, 0xc0, 0, 11, 8, 2, 0, 2, 0, 1, 1, 0x11, 0},
		[]byte{0xff, huffmanTables, 0, 38}, table(0), table(1),
		[]byte{0xff, startOfScan, 0, 8, 1, 1, 0, 0, 63, 0}, make([]byte, 64*64*2/8), []byte{0xff, 0xd9})
	if _, err := decodeGo(&helper{}, flat); err != nil {
		t.Error(err)
	}
}

func FuzzMarkHoles(f *testing.F) {
	for _, whole := range noisyJPEGs(f) {
		f.Add(slices.Concat(whole[:700], make([]byte, 200), whole[len(whole)-2:]))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		got, marked := markHoles(file)
		if len(got) != len(file) || marked == bytes.Equal(got, file) {
			t.Errorf("marked is %t for %d bytes of %d", marked, len(got), len(file))
		}
	})
}
