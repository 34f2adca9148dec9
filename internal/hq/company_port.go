package hq

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"kestrel/internal/config"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// portRetry is the pause before another try at a port that could not be opened.
const portRetry = 5 * time.Second

// serveCompanyPort serves the pages and the API under the company's certificate. It needs a port of its own, because machines
// may call the same host name and must see the cluster's. It asks no client for a certificate, so nobody is a machine there.
// No failure here ends the replica, which rollbacks need.
func serveCompanyPort(ctx context.Context, pages config.Pages, handler http.Handler) error {
	// The files are read at each handshake, so a renewal needs no restart. While they do not match, the last pair serves.
	var latest atomic.Pointer[tls.Certificate]
	load := func() error {
		pair, err := tls.LoadX509KeyPair(pages.Certificate, pages.Key)
		if err != nil {
			return fmt.Errorf("read the pages' certificate %s and key %s: %w", pages.Certificate, pages.Key, err)
		}
		latest.Store(&pair)
		return nil
	}
	if err := load(); err != nil {
		slog.Error("the pages' port refuses callers until its certificate is mended", "error", err)
	}
	certificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		err := load()
		if err != nil {
			slog.Warn("keeping the last certificate, if there was one", "error", err)
		}
		if pair := latest.Load(); pair != nil {
			return pair, nil
		}
		return nil, err
	}
	for {
		listener, err := net.Listen("tcp", pages.Listen)
		if err == nil {
			err = rpc.Serve(ctx, listener, &tls.Config{GetCertificate: certificate}, handler)
		}
		if err != nil {
			slog.Error("cannot serve the pages' port, and will try again", "error", err)
		}
		if !clock.Sleep(ctx, portRetry) {
			return nil
		}
	}
}
