package api

import (
	"kestrel/internal/fleet"
	"time"
)

// Freeze keeps every wave from beginning.
type Freeze struct {
	By     string    `json:"by"`
	Reason string    `json:"reason"`
	Since  time.Time `json:"since"`
}

// The actions of change windows and freezes.
const (
	ActionFreeze   Action = "freeze"
	ActionUnfreeze Action = "unfreeze"
	// ActionOpen brings a wave to plants whose window has opened.
	ActionOpen Action = "open_plants"
)

// WindowTime is the layout in which messages give the opening of a window, on its plant's clocks.
const WindowTime = "Mon 2006-01-02 15:04 MST"

// PlantStart is the earliest time at which a wave begins in one plant.
type PlantStart struct {
	Plant fleet.PlantID `json:"plant"`
	At    time.Time     `json:"at"`
	Zone  string        `json:"time_zone,omitempty"`
}
