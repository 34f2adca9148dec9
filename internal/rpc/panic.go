package rpc

import (
	"log/slog"
	"net/http"
	"runtime/debug"
)

// survivePanic, when deferred, makes a handler's panic cost its request and not the process. abort ends the request.
func survivePanic(r *http.Request, abort func()) {
	p := recover()
	if p == nil {
		return
	}
	if p != http.ErrAbortHandler { //nolint:errorlint // net/http compares it in the same way
		slog.Error("a handler panicked", "path", r.URL.Path, "panic", p, "stack", string(debug.Stack()))
	}
	abort()
}

// loggingPanics keeps a bug out of the server's own log, which is hidden because it tells of every broken handshake.
func loggingPanics(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer survivePanic(r, func() { panic(http.ErrAbortHandler) })
		next.ServeHTTP(w, r)
	})
}
