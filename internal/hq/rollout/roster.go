package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

// AllInitials returns Initial and Initials.
func (c ApplyFleet) AllInitials() []plan.Version {
	return without(append([]plan.Version{c.Initial}, c.Initials...), func(v plan.Version) bool { return v == "" })
}

// initialsByName checks the first versions.
func (c ApplyFleet) initialsByName(s *State, listed map[fleet.ModelName][]fleet.Line) (map[fleet.ModelName]plan.Version, error) {
	initials := map[fleet.ModelName]plan.Version{}
	for _, v := range c.AllInitials() {
		switch m, known := s.Models[v]; {
		case !known:
			return nil, unpublished(v)
		case len(listed[m.Name]) == 0:
			return nil, BadInput("%s is a version of the model %s, which no line of the file lists under models", v, m.Name)
		case cmp.Or(initials[m.Name], v) != v:
			return nil, BadInput("--initial names two versions of the model %s: %s and %s", m.Name, initials[m.Name], v)
		}
		initials[s.NameOf(v)] = v
	}
	return initials, nil
}

func (c ApplyFleet) decide(d *draft) error {
	listed := c.File.ByName()
	initials, err := c.initialsByName(&d.State, listed)
	if err := cmp.Or(err, c.checkRetirements(&d.State), c.checkDropped(&d.State), c.checkRetention(&d.State)); err != nil {
		return err
	}
	before := d.State
	d.entry.Details = d.Fleet.Diff(c.File)
	if len(d.entry.Details) > 0 {
		d.needViewsLevel(c.File)
		d.needNodeTagsLevel(c.File)
		d.setRoster(c.File)
		d.inherit(&before, initials)
	}
	if err := d.checkRetagging(&before); err != nil {
		return err
	}
	names := slices.Sorted(maps.Keys(listed))
	if err := d.initialiseAll(listed, initials); err != nil {
		return err
	}
	if len(d.patches) == 0 {
		d.say(api.ActionApplyFleet, "", "the fleet is already as the file says")
		return nil
	}
	if orphans := d.retarget(func(t fleet.TrackID) bool { return len(before.Good.Of(t)) == 0 }); len(orphans) > 0 {
		return refused("this would leave the rollout of %s with no required node, and so no evidence: cancel it first", orphans[0].Version)
	}
	if err := cmp.Or(checkRosterFits(d, &before), c.checkTwoPeople(d, &before)); err != nil {
		return err
	}
	for _, v := range c.AllInitials() {
		vouchInitial(d, &before, v)
	}
	d.forgetRetired(&before)
	d.sayShortRetention(&before)
	var routine []string
	for _, model := range names {
		if !maps.EqualFunc(before.Good[model], d.Good[model], slices.Equal) {
			routine = append(routine, d.sayWhatNewLinesServe(&before, around(d.Fleet, listed[model]), model, initials[model])...)
		}
	}
	d.detailFew(routine, "kestrel model list shows where each version is")
	lines, nodes := 0, 0
	for line := range d.Fleet.Lines(fleet.Everything) {
		lines, nodes = lines+1, nodes+len(line.Nodes)
	}
	d.say(api.ActionApplyFleet, "", "the fleet has %s, %s and %s", prose.Count(len(d.Fleet.Plants), "plant"), prose.Count(lines, "line"), prose.Count(nodes, "node"))
	return nil
}

// sayWhatNewLinesServe names the version of each line that had none, and where it comes from. It returns the
// rows of a further model name instead, unless one of them tells of a hold, a rollback or a rollout.
func (d *draft) sayWhatNewLinesServe(before *State, roster *fleet.File, model fleet.ModelName, initial plan.Version) (routine []string) {
	notable := model == ""
	outcome := func(line fleet.LineID) string {
		track := model.On(line)
		good, had := d.Fallbacks(track), plan.Releases(d.RetiredGood.Of(track))
		if len(good) == 0 || len(before.Releases(track)) > 0 {
			return ""
		}
		words := fmt.Sprintf("will serve %s", good[0].Version)
		switch standing := d.StandingOf(track); {
		case standing.Marked() == fence.Held:
			notable = true
			words += ", and mark every verdict, since that is held there: kestrel rollout lift"
		case d.HeldOn(line, good[0]):
			notable = true
			words = fmt.Sprintf("will serve %s, since %s is held there", standing.Fallback.Version, good[0].Version)
		case initial != "":
			words += ", as --initial says"
		case had.Head() == good[0]:
			words += ", as it did before it left the fleet"
		case len(had) > 0:
			notable = true
			words += fmt.Sprintf(", since %s has been rolled back", had.Head().Version)
		default:
			words += ", as most lines of its plant do: --initial names another"
		}
		if r, _ := d.Occupant(track); r != nil {
			notable = true
			words += fmt.Sprintf("; the rollout of %s covers it", r.Version)
		} else if target := d.Target(track); !target.Taken() {
			words += fmt.Sprintf("; it is then offered %s", target.Version)
		}
		return words
	}
	for words, on := range groupLines(roster, outcome) {
		routine = append(routine, prose.List(on, mostNamed)+" "+words)
	}
	if notable {
		d.entry.Details, routine = append(d.entry.Details, routine...), nil
	}
	return routine
}

