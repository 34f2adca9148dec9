package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"syscall"
)

// MaxConnections is how many a download opens to one replica. At a round trip of 150 ms and 0.1% loss, CUBIC needs about
// 40 to carry 100 Mbps. Small proxies allow 100 in all.
const MaxConnections = 64

// NewFarClient returns a bulk client for downloads over a link, which keeps their many connections open between requests.
func NewFarClient(config *tls.Config, proxy *url.URL) *http.Client {
	transport := newTransport(config, proxy)
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = MaxConnections, MaxConnections
	return &http.Client{Transport: transport}
}

// socketKey finds a request's socket in its context.
type socketKey struct{}

func withSocket(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, socketKey{}, conn)
}

// AskBBR is the query parameter with which a caller asks for BBR.
const AskBBR = "bbr"

// PreferBBR switches the connection of a request that asks for it to BBR, where the kernel allows that.
// BBR does not slow down for a lost packet, so MaxConnections of them fill a link that loses far more.
func PreferBBR(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, ok := r.Context().Value(socketKey{}).(syscall.Conn); ok && r.URL.Query().Has(AskBBR) {
			if socket, err := conn.SyscallConn(); err == nil {
				setBBR(socket)
			}
		}
		next.ServeHTTP(w, r)
	})
}
