package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Targets is a rollout's file, worked out against the fleet.
type Targets struct {
	// Model is the name of the tracks that it has on the lines.
	Model fleet.ModelName        `json:"model,omitempty"`
	Lines map[fleet.LineID]Place `json:"lines"`
	// Required has each wave's required nodes in roster order. A wave that has begun loses nodes only through an
	// operator, by an excuse, a skip or a fleet file, or by ParkLine. Only that can give it others.
	Required [][]fleet.NodeID `json:"required"`
	// Takers has the nodes that run the candidate on each line that is split or halved.
	Takers map[fleet.LineID][]fleet.NodeID `json:"takers,omitempty"`
}

// Place says when a line gets the candidate. A wave past the last means that it gets it only once it is good.
type Place struct {
	// First is the wave from which the line runs the candidate, and Live the one from which it gives the verdicts.
	First int `json:"first"`
	Live  int `json:"live"`
	// Split says that every other node of the line keeps the baseline until the rollout ends. No node of such a line
	// can give a second opinion, so the gate compares its halves.
	Split bool `json:"split,omitempty"`
	// Halved says that some of the line's two-slot nodes stay out of the candidate's shadow.
	Halved bool `json:"halved,omitempty"`
	// Whole says of a halved line that a file's wave takes it, and so needs reports from those nodes too.
	Whole bool `json:"whole,omitempty"`
	// Lag is what the line had missed when it joined.
	Lag plan.Lag `json:"lag,omitzero"`
	// Back says that the line had these files before the version that it had when it joined, and so goes back.
	Back bool `json:"back,omitempty"`
}

// takers returns the nodes of a split or halved line that run the candidate. Without a record, that is half of the roster.
func (t *Targets) takers(line fleet.Line) (takers []fleet.NodeID) {
	if takers, recorded := t.Takers[line.ID]; recorded {
		return takers
	}
	if t.Lines[line.ID].Split {
		for i := 0; i < len(line.Nodes); i += 2 {
			takers = append(takers, line.Nodes[i].ID)
		}
		return takers
	}
	able := twoSlots(line)
	for _, n := range first(able, max(1, len(able)/2)) {
		takers = append(takers, n.ID)
	}
	return takers
}

// FallbackKeepers returns the line's nodes that keep their fallback loaded in the given wave. A canary line with one such node
// spares none.
func (t *Targets) FallbackKeepers(line fleet.Line, wave int) (spared []fleet.NodeID) {
	if p := t.Lines[line.ID]; !p.Halved || wave >= p.Live {
		return nil
	}
	takers := t.takers(line)
	for _, n := range line.Nodes {
		if !n.OneSlot && !slices.Contains(takers, n.ID) {
			spared = append(spared, n.ID)
		}
	}
	return spared
}

// KeepsFallback reports whether the node is one of Spared, for a line whose takers are recorded.
func (t *Targets) KeepsFallback(node fleet.NodeID, wave int) bool {
	p, takers := t.Lines[node.Line()], t.Takers[node.Line()]
	return p.Halved && wave < p.Live && len(takers) > 0 && !slices.Contains(takers, node)
}

// Kept returns the line's nodes that keep the baseline.
func (t *Targets) Kept(line fleet.Line) (kept []fleet.NodeID) {
	if !t.Lines[line.ID].Split {
		return nil
	}
	takers := t.takers(line)
	for _, n := range line.Nodes {
		if !slices.Contains(takers, n.ID) {
			kept = append(kept, n.ID)
		}
	}
	return kept
}

// In reports whether the wave is one that changes something on the line. The fleet's shadow counts for the canaries too.
func (p Place) In(wave int) bool {
	return p.First == wave || p.Live == wave || p.Halved && !p.Whole && wave == fleetShadow
}

// Deciding returns the wave whose required lines must give the evidence for the given one. That is the wave itself,
// unless all of its nodes have been excused or retired: then it is the latest before it with any left, or zero.
func (t *Targets) Deciding(wave int) int {
	for wave > 0 && len(t.Required[wave-1]) == 0 {
		wave--
	}
	return wave
}

// excusing returns the targets with no node of the scope required.
func (t *Targets) excusing(scope fleet.Scope) Targets {
	excused := *t
	excused.Required = slices.Clone(t.Required)
	for i, nodes := range t.Required {
		excused.Required[i] = without(nodes, func(n fleet.NodeID) bool { return scope.Covers(string(n)) })
	}
	return excused
}

// Needs reports whether the scope has all the required nodes so far, so that it can be neither excused nor skipped.
func (t *Targets) Needs(scope fleet.Scope, wave int) bool {
	outside := func(n fleet.NodeID) bool { return !scope.Covers(string(n)) }
	return !slices.ContainsFunc(t.Required[:max(1, wave)], func(nodes []fleet.NodeID) bool { return slices.ContainsFunc(nodes, outside) })
}

