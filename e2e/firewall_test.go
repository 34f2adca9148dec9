package e2e

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrel/internal/config"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// firewall is a proxy that can forget its connections: they stay open, and nothing passes through them any more.
type firewall struct{ restarts atomic.Int32 }

func (f *firewall) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	far, err := net.Dial("tcp", r.Host)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer far.Close()
	near, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer near.Close()
	_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
	born := f.restarts.Load()
	go func() { _, _ = io.Copy(flow{near, f, born}, far) }()
	_, _ = io.Copy(flow{far, f, born}, near)
}

type flow struct {
	to       io.Writer
	firewall *firewall
	born     int32
}

func (f flow) Write(p []byte) (int, error) {
	if f.firewall.restarts.Load() != f.born {
		return len(p), nil
	}
	return f.to.Write(p)
}

func TestARollbackDoesNotWaitOutThePollsThatAFirewallHasForgotten(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	wall := &firewall{}
	proxy := httptest.NewServer(wall)
	t.Cleanup(proxy.Close)
	agents := []string{"p01/site/1", "p01/site/2"}
	r.kill(agents...)
	for _, agent := range agents {
		r.reconfigure(agent, func(c *config.Machine) { c.Proxy = proxy.URL })
	}
	r.boot(agents...)
	r.trial("v2")
	r.promote("v2")

	wall.restarts.Add(1)
	forgotten := clock.Now()
	r.change("rollback", "v2")
	r.awaitServing("p01", "v1")
	if took := clock.Now() - forgotten; took > rpc.MaxPollWait {
		t.Errorf("the rollback took %v", took)
	}
}
