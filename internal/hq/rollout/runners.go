package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Runners has, by name, the runners that an admin has ever allowed. A runner is a program with all of a node's rights, so a
// publisher cannot bring one alone.
type Runners map[string]api.RunnerRecord

// Of returns the record of a runner's files, or the zero record.
func (all Runners) Of(runner api.BundledRunner) api.RunnerRecord {
	for _, r := range all {
		if r.Digest == runner.Digest {
			return r
		}
	}
	return api.RunnerRecord{}
}

// NameOf returns "" for the host's runner, and the start of the digest for one whose allowance a restore has lost.
func (all Runners) NameOf(runner api.BundledRunner) string {
	if !runner.Exists() {
		return ""
	}
	return cmp.Or(all.Of(runner).Name, fmt.Sprintf("%.12s", runner.Digest))
}

// admit refuses a new version that brings a runner which is not allowed.
func (all Runners) admit(m api.ModelRecord) error {
	for _, variant := range m.Needs.Each() {
		switch r := all.Of(variant.Bundled); {
		case !variant.Bundled.Exists() || r.Allowed:
		case r.Name != "":
			return refused("%s brings the runner %s, which %s has forbidden: publish it with another", m.Version, r.Name, r.By)
		default:
			return refused("%s brings a runner that is not allowed (digest %.12s): an admin must first give its folder to kestrel runner allow",
				m.Version, variant.Bundled.Digest)
		}
	}
	return nil
}

// AllowRunner lets new versions bring the runner with that digest. It needs a reason.
type AllowRunner struct {
	Name   string
	Digest plan.Digest
}

// ForbidRunner undoes that, and withdraws nothing. It needs a reason.
type ForbidRunner struct{ Name string }

func (c AllowRunner) decide(d *draft) error {
	if err := fleet.CheckName(c.Name); err != nil {
		return BadInput("the runner's name: %w", err)
	}
	old, known := d.Runners[c.Name]
	switch same := d.Runners.Of(api.BundledRunner{Digest: c.Digest}); {
	case c.Digest == plan.Digest{}:
		return BadInput("give the digest of the runner's folder")
	case known && old.Digest != c.Digest:
		return BadInput("%s already names another runner, and a runner never changes: choose a new name", c.Name)
	case !known && same.Name != "":
		return BadInput("these files are already the runner %s: use that name", same.Name)
	}
	if err := d.needReason(); err != nil {
		return err
	}
	d.say(api.ActionAllowRunner, "", "new versions may bring the runner %s (digest %.12s)", c.Name, c.Digest)
	if old.Allowed {
		return nil
	}
	if d.Fleet.Settings.TwoPeople {
		// A request from before the last allowance has been used up.
		w := Ask{What: fmt.Sprintf("allow the runner %s (digest %.12s)", c.Name, c.Digest), Runner: fingerprint([]any{c, old.AllowedAt})}
		if err := d.checkPerson("allow a runner"); err != nil {
			return err
		}
		asked := d.askedBefore(w)
		if asked == nil {
			return unseconded{w, refused("two_people is on, and a runner can do all that a node can. %s", api.AwaitsSecond)}
		}
		d.entry.Seconded = asked.Seq
		d.detail("%s has asked for this too", asked.By)
	}
	d.needLevel(1, "a runner in a model's folder")
	if !known && len(versionsWith(&d.State, c.Digest)) > 0 {
		d.raise() // plans have had no name for it since a restore
	}
	d.put(Patch{Runners: Runners{c.Name: {Name: c.Name, Digest: c.Digest, Allowed: true, By: d.entry.By, AllowedAt: d.entry.Time}}})
	return nil
}

func (c ForbidRunner) decide(d *draft) error {
	r, known := d.Runners[c.Name]
	if !known {
		return BadInput("there is no runner %.80q: kestrel runner list has their names", c.Name)
	}
	if err := d.needReason(); err != nil {
		return err
	}
	d.say(api.ActionForbidRunner, "", "no new version may bring the runner %s", c.Name)
	if versions := without(versionsWith(&d.State, r.Digest), d.IsWithdrawn); len(versions) > 0 {
		d.detail("this withdraws nothing: to stop the runner, roll back %s", prose.List(versions, mostNamed))
	}
	if r.Allowed {
		r.Allowed, r.By = false, d.entry.By
		d.put(Patch{Runners: Runners{c.Name: r}})
	}
	return nil
}

// keepForbidden ends each allowance that another history has ended. One that was given anew since stands.
func keepForbidden(d *draft, other *State) {
	for _, name := range slices.Sorted(maps.Keys(d.Runners)) {
		ours := d.Runners[name]
		theirs := other.Runners.Of(api.BundledRunner{Digest: ours.Digest})
		allowedAnew := func(e *api.Entry) bool { return e.Action == api.ActionAllowRunner && e.Time.Equal(ours.AllowedAt) }
		if ours.Allowed && theirs.Name != "" && !theirs.Allowed && !slices.ContainsFunc(d.Beyond(other), allowedAnew) {
			ours.Allowed, ours.By = false, theirs.By
			d.put(Patch{Runners: Runners{name: ours}})
			d.detail("the runner %s stays forbidden", name)
		}
	}
}

func versionsWith(s *State, runner plan.Digest) []plan.Version {
	versions := []plan.Version{}
	for v, m := range s.Models {
		if m.Needs.Brings(runner) {
			versions = append(versions, v)
		}
	}
	slices.Sort(versions)
	return versions
}

// ListRunners returns the runners by name.
func ListRunners(s *State) []api.Runner {
	list := []api.Runner{}
	for _, name := range slices.Sorted(maps.Keys(s.Runners)) {
		list = append(list, api.Runner{RunnerRecord: s.Runners[name], Versions: versionsWith(s, s.Runners[name].Digest)})
	}
	return list
}

// runnersOf returns those that a version brings.
func runnersOf(s *State, v plan.Version) (runners []plan.Runner) {
	for _, variant := range s.Models[v].Needs.Each() {
		if r := (plan.Runner{Name: s.Runners.NameOf(variant.Bundled), Digest: variant.Bundled.Digest}); r.Name != "" && !slices.Contains(runners, r) {
			runners = append(runners, r)
		}
	}
	return runners
}

// nameSameRunner tells of the versions that stay although they share a runner with v. Only a person knows whether that was the fault.
func nameSameRunner(d *draft, v plan.Version) {
	for _, r := range runnersOf(&d.State, v) {
		gone := func(other plan.Version) bool { return other == v || d.IsWithdrawn(other) || d.Models[other].Deleted }
		if others := without(versionsWith(&d.State, r.Digest), gone); len(others) > 0 {
			d.detail("the runner %s is also in %s: if that was the fault, roll those back too, and run kestrel runner forbid %[1]s", r.Name, prose.List(others, mostNamed))
		}
	}
}

// describeFiles adds to a plan what runs the version.
func describeFiles(s *State, p *plan.Plan, v plan.Version) {
	if s.Models[v].Needs.Level() == 0 {
		return
	}
	if variants := PlanVariants(s, v); len(variants) > 0 {
		p.Variants = overlay(p.Variants, map[plan.Version]plan.Variants{v: variants})
	}
	if runners := runnersOf(s, v); len(runners) > 0 {
		p.Runners = overlay(p.Runners, map[plan.Version][]plan.Runner{v: runners})
	}
}
