package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrel/internal/pki"
)

func TestOnlyMachinesMaySendCompressedCalls(t *testing.T) {
	for _, certificates := range [][]*x509.Certificate{{{}}, nil} {
		handler := uncompressing(Handle(func(_ context.Context, _ pki.Name, in string) (int, error) { return len(in), nil }))
		var sent int64
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sent, r.TLS = r.ContentLength, &tls.ConnectionState{PeerCertificates: certificates}
			handler.ServeHTTP(w, r)
		}))
		report := strings.Repeat("p01/l01/n1 ", 10_000)
		got, err := Call[int](t.Context(), Compressing(server.Client()), server.Listener.Addr().String(), "/", report)
		server.Close()
		switch {
		case sent > int64(len(report))/10:
			t.Errorf("%d bytes went as %d", len(report), sent)
		case certificates != nil && (got != len(report) || err != nil):
			t.Errorf("a machine's %d bytes came as %d, %v", len(report), got, err)
		case certificates == nil && StatusOf(err) != http.StatusBadRequest:
			t.Errorf("a stranger got %d, %v", got, err)
		}
	}
}
