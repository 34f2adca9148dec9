package rpc

import (
	"io"
	"net/http"
	"testing"

	"kestrel/internal/pki"
)

func TestLoopbackStreamsAndEndsItsHandler(t *testing.T) {
	ended := false
	client := Loopback(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusAccepted)
		_, _ = io.WriteString(w, pki.BearerToken(r.Header))
		<-r.Context().Done()
		ended = true
	}), "secret")
	resp, err := client.Get("https://own/")
	if err != nil {
		t.Fatal(err)
	}
	start := make([]byte, len("secret"))
	_, err = io.ReadFull(resp.Body, start)
	resp.Body.Close()
	if err != nil || resp.StatusCode != http.StatusAccepted || string(start) != "secret" || !ended {
		t.Errorf("status %d, body %q, error %v, handler ended: %v", resp.StatusCode, start, err, ended)
	}
}
