package oip

import (
	"bytes"
	"io"
	"sync"
)

// payload is the body of a request. Its pieces may be the caller's images, which it can give back while it is being read.
type payload struct {
	size int

	mu     sync.RWMutex
	pieces [][]byte
}

func (p *payload) open() (io.ReadCloser, error) {
	return io.NopCloser(io.NewSectionReader(p, 0, int64(p.size))), nil
}

// ReadAt must not be asked for bytes beyond the end.
func (p *payload) ReadAt(to []byte, offset int64) (n int, _ error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, piece := range p.pieces {
		skipped := min(offset, int64(len(piece)))
		offset -= skipped
		n += copy(to[n:], piece[skipped:])
	}
	return n, nil
}

func (p *payload) detach() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pieces = [][]byte{bytes.Join(p.pieces, nil)}
}
