// Package network simulates the wires between a lab's processes, as an HTTP CONNECT proxy.
// The user name in the proxy's URL says who dials, and the address dialled says whom. It connects to no one else.
package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/control"
	"kestrel/internal/lab/tap"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/wire"
	"kestrel/internal/rpc"
)

// Config describes one network: either HQ with the plant links, or the inside of one plant.
type Config struct {
	control.Endpoint
	Hosts []Host `json:"hosts"`
	// Links has an entry for each plant that reaches HQ through this network.
	Links map[fleet.PlantID]Link `json:"links,omitempty"`
	// Uplink is shared by all plant links.
	Uplink Link `json:"uplink,omitzero"`
	// Port is what each host may send within its plant. With no rate, the network carries nothing within plants.
	Port Link `json:"port,omitzero"`
}

// Host is a process that may dial and be dialled.
type Host struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Plant is empty for an HQ replica.
	Plant fleet.PlantID `json:"plant,omitempty"`
	// Identity is the path of its identity folder, which only a tap needs.
	Identity string `json:"identity,omitempty"`
}

// Link is a wire, the same in each direction.
type Link struct {
	// BitsPerSecond counts TCP payload. Zero is no limit.
	BitsPerSecond int64         `json:"bits_per_second"`
	RTT           time.Duration `json:"rtt"`
	// Queue is how much may wait for the wire, as the time that it takes to send.
	Queue time.Duration `json:"queue"`
}

// Seconds returns the time that size bytes take on the wire.
func (l Link) Seconds(size int64) float64 {
	if l.BitsPerSecond == 0 {
		return 0
	}
	return 8 * float64(size) / float64(l.BitsPerSecond)
}

// ProxyURL returns the URL through which the named host uses the network at the endpoint.
func ProxyURL(e control.Endpoint, host string) *url.URL {
	return &url.URL{Scheme: "http", Host: e.Addr, User: url.UserPassword(host, e.Secret)}
}

type network struct {
	endpoint control.Endpoint
	topology *topology
	cuts     *cuts
	taps     taps
}

// Serve runs the network on the listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	n := &network{endpoint: config.Endpoint, topology: newTopology(config), cuts: newCuts(), taps: taps{ctx: ctx, byPlant: map[fleet.PlantID]*tap.Tap{}}}
	steering := n.steering()
	defer func() {
		cancel()
		for _, t := range n.taps.all() {
			t.Wait()
		}
	}()
	return rpc.Serve(ctx, listener, nil, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect {
			steering.ServeHTTP(w, r)
		} else if err := n.connect(w, r); err != nil {
			rpc.WriteError(w, err)
		}
	}))
}

// connect answers a CONNECT, and carries the connection until it ends. It returns an error only if it never began.
func (n *network) connect(w http.ResponseWriter, r *http.Request) error {
	credentials := http.Request{Header: http.Header{"Authorization": r.Header["Proxy-Authorization"]}}
	user, secret, _ := credentials.BasicAuth()
	if !n.endpoint.Accepts(secret) {
		return rpc.Errorf(http.StatusProxyAuthRequired, "this proxy belongs to another lab")
	}
	out, back, err := n.topology.route(user, r.Host)
	if err != nil {
		return rpc.Errorf(http.StatusForbidden, "%v", err)
	}
	ctx, release := n.cuts.untilReset(r.Context(), out)
	defer release()
	server, err := n.dial(ctx, out, back)
	if err != nil {
		return rpc.Errorf(http.StatusBadGateway, "%v", err)
	}
	client, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return errors.Join(err, server.Close())
	}
	// A client that has gone away shows in the tunnel's first read.
	_, _ = fmt.Fprint(client, "HTTP/1.1 200 OK\r\n\r\n")
	n.tunnel(ctx, client, server, out, back)
	return nil
}

// dial takes a round trip, as TCP's handshake does, and hangs while either direction is cut.
func (n *network) dial(ctx context.Context, out, back path) (net.Conn, error) {
	for _, p := range []path{out, back} {
		if !n.cuts.waitOpen(ctx, p) || !clock.Sleep(ctx, p.delay) {
			return nil, context.Cause(ctx)
		}
	}
	dial := wire.Dialer(&net.Dialer{Timeout: 10 * time.Second})
	conn, err := dial(ctx, "tcp", out.to.Addr)
	t := n.taps.all()[out.from.Plant]
	if err != nil || t == nil {
		return conn, err
	}
	_ = conn.Close() // it has shown that the replica listens, which the tap must not hide
	front, err := t.Front(out.from.end(), out.to.end())
	if err != nil {
		return nil, err
	}
	return dial(ctx, "tcp", front)
}
