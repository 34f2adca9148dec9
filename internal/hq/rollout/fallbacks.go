package rollout

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// tidyFallbacks follows each rollback, at HQ or in a plant.
func tidyFallbacks(d *draft, model fleet.ModelName) {
	passOverDeleted(d, model)
	dropOvertakenWaits(d, model)
}

// dropOvertakenWaits ends the wait of a line on a way back, once it has fallen back to that very version. Nothing is left
// there to compare the version with.
func dropOvertakenWaits(d *draft, model fleet.ModelName) {
	var p Patch
	for _, h := range d.Holds {
		if h.Alarm() || h.Ended != 0 || d.NameOf(h.Version) != model {
			continue
		}
		if d.StandingOf(model.On(fleet.LineID(h.Scope))).HasFallenBackTo(h.Version) {
			p.Unheld = append(p.Unheld, h.Hold)
		}
	}
	if len(p.Unheld) > 0 {
		d.raise()
		d.put(p)
	}
}

// passOverDeleted looks at the older releases that have moved up among those which a plant keeps ready. One whose files HQ
// has deleted leaves the list if a stored one lies below, or the line would come to wait for files that never arrive.
func passOverDeleted(d *draft, model fleet.ModelName) {
	d.setGood(model, func(line fleet.Line, releases []plan.Release) []plan.Release {
		if !slices.ContainsFunc(releases, func(r plan.Release) bool { return d.Models[r.Version].Deleted }) {
			return releases
		}
		track := model.On(line.ID)
		// A plant may still have the files of those that it kept ready before.
		ready := d.before.Releases(track).Stocked()
		var gone, unsure []plan.Version
		kept := 0
		for _, r := range d.Fallbacks(track) {
			if kept == plan.StockedTaken {
				break
			}
			switch {
			case !d.Models[r.Version].Deleted:
				kept, gone, unsure = kept+1, append(gone, unsure...), nil
			case slices.ContainsFunc(ready, r.Same):
				kept++
			default:
				unsure = append(unsure, r.Version)
			}
		}
		if len(gone) == 0 {
			return releases
		}
		return d.withoutWithdrawn(releases, among(gone))
	})
}
