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

func TestACompressedCallKeepsItsHeaders(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer x" || r.Header.Get("Content-Encoding") != "gzip" {
			t.Errorf("the server got %v", r.Header)
		}
	}))
	defer server.Close()
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, strings.NewReader(strings.Repeat("report", worthCompressing)))
	req.Header.Set("Authorization", "Bearer x")
	resp, err := Compressing(server.Client()).Do(req)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if len(req.Header) != 1 {
		t.Errorf("the caller's headers became %v", req.Header)
	}
}
