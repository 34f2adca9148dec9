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
	opener, single http.RoundTripper

	mu   sync.Mutex
	open map[string]*trunk
}

func (ts *trunks) RoundTrip(req *http.Request) (*http.Response, error) {
	if !OnTrunk(req.URL.Path) || req.Body == nil {
		return ts.single.RoundTrip(req)
	}
	t := ts.to(req.URL.Host)
	select {
	case <-t.dialled:
	case <-req.Context().Done():
		return nil, req.Context().Err()
	}
	if errors.Is(context.Cause(t.life), errNoTrunk) {
		return ts.single.RoundTrip(req)
	}
	return t.call(req)
}

// to returns the trunk to a replica. Its dial outlasts the call that it is for, as net/http's does.
func (ts *trunks) to(addr string) *trunk {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.open[addr]
	if t == nil || t.life.Err() != nil && (!errors.Is(context.Cause(t.life), errNoTrunk) || clock.Now() > t.began+trunkRetry) {
		t = &trunk{began: clock.Now(), dialled: make(chan struct{}), queued: make(chan struct{}, 1), calls: map[uint32]*trunkCall{}}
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
	// dialled is closed once tls is set, or life has ended.
	dialled chan struct{}
	tls     *tls.ConnectionState
	queued  chan struct{}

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

func (t *trunk) run(opener http.RoundTripper, addr string) {
	conn, err := t.dial(opener, addr)
	if err != nil {
		t.end(err)
		close(t.dialled)
		return
	}
	t.heard, t.used = clock.Now(), clock.Now()
	close(t.dialled)
	context.AfterFunc(t.life, func() { _ = conn.Close() })
	var writer sync.WaitGroup
	writer.Go(func() { t.end(t.write(conn)) })
	t.end(t.read(bufio.NewReader(conn)))
	writer.Wait()
}

func (t *trunk) dial(opener http.RoundTripper, addr string) (io.ReadWriteCloser, error) {
	ctx, cancel := context.WithTimeout(t.life, timing.FirstByte)
	defer cancel()
	req, err := newPost(ctx, addr, pathTrunk, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", trunkProtocol)
	resp, err := opener.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	conn, upgraded := resp.Body.(io.ReadWriteCloser)
	if resp.StatusCode != http.StatusSwitchingProtocols || !upgraded {
		_ = resp.Body.Close()
		return nil, errNoTrunk
	}
	t.tls = resp.TLS
	return conn, nil
}

func (t *trunk) call(req *http.Request) (*http.Response, error) {
	defer req.Body.Close()
	text := bytes.NewBufferString(req.URL.Path + "\n")
	if _, err := text.ReadFrom(req.Body); err != nil {
		return nil, err
	}
	f, c := trunkFrame{kind: plainCall, data: text.Bytes()}, &trunkCall{done: make(chan struct{})}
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
func (t *trunk) write(conn io.Writer) error {
	timer := time.NewTimer(linkPing)
	defer timer.Stop()
	for wrote, pinged := clock.Now(), clock.Now(); ; {
		t.mu.Lock()
		now, queue, idle := clock.Now(), t.queue, len(t.calls) == 0 && clock.Now() > t.used+trunkSilence
		due := min(max(t.heard, pinged)+linkPing, wrote+trunkSilence/4)
		t.queue = nil
		t.mu.Unlock()
		if idle {
			return errTrunkIdle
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
				return err
			}
			wrote = now
			continue
		}
		timer.Reset(due - now)
		select {
		case <-t.queued:
		case <-timer.C:
		case <-t.life.Done():
			return nil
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
