package rollout

import (
	"cmp"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Skip takes the lines in a scope out of a running rollout. They stay on their good version, or go back to it, and
// are free for another rollout. It needs a reason.
type Skip struct {
	Version plan.Version
	Scope   fleet.Scope
}

func (c Skip) decide(d *draft) error {
	r, err := d.active(c.Version)
	if err != nil {
		return err
	}
	if err := cmp.Or(d.needReason(), d.CheckScope(c.Scope)); err != nil {
		return err
	}
	d.say(api.ActionSkip, r.Version, "%s is skipped by the rollout of %s", c.Scope, r.Version)
	if slices.ContainsFunc(r.Skipped, func(s fleet.Scope) bool { return s.Covers(string(c.Scope)) }) {
		return nil
	}
	old := d.Targets[r.Version]
	leaves := func(line fleet.LineID) bool { return old.Lines[line] != Place{} && c.Scope.Covers(string(line)) }
	leaving := d.Fleet.Cover(leaves)
	if len(leaving) == 0 {
		return BadInput("%s has no whole line in the rollout of %s: skip takes a plant or a line, and excuse takes a node", c.Scope, r.Version)
	}
	r.Skipped = append(slices.Clip(r.Skipped), c.Scope)
	t := d.layout(r).targets(old, noLine)
	if t.Deciding(max(1, r.Wave())) == 0 {
		return refused("skipping %s would leave no required node, and so no evidence: cancel the rollout instead", c.Scope)
	}
	d.raise()
	d.save(r)
	d.saveTargets(r.Version, t)
	// A line that has missed an earlier promotion of the files would take them all the same.
	d.setGood(old.Model, func(line fleet.Line, releases []plan.Release) []plan.Release {
		if !leaves(line.ID) {
			return releases
		}
		head := d.Releases(old.Model.On(line.ID)).Head()
		return without(releases, func(offer plan.Release) bool {
			return head.Version != "" && offer.Since > head.Since && !offer.Taken() && d.SameFiles(offer.Version, r.Version)
		})
	})
	d.detail("keep %s on the good version, also when %s is promoted", prose.Some(leaving), r.Version)
	return nil
}
