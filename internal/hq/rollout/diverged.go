package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Divergence is what a plant has shown of plans that HQ does not know.
type Divergence struct {
	Plant fleet.PlantID
	// Plan is the newest that an agent has. Its signature has been checked.
	Plan *plan.Plan `json:"-"`
	// Points has the places of all such plans in the plant, as its agents name them.
	Points []plan.Point `json:"-"`
	// Locals has the plant's own decisions, as its agents report them.
	Locals plan.Locals `json:"-"`
}

// Diverge records that a plant has a plan from another history, and takes what that plan has ended. The plant keeps it.
type Diverge struct{ Divergence }

func (c Diverge) decide(d *draft) error { //nolint:unparam // Command needs the result
	p, before := c.Plan, d.State
	d.say(api.ActionDiverge, "", "%s has diverged: it has a plan from a history that HQ has lost, and keeps it", c.Plant)
	if d.Knows(c.Plant, c.Points...) {
		return nil
	}
	u := cmp.Or(d.Unconfirmed[c.Plant], &Unconfirmed{})
	next := &Unconfirmed{Diverged: true, PlanKey: p.Key, Files: map[plan.Version]plan.Files{}, Tokens: slices.Concat(u.Tokens, without(p.Tokens, among(u.Tokens)))}
	next.Joins = slices.Concat(u.Joins, without(p.Joins, func(j plan.Join) bool { return slices.ContainsFunc(u.Joins, j.Same) }))
	for v := range p.Models {
		next.Files[v] = p.Files(v)
		d.keepGeneration(v, p.Files(v))
	}
	maps.Copy(next.Files, u.Files)
	next.Good = ByTrack[[]plan.Version]{}
	for _, line := range p.Lines {
		for _, t := range line.AllTracks() {
			for _, r := range t.Good {
				next.Good.Set(t.Model.On(line.ID), append(next.Good[t.Model][line.ID], r.Version))
			}
		}
	}
	if !u.Diverged || len(next.Files) > len(u.Files) || len(next.Tokens) > len(u.Tokens) || len(next.Joins) > len(u.Joins) {
		d.put(Patch{Unconfirmed: map[fleet.PlantID]*Unconfirmed{c.Plant: next}})
		d.detail("%s", WhyDiverged(c.Plant))
	}
	withdrawn := without(p.Withdrawn, func(v plan.Version) bool { return d.WithdrewNamesake(v, p.Withdrawals) })
	d.buryWithdrawals(withdrawn, p.Withdrawals, fmt.Sprintf("rolled back, as the plan of %s shows", c.Plant))
	d.extendMissedWithdrawals(p)
	d.keepLostVersions(p)
	d.keepNamesakes(p)
	for _, v := range d.withdrawals() {
		d.nameDivergedTwins(v)
	}
	d.keepRefusals(p.Refusals)
	d.keepAlarms(p.Holds)
	// What Heard will bring is left to it, since it also tells the history and pauses the rollout.
	c.keepOwnStops(d, without(c.Locals, func(l plan.Local) bool { return len(before.Unheard(c.Plant, plan.Locals{l})) > 0 }))
	d.noteAlarms()
	d.endAsIn(p)
	for i, v := range first(p.Versions(), len(p.First)) {
		if p.First[i] > 0 {
			d.lowerFirst(v, p.First[i])
			d.lowerFirst(cmp.Or(d.NameIn(c.Plant, v), v), p.First[i])
		}
	}
	return nil
}

// noteAlarms gives each alarm that the change has taken over an entry in its version's history.
func (d *draft) noteAlarms() {
	for _, h := range d.Holds {
		if h.Unanswered() && slices.Contains(d.entry.Held, h.Hold) {
			summary := notePrefix + DescribeHold(h.Hold, h.Ground) + ", so it is held"
			d.notes = append(d.notes, &api.Entry{Time: d.entry.Time, By: d.entry.By, Action: api.ActionNote, Version: h.Version, Summary: summary})
		}
	}
}

