package web

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/ui"
)

func TestVisitorsShareAViewUntilHQChangesSomething(t *testing.T) {
	var p pages
	fetches, failure := 0, error(nil)
	look := func(seq uint64) (int, error) {
		visit := &ui.Visit{Request: httptest.NewRequest(http.MethodGet, "/", nil), Caller: api.Caller{Seq: seq}}
		return share(&p, visit, "view", time.Hour, func(context.Context, *hqclient.Client) (int, error) {
			fetches++
			return fetches, failure
		})
	}
	var visitors sync.WaitGroup
	for range 20 {
		visitors.Go(func() {
			if got, err := look(1); got != 1 || err != nil {
				t.Errorf("a visitor got fetch %d, %v", got, err)
			}
		})
	}
	visitors.Wait()
	failure = errors.New("refused")
	if _, err := look(2); err == nil {
		t.Error("a view from before a change was shown after it")
	}
	failure = nil
	if got, err := look(2); got != 3 || err != nil {
		t.Errorf("one visitor's failure gave the next fetch %d, %v", got, err)
	}
}

func TestAxisHoldsEveryInterval(t *testing.T) {
	shares := []float64{0, 0.0004, 0.01, 0.5, 0.953, 0.9999, 1}
	for i, low := range shares {
		for _, high := range shares[i:] {
			first, last, step := axis(low, high)
			if first < 0 || first >= last || last > perMille || float64(first) > low*perMille || float64(last) < high*perMille || (last-first)/step > 4 {
				t.Errorf("%v to %v gets the axis %d to %d by %d", low, high, first, last, step)
			}
		}
	}
}
