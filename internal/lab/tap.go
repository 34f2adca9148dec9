package lab

import (
	"context"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/tap"
)

// Replay is the style under which Status lists a replay among the cuts.
const Replay Style = "replay"

// Tap returns the messages that have crossed a plant's link, from the given number on.
// The first call puts the tap on, which resets the link's connections. It stays on until the lab ends.
func (l *Lab) Tap(ctx context.Context, plant fleet.PlantID, from int) (tap.Page, error) {
	if err := l.checkPlant(plant); err != nil {
		return tap.Page{}, err
	}
	return l.network(l.layout.WAN).Tap(ctx, plant, from)
}

// Replay plays what the tap has recorded in place of a plant's messages, until the plant is healed:
// HQ gets old reports, and the agents get old plans and confirmations.
func (l *Lab) Replay(ctx context.Context, plant fleet.PlantID) error {
	if err := l.checkPlant(plant); err != nil {
		return err
	}
	return l.network(l.layout.WAN).Replay(ctx, plant)
}

func (l *Lab) checkPlant(plant fleet.PlantID) error {
	if l.layout.plant(plant) == nil {
		return BadInput("the lab has no plant %.80q", plant)
	}
	return l.checkRunning()
}