// keepLostVersions records the plan's versions that HQ has lost. Nodes may serve them long after a rejoin, so rollbacks must
// still find them, and their names must not be given to other files.
func (d *draft) keepLostVersions(p *plan.Plan) {
	var ended plan.Withdrawals
	for _, theirs := range slices.Sorted(maps.Keys(p.Models)) {
		files := p.Files(theirs)
		v := d.nameFor(theirs, files)
		if _, known := d.Models[v]; known {
			continue
		}
		if d.recordLost(api.ModelRecord{Version: v, Published: d.entry.Time}, files); d.IsWithdrawn(v) {
			d.raise() // HQ has had only its name, and plans now list its files too
			ended = ended.With(files)
		}
	}
	d.buryWithdrawals(nil, ended, "")
}

// keepNotedVersion records v if only the note on a diverged plant has it, which is how release 4 stored a lost version.
func (d *draft) keepNotedVersion(v plan.Version) (noted bool) {
	for _, plant := range slices.Sorted(maps.Keys(d.Unconfirmed)) {
		if files, listed := d.Unconfirmed[plant].Files[v]; listed {
			d.recordLost(api.ModelRecord{Version: v, Published: d.entry.Time}, files)
			return true
		}
	}
	return false
}

// extendMissedWithdrawals ends each generation in the plan of files whose rollback its history lacks: whoever published them
// again there cannot have overruled that. Files that a person has brought back here since stay, or the whole fleet would lose them.
func (d *draft) extendMissedWithdrawals(p *plan.Plan) {
	missed := without(d.WithdrawnFiles(), p.Withdrawals.End)
	for v := range d.Models {
		if !d.IsWithdrawn(v) {
			missed = without(missed, d.Files(v).Same)
		}
	}
	for _, v := range slices.Sorted(maps.Keys(p.Models)) {
		if theirs := p.Files(v); theirs.Generation > 0 && slices.ContainsFunc(missed, theirs.Same) && !d.WithdrawnFiles().End(theirs) {
			d.buryWithdrawals(nil, plan.Withdrawals{theirs}, "")
			d.detail("its %s is rolled back too, since HQ has rolled back the same files", v)
		}
	}
}

// revokeLost ends the tokens of that name which work in plants that have diverged, and which HQ has no record of.
func (d *draft) revokeLost(name string) {
	for _, plant := range slices.Sorted(maps.Keys(d.Unconfirmed)) {
		tokens := slices.Clone(d.Unconfirmed[plant].Tokens)
		for _, j := range d.Unconfirmed[plant].Joins {
			tokens = append(tokens, plan.Token{Name: j.Name, Role: plan.JoinNode, Hash: j.Hash})
		}
		for _, theirs := range tokens {
			if _, known := d.TokenWith(theirs.Hash); theirs.Name == name && !known {
				d.revokeAgain(api.Token{Token: theirs, Plant: plant, Revoked: d.entry.Time})
				d.detail("%s no longer takes the token that had this name in a history which HQ has lost", plant)
			}
		}
	}
}

// keepGeneration follows another history in which a person has published the version's files again after their rollback.
// Otherwise that rollback would withdraw the name here, and so in the plants of that history too.
func (d *draft) keepGeneration(v plan.Version, theirs plan.Files) {
	if m, ours := d.Models[v], d.Files(v); ours.Same(theirs) && ours.Generation < theirs.Generation && !d.IsWithdrawn(v) {
		m.Generation = theirs.Generation
		d.raise()
		d.saveModel(m)
	}
}

// WhyDiverged tells an operator what to do about a plant that has diverged.
func WhyDiverged(plant fleet.PlantID) string {
	return fmt.Sprintf("it gets only rollbacks, holds and revocations until an admin chooses: 'kestrel hq rejoin %s' moves it to HQ's plan, "+
		"and 'kestrel hq restore --from-plant %[1]s --replace' moves HQ to its history", plant)
}

// Rejoin lets HQ's plan replace those of a plant that has diverged. It needs a reason.
type Rejoin struct {
	Divergence
	// Retire and ShortenRetention are those of ApplyFleet.
	Retire           []fleet.Scope `json:",omitempty"`
	ShortenRetention bool          `json:",omitempty"`
}

