package tracker

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// Contact says whether HQ hears a plant.
type Contact int

// The kinds of contact.
const (
	// Undecided means that the plant is not heard, and that it is too early to tell people.
	Undecided Contact = iota
	InTouch
	Silent
	// Unexpected means that the plant is not heard, and need not be: it is not built yet, or all in maintenance.
	Unexpected
)

// tellAfter is how long a plant must have been silent before people are called. A link often returns sooner.
const tellAfter = time.Minute

// Contacts returns the contact with each plant of the fleet.
func (t *Tracker) Contacts(s *rollout.State, now time.Duration) map[fleet.PlantID]Contact {
	t.follow(s)
	contacts := make(map[fleet.PlantID]Contact, len(s.Fleet.Plants))
	for _, p := range s.Fleet.Plants {
		switch c := t.plantContact(s, p.ID, now); {
		case c.Fresh():
			contacts[p.ID] = InTouch
		case t.notBuilt(s, p.ID) || inMaintenance(p):
			contacts[p.ID] = Unexpected
		case c.Age >= min(tellAfter, s.Fleet.Settings.HealthMaxAge):
			contacts[p.ID] = Silent
		default:
			contacts[p.ID] = Undecided
		}
	}
	return contacts
}

func inMaintenance(p fleet.Plant) bool {
	return !slices.ContainsFunc(p.Lines, func(line fleet.Line) bool {
		return slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return !n.Maintenance })
	})
}