// RequiredLines returns the lines of a wave's required nodes.
func (t *Targets) RequiredLines(wave int) []fleet.LineID {
	var lines []fleet.LineID
	for _, n := range t.Required[wave-1] {
		if line := n.Line(); len(lines) == 0 || lines[len(lines)-1] != line {
			lines = append(lines, line)
		}
	}
	return lines
}

// Leads reports whether a required line must soak and pass in the given wave. When the whole fleet is put in shadow, only the
// canaries must: the other plants may be off shift, and have their own waves to come. If none of the nodes that run it in
// shadow on the canaries is still required, as the first wave shows, all lines lead.
func (t *Targets) Leads(spec Spec, line fleet.LineID, wave int) bool {
	return !spec.queues() || wave != fleetShadow || t.Lines[line].Live == canariesServe || len(t.Required[0]) == 0
}

// GateWaves returns the waves as the gate sees them. A wave with no stratum that sends labels borrows those of the wave
// before it, whose lines still run the candidate, so that no wave passes without evidence on recall.
//
// It asks no labels of a required line that stays on the version that it has. Its plant answers in its place, if the wave
// changes another line there that is neither excused nor in maintenance, or if the wave serves, and would have no labels otherwise.
func (s *State) GateWaves(r *Rollout, t *Targets) []gate.Wave {
	f, spec, excused := &s.Fleet.Fleet, r.Spec, fleet.NewScopes(r.Excused...)
	stays := func(line fleet.LineID) bool { return s.StaysOn(line, r.Version) }
	unlabelled := map[fleet.PlantID]bool{}
	for i := range f.Plants {
		if f.Plants[i].NoLabels {
			unlabelled[f.Plants[i].ID] = true
		}
	}
	noLabels := func(s gate.Stratum) bool { return s.NoLabels }
	strataOf := func(i int, counts func(fleet.Line) bool) (strata []gate.Stratum) {
		for _, line := range t.RequiredLines(i + 1) {
			stratum := gate.Stratum{Scope: fleet.Scope(line.Plant()), NoLabels: unlabelled[line.Plant()]}
			byPlant := stays(line) && slices.ContainsFunc(f.Plant(line.Plant()).Lines, func(other fleet.Line) bool {
				return t.Lines[other.ID].In(i+1) && !stays(other.ID) && counts(other)
			})
			stratum.NoLabels = stratum.NoLabels || stays(line) && !byPlant
			if i == 0 && !byPlant {
				stratum.Scope = fleet.Scope(line)
			}
			switch last := len(strata) - 1; {
			case !t.Leads(spec, line, i+1), byPlant && slices.Contains(strata, stratum):
			case last >= 0 && strata[last].Scope == stratum.Scope:
				strata[last].NoLabels = strata[last].NoLabels && stratum.NoLabels
			default:
				strata = append(strata, stratum)
			}
		}
		return strata
	}
	waves := make([]gate.Wave, len(spec.Waves))
	for i, w := range spec.Waves {
		strata := strataOf(i, func(line fleet.Line) bool { return awaited(line, excused) })
		if i > 0 && len(without(strata, noLabels)) == 0 {
			strata = append(strata, without(waves[i-1].Strata, noLabels)...)
		}
		if !w.Shadow && len(without(strata, noLabels)) == 0 {
			strata = strataOf(i, func(fleet.Line) bool { return true })
		}
		waves[i] = gate.Wave{Shadow: w.Shadow, Probe: w.Probe, Strata: strata}
	}
	return waves
}

// awaited reports whether the line has a node that a gate may wait for.
func awaited(line fleet.Line, excused fleet.Scopes) bool {
	return slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return !n.Maintenance && !excused.CoversNode(n.ID) })
}

// LeftOut says why a node cannot be required, or returns "" if it can.
func LeftOut(l fleet.Line, n fleet.Node, s fleet.Settings, shadow bool) string {
	switch {
	case n.Maintenance:
		return "is in maintenance"
	case !l.CanSwap(n, s):
		return "has one slot and too few line mates, so it can never swap"
	case shadow && n.OneSlot:
		return "has one slot, so it cannot run a shadow wave"
	}
	return ""
}

// layout works out a rollout's targets.
type layout struct {
	*State
	rollout *Rollout
	model   fleet.ModelName
	// on and require hold each wave's scopes.
	on, require []fleet.Scopes
	// except also has the lines that the version is not for.
	except, excused, skipped fleet.Scopes
	// names has the version and its twins.
	names []plan.Version
	// ages remembers the results of filesAge, which most lines share.
	ages map[plan.Version]age
	// changesALine reads the whole fleet, but only once, and only for a change of thresholds.
	changesALine func() bool
	// sameWeights remembers the version's tunings.
	sameWeights func() []plan.Version
	// publishedAt remembers the epoch in which it was published.
	publishedAt func() plan.Epoch
}

