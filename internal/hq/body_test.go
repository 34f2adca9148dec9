package hq

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"kestrel/internal/api"
)

func statusOfBody(b *bodies, body io.Reader) int {
	w := httptest.NewRecorder()
	b.serve(w, httptest.NewRequest(http.MethodPost, "/", body), func([]byte) {})
	return w.Code
}

func TestStalledUploadsAreBoundedAndHoldUpNoSmallRequest(t *testing.T) {
	var b bodies
	var uploads sync.WaitGroup
	var senders []io.Closer
	large := strings.Repeat(" ", 2*smallBody)
	for range maxLargeBodies {
		r, w := io.Pipe()
		uploads.Go(func() { statusOfBody(&b, r) })
		must(io.WriteString(w, large))
		senders = append(senders, w)
	}
	if got := statusOfBody(&b, strings.NewReader(large)); got != http.StatusServiceUnavailable {
		t.Errorf("one more large request got %d", got)
	}
	if got := statusOfBody(&b, strings.NewReader(`{"reason": "bad"}`)); got != http.StatusOK {
		t.Errorf("a small request got %d", got)
	}
	for _, s := range senders {
		s.Close()
	}
	uploads.Wait()
	if got := statusOfBody(&b, strings.NewReader(large)); got != http.StatusOK {
		t.Errorf("a large request got %d once the others had ended", got)
	}
}

func TestRequestWithTooManyValuesIsRefusedUndecoded(t *testing.T) {
	for body, want := range map[string]int{
		"[" + strings.Repeat("0,", api.MaxValues) + "0]":     http.StatusRequestEntityTooLarge,
		"[" + strings.Repeat("1e999,", api.MaxValues) + "0]": http.StatusRequestEntityTooLarge,
		`["` + strings.Repeat("0,", 2*api.MaxValues) + `"]`:  http.StatusOK,
	} {
		if got := statusOfBody(&bodies{}, strings.NewReader(body)); got != want {
			t.Errorf("%.20s... got %d, want %d", body, got, want)
		}
	}
}
