package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/timing"
)

const (
	// linkPing is how long a link's connection may be idle before it is pinged.
	linkPing = 2 * time.Second
	// leastPingWait lets TCP send a lost ping again three times on a fast link.
	leastPingWait = 1500 * time.Millisecond
	// timedTrips is how many round trips at the start of a connection are timed. They belong to the proxy's and TLS's
	// handshakes, which no server holds back. At least one of them crosses the link.
	timedTrips = 2
)

// NewLinkClient returns a client for the long polls that cross a plant's link. A firewall that restarts drops open
// connections without a word, and a rollback would wait behind one. So this client pings each connection, and gives it
// up after 3.5 s of silence, or later if the link is slow.
func NewLinkClient(config *tls.Config, proxy *url.URL) *http.Client {
	transport := newTransport(config, proxy)
	transport.ForceAttemptHTTP2 = true
	// The connection's own limit comes first. That of the pings cannot differ from link to link.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: linkPing, PingTimeout: timing.Exchange}
	watchSilence(transport)
	return &http.Client{Transport: transport}
}

// watchSilence makes the transport's connections fail once the answer to a ping is overdue.
func watchSilence(transport *http.Transport) {
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return &pingedConn{Conn: conn}, nil
	}
}

// pingedConn fails a read once the answer to a ping is overdue.
type pingedConn struct {
	net.Conn

	mu sync.Mutex
	// wrote is when the round trip began that is being timed, or zero.
	wrote time.Duration
	// roundTrip is the longest of those that have been timed.
	timed     int
	roundTrip time.Duration
}

func (c *pingedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.timed < timedTrips && c.wrote == 0 {
		c.wrote = clock.Now()
	}
	c.mu.Unlock()
	return c.Conn.Write(p)
}

func (c *pingedConn) Read(p []byte) (int, error) {
	if limit, known := c.silenceLimit(); known {
		if err := c.SetReadDeadline(time.Now().Add(limit)); err != nil {
			return 0, err
		}
	}
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wrote != 0 {
		c.roundTrip = max(c.roundTrip, clock.Now()-c.wrote)
		c.wrote = 0
		c.timed++
	}
	return n, err
}

// handshaken starts the limit at once. A handshake with the server has crossed the link, so no more need be timed.
func (c *pingedConn) handshaken() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.timed, c.wrote = timedTrips, 0
}

func (c *pingedConn) silenceLimit() (limit time.Duration, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return linkPing + max(leastPingWait, 2*timing.Supported(c.roundTrip)), c.timed == timedTrips
}
