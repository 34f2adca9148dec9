package tracker

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// Contact says whether HQ hears a plant.
type Contact int

// The kinds of contact.
const (
	// Undecided means that this leader has not heard the plant, and has not led for long enough to call it silent.
	Undecided Contact = iota
	InTouch
	Silent
)

// SilentAfter returns how long a plant or an agent may go without a report before people are told.
func SilentAfter(s *rollout.State) time.Duration {
	return min(time.Minute, s.Fleet.Settings.HealthMaxAge)
}

// Contacts returns the contact with each plant of the fleet.
func (t *Tracker) Contacts(s *rollout.State, now time.Duration) map[fleet.PlantID]Contact {
	contacts := make(map[fleet.PlantID]Contact, len(s.Fleet.Plants))
	for _, p := range s.Fleet.Plants {
		switch taken, _ := t.plant(p.ID).newest(); {
		case t.age(taken, now) >= SilentAfter(s):
			contacts[p.ID] = Silent
		case taken == never:
			contacts[p.ID] = Undecided
		default:
			contacts[p.ID] = InTouch
		}
	}
	return contacts
}