// detailFew gives the first of some rows that are alike, of which there may be one for each model name, and counts the rest.
func (d *draft) detailFew(rows []string, advice string) {
	const shown = 8
	d.entry.Details = append(d.entry.Details, rows[:min(len(rows), shown)]...)
	if len(rows) > shown {
		d.detail("and %d more like these: %s", len(rows)-shown, advice)
	}
}

// inherit gives releases to the new tracks of the names without an initial version. One that is listed again gets its own
// back, since it may make another product than its neighbours. Any other gets those of its plant that are for its tags.
// Either gets none if HQ lacks the files of the newest, and with them its tags, or if that is not for the line: an older
// one is a person's choice.
func (d *draft) inherit(before *State, initials map[fleet.ModelName]plan.Version) {
	added := ByTrack[bool]{}
	for _, t := range tracksOnlyIn(d.Fleet, before.Fleet) {
		if initials[t.Model] == "" {
			added.Set(t, true)
		}
	}
	for _, model := range slices.Sorted(maps.Keys(added)) {
		common := map[string][]plan.Release{}
		d.setGood(model, func(line fleet.Line, good []plan.Release) []plan.Release {
			if !added[model][line.ID] {
				return good
			}
			alike := fmt.Sprint(line.ID.Plant(), " ", line.Tags)
			if _, known := common[alike]; !known {
				common[alike] = before.commonGood(model, line)
			}
			good = common[alike]
			if own := d.RetiredGood[model][line.ID]; len(own) > 0 {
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
}

// setRoster replaces the roster, and leaves new tracks without a version.
func (d *draft) setRoster(next *fleet.File) {
	p := d.retire(tracksOnlyIn(d.Fleet, next))
	p.Fleet = &fleet.File{Fleet: next.Fleet, LinkRates: next.LinkRates}
	d.raise()
	d.noteFormer(next)
	d.noteClosed(next)
	d.unconfirmNewcomers(next)
	d.noteLeaving(next)
	d.put(p)
}

// commonGood returns the releases of a line with the head that most of the plant's lines have, among those whose head is for
// the newcomer too. In a tie the older wins.
func (s *State) commonGood(model fleet.ModelName, newcomer fleet.Line) (best plan.Releases) {
	votes := map[plan.Version]int{}
	var neighbour fleet.LineID
	for line := range s.Fleet.Lines(fleet.Scope(newcomer.ID.Plant())) {
		releases := s.Releases(model.On(line.ID))
		head := releases.Head()
		if head.Version == "" || !s.isFor(head.Version, newcomer) {
			continue
		}
		votes[head.Version]++
		if lead := votes[head.Version] - votes[best.Head().Version]; lead > 0 || lead == 0 && head.Since < best.Head().Since {
			best, neighbour = slices.Clone(releases), line.ID
		}
	}
	for i := range best {
		best[i].ReferenceDoubtCleared, best[i].LossAccepted = false, false // those are about the neighbour's own references
		best[i].Lifted = 0                                                 // the newcomer has nothing to return from
		// The neighbour's own holds do not cover the newcomer, which must find out for itself.
		if s.HeldOn(neighbour, best[i]) && !s.HeldOn(newcomer.ID, best[i]) && s.StandingOf(model.On(neighbour)).LastResort != fence.Held {
			best[i] = best[i].WithTaken(false)
		}
		switch {
		case best[i].Taken():
			best[i].Basis = plan.Inherited
		case s.canShadow(newcomer, best[i]):
			best[i] = best[i].At(plan.Parked)
			best[i].Basis = plan.NoBasis
		default:
			best[i] = best[i].At(plan.Passed)
			best[i].Basis = plan.CannotCompare
		}
	}
	return best
}

// initialiseAll decides each name on a draft that has only its own versions, and joins the patches. A patch copies each
// map that it touches, so one for each of 2,000 names would hold up rollbacks for seconds.
func (d *draft) initialiseAll(listed map[fleet.ModelName][]fleet.Line, initials map[fleet.ModelName]plan.Version) error {
	versions := map[fleet.ModelName]map[plan.Version]api.ModelRecord{}
	for model := range listed {
		versions[model] = map[plan.Version]api.ModelRecord{}
	}
	for v, m := range d.Models {
		if own := versions[m.Name]; own != nil {
			own[v] = m
		}
	}
	all := Patch{
		Models: map[plan.Version]api.ModelRecord{}, Recorded: map[fleet.LineID]bool{},
		First: map[plan.Version]plan.Epoch{}, FirstGood: map[plan.Version]plan.Epoch{},
	}
	var bare []string
	for _, model := range slices.Sorted(maps.Keys(listed)) {
		if initials[model] == "" {
			if lacking := d.withoutRelease(model, listed[model]); len(lacking) > 0 {
				bare = append(bare, fmt.Sprintf("no good version%s on %s, so nothing is judged there: name one with --initial", ofModel(model), prose.Some(d.Fleet.Cover(in(lacking)))))
			}
			continue
		}
		one := draft{State: d.State, entry: d.entry, raised: d.raised}
		one.Models, one.Good = versions[model], ByTrack[[]plan.Release]{model: d.Good[model]}
		one.Fleet = around(d.Fleet, listed[model])
		if err := one.initialise(model, listed[model], initials[model]); err != nil {
			return err
		}
		d.entry, d.Epoch, d.raised = one.entry, one.Epoch, one.raised
		for _, p := range one.patches {
			all.Good = append(all.Good, p.Good...)
			maps.Copy(all.Models, p.Models)
			maps.Copy(all.Recorded, p.Recorded)
			maps.Copy(all.First, p.First)
			maps.Copy(all.FirstGood, p.FirstGood)
		}
	}
	d.detailFew(bare, "kestrel status lists them")
	if len(all.Good) > 0 {
		d.put(all)
	}
	return nil
}

// around returns the roster with only the plants of some lines, so that the work on each of
// thousands of names does not scan the fleet. One other plant stays, or those would be called the whole fleet.
func around(f *fleet.File, lines []fleet.Line) *fleet.File {
	own := map[fleet.PlantID]bool{}
	for i := range lines {
		own[lines[i].ID.Plant()] = true
	}
	narrow, hasOther := *f, false
	narrow.Plants = make([]fleet.Plant, 0, len(own)+1)
	for i := range f.Plants {
		if p := &f.Plants[i]; own[p.ID] || !hasOther {
			narrow.Plants, hasOther = append(narrow.Plants, *p), hasOther || !own[p.ID]
		}
	}
	return &narrow
}

// withoutRelease returns those of the lines that have no version of the name.
func (s *State) withoutRelease(model fleet.ModelName, lines []fleet.Line) map[fleet.LineID]bool {
	lacking := map[fleet.LineID]bool{}
	for _, line := range lines {
		if len(s.Releases(model.On(line.ID))) == 0 {
			lacking[line.ID] = true
		}
	}
	return lacking
}

// initialise gives a good version to those of a name's lines that have none.
func (d *draft) initialise(model fleet.ModelName, lines []fleet.Line, v plan.Version) error {
	lacking, others := d.withoutRelease(model, lines), map[fleet.LineID]bool{}
	for _, line := range lines {
		others[line.ID] = lacking[line.ID] && !d.isFor(v, line)
	}
	if len(lacking) == 0 {
		return nil
	}
	bare := in(lacking)
	scopes := d.Fleet.Cover(bare)
	if err := d.available(v); err != nil {
		return err
	}
	chosen := func(line fleet.LineID) bool { return bare(line) && !others[line] }
	if len(d.Fleet.Cover(chosen)) == 0 {
		return BadInput("%s, so it cannot be the first version of %s: name another", d.onlyFor(v), prose.Some(scopes))
	}
	if left := d.Fleet.Cover(func(line fleet.LineID) bool { return bare(line) && others[line] }); len(left) > 0 {
		d.detail("no good version on %s, since %s: apply the file again with another --initial", prose.Some(left), d.onlyFor(v))
	}
	d.raise()
	ofV := d.layout(&Rollout{Release: plan.Release{Version: v}, Spec: Spec{Version: v}})
	for _, scope := range d.Fleet.Cover(chosen) {
		for line := range d.Fleet.Lines(scope) {
			if d.HasNamesake(line.ID.Plant(), v) {
				return BadInput("%s has no good version, and %s", line.ID, WhyNamesake(line.ID.Plant(), v))
			}
			if d.WithdrawnIn(line.ID.Plant(), v) {
				return BadInput("%s has no good version, and its plant has rolled back %s: name another", line.ID, v)
			}
			if stopped := ofV.revived(line.ID); stopped != "" {
				return BadInput("%s has no good version, and %s has the threshold of %s there, which is rolled back or held: name another", line.ID, v, stopped)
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
func (d *draft) retarget(newcomer func(fleet.TrackID) bool) (orphans []*Rollout) {
	for _, r := range d.Active() {
		old, l := d.Targets[r.Version], d.layout(r)
		t := l.targets(old, func(line fleet.LineID) bool { return newcomer(l.trackOn(line)) && l.mayJoin(line) })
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
		for wave := max(1, r.Wave()); wave <= len(r.Spec.Waves); wave++ {
			if scopes, why := d.Unjudgeable(r, t, wave); why != nil {
				d.detail("wave %d of %s may need a person, since no node of %s can compare two versions", wave, r.Version, prose.Some(scopes))
			}
		}
	}
	return orphans
}

// ofModel names a model after the word "version", unless it has the default name.
func ofModel(model fleet.ModelName) string {
	if model == "" {
		return ""
	}
	return " of " + model.String()
}