func (s *State) layout(r *Rollout) layout {
	l := layout{State: s, ages: map[plan.Version]age{}, rollout: r, model: s.NameOf(r.Version), except: s.excepted(r.Spec), excused: fleet.NewScopes(r.Excused...)}
	l.skipped, l.names = fleet.NewScopes(r.Skipped...), s.names(r.Version)
	for _, w := range r.Spec.Waves {
		l.on, l.require = append(l.on, s.Fleet.Select(w.On...)), append(l.require, s.Fleet.Select(w.Require...))
	}
	l.changesALine = sync.OnceValue(func() bool { return len(s.Fleet.Cover(l.changes)) > 0 })
	l.sameWeights = sync.OnceValue(func() []plan.Version { return s.tunings(r.Version) })
	l.publishedAt = sync.OnceValue(func() plan.Epoch { return cmp.Or(s.latest(api.ActionPublish, r.Version), &api.Entry{}).Epoch })
	return l
}

// wants reports whether the rollout has anything to bring to the line.
func (l layout) wants(line fleet.LineID) bool {
	track := l.trackOn(line)
	return !l.except.CoversLine(line) && !l.unchanged(line) && l.revived(line) == "" &&
		(!l.hasFiles(l.Releases(track).Head()) || !l.hasFiles(l.Target(track)) || l.rollout.Spec.Emergency && l.Target(track).Lifted != 0)
}

// trackOn returns the line's track of the rollout's model name.
func (l layout) trackOn(line fleet.LineID) fleet.TrackID { return l.model.On(line) }

// place finds the waves that name a line. One that joins the fleet after its wave has begun waits for the next wave that
// names it, or for the promotion, because no gate would have looked at it otherwise.
func (l layout) place(line fleet.Line) (Place, bool) {
	end, queues := len(l.on)+1, l.rollout.Spec.queues()
	place, named := Place{First: end, Live: end}, false
	for i, on := range slices.Backward(l.on) {
		if !on.CoversLine(line.ID) || queues && i+1 == fleetShadow && !canHalve(line) {
			continue
		}
		named = true
		if i >= l.rollout.Wave() {
			place.First = i + 1
			if !l.rollout.Spec.Waves[i].Shadow {
				place.Live = i + 1
			}
		}
	}
	// A node that loads the candidate beside its good version unloads the one that the good version is compared with.
	place.Halved = place.First < place.Live && (queues || canHalve(line) && len(l.Fallbacks(l.trackOn(line.ID))) > 1)
	place.Whole = place.Halved && !queues
	if l.parked(line) {
		place = parkedPlace
	}
	return place, named && l.wants(line.ID)
}

// splits reports whether the rollout is to compare the line's halves. Waves that a file names take whole lines.
func (l layout) splits(line fleet.Line) bool {
	if !l.rollout.DefaultWaves || l.rollout.Spec.Gate.MaxRecallDrop == nil || l.canRun(line, true) || l.Fleet.Plant(line.ID.Plant()).NoLabels {
		return false
	}
	var working [2]bool
	for i, n := range line.Nodes {
		working[i%2] = working[i%2] || LeftOut(line, n, l.Fleet.Settings, false) == ""
	}
	return working[0] && working[1]
}

// awaitsSecondSlot reports whether only maintenance keeps a line that could be split from running a shadow. No wave takes
// such a line, unless it has to be a canary. It follows the promotion once a node is back, and its own labels allow.
func (l layout) awaitsSecondSlot(line fleet.Line) bool { return hasSecondSlot(line) && l.splits(line) }

// MaintenanceNote says which lines the waves leave out for that reason, or returns "".
func MaintenanceNote(s *State, r *Rollout, t *Targets) string {
	l := s.layout(r)
	var late []fleet.LineID
	for line := range s.Fleet.Lines(fleet.Everything) {
		if place := t.Lines[line.ID]; place.First == len(l.on)+1 && l.awaitsSecondSlot(line) {
			late = append(late, line.ID)
		}
	}
	if len(late) == 0 {
		return ""
	}
	return fmt.Sprintf("no wave takes %s, whose nodes with two slots are in maintenance: bring one back, so that the line can try %s in shadow after the promotion",
		prose.Some(late), r.Version)
}

