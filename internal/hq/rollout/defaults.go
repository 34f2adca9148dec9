package rollout

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
)

// The shape of the default waves.
const (
	// The first wave has up to canaryLines lines in up to canaryPlants plants, and at most one line in canaryShare.
	canaryLines, canaryPlants, canaryShare = 6, 3, 4
	// Each later wave has growth times as many plants as the one before, and requires busyLines lines of each.
	growth, busyLines = 3, 3
)

// ranked is a plant with the lines that could be required there, the best source of evidence first.
type ranked struct {
	fleet.Plant
	lines []fleet.Line
}

// defaultWaves returns a few lines (in shadow first, if the gate compares), one plant, and then more and more plants.
// It returns none if no line can be a canary.
func (l layout) defaultWaves() []WaveSpec {
	plants := l.rank()
	compare := l.rollout.Spec.Gate.MaxRecallDrop != nil
	var waves []WaveSpec
	canaries := l.pickCanaries(plants, compare)
	if compare && len(canaries) > 0 {
		waves = append(waves, WaveSpec{On: canaries, Shadow: true})
	} else if l.rollout.Spec.Gate.MinRecall != nil {
		canaries = l.pickCanaries(plants, false)
	}
	if len(canaries) == 0 {
		return nil
	}
	waves = append(waves, WaveSpec{On: canaries, Require: canaries})
	for size := 1; len(plants) > 0; size *= growth {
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

// rank orders the plants that send labels first, and then by their best line.
func (l layout) rank() []ranked {
	var plants []ranked
	for _, p := range l.Fleet.Plants {
		lines := slices.DeleteFunc(slices.Clone(p.Lines), func(line fleet.Line) bool { return !l.wants(line.ID) || !l.canRun(line, false) })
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
		trueFirst(l.canRun(a, true), l.canRun(b, true)),
		cmp.Compare(l.Paces[b.ID].Defects, l.Paces[a.ID].Defects),
		cmp.Compare(l.Paces[b.ID].Parts, l.Paces[a.ID].Parts),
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
			if !p.NoLabels && turn < len(p.lines) && l.canRun(p.lines[turn], shadow) {
				lines = append(lines, fleet.Scope(p.lines[turn].ID))
			}
		}
	}
	return first(lines, min(canaryLines, max(1, total/canaryShare)))
}
