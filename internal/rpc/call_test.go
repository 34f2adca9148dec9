package rpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/pki"
)

// A machine that is back from a power cut resets each of its old connections when it is next used.
func TestACallGetsPastAConnectionFromBeforeAReboot(t *testing.T) {
	var used sync.Map
	answer := Handle(func(_ context.Context, _ pki.Name, in int) (int, error) { return in, nil })
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, old := used.LoadOrStore(r.RemoteAddr, true); old {
			conn, _, _ := http.NewResponseController(w).Hijack()
			_ = conn.(interface{ NetConn() net.Conn }).NetConn().Close()
			return
		}
		answer.ServeHTTP(w, r)
	}))
	defer server.Close()
	for i := range 4 {
		if got, err := Call[int](t.Context(), server.Client(), server.Listener.Addr().String(), "/", i); got != i || err != nil {
			t.Errorf("call %d gives %d, %v", i, got, err)
		}
	}
}

func TestASmallCallHasALimit(t *testing.T) {
	handler := Small(Handle(func(_ context.Context, _ pki.Name, in string) (int, error) { return len(in), nil }))
	for size, want := range map[int]int{maxSmall - 2: http.StatusOK, maxSmall: http.StatusBadRequest} {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`"`+strings.Repeat("x", size)+`"`)))
		if w.Code != want {
			t.Errorf("%d bytes got %d %s", size, w.Code, w.Body)
		}
	}
}

func TestABriefCallThatIsGivenUpKeepsItsConnection(t *testing.T) {
	idle, release := make(chan error, 1), make(chan struct{})
	ctx, giveUp := context.WithCancel(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{PutIdleConn: func(err error) { idle <- err }}))
	defer giveUp()
	server := httptest.NewTLSServer(Handle(func(_ context.Context, _ pki.Name, in int) (int, error) {
		giveUp()
		<-release
		return in, nil
	}))
	defer server.Close()
	_, err := Call[int](ctx, lanClientOf(server), server.Listener.Addr().String(), "/", 1)
	close(release)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the call gives %v", err)
	}
	select {
	case err = <-idle:
	case <-time.After(time.Minute):
	}
	if err != nil {
		t.Errorf("the connection is not kept: %v", err)
	}
}
