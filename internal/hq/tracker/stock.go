package tracker

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Stocked returns the versions whose files some agent of the plant had at its last report.
func (t *Tracker) Stocked(id fleet.PlantID) (versions []plan.Version) {
	for _, g := range t.plant(id).agents {
		versions = append(versions, g.OnDisk...)
	}
	return versions
}
