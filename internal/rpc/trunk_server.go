package rpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
)

const (
	// maxTrunkCalls bounds the calls in progress on one trunk. An agent has up to four.
	maxTrunkCalls = 64
	// trunkSilence is how long a replica keeps a trunk on which nothing comes.
	trunkSilence = time.Minute
)

// ServeTrunks lets site agents open trunks. Each call on one goes to the handler as a request of its own, and so is admitted anew.
func ServeTrunks(handler http.Handler) http.Handler {
	calls := uncompressing(handler)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != pathTrunk || r.Header.Get("Upgrade") != trunkProtocol || pki.Peer(r.TLS).Role != pki.Site {
			handler.ServeHTTP(w, r)
			return
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			WriteError(w, err)
			return
		}
		t := &servedTrunk{conn: conn, opened: r, handler: calls, drops: map[uint32]context.CancelFunc{}}
		ctx, cancel := context.WithCancel(r.Context())
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		defer t.calls.Wait()
		defer cancel()
		t.write(fmt.Appendf(nil, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", trunkProtocol))
		for renewed := -trunkSilence; ; {
			if now := clock.Now(); now-renewed > trunkSilence/4 {
				renewed = now
				_ = conn.SetReadDeadline(time.Now().Add(trunkSilence)) // a closed one fails the read too
			}
			if f, err := readTrunkFrame(buffered.Reader, t.ping); err != nil || !t.take(ctx, f) {
				return
			}
		}
	})
}

type servedTrunk struct {
	conn    net.Conn
	opened  *http.Request
	handler http.Handler
	calls   sync.WaitGroup
	writing clock.Mutex

	mu    sync.Mutex
	drops map[uint32]context.CancelFunc
}

func (t *servedTrunk) write(data []byte) {
	t.writing.Lock()
	defer t.writing.Unlock()
	_, _ = t.conn.Write(data) // the read fails too
}

func (t *servedTrunk) ping() { t.write(trunkFrame{kind: ping}.encode()) }

// take reports whether the frame keeps to the protocol.
func (t *servedTrunk) take(ctx context.Context, f trunkFrame) bool {
	if f.kind == ping {
		t.ping()
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	drop := t.drops[f.call]
	if f.kind == dropCall {
		if drop != nil {
			drop()
		}
		return true
	}
	path, body, _ := bytes.Cut(f.data, []byte("\n"))
	if f.kind != plainCall && f.kind != packedCall || !OnTrunk(string(path)) || drop != nil || len(t.drops) >= maxTrunkCalls {
		return false
	}
	ctx, drop = context.WithCancel(ctx)
	t.drops[f.call] = drop
	r := t.opened.WithContext(ctx)
	r.URL, r.Header = &url.URL{Path: string(path)}, http.Header{}
	r.RequestURI, r.Body, r.ContentLength = r.URL.Path, io.NopCloser(bytes.NewReader(body)), int64(len(body))
	if f.kind == packedCall {
		r.Header.Set("Content-Encoding", "gzip")
	}
	t.calls.Go(func() {
		defer drop()
		defer survivePanic(r, func() { _ = t.conn.Close() })
		t.answer(f.call, r)
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.drops, f.call)
	})
	return true
}

func (t *servedTrunk) answer(call uint32, r *http.Request) {
	w := &trunkAnswer{header: http.Header{}}
	t.handler.ServeHTTP(w, r)
	for w.Len() > maxPiece && r.Context().Err() == nil {
		t.write(trunkFrame{answerPiece, call, w.Next(maxPiece)}.encode())
	}
	if r.Context().Err() == nil {
		t.write(trunkFrame{answerRest, call, binary.BigEndian.AppendUint16(w.Bytes(), uint16(cmp.Or(w.status, http.StatusOK)))}.encode())
	}
	if w.header.Get("Connection") == "close" {
		_ = t.conn.Close()
	}
}

// trunkAnswer is an http.ResponseWriter whose headers go nowhere.
type trunkAnswer struct {
	bytes.Buffer
	header http.Header
	status int
}

func (a *trunkAnswer) Header() http.Header    { return a.header }
func (a *trunkAnswer) WriteHeader(status int) { a.status = cmp.Or(a.status, status) }
