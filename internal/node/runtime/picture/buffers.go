package picture

import (
	"context"
	"runtime"
	"slices"
	"sync"
)

// maxBuffers is enough for 40 frames a second that take 200 ms each.
const maxBuffers = 8

// allBuffers has buffers for the decoder Go and for the others, so that a version with the slow one cannot hold up one with a fast one.
// Huge frames take turns in buffers of their own, and so hold up no others.
var allBuffers = map[bufferKind]*buffers{
	{}:                       newBuffers(min(runtime.GOMAXPROCS(0), maxBuffers), decodeTurbo),
	{slow: true}:             newBuffers(runtime.GOMAXPROCS(0), decodeGo),
	{huge: true}:             newHugeBuffers(Turbo, decodeTurbo),
	{slow: true, huge: true}: newHugeBuffers(Go, decodeGo),
}

type bufferKind struct{ slow, huge bool }

// buffers holds the node's decoded frames, and so bounds their memory.
//
// A frame stays in its buffer for the next version that asks, but only a version that is reading the pixels keeps others
// out. Parts that queue for a slow model therefore hold no buffer. A version that asks after the buffer has gone to
// another frame decodes again. So does one that asks for a huge frame, which is let go with its last reader.
type buffers struct {
	decode func(*helper, []byte) (decoded, error)
	huge   bool

	mu  sync.Mutex
	all []*buffer
	// freed is closed and replaced whenever a buffer loses its last reader.
	freed chan struct{}
}

type buffer struct {
	helper  helper
	frame   *Frame
	readers int
	// decoded decodes the frame at its first call.
	decoded func() (decoded, error)
}

func newBuffers(count int, decode func(*helper, []byte) (decoded, error)) *buffers {
	bs := &buffers{decode: decode, freed: make(chan struct{})}
	for range count {
		bs.all = append(bs.all, new(buffer))
	}
	return bs
}

// take returns the frame's buffer, which the caller must give back.
func (bs *buffers) take(ctx context.Context, frame *Frame) (*buffer, error) {
	for {
		b, freed := bs.tryTake(frame)
		if b != nil {
			return b, nil
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (bs *buffers) tryTake(frame *Frame) (*buffer, <-chan struct{}) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	i := slices.IndexFunc(bs.all, func(b *buffer) bool { return b.frame == frame })
	if i < 0 {
		// Taking the first leaves the later ones without memory or a helper until frames overlap.
		i = slices.IndexFunc(bs.all, func(b *buffer) bool { return b.readers == 0 })
	}
	if i < 0 {
		return nil, bs.freed
	}
	b := bs.all[i]
	if b.frame != frame {
		b.frame = frame
		b.decoded = sync.OnceValues(func() (decoded, error) { return bs.decode(&b.helper, frame.Data) })
	}
	b.readers++
	return b, nil
}

func (bs *buffers) giveBack(b *buffer) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b.readers--
	if b.readers == 0 {
		if bs.huge {
			b.frame, b.decoded = nil, nil
		}
		close(bs.freed)
		bs.freed = make(chan struct{})
	}
}

func (bs *buffers) forget(frame *Frame) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for _, b := range bs.all {
		if b.frame == frame {
			b.frame, b.decoded = nil, nil
		}
	}
}
