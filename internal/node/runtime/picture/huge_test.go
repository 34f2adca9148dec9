package picture

import (
	"encoding/binary"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrel/oip"
)

// pngHeader is the start of a PNG, which is enough to tell its memory.
func pngHeader(width, height uint32, bits, colorType byte) []byte {
	order := binary.BigEndian
	chunk := append(order.AppendUint32(order.AppendUint32([]byte("IHDR"), width), height), bits, colorType, 0, 0, 0)
	return order.AppendUint32(append([]byte("\x89PNG\r\n\x1a\n\x00\x00\x00\x0d"), chunk...), crc32.ChecksumIEEE(chunk))
}

func TestAsManyHugeFramesAreDecodedAtOnceAsFitTheirMemory(t *testing.T) {
	const gray, color = 0, 2
	for name, c := range map[string]struct {
		file []byte
		want int64
	}{
		"20 megapixels in gray":  {pngHeader(5472, 3648, 8, gray), 3},
		"20 megapixels in color": {pngHeader(5472, 3648, 8, color), 3},
		"the largest":            {pngHeader(8192, 4096, 16, color), 1},
		"the largest JPEG":       {[]byte("\xff\xd8\xff\xc2\x00\x11\x08\x10\x00\x20\x00\x03"), 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var begun atomic.Int64
			finish := make(chan struct{})
			bs := newHugeBuffers(Turbo, func(_ *helper, file []byte) (decoded, error) {
				begun.Add(1)
				<-finish
				return &pixels[uint8]{levels: file}, nil
			})
			var parts sync.WaitGroup
			for range 5 {
				parts.Go(func() { read(t, bs, &Frame{Tensor: oip.Bytes(c.file)}) })
			}
			synctest.Wait()
			if begun.Load() != c.want {
				t.Errorf("%s: %d at once, want %d", name, begun.Load(), c.want)
			}
			close(finish)
			parts.Wait()
		})
	}
}