// targets lays the rollout over the fleet. The lines in old keep their places, and its begun waves gain no nodes.
// free says whether a further line may join.
func (l layout) targets(old *Targets, free func(fleet.LineID) bool) *Targets {
	t := &Targets{Model: l.model, Lines: map[fleet.LineID]Place{}, Takers: map[fleet.LineID][]fleet.NodeID{}}
	var joined []fleet.Line
	for line := range l.Fleet.Lines(fleet.Everything) {
		if l.skipped.CoversLine(line.ID) || !l.isFor(l.rollout.Version, line) {
			continue
		}
		if place, ok := old.Lines[line.ID]; ok {
			t.Lines[line.ID] = place
		} else if place, ok := l.place(line); ok && free(line.ID) {
			place.Split = place.First <= len(l.on) && l.splits(line)
			if place.Split && l.awaitsSecondSlot(line) && !l.require[0].CoversLine(line.ID) {
				place = Place{First: len(l.on) + 1, Live: len(l.on) + 1}
			}
			place.Back = l.goesBack(line)
			t.Lines[line.ID], joined = place, append(joined, line)
		}
		if place := t.Lines[line.ID]; place.Split || place.Halved {
			t.Takers[line.ID] = takersOfEachVariant(l, line, place, l.chooseTakers(t, line, old.Takers[line.ID]))
		}
	}
	l.noteLags(t, joined)
	for i := range l.on {
		var nodes []fleet.NodeID
		if i < min(l.rollout.Wave(), len(old.Required)) {
			nodes = l.stillRequired(t, i+1, old.Required[i])
		} else {
			for _, p := range l.Fleet.Plants {
				nodes = append(nodes, l.required(t, p, i+1)...)
			}
		}
		t.Required = append(t.Required, without(nodes, l.excused.CoversNode))
	}
	return t
}

// eligible returns the plant's nodes that a wave could require, on the chosen lines.
func (l layout) eligible(t *Targets, p fleet.Plant, wave int, chosen func(fleet.LineID) bool) []fleet.NodeID {
	var nodes []fleet.NodeID
	for _, line := range p.Lines {
		if !chosen(line.ID) {
			continue
		}
		kept := t.Kept(line)
		if !t.Lines[line.ID].Whole {
			kept = append(kept, t.FallbackKeepers(line, wave)...)
		}
		for _, n := range line.Nodes {
			if LeftOut(line, n, l.Fleet.Settings, l.rollout.Spec.Waves[wave-1].Shadow) == "" && !slices.Contains(kept, n.ID) {
				nodes = append(nodes, n.ID)
			}
		}
	}
	return nodes
}

// canaries returns the plant's nodes that the wave's require names.
func (l layout) canaries(t *Targets, p fleet.Plant, wave int) []fleet.NodeID {
	return l.eligible(t, p, wave, func(line fleet.LineID) bool {
		place, ok := t.Lines[line]
		return ok && place.First <= wave && l.require[wave-1].CoversLine(line)
	})
}

// required returns the plant's canaries, or if it has none, all of its nodes in the wave.
func (l layout) required(t *Targets, p fleet.Plant, wave int) []fleet.NodeID {
	if nodes := l.canaries(t, p, wave); len(nodes) > 0 {
		return nodes
	}
	return l.eligible(t, p, wave, func(line fleet.LineID) bool { return t.Lines[line].In(wave) })
}

func (l layout) stillRequired(t *Targets, wave int, before []fleet.NodeID) []fleet.NodeID {
	was, lines := among(before), map[fleet.LineID]bool{}
	for _, n := range before {
		_, lines[n.Line()] = t.Lines[n.Line()]
	}
	var nodes []fleet.NodeID
	for _, p := range l.Fleet.Plants {
		nodes = append(nodes, l.eligible(t, p, wave, in(lines))...)
	}
	return without(nodes, func(n fleet.NodeID) bool { return !was(n) })
}

// StaysOn reports whether the newest release that the line has taken has the version's files. A rollout of those only
// ends a newer offer there, and has nothing to compare them with.
func (s *State) StaysOn(line fleet.LineID, v plan.Version) bool {
	return s.SameFiles(s.Releases(s.NameOf(v).On(line)).Head().Version, v)
}

// Occupant returns the rollout that a track is in, or nil.
func (s *State) Occupant(track fleet.TrackID) (*Rollout, Place) {
	for _, r := range s.index.running[track.Line.Plant()] {
		if r.model != track.Model {
			continue
		}
		if place, ok := s.Targets[r.version].Lines[track.Line]; ok {
			return s.Rollouts[r.version], place
		}
	}
	return nil, Place{}
}

// mayJoin reports whether a line that is new to the fleet can join a rollout that has started: it is in none, has not had
// the files, and has an older version to fall back to.
func (l layout) mayJoin(line fleet.LineID) bool {
	other, _ := l.Occupant(l.trackOn(line))
	good := l.Releases(l.trackOn(line))
	had := slices.ContainsFunc(good, l.hasFiles)
	return other == nil && len(good) > 0 && good[0].Since < l.rollout.Since && !had && !l.mayGoBack(line) &&
		!l.WithdrawnIn(line.Plant(), l.rollout.Version)
}

func noLine(fleet.LineID) bool { return false }
