package rpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/timing"
)

// trunkRetry is how long calls go one by one to a replica that has refused a trunk.
const trunkRetry = time.Minute

var (
	errNoTrunk   = errors.New("the replica takes no trunk")
	errTrunkIdle = errors.New("the connection was closed for want of calls")
)

// NewAgentClient is NewLinkClient for a site agent, whose frequent calls go on one trunk to each replica. It compresses requests.
func NewAgentClient(config *tls.Config, proxy *url.URL) *http.Client {
	opener := newTransport(config, proxy)
	opener.DisableKeepAlives = true
	watchSilence(opener)
	return Compressing(&http.Client{Transport: &trunks{opener: opener, single: NewLinkClient(config, proxy).Transport, open: map[string]*trunk{}}})
}

// trunks is an http.RoundTripper.
type trunks struct {
	opener *http.Transport
	single http.RoundTripper

	mu   sync.Mutex
	open map[string]*trunk
}

func (ts *trunks) RoundTrip(req *http.Request) (*http.Response, error) {
	if !OnTrunk(req.URL.Path) || req.Body == nil {
		return ts.single.RoundTrip(req)
	}
	defer req.Body.Close()
	body, err := io.ReadAll(req.Body)
	if err != nil {
		return nil, err
	}
	resp, err := ts.to(req.URL.Host).call(req, body)
	if !errors.Is(err, errNoTrunk) {
		return resp, err
	}
	again := req.WithContext(req.Context())
	again.Body = io.NopCloser(bytes.NewReader(body))
	return ts.single.RoundTrip(again)
}

// to returns the trunk to a replica. Its dial outlasts the call that it is for, as net/http's does.
func (ts *trunks) to(addr string) *trunk {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.open[addr]
	if t == nil || t.life.Err() != nil && (!errors.Is(context.Cause(t.life), errNoTrunk) || clock.Now() > t.began+trunkRetry) {
		t = &trunk{began: clock.Now(), queued: make(chan struct{}, 1), calls: map[uint32]*trunkCall{}}
		t.life, t.end = context.WithCancelCause(context.Background())
		ts.open[addr] = t
		go t.run(ts.opener, addr)
	}
	return t
}

// trunk is the agent's end. It lives until its connection fails or has had no call for a minute.
type trunk struct {
	began time.Duration
	life  context.Context
	end   context.CancelCauseFunc
	// tls is set before any answer comes.
	tls    *tls.ConnectionState
	queued chan struct{}

	mu    sync.Mutex
	last  uint32
	calls map[uint32]*trunkCall
	queue []trunkFrame
	// heard is when the last frame came, and used when the last call began.
	heard, used time.Duration
}

type trunkCall struct {
	answer []byte
	done   chan struct{}
}

// run sends calls right behind the request for the upgrade. To wait for its answer would cost a rollback a round trip.
func (t *trunk) run(opener *http.Transport, addr string) {
	late := time.AfterFunc(timing.FirstByte, func() { t.end(context.DeadlineExceeded) })
	defer late.Stop()
	conn, err := askForTrunk(t.life, opener, addr)
	if err != nil {
		t.end(err)
		return
	}
	state := conn.ConnectionState()
	t.mu.Lock()
	t.tls, t.heard, t.used = &state, clock.Now(), clock.Now()
	t.mu.Unlock()
	var writer sync.WaitGroup
	writer.Go(func() { t.write(conn) })
	r := bufio.NewReader(conn)
	if err = trunkAccepted(r); err == nil {
		late.Stop()
		err = t.read(r)
	}
	t.end(err)
	writer.Wait()
}

func (t *trunk) call(req *http.Request, body []byte) (*http.Response, error) {
	if t.life.Err() != nil {
		return nil, context.Cause(t.life)
	}
	f, c := trunkFrame{kind: plainCall, data: append([]byte(req.URL.Path+"\n"), body...)}, &trunkCall{done: make(chan struct{})}
	if req.Header.Get("Content-Encoding") == "gzip" {
		f.kind = packedCall
	}
	t.mu.Lock()
	t.last++
	f.call, t.calls[t.last], t.used = t.last, c, clock.Now()
	t.send(f)
	t.mu.Unlock()
	select {
	case <-c.done:
	case <-t.life.Done():
	case <-req.Context().Done():
	}
	if !t.drop(f.call) {
		body, status := c.answer[:len(c.answer)-2], int(binary.BigEndian.Uint16(c.answer[len(c.answer)-2:]))
		return &http.Response{
			StatusCode: status, Status: fmt.Sprint(status, " ", http.StatusText(status)), Header: http.Header{}, Request: req, TLS: t.tls,
			Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
		}, nil
	}
	if err := req.Context().Err(); err != nil {
		return nil, err
	}
	return nil, context.Cause(t.life)
}

// drop gives a call up, and reports whether it was still without its answer.
func (t *trunk) drop(call uint32) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.calls[call] == nil {
		return false
	}
	delete(t.calls, call)
	if i := slices.IndexFunc(t.queue, func(f trunkFrame) bool { return f.call == call }); i >= 0 {
		t.queue = slices.Delete(t.queue, i, i+1)
	} else {
		t.send(trunkFrame{kind: dropCall, call: call})
	}
	return true
}

// send needs the lock. No caller writes for itself, since a write to a frozen replica can hang.
func (t *trunk) send(f trunkFrame) {
	t.queue = append(t.queue, f)
	select {
	case t.queued <- struct{}{}:
	default:
	}
}

// write sends what is queued, and a ping whenever the connection has been quiet in either direction.
func (t *trunk) write(conn io.Writer) {
	timer := time.NewTimer(linkPing)
	defer timer.Stop()
	for wrote, pinged := clock.Now(), clock.Now(); ; {
		t.mu.Lock()
		now, queue, idle := clock.Now(), t.queue, len(t.calls) == 0 && clock.Now() > t.used+trunkSilence
		due := min(max(t.heard, pinged)+linkPing, wrote+trunkSilence/4)
		t.queue = nil
		t.mu.Unlock()
		if idle {
			t.end(errTrunkIdle)
			return
		}
		if now >= due {
			queue, pinged = append(queue, trunkFrame{kind: ping}), now
		}
		var data []byte
		for _, f := range queue {
			data = append(data, f.encode()...)
		}
		if data != nil {
			if _, err := conn.Write(data); err != nil {
				return // the read fails too, but first gets the replica's reason
			}
			wrote = now
			continue
		}
		timer.Reset(due - now)
		select {
		case <-t.queued:
		case <-timer.C:
		case <-t.life.Done():
			return
		}
	}
}

func (t *trunk) read(r *bufio.Reader) error {
	for {
		f, err := readTrunkFrame(r, func() {})
		if err == nil {
			err = t.take(f)
		}
		if err != nil {
			return err
		}
	}
}

func (t *trunk) take(f trunkFrame) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heard = clock.Now()
	c := t.calls[f.call]
	switch {
	case c == nil || f.kind == ping:
		return nil
	case len(c.answer)+len(f.data) > maxMessage:
		return errFrameTooLarge
	case f.kind != answerPiece && (f.kind != answerRest || len(f.data) < 2):
		return errors.New("the replica's answer cannot be read")
	}
	c.answer = append(c.answer, f.data...)
	if f.kind == answerRest {
		delete(t.calls, f.call)
		close(c.done)
	}
	return nil
}
