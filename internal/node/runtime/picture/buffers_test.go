package picture

import (
	"context"
	"errors"
	"image"
	"sync"
	"sync/atomic"
	"testing"

	"kestrel/oip"
)

// counting returns buffers whose pictures are one pixel with the file's first byte, and how often they have decoded.
func counting(count int) (*buffers, *atomic.Int64) {
	decodings := new(atomic.Int64)
	return newBuffers(count, func(_ *helper, file []byte) (decoded, error) {
		decodings.Add(1)
		return &pixels[uint8]{size: image.Pt(1, 1), channels: 1, levels: file}, nil
	}), decodings
}

func read(t *testing.T, bs *buffers, frame *Frame) {
	b, err := bs.take(t.Context(), frame)
	if err != nil {
		t.Error(err)
		return
	}
	defer bs.giveBack(b)
	if got, _ := b.decoded(); got.(*pixels[uint8]).levels[0] != frame.Data[0] {
		t.Error("a version got the pixels of another frame")
	}
}

func TestVersionsShareOneDecoding(t *testing.T) {
	bs, decodings := counting(2)
	for part := range byte(100) {
		frame := &Frame{Tensor: oip.Bytes([]byte{part})}
		var versions sync.WaitGroup
		versions.Go(func() { read(t, bs, frame) })
		versions.Go(func() { read(t, bs, frame) })
		versions.Wait()
		read(t, bs, frame)
		bs.forget(frame)
	}
	if decodings.Load() != 100 {
		t.Errorf("100 frames took %d decodings", decodings.Load())
	}
}

func TestManyFramesTakeTurnsInFewBuffers(t *testing.T) {
	bs, _ := counting(2)
	var parts sync.WaitGroup
	for part := range byte(200) {
		frame := &Frame{Tensor: oip.Bytes([]byte{part})}
		parts.Go(func() { read(t, bs, frame) })
		parts.Go(func() { read(t, bs, frame) })
	}
	parts.Wait()
}

func TestAHugeFrameIsNotKeptWhileItWaitsForAModel(t *testing.T) {
	bs := newHugeBuffers(Turbo, func(_ *helper, file []byte) (decoded, error) {
		return &pixels[uint8]{size: image.Pt(MaxPixels, 1), channels: 3, levels: file}, nil
	})
	read(t, bs, &Frame{Tensor: oip.Bytes([]byte{1})})
	if bs.all[0].decoded != nil {
		t.Error("the buffer still holds the pixels")
	}
}

func TestABufferThatIsBeingReadGoesToNoOtherFrame(t *testing.T) {
	bs, _ := counting(1)
	if _, err := bs.take(t.Context(), &Frame{}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := bs.take(ctx, &Frame{}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
