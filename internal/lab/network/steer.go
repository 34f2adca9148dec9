package network

import (
	"context"
	"net/http"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/control"
	"kestrel/internal/lab/tap"
)

const (
	pathStatus = "/status"
	pathCut    = "/cut"
	pathHeal   = "/heal"
	pathTap    = "/tap"
	pathReplay = "/replay"
)

// Status is what a network has carried, and how it is cut.
type Status struct {
	Links   map[fleet.PlantID]Counters `json:"links"`
	Cuts    []Cut                      `json:"cuts"`
	Replays []fleet.PlantID            `json:"replays,omitempty"`
}

// Counters is the TCP payload that has entered a plant's link.
type Counters struct {
	BytesToPlant int64 `json:"bytes_to_plant"`
	BytesToHQ    int64 `json:"bytes_to_hq"`
	// BytesToHost divides BytesToPlant among the plant's agents.
	BytesToHost map[string]int64 `json:"bytes_to_host"`
}

// Client steers a running network.
type Client control.Endpoint

// Status returns the network's counters and cuts.
func (c Client) Status(ctx context.Context) (Status, error) {
	return control.Call[Status](ctx, control.Endpoint(c), pathStatus, struct{}{})
}

// Cut returns once the cut is in force.
func (c Client) Cut(ctx context.Context, cut Cut) error {
	_, err := control.Call[struct{}](ctx, control.Endpoint(c), pathCut, cut)
	return err
}

// Heal ends the cuts and replays whose names lie in the scope. The bytes that they held then arrive.
func (c Client) Heal(ctx context.Context, scope fleet.Scope) error {
	_, err := control.Call[struct{}](ctx, control.Endpoint(c), pathHeal, scope)
	return err
}

type tapRequest struct {
	Plant fleet.PlantID `json:"plant"`
	From  int           `json:"from"`
}

// Tap reads the tap on a plant's link from the given message on, and first puts it on if need be.
func (c Client) Tap(ctx context.Context, plant fleet.PlantID, from int) (tap.Page, error) {
	return control.Call[tap.Page](ctx, control.Endpoint(c), pathTap, tapRequest{plant, from})
}

// Replay makes a plant's tap play old messages in place of new ones.
func (c Client) Replay(ctx context.Context, plant fleet.PlantID) error {
	_, err := control.Call[struct{}](ctx, control.Endpoint(c), pathReplay, plant)
	return err
}

func (n *network) steering() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(pathStatus, control.Handle(n.endpoint, func(context.Context, struct{}) (Status, error) {
		status := Status{Links: map[fleet.PlantID]Counters{}, Cuts: n.cuts.all()}
		for plant, link := range n.topology.links {
			status.Links[plant] = link.counters()
		}
		for plant, t := range n.taps.all() {
			if t.Replaying() {
				status.Replays = append(status.Replays, plant)
			}
		}
		return status, nil
	}))
	mux.Handle(pathCut, control.Handle(n.endpoint, func(_ context.Context, cut Cut) (struct{}, error) {
		n.cuts.add(cut)
		return struct{}{}, nil
	}))
	mux.Handle(pathHeal, control.Handle(n.endpoint, func(_ context.Context, scope fleet.Scope) (struct{}, error) {
		n.cuts.heal(scope)
		for plant, t := range n.taps.all() {
			if scope.Covers(string(plant)) {
				t.Replay(false)
			}
		}
		return struct{}{}, nil
	}))
	mux.Handle(pathTap, control.Handle(n.endpoint, func(_ context.Context, r tapRequest) (tap.Page, error) {
		return n.tapOn(r.Plant).Read(r.From), nil
	}))
	mux.Handle(pathReplay, control.Handle(n.endpoint, func(_ context.Context, plant fleet.PlantID) (struct{}, error) {
		return struct{}{}, n.replay(plant)
	}))
	return mux
}
