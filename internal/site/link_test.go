package site

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

func TestAnAgentTellsARefusedKeyFromASilentHQ(t *testing.T) {
	hq := httptest.NewUnstartedServer(http.NotFoundHandler())
	// Under TLS 1.2 the client reads the alert before it writes, so no reset can overtake it.
	hq.TLS = &tls.Config{MaxVersion: tls.VersionTLS12, VerifyConnection: func(tls.ConnectionState) error { return pki.ErrRevoked }}
	hq.StartTLS()
	defer hq.Close()
	_, err := rpc.Call[bool](t.Context(), hq.Client(), hq.Listener.Addr().String(), rpc.PathExchange, nil)
	if got := linkState(errors.Join(context.DeadlineExceeded, err)); !strings.Contains(got, "revoked") {
		t.Errorf("%v is logged as %q", err, got)
	}
	if got := linkState(context.DeadlineExceeded); strings.Contains(got, "revoked") {
		t.Errorf("a silence is logged as %q", got)
	}
}
