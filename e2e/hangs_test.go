package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/internal/clock"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
)

const (
	pulsePace = 50 * time.Millisecond
	// hungPulses is half of those that fit into a station's wait for a node.
	hungPulses = 20
)

// hangs tells a node that hangs from a machine that is starved, without asserting any speed.
//
// It asks each node in a loop whether it is alive. That call needs the same two processes and the same port as a part,
// but no lock, disk or model. A starved machine slows both alike, so only a node that hangs can answer many such calls,
// one after another, while it owes a verdict and gives none.
type hangs struct {
	mu sync.Mutex
	// pulses has the times at which a node's answered calls began, since it last answered a part.
	pulses map[fleet.NodeID][]time.Duration
	found  map[fleet.NodeID]error
}

func newHangs() *hangs {
	return &hangs{pulses: map[fleet.NodeID][]time.Duration{}, found: map[fleet.NodeID]error{}}
}

// watch takes the pulse of every node until ctx ends, and returns the hangs.
func (h *hangs) watch(ctx context.Context, plants []traffic.Plant) (err error) {
	client := &http.Client{Transport: &http.Transport{}, Timeout: patience}
	defer client.CloseIdleConnections()
	var nodes sync.WaitGroup
	for _, plant := range plants {
		for _, line := range plant.Lines {
			for _, node := range line.Nodes {
				nodes.Go(func() {
					for clock.Sleep(ctx, pulsePace) {
						h.pulse(ctx, client, node)
					}
				})
			}
		}
	}
	nodes.Wait()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, hang := range h.found {
		err = errors.Join(err, hang)
	}
	return err
}

func (h *hangs) pulse(ctx context.Context, client *http.Client, node traffic.Node) {
	began := clock.Now()
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/v2/health/live", nil) // the lab's URLs are sound
	resp, err := client.Do(req)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pulses[node.ID] = append(h.pulses[node.ID], began)
}

func (h *hangs) attempt(a traffic.Attempt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !traffic.TimedOut(a.Error) {
		h.pulses[a.Node] = nil
		return
	}
	pulses := h.pulses[a.Node]
	first, _ := slices.BinarySearch(pulses, a.Sent)
	end, _ := slices.BinarySearch(pulses, a.Received)
	if end-first >= hungPulses {
		h.found[a.Node] = fmt.Errorf("%s hung: it answered no part while it sat on %s, but said %d times that it was alive", a.Node, a.Part, end-first)
	}
}

func TestHangIsToldFromAStarvedMachine(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	node := traffic.Node{ID: "p01/l01/n1", URL: server.URL}
	for name, test := range map[string]struct {
		before, during int
		answersOthers  bool
		hung           bool
	}{
		"alive, and sits on the part":    {during: hungPulses, hung: true},
		"slow to answer anything":        {before: hungPulses, during: 2},
		"works through a long backlog":   {during: hungPulses, answersOthers: true},
		"frozen or dead since some time": {before: hungPulses},
	} {
		h := newHangs()
		pulse := func(times int) {
			for range times {
				h.pulse(t.Context(), server.Client(), node)
			}
		}
		pulse(test.before)
		sent := clock.Now()
		pulse(test.during)
		if test.answersOthers {
			h.attempt(traffic.Attempt{Node: node.ID})
		}
		h.attempt(traffic.Attempt{Node: node.ID, Sent: sent, Received: clock.Now(), Error: context.DeadlineExceeded.Error()})
		if err := h.watch(t.Context(), nil); (err != nil) != test.hung {
			t.Errorf("%s: %v", name, err)
		}
	}
}
