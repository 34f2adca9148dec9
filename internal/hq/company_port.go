package hq

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"

	"kestrel/internal/config"
	"kestrel/internal/rpc"
)

// serveCompanyPort serves the pages and the API under the company's certificate. It needs a port of its own, because machines
// may call the same host name and must see the cluster's. It asks no client for a certificate, so nobody is a machine there.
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
		return err
	}
	listener, err := net.Listen("tcp", pages.Listen)
	if err != nil {
		return err
	}
	certificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if err := load(); err != nil {
			slog.Warn("keeping the last certificate", "error", err)
		}
		return latest.Load(), nil
	}
	return rpc.Serve(ctx, listener, &tls.Config{GetCertificate: certificate}, handler)
}
