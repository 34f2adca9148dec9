package oip

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxBodyMemory is the most memory that a node gives to requests, however many stations send at once.
	MaxBodyMemory = 4 * MaxBody
	// bodyTimeout bounds how long a station may take to send its images, and to take its answer.
	bodyTimeout = 30 * time.Second
	// firstBuffer is the room for a body of unknown length. It doubles as needed.
	firstBuffer = 64 << 10
)

var errNoRoom = errors.New("this node has no room for more images at the moment: try a line mate")

// bodies shares MaxBodyMemory among requests. When it is used up, the upload that began first is cut off: one that has stalled
// must not keep out those that have not.
type bodies struct {
	buffers sync.Pool

	mu sync.Mutex
	// changed is signalled when a body is cut off or released.
	changed sync.Cond
	// used is the sum of all shares, and leaving that of the bodies which have been cut off.
	used, leaving int
	// arriving are the bodies that are still being read, oldest first.
	arriving []*body
}

// body is the memory of one request.
type body struct {
	all  *bodies
	data []byte
	// users counts the handler, and the work that goes on after it.
	users atomic.Int32
	// interrupt ends the read. It, share and cut need all.mu.
	interrupt func()
	share     int
	cut       bool
}

func newBodies() *bodies {
	all := &bodies{}
	all.changed.L = &all.mu
	return all
}

// opener finds the content in a request, and its length if that is known.
type opener func(*http.Request) (content io.Reader, length int64, err error)

// read reads a request's content, which the caller must release.
func (all *bodies) read(w http.ResponseWriter, r *http.Request, open opener) (*body, error) {
	// Setting a deadline fails only where there is no socket.
	socket := http.NewResponseController(w)
	_ = socket.SetReadDeadline(time.Now().Add(bodyTimeout))
	b := &body{all: all, interrupt: func() { _ = socket.SetReadDeadline(time.Now()) }}
	b.users.Store(1)
	all.mu.Lock()
	all.arriving = append(all.arriving, b)
	all.mu.Unlock()

	content, length, err := open(r)
	if err == nil {
		err = b.fill(content, int(length))
	}

	all.mu.Lock()
	all.arriving = slices.DeleteFunc(all.arriving, func(other *body) bool { return other == b })
	if b.cut {
		err = errNoRoom
	}
	all.mu.Unlock()
	if err != nil {
		b.release()
		// In HTTP/1 the rest of the body stands before the next request.
		if r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close")
		}
		return nil, err
	}
	return b, nil
}

// fill reads to the end. length is negative if it is not known.
func (b *body) fill(r io.Reader, length int) error {
	// One spare byte shows the end, or that there is more than may be.
	room := length + 1
	if length < 0 {
		room = firstBuffer
	}
	for {
		if len(b.data) == cap(b.data) {
			if err := b.grow(min(max(room, 2*len(b.data)), MaxBody+1)); err != nil {
				return err
			}
		}
		n, err := r.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+n]
		switch {
		case len(b.data) > MaxBody:
			return tooLarge()
		case errors.Is(err, io.EOF) && len(b.data) < length:
			return readFailure(io.ErrUnexpectedEOF)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return readFailure(err)
		}
	}
}

func (b *body) grow(size int) error {
	// Frames of one camera differ a little in size, and should fit each other's buffers.
	spare := min(size/4, 1<<20)
	if err := b.reserve(size + 2*spare - cap(b.data)); err != nil {
		return err
	}
	buffer, ok := b.all.buffers.Get().(*[]byte)
	if !ok || cap(*buffer) < size || cap(*buffer) > size+2*spare {
		buffer = new(make([]byte, 0, size+spare))
	}
	b.data = append((*buffer)[:0], b.data...)
	return nil
}

// reserve adds to the body's share of the memory. It waits for the uploads that it cuts off to let go of theirs.
func (b *body) reserve(more int) error {
	all := b.all
	all.mu.Lock()
	defer all.mu.Unlock()
	for !b.cut && all.used+more > MaxBodyMemory {
		if all.used-all.leaving+more <= MaxBodyMemory {
			all.changed.Wait()
			continue
		}
		if len(all.arriving) == 0 || all.arriving[0] == b {
			return errNoRoom
		}
		oldest := all.arriving[0]
		all.arriving = slices.Delete(all.arriving, 0, 1)
		all.leaving += oldest.share
		oldest.cut = true
		oldest.interrupt()
		all.changed.Broadcast()
	}
	if b.cut {
		return errNoRoom
	}
	all.used += more
	b.share += more
	return nil
}

func (b *body) keep() (release func()) {
	b.users.Add(1)
	return b.release
}

func (b *body) release() {
	if b.users.Add(-1) > 0 {
		return
	}
	all := b.all
	if buffer := b.data; buffer != nil {
		all.buffers.Put(&buffer)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.used -= b.share
	if b.cut {
		all.leaving -= b.share
	}
	all.changed.Broadcast()
}

func tooLarge() error {
	return refuse(http.StatusRequestEntityTooLarge, "a request may have at most %d MiB", MaxBody>>20)
}
