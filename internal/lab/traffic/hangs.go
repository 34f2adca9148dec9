package traffic

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
)

const (
	pulsePace = 50 * time.Millisecond
	// hungPulses is half of those that fit into a station's wait for a node.
	hungPulses = 20
)

// Hangs tells a node that hangs from a machine that is starved, without asserting any speed.
//
// It asks each node in a loop whether it is alive. That call needs the same two processes and the same port as a part,
// but no lock, disk or model. A starved machine slows both alike, so only a node that hangs can answer many such calls,
// one after another, while it owes a verdict and gives none.
type Hangs struct {
	mu sync.Mutex
	// pulses has the times at which a node's answered calls began, since it last answered a part.
	pulses map[fleet.NodeID][]time.Duration
	found  map[fleet.NodeID]error
}

// NewHangs returns a detector that has seen nothing yet.
func NewHangs() *Hangs {
	return &Hangs{pulses: map[fleet.NodeID][]time.Duration{}, found: map[fleet.NodeID]error{}}
}

// Observer returns the observer that tells the detector of each answer.
func (h *Hangs) Observer() Observer { return Observer{Attempt: h.attempt} }

// Watch takes the pulse of every node until ctx ends, and returns the hangs.
func (h *Hangs) Watch(ctx context.Context, plants []Plant) (err error) {
	client := &http.Client{Transport: &http.Transport{}}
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

func (h *Hangs) pulse(ctx context.Context, client *http.Client, node Node) {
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

func (h *Hangs) attempt(a Attempt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !TimedOut(a.Error) {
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
