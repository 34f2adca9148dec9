package references

import (
	"context"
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
	// Unheard is one with a catalog of its own, which does not hear the others at present.
	Unheard
	// Whole has the catalog of each agent that is not revoked, as that one has just given it.
	Whole
)

// Completeness never waits for the disk.
func (lib *Library) Completeness() Completeness {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	caughtUp := lib.hasCaughtUp()
	switch {
	case lib.missesAnAgent() || !caughtUp && (lib.heardAll() || lib.beganEmpty):
		return NeverCopied
	case !caughtUp || slices.ContainsFunc(lib.others(), func(p *peer) bool { return p.err != nil || p.more }):
		return Unheard
	}
	return Whole
}

// MayLack asks the other agents, and reports whether one may know of references that this one does not.
func (lib *Library) MayLack(ctx context.Context) bool {
	lib.catchUp(ctx)
	return lib.Completeness() != Whole
}

// Copied reports whether the other agents could be replaced, as far as this one has heard. It never waits for the disk.
func (lib *Library) Copied() bool {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	return !lib.missesAnAgent() && lib.hasCaughtUp() && !slices.ContainsFunc(lib.catalog.names(), func(name string) bool {
		return lib.peerMayHave(name, slices.DeleteFunc(lib.catalog.lacking(name), func(e entry) bool { return e.Origin != reference.Imported }))
	})
}

// others returns the agents that count: all but those that are revoked and silent. It needs lib.mu.
func (lib *Library) others() []*peer {
	return slices.DeleteFunc(slices.Clone(lib.peers), func(p *peer) bool {
		return (p.err != nil || !p.heard) && pki.AgentIsRevoked(lib.plan.Load(), p.number)
	})
}

// hasCaughtUp reports whether the library has had all that the others had, at some time since the agent started, but for
// collected images that its disk has no room for. It needs lib.mu.
func (lib *Library) hasCaughtUp() bool {
	lacks := func(name string) bool { return len(lib.catalog.lacking(name)) > 0 }
	for _, p := range lib.others() {
		p.copied = p.copied || p.heard && !slices.ContainsFunc(lib.catalog.names(), lacks)
		if !p.copied {
			return false
		}
	}
	return true
}

// heardAll reports whether the library has had every other agent's catalog since the start. It needs lib.mu.
func (lib *Library) heardAll() bool {
	return !slices.ContainsFunc(lib.others(), func(p *peer) bool { return !p.heard })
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
	return len(lacking) > 0 && slices.ContainsFunc(lib.others(), func(p *peer) bool {
		hasMore := p.lacking[name] < len(lib.catalog.lacking(name))
		return slices.ContainsFunc(lacking, func(e entry) bool {
			if e.Origin == reference.Collected && (p.copied || p.reached) && p.err != nil {
				// An agent that dies under load takes its last few along, and the set fills up again by itself.
				return false
			}
			why := p.uncopied[e.Image]
			return why == nil || errors.Is(why, errNoRoom) && hasMore
		})
	})
}
