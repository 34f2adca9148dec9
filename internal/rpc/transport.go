package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"kestrel/internal/platform/wire"
	"kestrel/internal/timing"
)

// connectTimeout bounds a dial and a handshake each.
const connectTimeout = timing.Exchange

// pings find a connection that has gone silent. They start after MaxPollWait, so a healthy long poll needs none.
func pings() *http.HTTP2Config {
	return &http.HTTP2Config{SendPingTimeout: MaxPollWait + 5*time.Second, PingTimeout: timing.Reply}
}

// NewClient returns a client for messages. proxy is an HTTP proxy, or nil.
func NewClient(config *tls.Config, proxy *url.URL) *http.Client {
	transport := newTransport(config, proxy)
	transport.ForceAttemptHTTP2 = true
	transport.HTTP2 = pings()
	return &http.Client{Transport: transport}
}

// NewCommandClient returns a client for a caller who is waiting. It drops a silent connection within seconds, and its
// pings draw a reset from a machine that has come back from a power cut.
func NewCommandClient(config *tls.Config, proxy *url.URL) *http.Client {
	transport := newTransport(config, proxy)
	transport.ForceAttemptHTTP2 = true
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 1500 * time.Millisecond, PingTimeout: timing.Reply}
	return &http.Client{Transport: transport}
}

// NewBulkClient returns an HTTP/1.1 client. Each call in progress has a connection of its own, so none queues behind
// another's bytes, and a call costs half as much CPU as over HTTP/2. But dropping a call closes its connection.
func NewBulkClient(config *tls.Config, proxy *url.URL) *http.Client {
	return &http.Client{Transport: newTransport(config, proxy)}
}

// NewLANClient returns a bulk client that makes its connections with dial. A Call that is dropped keeps its connection.
func NewLANClient(config *tls.Config, proxy *url.URL, dial Dial) *http.Client {
	transport := newTransport(config, proxy)
	route(transport, proxy, dial)
	transport.TLSHandshakeTimeout += Linger(proxy)
	return &http.Client{Transport: &lingering{Transport: transport, linger: Linger(proxy), overdue: map[callKind]*debt{}}}
}

func newTransport(config *tls.Config, proxy *url.URL) *http.Transport {
	transport := &http.Transport{
		TLSClientConfig:     config.Clone(),
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: 8,
		IdleConnTimeout:     3 * MaxPollWait,
		DisableCompression:  true,
	}
	route(transport, proxy, byName(net.DefaultResolver.LookupHost, wire.Dialer(&net.Dialer{Timeout: connectTimeout})))
	return transport
}

// Serve serves on the listener until ctx ends. A nil config means plain HTTP.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, handler http.Handler) error {
	return run(ctx, listener, &http.Server{
		Handler:           loggingPanics(uncompressing(handler)),
		TLSConfig:         config,
		ConnContext:       withSocket,
		HTTP2:             pings(),
		ReadHeaderTimeout: timing.FirstByte,
		MaxHeaderBytes:    64 << 10, // callers send these before any token is checked
		IdleTimeout:       10 * time.Minute,
	})
}

func run(ctx context.Context, listener net.Listener, server *http.Server) error {
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	server.ErrorLog = slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	// The listener closes before the connections do. A role that has stopped must not go on answering on those.
	defer server.Close()
	var err error
	if server.TLSConfig == nil {
		err = server.Serve(listener)
	} else {
		err = server.ServeTLS(listener, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
