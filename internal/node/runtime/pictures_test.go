package runtime

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image/color"
	"maps"
	goruntime "runtime"
	"slices"
	"testing"

	"kestrel/oip"
)

// tiffOf returns a gray TIFF of 3x2 pixels, with some tags changed, or left out if nil. It has data enough for three colors.
func tiffOf(changes map[uint16][]uint16) oip.Tensor {
	const size, data = 18, 16
	tags := map[uint16][]uint16{256: {3}, 257: {2}, 258: {8}, 259: {1}, 262: {1}, 273: {data}, 278: {2}, 279: {size}}
	maps.Copy(tags, changes)
	maps.DeleteFunc(tags, func(_ uint16, values []uint16) bool { return values == nil })
	order := binary.LittleEndian
	// A list of over two values lies outside its entry. The only one is that of three times eight bits.
	file := append(order.AppendUint32([]byte("II*\x00"), data+size), 8, 0, 8, 0, 8, 0, 0, 0)
	file = order.AppendUint16(append(file, bytes.Repeat([]byte{1}, size)...), uint16(len(tags)))
	for _, tag := range slices.Sorted(maps.Keys(tags)) {
		file, _ = binary.Append(file, order, []uint16{tag, 3, uint16(len(tags[tag])), 0, tags[tag][0], 0})
	}
	return oip.Bytes(append(file, 0, 0, 0, 0))
}

func TestTIFFsThatWouldGiveWrongPixelsAreRefused(t *testing.T) {
	type tags = map[uint16][]uint16
	in := inputOf(t, grayInput+`, "resize": "bilinear"}`)
	for _, plain := range []tags{{}, {274: {1}, 266: {1}, 284: {2}, 317: {1}}, {262: {2}, 277: {3}, 258: {8, 8, 8}}} {
		if _, err := in.from(tiffOf(plain)); err != nil {
			t.Errorf("%v: %v", plain, err)
		}
	}
	for want, odd := range map[string]tags{
		"Orientation":         {274: {3}},
		"FillOrder":           {266: {2}},
		"PlanarConfiguration": {262: {2}, 277: {3}, 258: {8, 8, 8}, 284: {2}},
		"Predictor":           {317: {2}},
		"SamplesPerPixel":     {277: {2}},
		"as its negative":     {259: {4}, 262: {1}, 258: {1}},
		"tag Predictor":       {317: {3}, 259: {5}},
		"is missing":          {258: {16}, 262: nil},
	} {
		_, err := in.from(tiffOf(odd))
		if wantError(t, err, want); !errors.Is(err, ErrBadInput) {
			t.Errorf("%v does not blame the frame", err)
		}
	}
}

// Pillow inverts both files of 8 bits too, and cv2.imread by default the one of 16.
func TestPublishedVersionsKeepThePixelsOfATIFFWhoseWhiteIsZero(t *testing.T) {
	in := inputOf(t, grayInput+`, "resize": "bilinear"}`)
	want, err := in.from(asPNG(plain(3, 2, color.Gray{Y: 254})))
	if err != nil {
		t.Fatal(err)
	}
	for _, tags := range []map[uint16][]uint16{{262: {0}}, {262: nil}, {262: {0}, 258: {16}}} {
		if got, err := in.from(tiffOf(tags)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%v: got %v, %v, want %v", tags, got, err, want)
		}
	}
}

func TestAFileThatIsSentAsNumbersIsNoRowOfPixels(t *testing.T) {
	file := asPNG(plain(9, 9, color.White)).Data
	size := int64(len(file))
	for _, shape := range [][]int64{{1, size}, {size, 1}, {1, size, 1}} {
		_, err := inputOf(t, grayInput+`, "resize": "bilinear"}`).from(oip.Tensor{Datatype: "UINT8", Shape: shape, Data: file})
		wantError(t, err, "a picture's file as BYTES")
	}
	lineScan := inputOf(t, `"datatype": "FP32", "shape": [1, 1, 1, 4], "image": {"layout": "NCHW", "colors": "gray", "divide_by": 255, "resize": "bilinear"}`)
	if _, err := lineScan.from(oip.Tensor{Datatype: "UINT8", Shape: []int64{1, 8}, Data: make([]byte, 8)}); err != nil {
		t.Errorf("a model that takes one row: %v", err)
	}
}

func TestHugePicturesWaitForEachOtherAndHoldUpNoOthers(t *testing.T) {
	m := load(t, folder(t, `{"runtime": "fake", "file": "pid", "decoder": "libjpeg-turbo", "options": {}, "output": {"name": "y", "reject_above": 0.5},
		"input": {"name": "x", `+grayInput+`, "resize": true}}}`), node).(*child)
	ordinary := asPNG(plain(3, 2, color.White))
	hugePNG := slices.Clone(ordinary.Data)
	copy(hugePNG[16:], "\x00\x00\x20\x00\x00\x00\x10\x00")
	binary.BigEndian.PutUint32(hugePNG[29:], crc32.ChecksumIEEE(hugePNG[12:29]))
	// Both have 8,192 x 1,024 pixels in color, behind a comment and a stray byte.
	const before, size = "\xff\xd8\xff\xfe\x00\x04\xff\xc0\x00\xff", "\x00\x11\x08\x04\x00\x20\x00\x03"
	baseline, progressive := encoded(before+"\xc0"+size), encoded(before+"\xc2"+size)

	if got, want := m.decodingHuge.room, min(3, goruntime.GOMAXPROCS(0)); got != want {
		t.Errorf("%d huge pictures may be decoded at once, want %d", got, want)
	}
	for range m.decodingHuge.room {
		m.decodingHuge.working = append(m.decodingHuge.working, &ticket{})
	}
	waits := func() bool {
		m.decodingHuge.mu.Lock()
		defer m.decodingHuge.mu.Unlock()
		return len(m.decodingHuge.waiting) > 0
	}
	for name, c := range map[string]struct {
		file  oip.Tensor
		waits bool
	}{"huge PNG": {oip.Bytes(hugePNG), true}, "progressive JPEG": {progressive, true}, "baseline JPEG": {baseline, false}, "PNG": {ordinary, false}} {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			_, err := m.Judge(ctx, "A", NewFrame(c.file))
			ended <- err
		}()
		eventually(t, name+" ends or waits", func() bool { return len(ended) > 0 || waits() })
		cancel()
		if err := <-ended; errors.Is(err, context.Canceled) != c.waits {
			t.Errorf("%s: %v", name, err)
		}
	}
}
