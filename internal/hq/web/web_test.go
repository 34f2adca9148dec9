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
	"kestrel/internal/fleet"
	"kestrel/internal/health"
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

func TestAWarningDoesNotPushAWaitingRolloutOutOfTheHeadline(t *testing.T) {
	var s api.Status
	s.Nodes = []api.NodeStatus{{ID: "p01/l01/n1", State: health.Current, Version: "v1"}}
	s.Warnings = make([]api.Warning, 1)
	s.Warnings[0].Scope, s.Warnings[0].Reason = "p01", "20 or more of the last day's labels fit no part"
	for needs, want := range map[string]string{
		"":           "The one node is current, but something needs attention",
		"approve it": "The one node is current, and the rollout of v2 waits for a person",
	} {
		s.Rollouts = []api.RolloutStatus{{Version: "v2", State: api.Paused, NeedsPerson: needs}}
		o, err := new(pages).survey(s, nil, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		if o.Headline.Text != want {
			t.Errorf("got %q, want %q", o.Headline.Text, want)
		}
	}
}

func TestALineWithSeveralUnwatchedNamesCountsOnce(t *testing.T) {
	var s api.Status
	s.Lines = []api.LineStatus{{ID: "p01/l01"}, {ID: "p01/l02"}, {ID: "p02/l01"}}
	s.Unwatched = []api.Unwatched{{Lines: 2, On: []fleet.Scope{"p01"}}, {Lines: 1, On: []fleet.Scope{"p01/l02"}}}
	if got := countLines(s, s.Unwatched); got != 2 {
		t.Errorf("%d lines are unwatched", got)
	}
}
