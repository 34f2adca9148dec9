package traffic

import (
	"cmp"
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
	"kestrel/internal/platform/wire"
)

const (
	pulsePace = 50 * time.Millisecond
	// hungPulses is half of those that fit into a station's wait for a node.
	hungPulses = 20
)

// Hangs tells a node that hangs from a machine that is starved, without asserting any speed.
//
// It asks each node in a loop whether it is alive. That call needs the same two processes and the same port as a part,
// but no lock, disk or model. A starved machine slows both alike, so a node that answers many such calls, one after
// another, while it owes a verdict and gives none, has hung, unless the machine has stopped just the one thread that had
// the part, in the node or in the station. A page fault on a busy disk does that, and so does a core that its host takes away.
type Hangs struct {
	// Holds, if set, looks into the node, and says where a part waits there. If none does, the node is excused, once.
	// It is asked after the timeout and also before, since a wait in the node may end when the station hangs up.
	Holds func(fleet.NodeID) error

	mu sync.Mutex
	// pulses has the times at which a node's answered calls began, since it last answered a part.
	pulses     map[fleet.NodeID][]time.Duration
	found      map[fleet.NodeID]error
	lookedInto map[fleet.NodeID]bool
	open       map[fleet.NodeID]map[string]*request
	looks      sync.WaitGroup
}

// request is a part that a node has not answered yet.
type request struct {
	sent time.Duration
	// look gives what Holds said while the station still waited. It is nil until then.
	look chan error
}

// NewHangs returns a detector that has seen nothing yet.
func NewHangs() *Hangs {
	return &Hangs{
		pulses: map[fleet.NodeID][]time.Duration{}, found: map[fleet.NodeID]error{},
		lookedInto: map[fleet.NodeID]bool{}, open: map[fleet.NodeID]map[string]*request{},
	}
}

// Observer returns the observer that tells the detector of each request and answer.
func (h *Hangs) Observer() Observer { return Observer{Sending: h.sending, Attempt: h.attempt} }

// Watch takes the pulse of every node until ctx ends, and returns the hangs.
func (h *Hangs) Watch(ctx context.Context, plants []Plant) (err error) {
	client := &http.Client{Transport: &http.Transport{DialContext: wire.Dial}}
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
	h.looks.Wait()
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
	for _, r := range h.open[node.ID] {
		from, _ := slices.BinarySearch(h.pulses[node.ID], r.sent)
		if h.Holds != nil && r.look == nil && len(h.pulses[node.ID])-from >= hungPulses/2 {
			r.look = make(chan error, 1)
			h.looks.Go(func() { r.look <- h.Holds(node.ID) })
		}
	}
}

func (h *Hangs) sending(node fleet.NodeID, part string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open[node] == nil {
		h.open[node] = map[string]*request{}
	}
	h.open[node][part] = &request{sent: clock.Now()}
}

// ended forgets a request, and returns the look that was taken while it was open, if any.
func (h *Hangs) ended(a Attempt) (look <-chan error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.open[a.Node][a.Part]; r != nil {
		look = r.look
	}
	delete(h.open[a.Node], a.Part)
	return look
}

func (h *Hangs) attempt(a Attempt) {
	early := h.ended(a)
	pulses, first := h.pulsesDuring(a)
	if pulses < hungPulses {
		return
	}
	var where error
	if first && early != nil {
		if where = cmp.Or(h.Holds(a.Node), <-early); where == nil {
			return
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.found[a.Node] == nil {
		h.found[a.Node] = errors.Join(fmt.Errorf("%s hung: it answered no part while it sat on %s, but said %d times that it was alive", a.Node, a.Part, pulses), where)
	}
}

// pulsesDuring counts the calls that a node answered, and no part, while it let this one time out. first says that it
// has never reached hungPulses before.
func (h *Hangs) pulsesDuring(a Attempt) (count int, first bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !TimedOut(a.Error) {
		h.pulses[a.Node] = nil
		return 0, false
	}
	from, _ := slices.BinarySearch(h.pulses[a.Node], a.Sent)
	to, _ := slices.BinarySearch(h.pulses[a.Node], a.Received)
	first = !h.lookedInto[a.Node]
	h.lookedInto[a.Node] = !first || to-from >= hungPulses
	return to - from, first
}
