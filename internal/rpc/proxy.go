package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
)

// Dial makes a TCP connection.
type Dial func(ctx context.Context, network, addr string) (net.Conn, error)

// route has the transport connect with dial, through the proxy if there is one.
//
// net/http would check an https:// proxy against the cluster's CA, and show it the machine's certificate. So the TLS with
// the proxy is made here, under the system's authorities, and net/http sees a plain proxy.
func route(transport *http.Transport, proxy *url.URL, dial Dial) {
	transport.Proxy, transport.DialContext = http.ProxyURL(proxy), dial
	if proxy == nil || proxy.Scheme != "https" {
		return
	}
	plain := &url.URL{Scheme: "http", User: proxy.User, Host: net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "443"))}
	transport.Proxy = http.ProxyURL(plain)
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		secure := tls.Client(conn, &tls.Config{ServerName: proxy.Hostname(), MinVersion: tls.VersionTLS12})
		if err := secure.HandshakeContext(ctx); err != nil {
			_ = conn.Close()
			return nil, err
		}
		// WithPatience counts this as a step.
		if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.TLSHandshakeDone != nil {
			trace.TLSHandshakeDone(secure.ConnectionState(), nil)
		}
		return secure, nil
	}
}
