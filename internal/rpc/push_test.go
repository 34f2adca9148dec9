package rpc

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"kestrel/internal/pki"
)

func TestAPushReachesOnlyTheStreamsThatTakePushesAndCostsNoAnswer(t *testing.T) {
	var audience Audience
	server := httptest.NewTLSServer(HandleStreamIn(&audience, func(_ context.Context, _ pki.Name, in string) (string, error) {
		if in == "push" {
			audience.Push("news", "whole")
		}
		return in, nil
	}))
	defer server.Close()
	open := func() *Stream[string, string] {
		return NewStream[string, string](t.Context(), server.Client(), server.Listener.Addr().String(), "/")
	}
	ofRelease5, current, pushes := open(), open(), make(chan string, 1)
	defer ofRelease5.Close()
	defer current.Close()
	current.Pushed = func(body []byte) { pushes <- string(body) }
	mustEcho(t, ofRelease5, "first")
	mustEcho(t, current, "push")
	if got := <-pushes; got != `"whole"` {
		t.Errorf("the first push is %s", got)
	}
	audience.mu.Lock()
	defer audience.mu.Unlock()
	if len(audience.members) != 1 {
		t.Errorf("%d streams get pushes", len(audience.members))
	}
}

// socket takes as many writes as it has room for.
type socket chan string

func (s socket) Write(p []byte) (int, error) {
	s <- string(p[len(pushPrefix) : len(p)-len("}\n")])
	return len(p), nil
}

func TestAFullSocketHoldsUpNoPushAndIsSentAllThatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var audience Audience
		full, sound := make(socket), make(socket, 10)
		audience.join("a", full)
		audience.join("b", sound)
		push := func(news, whole int) {
			audience.Push(news, whole)
			synctest.Wait()
		}
		push(1, 1)
		push(2, 12)
		first := <-full
		synctest.Wait()
		push(3, 123)
		if got := first + " " + <-full; got != "1 123" {
			t.Errorf("the full socket gets %s", got)
		}
		if got := <-sound + " " + <-sound + " " + <-sound; got != "1 2 3" {
			t.Errorf("the sound socket gets %s", got)
		}
	})
}
