package bench

import (
	"context"
	"fmt"
	"strings"

	"kestrel/internal/clock"
	"kestrel/internal/lab"
)

// Widening is what a rollout in two waves adds to a DeliveryResult.
type Widening struct {
	// CanarySeconds ends when HQ knows that the first plant's nodes hold the model.
	CanarySeconds float64 `json:"canary_seconds"`
	// Seconds runs from the start of the `kestrel rollout advance` process until the cameras have seen every node serve.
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
		r.fleet.Plants[0].ID, canaries[0], strings.Join(canaries, ", "), holdingGate)
}

// widen starts the second wave, once HQ sees the whole first plant run the model.
func (r *rig) widen(ctx context.Context) (seconds float64, err error) {
	if err := r.AwaitWhole(ctx); err != nil {
		return 0, err
	}
	start := clock.Now()
	// HQ refuses while the canary line's parts have yet to be counted.
	err = lab.Await(ctx, r.patience(), func(ctx context.Context) error {
		start = clock.Now()
		_, err := r.Run(ctx, "rollout", "advance", string(delivered), "--reason", "benchmark")
		return err
	})
	if err == nil {
		err = r.AwaitServing(ctx, r.patience(), r.nodes(), delivered, 0)
	}
	return (clock.Now() - start).Seconds(), err
}