func (c Rejoin) decide(d *draft) error {
	if err := d.needReason(); err != nil {
		return err
	}
	switch {
	case c.Plan == nil && d.Unreached(c.Plant):
		return refused("HQ does not hear %s, and must see its plan first", c.Plant)
	case c.Plan == nil && d.Planned(c.Plant) == nil:
		return BadInput("the fleet has no plant %.80q", c.Plant)
	case c.Plan == nil || d.Knows(c.Plant, c.Points...):
		d.say(api.ActionRejoin, "", "%s has not diverged", c.Plant)
		return nil
	case d.Planned(c.Plant) == nil:
		return refused("the fleet has no plant %s: apply a fleet file that lists it first", c.Plant)
	}
	if err := (Diverge{c.Divergence}).decide(d); err != nil {
		return err
	}
	c.keepOwnStops(d, c.Locals) // afterwards HQ could not tell which files they mean
	d.entry.Details = nil
	d.uniteReleases(c.Plan)
	if err := c.compare(d, d.Plan(c.Plant)); err != nil {
		return err
	}
	covered, highest := unite(d.Rejoined[c.Plant], c.Plan.Runs), d.Epoch
	for _, at := range append(slices.Clip(c.Points), c.Plan.Point()) {
		covered, highest = unite(covered, plan.Runs{at.Run: at.Epoch}), max(highest, at.Epoch)
	}
	if highest > d.Epoch {
		d.leapPast(highest)
	}
	d.put(Patch{
		Rejoined:    map[fleet.PlantID]plan.Runs{c.Plant: covered},
		Unconfirmed: map[fleet.PlantID]*Unconfirmed{c.Plant: {Since: d.raise(), PlanKey: d.PlanKey}},
	})
	d.say(api.ActionRejoin, "", "%s leaves its plan of epoch %d for HQ's", c.Plant, c.Plan.Epoch)
	return nil
}

// keepOwnStops takes over those of the decisions that stop a version only in the plant.
func (c Divergence) keepOwnStops(d *draft, locals plan.Locals) {
	// Any other rollback is the fleet's as well, which is for Heard to decide.
	own := without(locals, func(l plan.Local) bool {
		h := l.Hold(c.Plant)
		return l.Kind != plan.OperatorRollback && (l.Kind != plan.Held || c.Plan.Round(h) > h.Round)
	})
	d.keepStops(c.Plant, own, c.Plan)
}

// uniteReleases keeps what another history's plan knows of the releases that HQ lists too: which of them a line has taken,
// and which are held. A release that only the other history has is what the person has chosen to give up.
func (d *draft) uniteReleases(theirs *plan.Plan) {
	sameFiles := func(v plan.Version) bool { return theirs.Models[v].Digest == d.Models[v].Digest }
	for _, model := range slices.Sorted(maps.Keys(d.Good)) {
		d.setGood(model, func(line fleet.Line, releases []plan.Release) []plan.Release {
			for _, r := range cmp.Or(theirs.Line(line.ID), &plan.Line{}).Track(model).Releases() {
				if ours, passed := d.MayTake(line, model, r.Since); passed && r.Taken() && ours.Same(r) && sameFiles(r.Version) {
					releases = d.withTaken(line, releases, ours)
				}
			}
			return releases
		})
	}
	for _, h := range theirs.Holds {
		if sameFiles(h.Version) {
			d.hold(h.Ground, h.Hold)
		}
	}
}

