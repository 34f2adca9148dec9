// Package pkitest gives tests servers that show a machine's certificate.
package pkitest

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"kestrel/internal/pki"
)

// Serve serves as the named machine until the test ends, and returns the address.
func Serve(t testing.TB, name pki.Name, handler http.Handler) string {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority()
	must(err)
	dir := t.TempDir()
	must(authority.Issue(dir, name))
	id, err := pki.Load(dir)
	must(err)
	cert, err := id.ServerTLS().GetCertificate(nil)
	must(err)
	server := httptest.NewUnstartedServer(handler)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*cert}, MinVersion: tls.VersionTLS13}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// Client returns a client that takes any certificate, and shows none.
func Client(t testing.TB) *http.Client {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}}}
	t.Cleanup(client.CloseIdleConnections)
	return client
}

// Connection returns the state of a connection to the named machine, for a response that a test makes up.
func Connection(name pki.Name) *tls.ConnectionState {
	uri := &url.URL{Scheme: "kestrel", Host: string(name.Role), Path: "/" + name.ID}
	return &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{URIs: []*url.URL{uri}}}}
}
