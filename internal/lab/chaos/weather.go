package chaos

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/skew"
	"kestrel/internal/pki"
)

const (
	// A storm's faults begin within stormOnset, and last up to twice maxAge.
	stormOnset         = 8 * time.Second
	faultsPerStorm     = 9
	cellFaultsPerStorm = 2
)

// storm is faults that overlap, after a calm spell.
type storm struct {
	calm   time.Duration
	faults []fault
	// ambush, if set, is a plant that the storm cuts off for longer than maxAge, at a moment when only a pause keeps its wave
	// from passing. Chance alone seldom leaves a wave with nothing to wait for but a fresh report.
	ambush fleet.PlantID
}

// fault is one planned fault.
type fault struct {
	*kind
	// target is a process, a scope or lab.LeaderName.
	target    string
	at, lasts time.Duration
	// dice decides the rest, such as a cut's direction or the bit that flips.
	dice uint64
}

// weather makes the storms of one seed.
type weather struct {
	random  *rand.Rand
	targets map[aim][]string
	// deck deals every kind once before any comes again.
	deck   []*kind
	storms int
}

// aim is a kind of target.
type aim int

const (
	aReplica aim = iota
	theLeader
	anAgent
	aNode
	aLine
	aPlant
	bothAgents
	allOfHQ
	// aCellNode is of a line with several products. aNode and aLine leave those out.
	aCellNode
)

func newWeather(random *rand.Rand, processes []lab.Process) *weather {
	w := &weather{random: random, targets: map[aim][]string{theLeader: {lab.LeaderName}, allOfHQ: {string(pki.HQ)}}}
	for _, p := range processes {
		a := map[pki.Role]aim{pki.HQ: aReplica, pki.Site: anAgent, pki.Node: aNode}[p.Role]
		line := fleet.NodeID(p.Name).Line()
		if cells[line] != nil {
			a = aCellNode
		}
		w.targets[a] = append(w.targets[a], p.Name)
		if a == aNode && !slices.Contains(w.targets[aLine], string(line)) {
			w.targets[aLine] = append(w.targets[aLine], string(line))
		}
		if plant := siteOf(p.Name); a == anAgent && !slices.Contains(w.targets[aPlant], plant) {
			w.targets[aPlant], w.targets[bothAgents] = append(w.targets[aPlant], plant), append(w.targets[bothAgents], plant+"/site")
		}
	}
	return w
}

// siteOf returns the plant of a process or scope, or "hq".
func siteOf(name string) string {
	site, _, _ := strings.Cut(name, "/")
	return site
}

func (w *weather) next() storm {
	s := storm{calm: w.between(2*time.Second, 14*time.Second)}
	for len(s.faults) < faultsPerStorm {
		k := w.deal()
		f := fault{
			kind: k, target: pick(w.random, w.targets[pick(w.random, k.aims)]), dice: w.random.Uint64(),
			at: w.between(0, stormOnset), lasts: w.between(0, 2*maxAge),
		}
		switch {
		case k.brief:
			f.lasts = 0
		case k.CutOff && len(s.faults)%2 == 0:
			f.lasts = w.between(maxAge+2*time.Second, 2*maxAge)
		case w.random.IntN(3) == 0:
			f.lasts /= 10
		}
		if (skew.Supported || !k.clocks) && w.survivable(append(slices.Clip(s.faults), f)) {
			s.faults = append(s.faults, f)
		}
	}
	// Every storm cuts a plant off, so that the shortest run tests that too.
	cut := fault{kind: &linkCut, target: pick(w.random, w.targets[aPlant]), lasts: w.between(time.Second, maxAge/2), dice: w.random.Uint64()}
	if w.storms++; w.storms%2 == 1 {
		s.ambush, cut.lasts = fleet.PlantID(cut.target), w.between(maxAge+5*time.Second, 2*maxAge)
		cut.kind = pick(w.random, []*kind{&linkCut, &replay})
	}
	s.faults = append(s.faults, cut)
	return s
}

// withCellFaults adds faults of the lines with several products. They have dice of their own, as overloads do.
func (w *weather) withCellFaults(random *rand.Rand, faults []fault) []fault {
	for wanted := len(faults) + cellFaultsPerStorm; len(faults) < wanted; {
		f := fault{kind: pick(random, kinds()), at: time.Duration(random.Int64N(int64(stormOnset))), dice: random.Uint64()}
		switch {
		case slices.Contains(f.aims, aNode):
			f.target = pick(random, w.targets[aCellNode])
		case slices.Contains(f.aims, aLine):
			f.target = string(roomyCell) // odd frames go to the default name
		default:
			continue
		}
		if !f.brief {
			f.lasts = time.Duration(random.Int64N(int64(2 * maxAge)))
		}
		if (skew.Supported || !f.clocks) && w.survivable(append(slices.Clip(faults), f)) {
			faults = append(faults, f)
		}
	}
	return faults
}

func (w *weather) deal() *kind {
	if len(w.deck) == 0 {
		w.deck = kinds()
		w.random.Shuffle(len(w.deck), func(i, j int) { w.deck[i], w.deck[j] = w.deck[j], w.deck[i] })
	}
	k := w.deck[0]
	w.deck = w.deck[1:]
	return k
}

// survivable reports whether one disk is left of all that must hold a thing: a majority of the replicas hold a change,
// an agent and a node an epoch, and an agent and any other machine a label or a local decision.
func (w *weather) survivable(faults []fault) bool {
	lost, agents := map[string]int{}, map[string]bool{}
	for _, f := range faults {
		if f.Lossy {
			lost[siteOf(f.target)]++
			agents[siteOf(f.target)] = agents[siteOf(f.target)] || slices.Contains(w.targets[anAgent], f.target)
		}
	}
	for site, disks := range lost {
		if site == string(pki.HQ) && 2*disks > len(w.targets[aReplica]) || agents[site] && disks > 1 {
			return false
		}
	}
	return true
}

func (w *weather) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)))
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
