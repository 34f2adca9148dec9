package replica

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync"
	"testing"
)

// network gives each replica a proxy through which it reaches the others. A cut holds bytes back and a heal delivers them,
// as TCP does, so replicas get messages from long ago and from processes that have since died.
type network struct {
	proxies map[int]*url.URL

	healed  *sync.Cond
	targets map[int]string
	cuts    map[[2]int]bool
}

func newNetwork(t testing.TB, addrs []string) *network {
	n := &network{proxies: map[int]*url.URL{}, healed: sync.NewCond(&sync.Mutex{}), targets: map[int]string{}, cuts: map[[2]int]bool{}}
	for i := range addrs {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			n.tunnel(w, i+1, slices.Index(addrs, r.Host)+1)
		}))
		t.Cleanup(proxy.Close)
		n.proxies[i+1] = &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String()}
	}
	t.Cleanup(n.heal)
	return n
}

func (n *network) change(f func()) {
	n.healed.L.Lock()
	defer n.healed.L.Unlock()
	f()
	n.healed.Broadcast()
}

func (n *network) route(to int, addr string) { n.change(func() { n.targets[to] = addr }) }

func (n *network) cutOneWay(from, to int) { n.change(func() { n.cuts[[2]int{from, to}] = true }) }

// isolate is also how a frozen replica looks to the others.
func (n *network) isolate(replica int) {
	for other := range n.proxies {
		n.cutOneWay(replica, other)
		n.cutOneWay(other, replica)
	}
}

func (n *network) heal() { n.change(func() { clear(n.cuts) }) }

func (n *network) tunnel(w http.ResponseWriter, from, to int) {
	var target string
	n.change(func() { target = n.targets[to] })
	if target == "" {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	far, err := net.Dial("tcp", target)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	near, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		_ = far.Close()
		return
	}
	_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
	go n.carry(near, far, [2]int{to, from})
	n.carry(far, near, [2]int{from, to})
}

func (n *network) carry(dst, src net.Conn, way [2]int) {
	defer dst.Close()
	for buffer := make([]byte, 32<<10); ; {
		count, readErr := src.Read(buffer)
		n.healed.L.Lock()
		for n.cuts[way] {
			n.healed.Wait()
		}
		n.healed.L.Unlock()
		if _, err := dst.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}
