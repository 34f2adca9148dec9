package references

import (
	"context"
	"errors"
	"slices"

	"kestrel/internal/plant/reference"
	"kestrel/internal/site/otheragents"
)

// Completeness says whether a library has all that the plant's other agents have. No disk can tell that by itself: it may
// be an old copy, or have lost the end of its catalog.
type Completeness int

const (
	// NeverCopied is a library that is empty and has not heard the others, or that still lacks images which they have.
	NeverCopied Completeness = iota
	// Unheard is one with a catalog of its own, which does not hear the others at present, or has damage that they cannot repair.
	Unheard
	// Whole has the catalog of each agent that is not revoked, as that one has just given it.
	Whole
)

// Completeness never waits for the disk.
func (lib *Library) Completeness() Completeness {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	caughtUp := lib.hasCaughtUp()
	damaged := lib.hidesReferences() || slices.ContainsFunc(lib.others(), func(p *otherAgent) bool { return p.damaged })
	switch {
	case lib.missesAnAgent() || !caughtUp && (lib.heardAll() || lib.beganEmpty):
		return NeverCopied
	case !caughtUp || !lib.agents().Whole(lib.plan.Load(), damaged, lib.progress):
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
		return lib.otherAgentMayHave(name, slices.DeleteFunc(lib.catalog.lacking(name), func(e entry) bool { return e.Origin != reference.Imported }))
	})
}

// others returns the agents that count: all but those that are revoked and silent. It needs lib.mu.
func (lib *Library) others() []*otherAgent {
	return slices.DeleteFunc(slices.Clone(lib.otherAgents), func(p *otherAgent) bool {
		return !lib.agents().Counts(lib.plan.Load(), p.addr, lib.progress(p.addr))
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
	return !slices.ContainsFunc(lib.others(), func(p *otherAgent) bool { return !p.heard })
}

// missesAnAgent reports whether the plant may have an agent for which this one has no address. Only a plan can say that it has none.
func (lib *Library) missesAnAgent() bool {
	p := lib.plan.Load()
	return p == nil || lib.agents().Unlisted(p) != ""
}

func (lib *Library) agents() otheragents.Set {
	return otheragents.Set{Addrs: lib.Agents, Self: lib.Number}
}

// progress needs lib.mu.
func (lib *Library) progress(addr string) otheragents.Progress {
	switch i := slices.IndexFunc(lib.otherAgents, func(p *otherAgent) bool { return p.addr == addr }); {
	case i < 0 || lib.otherAgents[i].err != nil || !lib.otherAgents[i].heard:
		return otheragents.Silent
	case lib.otherAgents[i].more:
		return otheragents.Copying
	}
	return otheragents.Copied
}

// otherAgentMayHave reports whether another agent may have the image of one of the line's entries, which this one lacks. Where
// both have given images up for room, the one that lacks fewer goes ahead. It needs lib.mu.
func (lib *Library) otherAgentMayHave(name string, lacking []entry) bool {
	return len(lacking) > 0 && slices.ContainsFunc(lib.others(), func(p *otherAgent) bool {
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
