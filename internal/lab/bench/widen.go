package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/platform/clock"
)

// Widening is what a rollout in two waves adds to a DeliveryResult.
type Widening struct {
	// CanarySeconds ends when HQ knows that the first plant's nodes hold the model.
	CanarySeconds float64 `json:"canary_seconds"`
	// Seconds runs from HQ's last answer that showed the first wave until the cameras have seen every node serve.
	Seconds float64 `json:"seconds"`
}

// canaries returns the first line of each plant.
func (r *rig) canaries() (lines []string) {
	for _, p := range r.fleet.Plants {
		lines = append(lines, string(p.Lines[0].ID))
	}
	return lines
}

// twoWaves is a rollout to the first plant, and then to the others, which prefetch meanwhile.
func (r *rig) twoWaves() string {
	canaries := r.canaries()
	return fmt.Sprintf("waves: [{on: [%s], require: [%s]}, {on: ['*'], require: [%s]}]\n%s",
		r.fleet.Plants[0].ID, canaries[0], strings.Join(canaries, ", "), neverPassingGate)
}

// widen ends the first wave, and times the second.
func (r *rig) widen(ctx context.Context) (seconds float64, err error) {
	start := clock.Now()
	if _, err := r.Run(ctx, "rollout", "advance", string(delivered), "--reason", "benchmark"); err != nil {
		return 0, err
	}
	// The wave still waits for its canary's counts, which is no part of the widening.
	err = r.AwaitFleet(ctx, r.patience(), func(s api.FleetView) error {
		if slices.ContainsFunc(s.Rollouts, func(r api.RolloutStatus) bool { return r.Version == delivered && r.Wave == 2 }) {
			return nil
		}
		start = clock.Now()
		return errors.New("the second wave has not begun")
	})
	if err == nil {
		err = r.AwaitServing(ctx, r.patience(), r.nodes(), delivered, 0)
	}
	return (clock.Now() - start).Seconds(), err
}
