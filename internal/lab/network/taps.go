package network

import (
	"context"
	"maps"
	"net/http"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/tap"
	"kestrel/internal/rpc"
)

// taps is the taps on a network's plant links. Once on, a tap stays.
type taps struct {
	ctx     context.Context
	mu      sync.Mutex
	byPlant map[fleet.PlantID]*tap.Tap
}

func (t *taps) all() map[fleet.PlantID]*tap.Tap {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.byPlant)
}

// tapOn returns the plant's tap. Putting it on resets the link's connections, which would otherwise go round it.
func (n *network) tapOn(plant fleet.PlantID) *tap.Tap {
	n.taps.mu.Lock()
	defer n.taps.mu.Unlock()
	if n.taps.byPlant[plant] == nil {
		n.taps.byPlant[plant] = tap.New(n.taps.ctx)
		n.resetLink(plant)
	}
	return n.taps.byPlant[plant]
}

func (n *network) replay(plant fleet.PlantID) error {
	if t := n.taps.all()[plant]; t == nil || !t.Replay(true) {
		return rpc.Errorf(http.StatusConflict, "nothing of %s has been recorded yet: tap its link for a while first", plant)
	}
	n.resetLink(plant) // or the long polls that are open would still get new plans
	return nil
}

func (n *network) resetLink(plant fleet.PlantID) {
	n.cuts.resetOnce(Cut{Side: []fleet.Scope{fleet.Scope(plant)}, Reset: true})
}

func (h Host) end() tap.End { return tap.End{Name: h.Name, Addr: h.Addr, Identity: h.Identity} }
