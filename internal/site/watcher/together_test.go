package watcher

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestAnAgentTakesNoWordOfAPeerThatKnowsNoAlarmsEither(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	asked := make(chan struct{}, 3) // a round has two calls
	// It answers as an agent on an empty disk does, before any node has called.
	other := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		select {
		case asked <- struct{}{}:
		default:
		}
		_, _ = w.Write([]byte("[]"))
	}))
	defer other.Close()
	w, done := returned(t), make(chan struct{})
	w.Client = other.Client()
	go func() {
		defer close(done)
		w.follow(ctx, strings.TrimPrefix(other.URL, "https://"))
	}()
	for deadline := time.Now().Add(time.Minute); !w.KnowsAlarms() && len(asked) < cap(asked) && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	stop()
	<-done
	if len(asked) == 0 {
		t.Fatal("the peer was not asked")
	}
	if w.KnowsAlarms() {
		t.Error("it says that no alarm stands, and has heard no node")
	}
}
