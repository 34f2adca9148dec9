package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

func (c ApplyFleet) decide(d *draft) error {
	if _, known := d.Models[c.Initial]; c.Initial != "" && !known {
		return unpublished(c.Initial)
	}
	if err := cmp.Or(c.checkRetirements(&d.State), c.checkRetention(&d.State)); err != nil {
		return err
	}
	before := d.State
	d.entry.Details = d.Fleet.Diff(c.File)
	switch {
	case len(d.entry.Details) == 0:
	case c.Initial != "":
		d.setRoster(c.File)
	default:
		d.setFleet(c.File)
	}
	if err := d.checkRetagging(&before); err != nil {
		return err
	}
	if err := d.initialise(c.Initial); err != nil {
		return err
	}
	if len(d.patches) == 0 {
		d.say(api.ActionApplyFleet, "", "the fleet is already as the file says")
		return nil
	}
	if orphans := d.retarget(func(line fleet.LineID) bool { return len(before.Good[line]) == 0 }); len(orphans) > 0 {
		return refused("this would leave the rollout of %s with no required node, and so no evidence: cancel it first", orphans[0].Version)
	}
	if err := c.checkTwoPeople(d, &before); err != nil {
		return err
	}
	d.forgetRetired(&before)
	d.sayShortRetention(&before)
	d.sayWhatNewLinesServe(&before, c.Initial)
	lines, nodes := 0, 0
	for line := range d.Fleet.Lines(fleet.Everything) {
		lines, nodes = lines+1, nodes+len(line.Nodes)
	}
	d.say(api.ActionApplyFleet, "", "the fleet has %s, %s and %s", prose.Count(len(d.Fleet.Plants), "plant"), prose.Count(lines, "line"), prose.Count(nodes, "node"))
	return nil
}

// sayWhatNewLinesServe names the version of each line that had none, and where it comes from.
func (d *draft) sayWhatNewLinesServe(before *State, initial plan.Version) {
	outcome := func(line fleet.LineID) string {
		good := d.Fallbacks(line)
		if len(good) == 0 || len(before.LineReleases(line)) > 0 {
			return ""
		}
		words := fmt.Sprintf("will serve %s", good[0].Version)
		switch due := d.Due(fleet.TrackID{Line: line}); {
		case d.HeldOn(line, due):
			words += ", and mark every verdict, since that is held there: kestrel rollout lift"
		case due.Since < good[0].Since:
			words = fmt.Sprintf("will serve %s, since %s is held there", due.Version, good[0].Version)
		case initial != "":
			words += ", as --initial says"
		case plan.Releases(d.RetiredGood[line]).Head() == good[0]:
			words += ", as it did before it left the fleet"
		case len(d.RetiredGood[line]) > 0:
			words += fmt.Sprintf(", since %s has been rolled back", plan.Releases(d.RetiredGood[line]).Head().Version)
		default:
			words += ", as most lines of its plant do: --initial names another"
		}
		if r, _ := d.Occupant(line); r != nil {
			words += fmt.Sprintf("; the rollout of %s covers it", r.Version)
		}
		return words
	}
	for words, on := range groupLines(d.Fleet, outcome) {
		d.detail("%s %s", prose.List(on, mostNamed), words)
	}
}

// setFleet replaces the roster. A line that is listed again gets its own good versions back, since it may make another
// product than its neighbours. A new one inherits those of its plant that are for its tags. Either gets none if HQ lacks
// the files of the newest, and with them its tags, or if that is not for the line: an older one is a person's choice.
func (d *draft) setFleet(next *fleet.File) {
	inherited, listed := map[fleet.LineID][]plan.Release{}, map[fleet.LineID]bool{}
	for _, p := range d.Fleet.Plants {
		for _, line := range p.Lines {
			listed[line.ID] = true
		}
		byTags := map[string][]plan.Release{}
		for line := range next.Lines(fleet.Scope(p.ID)) {
			tags := line.Tags.String()
			if _, known := byTags[tags]; !known {
				byTags[tags] = d.commonGood(p, line)
			}
			inherited[line.ID] = byTags[tags]
		}
	}
	d.setRoster(next)
	d.setGood(func(line fleet.Line) []plan.Release {
		if listed[line.ID] {
			return d.Good[line.ID]
		}
		good := inherited[line.ID]
		if own := d.RetiredGood[line.ID]; len(own) > 0 {
			good = d.usable(line.ID.Plant(), own)
		}
		unfit := func(r plan.Release) bool {
			return d.stored(r.Version) != nil || !d.isFor(r.Version, line) || !d.Models[r.Version].Proven
		}
		if head := plan.Releases(good).Head(); head.Version == "" || unfit(head) {
			return nil
		}
		return without(good, unfit)
	})
}

