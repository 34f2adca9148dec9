package rollout

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
)

// The shape of the default waves.
const (
	// The first wave has up to canaryLines lines in up to canaryPlants plants, and at most one line in canaryShare.
	canaryLines, canaryPlants, canaryShare = 6, 3, 4
	// The waves after it require busyLines lines of each plant.
	busyLines = 3
	// probeSoak is long enough to see a version that is late, and the next wave soaks in full.
	probeSoak = time.Minute
	// Where the waves queue, fleetShadow is the one that puts the fleet in shadow, and canariesServe the one after it.
	fleetShadow, canariesServe = 2, 3
)

// plantsInWaves is how many plants the waves after the canaries take. One more wave takes the rest.
var plantsInWaves = [...]int{1, 3, 9}

// ranked is a plant with the lines that could be required there, the best source of evidence first.
type ranked struct {
	fleet.Plant
	lines []fleet.Line
}

// defaultWaves returns a few lines in shadow and then the fleet, if the gate compares; then those lines, one plant, and more
// and more plants. It returns none if no line can be a canary.
func (l layout) defaultWaves() []WaveSpec {
	plants := l.rank(l.awaitsSecondSlot)
	compare := l.rollout.Spec.Gate.MaxRecallDrop != nil
	var waves []WaveSpec
	canaries := l.pickCanaries(plants, compare)
	if compare && len(canaries) > 0 {
		canaries = withEachVariant(l, plants, canaries)
		waves = append(waves, WaveSpec{On: canaries, Shadow: true, Probe: true}, l.shadowWave(plants, canaries))
	} else {
		canaries = l.pickCanaries(plants, false)
	}
	// The plants that send labels are ranked first.
	if l.rollout.PassedBefore && len(plants) > 0 && plants[0].NoLabels {
		canaries = []fleet.Scope{fleet.Scope(plants[0].lines[0].ID)}
	}
	if len(canaries) == 0 { // some line must be first, so one whose second slot is in maintenance is split after all
		canaries = l.pickCanaries(l.rank(func(fleet.Line) bool { return false }), false)
	}
	if len(canaries) == 0 {
		return nil
	}
	waves = append(waves, WaveSpec{On: canaries, Require: canaries})
	for _, size := range append(plantsInWaves[:], len(plants)) {
		var w WaveSpec
		for len(plants) > 0 && len(w.On) < size {
			rest := without(plants[0].lines, func(line fleet.Line) bool { return slices.Contains(canaries, fleet.Scope(line.ID)) })
			for _, line := range first(rest, busyLines) {
				w.Require = append(w.Require, fleet.Scope(line.ID))
			}
			if len(rest) > 0 {
				w.On = append(w.On, fleet.Scope(plants[0].ID))
			}
			plants = plants[1:]
		}
		if len(w.On) > 0 {
			waves = append(waves, w)
		}
	}
	// The last wave also takes what no gate can wait for, and whatever joins the fleet meanwhile.
	waves[len(waves)-1].On = []fleet.Scope{fleet.Everything}
	return waves
}

// shadowWave returns the wave that puts the fleet in shadow.
func (l layout) shadowWave(plants []ranked, canaries []fleet.Scope) WaveSpec {
	w := WaveSpec{On: []fleet.Scope{fleet.Everything}, Shadow: true}
	for _, p := range plants {
		for i, line := range p.lines {
			if slices.Contains(canaries, fleet.Scope(line.ID)) || i < busyLines && canHalve(line) {
				w.Require = append(w.Require, fleet.Scope(line.ID))
			}
		}
	}
	return w
}

// twoSlots returns the line's nodes that can run a version in shadow.
func twoSlots(line fleet.Line) []fleet.Node {
	return without(line.Nodes, func(n fleet.Node) bool { return n.OneSlot || n.Maintenance })
}

// canHalve reports whether the line can run a candidate in shadow, and keep its fallback loaded on another node.
func canHalve(line fleet.Line) bool { return len(twoSlots(line)) > 1 }

// rank orders the plants that send labels first, and then by their best line.
func (l layout) rank(leftOut func(fleet.Line) bool) []ranked {
	var plants []ranked
	for _, p := range l.Fleet.Plants {
		lines := slices.DeleteFunc(slices.Clone(p.Lines), func(line fleet.Line) bool {
			return !l.wants(line.ID) || l.parked(line) || !l.canRun(line, false) || leftOut(line)
		})
		if slices.SortStableFunc(lines, l.busier); len(lines) > 0 {
			plants = append(plants, ranked{p, lines})
		}
	}
	slices.SortStableFunc(plants, func(a, b ranked) int {
		return cmp.Or(trueFirst(!a.NoLabels, !b.NoLabels), l.busier(a.lines[0], b.lines[0]))
	})
	return plants
}

// busier orders lines by what earlier rollouts measured, and before any has, by size.
func (l layout) busier(a, b fleet.Line) int {
	return cmp.Or(
		trueFirst(canHalve(a), canHalve(b)),
		trueFirst(l.canRun(a, true), l.canRun(b, true)),
		cmp.Compare(l.Paces[l.model][b.ID].Defects, l.Paces[l.model][a.ID].Defects),
		cmp.Compare(l.Paces[l.model][b.ID].Parts, l.Paces[l.model][a.ID].Parts),
		cmp.Compare(len(b.Nodes), len(a.Nodes)),
	)
}

// pickCanaries takes lines from the best plants in turn, so that one plant's steel or lighting does not decide alone.
func (l layout) pickCanaries(plants []ranked, shadow bool) []fleet.Scope {
	total := 0
	for _, p := range plants {
		total += len(p.lines)
	}
	var lines []fleet.Scope
	for turn := range canaryLines {
		for _, p := range first(plants, canaryPlants) {
			if !p.NoLabels && turn < len(p.lines) && l.canLead(p.lines[turn], shadow) {
				lines = append(lines, fleet.Scope(p.lines[turn].ID))
			}
		}
	}
	return first(lines, mostCanaries(total))
}

func mostCanaries(lines int) int { return min(canaryLines, max(1, lines/canaryShare)) }

// canLead reports whether the gate could judge the line as a canary: in shadow, or else by its halves or its audits.
func (l layout) canLead(line fleet.Line, shadow bool) bool {
	return l.canRun(line, shadow) && (shadow || l.splits(line) || l.rollout.Spec.Gate.MinRecall != nil)
}
