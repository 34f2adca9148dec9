package rollout

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// passOverDeleted follows a rollback, which moves a line's older releases up among those that its plant keeps ready. One whose
// files HQ has deleted leaves the list if a stored one lies below, or the line would come to wait for files that never arrive.
func passOverDeleted(d *draft, model fleet.ModelName) {
	d.setGood(model, func(line fleet.Line, releases []plan.Release) []plan.Release {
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
