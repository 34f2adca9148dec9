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

// Versions that share a flaw often stand below one another in a line's list. They go back in one change, so that no plan
// ever sends a line from one of them to another.

// IsSet reports whether the rollback has Versions or Meta in the place of Version.
func (c Rollback) IsSet() bool { return len(c.Versions)+len(c.Meta) > 0 }

// Members returns the versions that the rollback names or selects, sorted, and withdrawn or not.
func (c Rollback) Members(s *State) []plan.Version {
	if !c.IsSet() {
		return []plan.Version{c.Version}
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Versions, publishedWith(s, c.Meta)))))
}

// publishedWith returns the versions that have all of the metadata, and none if that is empty.
func publishedWith(s *State, meta map[string]string) (versions []plan.Version) {
	if len(meta) == 0 {
		return nil
	}
	for v, m := range s.Models {
		if HasMetadata(&m, meta) {
			versions = append(versions, v)
		}
	}
	return versions
}

func (c Rollback) decideSet(d *draft) error {
	members, err := c.checkSet(d)
	if err != nil {
		return err
	}
	fresh := without(members, d.IsWithdrawn)
	if len(fresh) == 0 {
		d.say(api.ActionRollback, members[0], "already rolled back: %s", prose.Some(members))
		if !slices.ContainsFunc(members, func(v plan.Version) bool { return !d.isNewReason(v, api.ActionRollback) }) {
			d.say(api.ActionNote, members[0], "already rolled back: %s; this reason is added to the history", prose.Some(members))
		}
		return nil
	}
	d.index.twins = twinsByFiles(&d.State)
	before, leaving := d.State, leavers{}
	for _, v := range fresh {
		leaving.add(&before, v)
	}
	// A rollout of the set must end as rolled back, and not as cancelled for the loss of its fallback.
	tried := map[plan.Version]bool{}
	for _, r := range d.Active() {
		maps.Copy(tried, plan.SetOf(d.names(r.Version)...))
	}
	defer inPlace(d)()
	why := d.why("rolled back by %s", d.entry.By)
	for _, v := range slices.SortedStableFunc(slices.Values(fresh), func(a, b plan.Version) int { return trueFirst(tried[a], tried[b]) }) {
		if !d.IsWithdrawn(v) {
			withdrawFiles(d, v, why)
		}
	}
	d.say(api.ActionRollback, fresh[0], "rolled back %s", prose.Some(fresh))
	d.entry.Versions = fresh
	if lines, stranded := leaving.strands(&before, d); stranded && !c.WithoutFallback {
		return refused("nothing was rolled back: this would withdraw %s for ever, and leave no good version on any of their lines (%s). "+
			"Leave out a version to go back to, %sor add --without-fallback", prose.Some(fresh), prose.Some(lines), publishAgain(d, lines[0], leaving.models()...))
	}
	if c.unworded {
		return nil
	}
	for _, model := range leaving.models() {
		warnOfFallbacks(&before, d, model)
	}
	nameKin(d, fresh)
	return nil
}

// checkSet returns the members of a set that HQ can roll back.
func (c Rollback) checkSet(d *draft) ([]plan.Version, error) {
	if c.Version != "" || c.To != "" {
		return nil, BadInput("--to goes with one version. Roll the set back first, and then repeat the rollback of one version with --to")
	}
	if err := checkMetadata(c.Meta); err != nil {
		return nil, err
	}
	if len(c.Meta) > 0 && len(publishedWith(&d.State, c.Meta)) == 0 {
		var pairs []string
		for _, key := range slices.Sorted(maps.Keys(c.Meta)) {
			pairs = append(pairs, fmt.Sprintf("%.80s=%.80s", key, c.Meta[key]))
		}
		return nil, BadInput("nothing was rolled back: no version was published with %s. 'kestrel model show VERSION' gives a version's metadata", prose.Some(pairs))
	}
	members := c.Members(&d.State)
	if n := len(without(members, d.IsWithdrawn)); n > api.MaxRollbackSet {
		return nil, BadInput("nothing was rolled back: the set has %d versions, and may have %d. Name the oldest first, in parts", n, api.MaxRollbackSet)
	}
	for _, v := range members {
		if err := checkKnown(d, v); err != nil {
			return nil, err
		}
	}
	return members, nil
}

// unworded returns the request for a caller that asks only whether HQ would accept it.
func unworded(req Request) Request {
	if c, isRollback := req.Command.(Rollback); isRollback {
		c.unworded = true
		req.Command = c
	}
	return req
}

// twinsByFiles returns the names of all files, sorted. The key has no generation.
func twinsByFiles(s *State) map[plan.Files][]plan.Version {
	names := make(map[plan.Files][]plan.Version, len(s.Models))
	for v, m := range s.Models {
		files := plan.Files{Model: m.Name, Digest: m.Digest}
		names[files] = append(names[files], v)
		slices.Sort(names[files])
	}
	return names
}

// leavers has, for each model name, the lines that a rollback takes off their version.
type leavers map[fleet.ModelName]map[fleet.LineID]bool

func (l leavers) add(s *State, v plan.Version) {
	model := s.NameOf(v)
	if l[model] == nil {
		l[model] = map[fleet.LineID]bool{}
	}
	for line, leaves := range s.running(v) {
		l[model][line] = l[model][line] || leaves
	}
}

func (l leavers) models() []fleet.ModelName { return slices.Sorted(maps.Keys(l)) }

// strands reports whether none of the lines has a good version left, and then returns them.
func (l leavers) strands(before *State, after *draft) (_ []fleet.Scope, stranded bool) {
	var bare []fleet.Scope
	loses, fallsBack := map[fleet.LineID]bool{}, false
	for _, model := range l.models() {
		diverged, keepsOne := after.divergedLosses(before, model)
		if len(diverged) > 0 {
			after.detail("no good version is left on %s, whose plant has diverged", prose.Some(diverged))
		}
		bare, fallsBack = append(bare, diverged...), fallsBack || keepsOne
		for line, leaves := range l[model] {
			if leaves && !fallsBack && len(before.Releases(model.On(line))) > 0 {
				loses[line], fallsBack = true, after.canJudge(model.On(line))
			}
		}
	}
	if fallsBack {
		return nil, false
	}
	lines := joinScopes(append(after.Fleet.Cover(in(loses)), bare...))
	return lines, len(lines) > 0
}

// oldestFirst orders the versions as a machine that weighs their orders one by one must get them. It then stops the
// fallbacks before the version that serves.
func oldestFirst(s *State, versions []plan.Version) []plan.Version {
	return slices.SortedStableFunc(slices.Values(versions), func(a, b plan.Version) int {
		return cmp.Or(trueFirst(s.Models[a].Proven, s.Models[b].Proven), cmp.Compare(s.firstGood(a), s.firstGood(b)))
	})
}
