package swap

import (
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// ToScore returns the loaded versions that some agent has references left for.
func (n *Node) ToScore() (versions []plan.Version) {
	for _, t := range n.tracks {
		versions = append(versions, t.toScore()...)
	}
	return versions
}

func (t *Track) toScore() (versions []plan.Version) {
	f := t.fence()
	candidate, _ := f.Candidate()
	if candidate.Version == "" && f.Prefetch() == "" {
		return nil
	}
	for _, v := range t.loaded() {
		asks := func(a agent) bool { return slices.Contains(a.references[t.model].Unscored, v) }
		if (v == candidate.Version || f.IsGood(v)) && slices.ContainsFunc(t.agents, asks) {
			versions = append(versions, v)
		}
	}
	return versions
}

// Scoring reports that the node has references to score, and that a line mate is free to carry the line. A one-slot node stays
// out of service only while that is repeated.
func (t *Track) Scoring(now time.Duration) {
	if v := t.turn.leftFor; t.scoresFirst(v) && t.isLoaded(v) {
		t.turn.since = now
	}
}

// SentToLineMate reports that the node has turned a part away for a reference. The line mate that gets it must judge it before it leaves.
// One that is asking for its turn already is not the one that the node counted on, and steady scoring must not keep it waiting.
func (n *Node) SentToLineMate(now time.Duration) {
	for _, last := range n.lastSaid {
		if last.LeavesAny() && now < last.heard+askLater+AskTimeout {
			return
		}
	}
	n.keepLineMatesUntil = now + handover
}

// JustSentToLineMate reports whether a part that the node has turned away for a reference may still be on its way.
func (n *Node) JustSentToLineMate(now time.Duration) bool { return now < n.keepLineMatesUntil }

// blockedByReferences reports whether the line's references keep the node from starting to serve the version.
func (t *Track) blockedByReferences(v plan.Version) bool { return t.confirm.references.OnDisk(v) }

// fellShort reports whether some agent has found the version worse than the one that the line runs, or in doubt.
func (t *Track) fellShort(v plan.Version) bool {
	return slices.ContainsFunc(t.agents, func(a agent) bool {
		return a.references[t.model].OnDisk(v) && a.references[t.model].Decided && t.before(a.asked+2*poll.MaxPollWait)
	})
}

// scoresFirst reports whether a one-slot node must load the version in order to score the references, out of service. It
// waits until the baseline has scored them, since its line mates may have no time for that while it is gone.
func (t *Track) scoresFirst(v plan.Version) bool {
	unscored := t.confirm.references.Unscored
	return t.blockedByReferences(v) && slices.Contains(unscored, v) && !slices.Contains(unscored, t.history.Served.Version)
}

// OnlyNode reports whether the node's line has no other in service, so that to wait for a free line mate would be to wait for ever.
func (n *Node) OnlyNode() bool { return n.line.LineMates(n.id) == 0 }
