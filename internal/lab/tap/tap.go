// Package tap stands at HQ's end of a plant's link, and ends its TLS there with the machines' own identities.
// It shows what crosses in plain text, and can play old messages in place of new ones. It parses no message's body.
package tap

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/wire"
	"kestrel/internal/rpc"
)

// replayPace keeps an agent that gets an answer to every poll from spinning.
const replayPace = 100 * time.Millisecond

// End is a machine at one end of a link.
type End struct {
	Name, Addr string
	// Identity is the path of its identity folder.
	Identity string
}

// Tap is the tap on one plant's link.
type Tap struct {
	Tape
	ctx     context.Context
	servers sync.WaitGroup

	mu     sync.Mutex
	fronts map[[2]End]string
}

// New returns a tap that works until ctx ends.
func New(ctx context.Context) *Tap { return &Tap{ctx: ctx, fronts: map[[2]End]string{}} }

// Wait returns once the tap has ended.
func (t *Tap) Wait() { t.servers.Wait() }

// Front returns the address to which the agent's connections to the replica are to go instead.
func (t *Tap) Front(agent, replica End) (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if addr, known := t.fronts[[2]End{agent, replica}]; known {
		return addr, nil
	}
	asAgent, err1 := pki.Load(agent.Identity)
	asReplica, err2 := pki.Load(replica.Identity)
	if err := errors.Join(err1, err2); err != nil {
		return "", err
	}
	listener, err := wire.Listen("127.0.0.1:0")
	if err != nil {
		return "", err
	}
	f := &front{tape: &t.Tape, agent: agent.Name, replica: replica.Name, clients: map[manner]*http.Client{}}
	for anonymous, config := range map[bool]*tls.Config{false: asAgent.ClientTLS(pki.HQ), true: asAgent.AnonymousTLS(pki.HQ)} {
		f.clients[manner{anonymous, false}], f.clients[manner{anonymous, true}] = rpc.NewClient(config, nil), rpc.NewBulkClient(config, nil)
	}
	proxy := &httputil.ReverseProxy{
		Transport: f, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(p *httputil.ProxyRequest) { p.SetURL(&url.URL{Scheme: "https", Host: replica.Addr}) },
		// The agent must see a broken call, as it would without the tap, and not an answer.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	t.servers.Go(func() { _ = rpc.Serve(t.ctx, listener, asReplica.ServerTLS(), rpc.ServeTrunks(proxy)) }) // its end shows as a dead replica
	t.fronts[[2]End{agent, replica}] = listener.Addr().String()
	return listener.Addr().String(), nil
}

// manner is how an agent made a call, so that the tap makes it in the same way.
type manner struct{ anonymous, bulk bool }

// front passes on one agent's calls to one replica.
type front struct {
	tape           *Tape
	agent, replica string
	clients        map[manner]*http.Client
}

func (f *front) RoundTrip(r *http.Request) (*http.Response, error) {
	head, body, err := plainText(fmt.Sprintf("%s %s", r.Method, r.URL.RequestURI()), r.Header, &r.Body)
	if err != nil {
		return nil, err
	}
	request := Message{From: f.agent, To: f.replica, ToHQ: true, Path: r.URL.Path, Head: head, Body: body}
	f.tape.add(request)
	if old, answer, replaying := f.tape.old(f.agent, request.Path); replaying {
		return f.replay(r, old, answer)
	}
	resp, err := f.forward(r)
	if err != nil {
		return nil, err
	}
	content, isModel := &resp.Body, strings.HasPrefix(request.Path, modelstore.PathPrefix)
	if isModel {
		content = new(io.ReadCloser)
	}
	answer := Message{From: f.replica, To: f.agent, Path: request.Path}
	if answer.Head, answer.Body, err = plainText(resp.Status, resp.Header, content); err != nil {
		return nil, err
	}
	f.tape.add(answer)
	if resp.StatusCode == http.StatusOK && !isModel {
		f.tape.keep(request, answer)
	}
	return resp, nil
}

func (f *front) forward(r *http.Request) (*http.Response, error) {
	return f.clients[manner{anonymous: pki.Peer(r.TLS) == pki.Name{}, bulk: r.ProtoMajor == 1 && !rpc.OnTrunk(r.URL.Path)}].Transport.RoundTrip(r)
}

// replay gives the replica an old request in place of the agent's, and the agent an old answer in place of the replica's.
func (f *front) replay(r *http.Request, request, answer Message) (*http.Response, error) {
	request.To, answer.From, request.Replayed, answer.Replayed = f.replica, f.replica, true, true
	paced, cancel := context.WithTimeout(r.Context(), replayPace)
	defer cancel()
	r = r.Clone(paced)
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(request.Body)), int64(len(request.Body))
	f.tape.add(request)
	if resp, err := f.forward(r); err == nil {
		_ = resp.Body.Close()
	}
	clock.Sleep(paced, replayPace)
	f.tape.add(answer)
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(answer.Body))}, nil
}

// plainText reads a message, and leaves its body to be read again.
func plainText(first string, header http.Header, body *io.ReadCloser) (head string, content []byte, err error) {
	text := bytes.NewBufferString(first + "\r\n")
	_ = header.Write(text) // a buffer takes all
	if *body != nil {
		content, err = io.ReadAll(*body)
		_ = (*body).Close()
		*body = io.NopCloser(bytes.NewReader(content))
	}
	return text.String(), content, err
}
