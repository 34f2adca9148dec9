package rpc

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	json "github.com/go-json-experiment/json/v1"
)

const (
	// headerTakesPushes is in the request of a Stream that reads pushes. One of release 5 would lose an answer for each.
	headerTakesPushes = "Kestrel-Takes-Pushes"
	// pushPrefix begins a push's frame. No question has the number 0.
	pushPrefix = `{"n":0,"body":`
)

// TakesPushes reports whether the request opens a Stream that an Audience will reach.
func TakesPushes(r *http.Request) bool { return r.Header.Get(headerTakesPushes) != "" }

// Audience is the open streams that a server can write to unasked. A push may be lost, so the answers must say the same.
type Audience struct {
	// Reversed has pushes go out from the last name to the first, so that two servers begin at opposite ends.
	Reversed bool

	mu      sync.Mutex
	members []*member
}

type member struct {
	name string
	conn io.Writer
	// current says that it has been sent every push since the last whole one, and writing that a push has yet to leave.
	current, writing bool
}

func (a *Audience) join(name string, conn io.Writer) (leave func()) {
	m := &member{name: name, conn: conn}
	a.mu.Lock()
	defer a.mu.Unlock()
	place, _ := slices.BinarySearchFunc(a.members, name, func(m *member, name string) int { return cmp.Compare(m.name, name) })
	a.members = slices.Insert(a.members, place, m)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.members = slices.DeleteFunc(a.members, func(other *member) bool { return other == m })
	}
}

// Push sends news to each stream that has had all earlier pushes, and whole to the others. It waits for no socket, and
// passes over a stream that has not taken the last push.
func (a *Audience) Push(news, whole any) {
	frameOf := func(v any) func() []byte {
		return sync.OnceValue(func() []byte {
			body, _ := json.Marshal(v) // an empty frame is dropped by its reader
			return fmt.Appendf(nil, "%s%s}\n", pushPrefix, body)
		})
	}
	newsFrame, wholeFrame := frameOf(news), frameOf(whole)
	a.mu.Lock()
	defer a.mu.Unlock()
	members := slices.All(a.members)
	if a.Reversed {
		members = slices.Backward(a.members)
	}
	for _, m := range members {
		if m.writing {
			m.current = false
			continue
		}
		frame := wholeFrame
		if m.current {
			frame = newsFrame
		}
		m.current, m.writing = true, true
		go func() {
			_, _ = m.conn.Write(frame()) // the stream's read fails too
			a.mu.Lock()
			defer a.mu.Unlock()
			m.writing = false
		}()
	}
}
