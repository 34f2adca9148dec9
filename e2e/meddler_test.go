package e2e

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"

	"github.com/goccy/go-yaml"

	"kestrel/internal/config"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// meddler stands between a plant's agents and HQ, with the lab's own certificates, and may alter models on their way.
type meddler struct {
	mu     sync.Mutex
	change func(*http.Response)
}

// meddler restarts the agents so that they reach HQ through a meddler, in place of their link.
func (r *rig) meddler(agents ...string) *meddler {
	r.t.Helper()
	m := &meddler{}
	r.kill(agents...)
	for _, agent := range agents {
		r.reconfigure(agent, func(c *config.Machine) {
			client := rpc.NewClient(r.identity(agent).ClientTLS(pki.HQ), nil)
			c.Proxy = ""
			for i, replica := range c.Replicas {
				c.Replicas[i] = r.serve(r.identity(pki.ReplicaName(i+1).ID), m.towards(replica, client.Transport))
			}
		})
	}
	r.boot(agents...)
	r.awaitWhole()
	return m
}

func (m *meddler) towards(replica string, transport http.RoundTripper) http.Handler {
	return &httputil.ReverseProxy{
		Transport: transport, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(p *httputil.ProxyRequest) { p.SetURL(&url.URL{Scheme: "https", Host: replica}) },
		ModifyResponse: func(response *http.Response) error {
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.change != nil && strings.HasPrefix(response.Request.URL.Path, modelstore.PathPrefix) {
				m.change(response)
			}
			return nil
		},
	}
}

// alter lets change alter HQ's answers to requests for models. Nil ends it.
func (m *meddler) alter(change func(*http.Response)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.change = change
}

// serve serves TLS as one of the lab's machines until the test ends, and returns the address.
func (r *rig) serve(as *pki.Identity, handler http.Handler) string {
	r.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(r.t, err)
	var server sync.WaitGroup
	ctx, stop := context.WithCancel(r.t.Context())
	server.Go(func() { _ = rpc.Serve(ctx, listener, as.ServerTLS(), handler) })
	r.t.Cleanup(func() {
		stop()
		server.Wait()
	})
	return listener.Addr().String()
}

func (r *rig) config(name string) config.Machine {
	r.t.Helper()
	c, err := config.LoadMachine(r.process(name).Config)
	must(r.t, err)
	return c
}

func (r *rig) identity(name string) *pki.Identity {
	r.t.Helper()
	id, err := pki.Load(r.config(name).Identity)
	must(r.t, err)
	return id
}

// reconfigure changes the file that a process reads at its next start.
func (r *rig) reconfigure(name string, change func(*config.Machine)) {
	r.t.Helper()
	c := r.config(name)
	change(&c)
	text, err := yaml.Marshal(c)
	must(r.t, err)
	must(r.t, os.WriteFile(r.process(name).Config, text, 0o600))
}