// compare says what HQ's plan changes in the plant, and refuses what a fleet file could not do unasked.
func (c Rejoin) compare(d *draft, ours *plan.Plan) error {
	theirs := &fleet.File{Fleet: fleet.Fleet{Settings: c.Plan.Settings, Plants: []fleet.Plant{rosterOf(c.Plan)}}}
	next := &fleet.File{Fleet: fleet.Fleet{Settings: ours.Settings, Plants: []fleet.Plant{rosterOf(ours)}}}
	d.entry.Details = theirs.Diff(next)
	for _, v := range slices.Sorted(maps.Keys(d.Namesakes[c.Plant])) {
		d.sayNamesake(c.Plant, v)
	}
	ended := func(r plan.Release) bool {
		own := d.NameIn(c.Plant, r.Version)
		return d.IsWithdrawn(r.Version) || d.IsWithdrawn(own) || d.WithdrawnIn(c.Plant, own)
	}
	meant, stopped, moves := fleet.NewScopes(c.Retire...), []fleet.LineID{}, map[fleet.LineID]string{}
	for _, line := range c.Plan.Lines {
		keepsNodes := keepsCapacity(line.Line, ours.Line(line.ID))
		var changes []string
		for _, t := range line.AllTracks() {
			has, will := plan.Releases(without(t.Good, ended)).Head().Version, d.Releases(t.Model.On(line.ID)).Head().Version
			if offer, offered := d.LateOffer(t.Model.On(line.ID)); offered {
				will = offer.Version
			}
			if has != "" && (will == "" || !keepsNodes) && !meant.CoversLine(line.ID) && !slices.Contains(stopped, line.ID) {
				stopped = append(stopped, line.ID)
			}
			if has != will && will != "" {
				changes = append(changes, fmt.Sprintf("will serve %s in the place of %s", will, cmp.Or(string(has), "nothing")))
			}
		}
		moves[line.ID] = strings.Join(changes, ", and ")
	}
	for words, lines := range groupLines(d.Fleet, func(id fleet.LineID) string { return moves[id] }) {
		d.detail("%s %s", prose.List(lines, mostNamed), words)
	}
	if slices.ContainsFunc(c.Points, func(at plan.Point) bool { return at.Epoch > c.Plan.Epoch || d.Knows(c.Plant, c.Plan.Point()) }) {
		d.detail("some of its machines have plans that no agent has shown, and so may change in other ways too")
	}
	for _, t := range without(c.Plan.Tokens, among(ours.Tokens)) {
		d.detail("the token %s will no longer work", t.Name)
	}
	for _, h := range d.entry.Held {
		d.detail("the hold of %s on %s stays", h.Version, h.Scope)
	}
	if len(stopped) > 0 {
		return refused("HQ's plan has no version for %s, or leaves out nodes there, so that could stop: apply the current fleet file first, "+
			"or if that is meant, add --retire %s", prose.Some(stopped), strings.ReplaceAll(prose.List(stopped, mostNamed), ", ", ","))
	}
	return ApplyFleet{File: next, ShortenRetention: c.ShortenRetention}.checkRetention(&State{Fleet: theirs})
}

func rosterOf(p *plan.Plan) fleet.Plant {
	plant := fleet.Plant{ID: p.Plant, Site: p.Site}
	for _, line := range p.Lines {
		plant.Lines = append(plant.Lines, line.Line)
	}
	return plant
}

// Revocations returns all the trust that HQ has ended in a plant.
func (s *State) Revocations(plant fleet.PlantID) plan.Revocations {
	all := s.Records.Revocations(plant, cmp.Or(s.Unconfirmed[plant], &Unconfirmed{}).Joins)
	all.Runs = s.steadyRuns()
	return all
}

// EndedIn returns the part of an answer that tells a plant which gets no plan what HQ has ended.
func (s *State) EndedIn(plant fleet.PlantID) health.Confirmation {
	c := health.Confirmation{Withdrawn: s.withdrawals(), Withdrawals: s.WithdrawnFiles(), RevokedKeys: s.RevokedIn(plant)}
	c.RevokedTokens = slices.SortedFunc(maps.Keys(s.Revocations(plant).Tokens), func(a, b plan.Digest) int { return slices.Compare(a[:], b[:]) })
	return c
}

// GivesPlan reports whether HQ's plan may replace those at the places. An empty agent names none, and its plant may still have diverged.
func (s *State) GivesPlan(plant fleet.PlantID, plans []plan.Point) bool {
	return !s.HasDiverged(plant) && s.Knows(plant, plans...)
}

// GivesCopy reports whether an open HQ's log may replace a plant's copy with that head. plans has the places of its plans.
// One that has diverged keeps the copy of its own history, so that an admin can still choose that.
func (s *State) GivesCopy(plant fleet.PlantID, h plan.Head, plans []plan.Point) bool {
	return s.Upgraded() && !s.Drill() && (s.Continues(h) || s.Supersedes(h) && s.GivesPlan(plant, plans))
}

// keepsCapacity reports whether a line keeps its working nodes, and their slots, as kept has it. That may be nil.
func keepsCapacity(line fleet.Line, kept *plan.Line) bool {
	return kept != nil && !losesSlots(line, kept.Line, line.Names()) && !slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool {
		return !n.Maintenance && !slices.ContainsFunc(kept.Nodes, func(other fleet.Node) bool { return other.ID == n.ID })
	})
}
