package tap

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
)

const (
	// tapeBytes is how much waits for a reader.
	tapeBytes = 16 << 20
	// keptCalls is how many old calls of each agent and path are kept for a replay.
	keptCalls = 32
)

// Message is a request or an answer on a plant's link.
type Message struct {
	// Time is a reading of clock.Now at HQ's end of the link.
	Time time.Duration `json:"time_ns"`
	From string        `json:"from"`
	To   string        `json:"to"`
	ToHQ bool          `json:"to_hq,omitempty"`
	Path string        `json:"path"`
	// Head is the first line and the headers. Body is whole, except that model bytes on their way down are left out.
	Head     string `json:"head"`
	Body     []byte `json:"body,omitempty"`
	Replayed bool   `json:"replayed,omitempty"`
}

// Page is a stretch of a tape. Messages are numbered from zero, and First is the number of the page's first.
type Page struct {
	First    int       `json:"first"`
	Messages []Message `json:"messages"`
}

// Tape holds a link's latest messages, and a sample of its older calls.
type Tape struct {
	mu        sync.Mutex
	latest    Page
	bytes     int
	kept      map[[2]string][][2]Message
	replaying bool
}

func (m Message) size() int { return 200 + len(m.Head) + len(m.Body) }

func (t *Tape) add(m Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m.Time = clock.Now()
	t.latest.Messages, t.bytes = append(t.latest.Messages, m), t.bytes+m.size()
	for t.bytes > tapeBytes && len(t.latest.Messages) > 1 {
		t.bytes -= t.latest.Messages[0].size()
		t.latest = Page{t.latest.First + 1, t.latest.Messages[1:]}
	}
}

// Read returns the messages from the given number on. The page starts later if the tape no longer has that one.
func (t *Tape) Read(from int) Page {
	t.mu.Lock()
	defer t.mu.Unlock()
	skip := min(max(0, from-t.latest.First), len(t.latest.Messages))
	return Page{t.latest.First + skip, slices.Clone(t.latest.Messages[skip:])}
}

// keep puts a call in place of a random one. So most of the sample is recent enough to pass for new, and some is old.
func (t *Tape) keep(request, answer Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kept == nil {
		t.kept = map[[2]string][][2]Message{}
	}
	key, call := [2]string{request.From, request.Path}, [2]Message{request, answer}
	if calls := t.kept[key]; len(calls) < keptCalls {
		t.kept[key] = append(calls, call)
	} else {
		calls[rand.N(1+rand.N(keptCalls))] = call
	}
}

// old returns one of the agent's earlier calls to the path, if a replay is on.
func (t *Tape) old(agent, path string) (request, answer Message, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	calls := t.kept[[2]string{agent, path}]
	if !t.replaying || len(calls) == 0 {
		return request, answer, false
	}
	call := calls[rand.N(len(calls))]
	return call[0], call[1], true
}

// Replay starts or ends a replay, and reports whether one is on. None starts while there is nothing to play.
func (t *Tape) Replay(on bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.replaying = on && len(t.kept) > 0
	return t.replaying
}

// Replaying reports whether a replay is on.
func (t *Tape) Replaying() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.replaying
}
