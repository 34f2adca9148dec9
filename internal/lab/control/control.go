// Package control carries calls to the lab's own processes: plain HTTP on loopback, with the lab's secret.
package control

import (
	"context"
	"crypto/subtle"
	"net/http"

	"kestrel/internal/pki"
	"kestrel/internal/platform/wire"
	"kestrel/internal/rpc"
)

// Endpoint is where one of the lab's own processes listens. The secret keeps one lab from steering another.
type Endpoint struct {
	Addr   string `json:"addr"`
	Secret string `json:"secret"`
}

// Accepts reports whether a caller has shown the endpoint's secret.
func (e Endpoint) Accepts(secret string) bool {
	return subtle.ConstantTimeCompare([]byte(secret), []byte(e.Secret)) == 1
}

// Handle serves the other end of Call.
func Handle[In, Out any](e Endpoint, serve func(context.Context, In) (Out, error)) http.Handler {
	next := rpc.Handle(func(ctx context.Context, _ pki.Name, in In) (Out, error) { return serve(ctx, in) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !e.Accepts(pki.BearerToken(r.Header)) {
			rpc.WriteError(w, rpc.Errorf(http.StatusUnauthorized, "%s belongs to another lab", e.Addr))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Call posts in to the path at the endpoint and decodes the answer.
func Call[Out any](ctx context.Context, e Endpoint, path string, in any) (Out, error) {
	return rpc.Call[Out](ctx, &http.Client{Transport: bearer(e.Secret)}, e.Addr, path, in)
}

// bearer sends each request in the clear, with the secret, on a connection of its own.
type bearer string

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme = "http"
	r.Header.Set("Authorization", "Bearer "+string(b))
	return (&http.Transport{DialContext: wire.Dial, DisableKeepAlives: true}).RoundTrip(r)
}
