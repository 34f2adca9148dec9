package modelstore

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

// span is the bytes of one chunk from from up to to.
type span struct{ chunk, from, to int }

// wants is what a download has yet to ask a source for, and the chunks of which it has some bytes. Those outlive their
// requests, so that even a link that breaks more often than once a chunk gets somewhere.
type wants struct {
	m  *manifest
	mu sync.Mutex
	// spans is in the model's order, which is the order in which relays pass chunks on.
	spans []span
	begun map[int]*assembly
}

// assembly is a chunk whose spans are arriving.
type assembly struct {
	buf     *[]byte
	lacking int
}

// buffers spares a store the garbage of a whole model.
var buffers sync.Pool

// takeBuffer returns at least so many bytes, to be put back in buffers.
func takeBuffer(size int) *[]byte {
	if buf, _ := buffers.Get().(*[]byte); buf != nil && len(*buf) >= size {
		return buf
	}
	return new(make([]byte, size))
}

func newWants(m *manifest, chunks []int) *wants {
	w := &wants{m: m, begun: map[int]*assembly{}}
	for _, i := range chunks {
		w.spans = append(w.spans, span{i, 0, m.chunks[i].Len})
	}
	return w
}

// take removes the spans for one request, of at most so many bytes. Only its ends may lie within a chunk.
func (w *wants) take(most int) (taken []span, bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for runs := 0; len(w.spans) > 0 && bytes < most; {
		s := w.spans[0]
		if len(taken) > 0 {
			last := taken[len(taken)-1]
			if s.chunk != last.chunk+1 {
				runs++
			}
			if runs == maxRuns || s.from > 0 || last.to < w.m.chunks[last.chunk].Len {
				break
			}
		}
		if s.to-s.from > most-bytes {
			s.to = s.from + most - bytes
			w.spans[0].from = s.to
		} else {
			w.spans = w.spans[1:]
		}
		taken, bytes = append(taken, s), bytes+s.to-s.from
	}
	return taken, bytes
}

// giveBack makes spans wanted again.
func (w *wants) giveBack(spans ...span) {
	if len(spans) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.spans = append(w.spans, spans...)
	slices.SortFunc(w.spans, func(a, b span) int { return cmp.Or(a.chunk-b.chunk, a.from-b.from) })
}

func (w *wants) empty() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.spans) == 0
}

// place returns the memory into which a span is to be read.
func (w *wants) place(s span) []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.begun[s.chunk] == nil {
		w.begun[s.chunk] = &assembly{takeBuffer(1 + w.m.longest), w.m.chunks[s.chunk].Len}
	}
	return (*w.begun[s.chunk].buf)[s.from:s.to]
}

// arrived notes that n more bytes of a chunk are in their place. It returns the chunk's buffer once it is whole.
func (w *wants) arrived(chunk, n int) *[]byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	a := w.begun[chunk]
	a.lacking -= n
	if a.lacking > 0 {
		return nil
	}
	delete(w.begun, chunk)
	return a.buf
}

// query returns the parameters that ask for spans which take has given.
func (w *wants) query(spans []span) string {
	last := spans[len(spans)-1]
	query := fmt.Appendf(nil, "skip=%d&trim=%d", spans[0].from, w.m.chunks[last.chunk].Len-last.to)
	for i, s := range spans {
		if i == 0 || spans[i-1].chunk != s.chunk-1 {
			query = fmt.Appendf(query, "&from=%d", s.chunk)
		}
		if s == last || spans[i+1].chunk != s.chunk+1 {
			query = fmt.Appendf(query, "&to=%d", s.chunk+1)
		}
	}
	return string(query)
}
