package gate

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// pooled returns the tallies with the unpooled lines left out of their plants'. It adds up the other lines anew, since a plant's
// tally and a line's may be from different reports, and their difference would then hide other lines' parts.
func (p *Pool) pooled(in Input) []*health.Tally { return p.pooledWithout(in, p.unpooled(in)) }

func (p *Pool) pooledWithout(in Input, apart map[fleet.Scope]bool) []*health.Tally {
	all, sums := slices.Clone(p.tallies), map[health.Key]*health.Tally{}
	for line := range apart {
		for wave := range in.Wave {
			key := plantKey(line, wave+1)
			if i, known := p.index[key]; known {
				sum := *all[i]
				sum.Counts = health.Counts{}
				all[i], sums[key] = &sum, &sum
			}
		}
	}
	for _, t := range p.tallies {
		sum := sums[plantKey(t.Scope, t.Wave)]
		if sum == nil || sum.Scope == t.Scope || apart[t.Scope] {
			continue
		}
		if sum.Lag.Less(t.Lag) {
			t = new(unpaired(*t))
		}
		sum.Counts.Add(&t.Counts)
	}
	// A plant stops sending a wave once all of the lines that judged parts in it have left, so no tally replaces that one.
	present := p.presentWaves(in)
	return slices.DeleteFunc(all, func(t *health.Tally) bool { return !present[plantKey(t.Scope, t.Wave)] })
}

// presentWaves returns the keys of the plants' tallies to which some line that is still in the rollout has added.
func (p *Pool) presentWaves(in Input) map[health.Key]bool {
	present := map[health.Key]bool{}
	for _, line := range in.Lines {
		scope := fleet.Scope(line.ID)
		for wave := 1; wave <= in.Wave; wave++ {
			if _, known := p.index[health.Key{Scope: scope, Wave: wave}]; known {
				present[plantKey(scope, wave)] = true
			}
		}
	}
	return present
}

func plantKey(line fleet.Scope, wave int) health.Key {
	return health.Key{Scope: fleet.Scope(fleet.LineID(line).Plant()), Wave: wave}
}

// unpooled returns the optional lines that are held, and rarely label the parts on which the versions disagree. Those parts
// would count as lost defects of the whole plant, although such a line serves only once its own labels have cleared it.
// What the labels say has no bearing on the choice, so the other lines stay a fair sample.
func (p *Pool) unpooled(in Input) map[fleet.Scope]bool {
	held, apart := map[fleet.Scope]bool{}, map[fleet.Scope]bool{}
	for _, h := range in.Holds {
		held[h.Scope] = true
	}
	for _, line := range in.Lines {
		scope := fleet.Scope(line.ID)
		if !line.Optional || !held[scope] {
			continue
		}
		var disagreed health.Cell
		for wave := range in.Wave {
			if i, known := p.index[health.Key{Scope: scope, Wave: wave + 1}]; known {
				disagreed.Add(&p.tallies[i].Counts.OnlyIncumbent)
				disagreed.Add(&p.tallies[i].Counts.OnlyCandidate)
			}
		}
		if float64(disagreed.Labelled) < rarely*float64(disagreed.Judged) {
			apart[scope] = true
		}
	}
	return apart
}
