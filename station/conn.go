package station

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"kestrel/oip"
)

// pool is the connections to one node, as an http.RoundTripper that does its I/O on the caller's goroutine.
// http.Transport keeps two goroutines for each connection, and in a process that feeds thousands of nodes,
// collecting garbage among their stacks makes parts late. A pool heeds a request's deadline, but not its cancellation.
type pool struct {
	dial func(context.Context) (net.Conn, error)
	// busy holds a token for each part under way. spare holds more, for a node that is judging and has lately been in time.
	busy, extra chan struct{}
	deadline    time.Duration
	// maxWait bounds the wait for a token. A part that has used up its time here would be judged after its station has left.
	maxWait time.Duration

	mu   sync.Mutex
	idle []*conn
	// judged is when the node last gave a verdict, and timely when it gave one within deadline.
	judged, timely time.Time
}

// errOldConnection marks a silence that may be the connection's, and not the node's.
var errOldConnection = errors.New("no answer on a connection that had lain idle")

type conn struct {
	net.Conn
	in *bufio.Reader
}

// writeSize takes few system calls for a large frame, and still fits in a core's cache.
const writeSize = 256 << 10

// writers are shared, since a process may have thousands of connections and few of them send at once.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeSize) }}

func (c *conn) send(req *http.Request) error {
	out := writers.Get().(*bufio.Writer)
	defer writers.Put(out)
	// The wrappers hide what their contents are. A socket would take the body in pieces of its own choosing, and
	// a buffer would be flushed after the headers, which wakes the node twice.
	out.Reset(struct{ io.Writer }{c})
	if err := req.Write(struct{ *bufio.Writer }{out}); err != nil {
		return err
	}
	return out.Flush()
}

func (p *pool) noteAnswer(began time.Time, answer *http.Response) {
	if answer == nil || answer.StatusCode != http.StatusOK {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.judged = time.Now()
	if p.judged.Sub(began) <= p.deadline {
		p.timely = p.judged
	}
}

func (p *pool) extraIfTimely() chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.judged) > 2*p.deadline || time.Since(p.timely) > p.maxWait {
		return nil
	}
	return p.extra
}

func (p *pool) RoundTrip(req *http.Request) (answer *http.Response, _ error) {
	// Only parts take turns. A question about the node must get through while they wait.
	if req.Method == http.MethodPost {
		defer func(began time.Time) { p.noteAnswer(began, answer) }(time.Now())
		select {
		case p.busy <- struct{}{}:
			defer func() { <-p.busy }()
		case p.extraIfTimely() <- struct{}{}:
			defer func() { <-p.extra }()
		case <-time.After(p.maxWait):
			return nil, fmt.Errorf("earlier parts hold every connection: %w", context.DeadlineExceeded)
		case <-req.Context().Done():
			return nil, req.Context().Err()
		}
	}
	if c := p.take(); c != nil {
		resp, err := p.exchange(c, req)
		if err == nil {
			return resp, nil
		}
		// The node has restarted or closed what lay idle, or a firewall has forgotten it. The others are no better.
		p.close()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, fmt.Errorf("%w: %w", errOldConnection, err)
		}
		// Sending again is safe: a part judged twice counts once.
		if req.GetBody != nil {
			if req.Body, err = req.GetBody(); err != nil {
				return nil, err
			}
		}
	}
	socket, err := p.dial(req.Context())
	if err != nil {
		return nil, err
	}
	return p.exchange(&conn{socket, bufio.NewReader(socket)}, req)
}

// exchange reads the whole answer, so that the connection is free again when it returns.
func (p *pool) exchange(c *conn, req *http.Request) (resp *http.Response, err error) {
	defer func() {
		if err != nil || resp.Close {
			c.Close()
			return
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.idle = append(p.idle, c)
	}()
	deadline, _ := req.Context().Deadline()
	if err := c.SetDeadline(deadline); err != nil {
		return nil, err
	}
	if err := c.send(req); err != nil {
		return nil, err
	}
	if resp, err = http.ReadResponse(c.in, req); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, oip.MaxBody))
	if err != nil {
		return nil, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// take returns the connection that was used last, or nil.
func (p *pool) take() *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	c := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return c
}

// close closes the idle connections.
func (p *pool) close() {
	for c := p.take(); c != nil; c = p.take() {
		c.Close()
	}
}
