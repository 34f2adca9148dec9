package rpc

import (
	"context"
	"io"
	"net/http"

	"kestrel/internal/pki"
)

// ServeTrusted refuses the calls of revoked machines, also on connections that are open, and ends those in progress.
func ServeTrusted(id *pki.Identity, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, release := id.WhileTrusted(r.Context(), r.TLS)
		defer release()
		// A caller that has merely dropped its poll keeps its connection.
		if ctx.Err() != nil && r.Context().Err() == nil {
			w.Header().Set("Connection", "close")
			WriteError(w, Errorf(http.StatusForbidden, "%v", context.Cause(ctx)))
			return
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// CallTrusted makes a client drop the answers of revoked machines, also those that it is still reading.
func CallTrusted(id *pki.Identity, client *http.Client) *http.Client {
	return &http.Client{Transport: trustedTransport{id, client}}
}

type trustedTransport struct {
	id    *pki.Identity
	inner *http.Client
}

func (t trustedTransport) CloseIdleConnections() { t.inner.CloseIdleConnections() }

func (t trustedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := t.inner.Transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	ctx, release := t.id.WhileTrusted(context.Background(), resp.TLS)
	body := trustedBody{resp.Body, ctx, release}
	if w, upgraded := resp.Body.(io.Writer); upgraded {
		resp.Body = trustedConn{body, w}
	} else {
		resp.Body = body
	}
	if err := context.Cause(ctx); err != nil {
		_ = resp.Body.Close()
		// Otherwise the connection would be used for ever, in the place of one to the machine's replacement.
		t.CloseIdleConnections()
		return nil, err
	}
	return resp, nil
}

type trustedBody struct {
	io.ReadCloser
	trusted context.Context
	release context.CancelFunc
}

type trustedConn struct {
	trustedBody
	io.Writer
}

func (b trustedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if revoked := context.Cause(b.trusted); revoked != nil {
		return 0, revoked
	}
	return n, err
}

func (b trustedBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}
