package references

import (
	"errors"
	"slices"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// Completeness says whether a library has all that the plant's other agents have. No disk can tell that by itself: it may
// be an old copy, or have lost the end of its catalog.
type Completeness int

const (
	// NeverCopied is a library that is empty and has not heard the others, or that still lacks images which they have.
	NeverCopied Completeness = iota
	// Unheard is one with a catalog of its own, which has not heard the others since the agent started.
	Unheard
	// Whole has had all that the others had, at some time since the agent started, but for collected images that its disk
	// has no room for. It stays so until the next start, unless a plan lists an agent that its file lacks.
	Whole
)

// Completeness never waits for the disk.
func (lib *Library) Completeness() Completeness {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	if !lib.whole && lib.heardAll() {
		lacks := func(name string) bool { return len(lib.catalog.lacking(name)) > 0 }
		lib.whole = !slices.ContainsFunc(lib.peers, func(p *peer) bool { return !p.copied }) || !slices.ContainsFunc(lib.catalog.names(), lacks)
	}
	switch {
	case lib.missesAnAgent():
		return NeverCopied
	case lib.whole:
		return Whole
	case lib.heardAll() || lib.beganEmpty:
		return NeverCopied
	}
	return Unheard
}

// heardAll reports whether the library has had every other agent's catalog since the start. It needs lib.mu.
func (lib *Library) heardAll() bool {
	return !slices.ContainsFunc(lib.peers, func(p *peer) bool { return !p.heard })
}

// missesAnAgent reports whether the plant may have an agent for which this one has no address. Only a plan can say that it has none.
func (lib *Library) missesAnAgent() bool {
	p := lib.plan.Load()
	return p == nil || lib.unlisted(p) != ""
}

// unlisted returns an agent that the plan lists and this one's file lacks, or "".
func (lib *Library) unlisted(p *plan.Plan) string {
	if p == nil {
		return ""
	}
	for _, agent := range p.Agents {
		if name, _ := pki.ParseName(agent); name.Number() > len(lib.Agents) {
			return agent
		}
	}
	return ""
}

// peerMayHave reports whether another agent may have the image of one of the line's entries, which this one lacks. Where
// both have given images up for room, the one that lacks fewer goes ahead. It needs lib.mu.
func (lib *Library) peerMayHave(name string, lacking []entry) bool {
	return len(lacking) > 0 && slices.ContainsFunc(lib.peers, func(p *peer) bool {
		hasMore := p.lacking[name] < len(lib.catalog.lacking(name))
		return slices.ContainsFunc(lacking, func(e entry) bool {
			if e.Origin == reference.Collected && lib.whole && p.err != nil {
				// An agent that dies under load takes its last few along, and the set fills up again by itself.
				return false
			}
			why := p.uncopied[e.Image]
			return why == nil || errors.Is(why, errNoRoom) && hasMore
		})
	})
}
