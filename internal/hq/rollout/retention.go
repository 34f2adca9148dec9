package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/prose"
	"kestrel/internal/platform/yamlfile"
)

// checkRetention refuses a fleet file that would make a plant delete records that it now keeps, unless that is meant.
// A new plant keeps none yet, but must not take "6m" for half a year.
func (c ApplyFleet) checkRetention(s *State) error {
	var shortened []string
	for _, next := range c.File.Plants {
		old, known := s.Closed[next.ID]
		if p := s.Fleet.Plant(next.ID); p != nil {
			old, known = p.Site, true
		}
		if !known && !c.ShortenRetention && slices.Contains(c.File.MayMeanMonths, next.ID) {
			return refused("%s would delete its records and labels after %s, since m is minutes, and a month is 30d: if that is meant, write min, or add --shorten-retention",
				next.ID, prose.Count(int(next.Retention.Minutes()), "minute"))
		}
		if known && retention(next.Site) < retention(old) {
			shortened = append(shortened, fmt.Sprintf("%s from %s to %s", next.ID,
				yamlfile.FormatDuration(retention(old)), yamlfile.FormatDuration(retention(next.Site))))
		}
	}
	if len(shortened) == 0 || c.ShortenRetention {
		return nil
	}
	return refused("this file shortens the retention of %s, which deletes older records and labels for ever (m is minutes, and a month is 30d): if that is meant, add --shorten-retention",
		prose.Some(shortened))
}

func retention(s fleet.Site) time.Duration { return cmp.Or(s.Retention, fleet.DefaultRetention) }

// sayShortRetention names the new plants that keep records for under a day, since the diff shows no setting of a new plant.
func (d *draft) sayShortRetention(before *State) {
	for _, p := range d.Fleet.Plants {
		if kept := retention(p.Site); kept < 24*time.Hour && before.Fleet.Plant(p.ID) == nil {
			d.detail("%s deletes its records and labels after only %s: a month is 30d", p.ID, prose.Count(int(kept.Minutes()), "minute"))
		}
	}
}