// setRoster replaces the roster, and leaves new lines without a version.
func (d *draft) setRoster(next *fleet.File) {
	stays := map[fleet.LineID]bool{}
	for line := range next.Lines(fleet.Everything) {
		stays[line.ID] = true
	}
	var retired []fleet.LineID
	for line := range d.Fleet.Lines(fleet.Everything) {
		if !stays[line.ID] {
			retired = append(retired, line.ID)
		}
	}
	d.raise()
	d.noteFormer(next)
	d.rememberRetired(retired)
	d.noteClosed(next)
	d.doubtNewcomers(next)
	d.noteLeaving(next)
	d.put(Patch{Fleet: &fleet.File{Fleet: next.Fleet, LinkRates: next.LinkRates}, Retired: retired})
}

// commonGood returns the releases of a line with the head that most of the plant's lines have, among those whose head is for
// the newcomer too. In a tie the older wins.
func (s *State) commonGood(p fleet.Plant, newcomer fleet.Line) (best plan.Releases) {
	votes := map[plan.Version]int{}
	for _, line := range p.Lines {
		releases := s.LineReleases(line.ID)
		head := releases.Head()
		if head.Version == "" || !s.isFor(head.Version, newcomer) {
			continue
		}
		votes[head.Version]++
		if lead := votes[head.Version] - votes[best.Head().Version]; lead > 0 || lead == 0 && head.Since < best.Head().Since {
			best = slices.Clone(releases)
		}
	}
	for i := range best {
		best[i].DoubtCleared = false // that is about the neighbour's own references
	}
	return best
}

// initialise gives a good version to the lines that have none.
func (d *draft) initialise(v plan.Version) error {
	bare := func(line fleet.LineID) bool { return len(d.LineReleases(line)) == 0 }
	scopes := d.Fleet.Cover(bare)
	if len(scopes) == 0 {
		return nil
	}
	if v == "" {
		d.detail("no good version on %s, so nothing is judged there: name one with --initial", prose.Some(scopes))
		return nil
	}
	if err := d.available(v); err != nil {
		return err
	}
	others := d.otherLines(v)
	chosen := func(line fleet.LineID) bool { return bare(line) && !others[line] }
	if len(d.Fleet.Cover(chosen)) == 0 {
		return BadInput("%s, so it cannot be the first version of %s: name another", d.onlyFor(v), prose.Some(scopes))
	}
	if left := d.Fleet.Cover(func(line fleet.LineID) bool { return bare(line) && others[line] }); len(left) > 0 {
		d.detail("no good version on %s, since %s: apply the file again with another --initial", prose.Some(left), d.onlyFor(v))
	}
	d.raise()
	for _, scope := range d.Fleet.Cover(chosen) {
		for line := range d.Fleet.Lines(scope) {
			if d.WithdrawnIn(line.ID.Plant(), v) {
				return BadInput("%s has no good version, and its plant has rolled back %s: name another", line.ID, v)
			}
		}
	}
	if held := d.addRelease(plan.Release{Version: v, Since: oldest}, chosen); len(held) > 0 {
		return BadInput("%s has no good version, and %s is held there: name another, or first run 'kestrel rollout lift'", held[0], v)
	}
	return nil
}

// retarget lays the rollouts over a changed fleet, and returns those that are left with no required node. Only a
// newcomer may join one: any other line that is not in it was left out for a reason.
func (d *draft) retarget(newcomer func(fleet.LineID) bool) (orphans []*Rollout) {
	for _, r := range d.Active() {
		old, l := d.Targets[r.Version], d.layout(r)
		t := l.targets(old, func(line fleet.LineID) bool { return newcomer(line) && l.mayJoin(line) })
		d.saveTargets(r.Version, t)
		if t.Deciding(max(1, r.Wave())) == 0 {
			orphans = append(orphans, r)
		}
		for i := range r.Wave() {
			if lost := len(old.Required[i]) - len(t.Required[i]); lost > 0 {
				gone := slices.DeleteFunc(slices.Clone(old.Required[i]), among(t.Required[i]))
				d.detail("wave %d of %s no longer requires %s", i+1, r.Version, prose.Some(gone))
			}
		}
	}
	return orphans
}
