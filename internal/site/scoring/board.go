// Package scoring decides which node scores which of its line's references, keeps the answers, and weighs them.
//
// It does no I/O and reads no clock. Each site agent has a Board of its own. Nodes work for the first agent that answers, and
// the other copies its sheets.
package scoring

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

const (
	// taskSize is the most references in one task.
	taskSize = 64
	// leaseLife is when a node that has not ended its task counts as lost. It outlasts a model's hang.
	leaseLife = 20 * time.Second
	// crashRest is how long the line waits for a node whose model has crashed on a reference to load it again.
	crashRest = 2 * time.Minute
	// maxCrashes is how many references may crash one version before the line gives up scoring.
	maxCrashes = 3
)

// Board is one agent's knowledge of the scoring in its plant.
type Board struct {
	sheets  map[SheetID]*sheet
	changes uint64
	// leases lets one node at a time score each of a line's versions, so that bad images cannot take several at once.
	leases   map[SheetID]lease
	runs     map[runID]*run
	outgoing map[fleet.TrackID]*outgoing
}

type lease struct {
	node fleet.NodeID
	boot uint64
	keys []reference.Key
	ends time.Duration
	// serving says that the node scores with the version that gives its verdicts, and may send parts on to its line mates.
	serving bool
}

// New returns an empty Board.
func New() *Board {
	return &Board{sheets: map[SheetID]*sheet{}, leases: map[SheetID]lease{}, runs: map[runID]*run{}, outgoing: map[fleet.TrackID]*outgoing{}}
}

// Hear takes the answers in a node's offer, and ends its task. epoch is that of the agent's plan.
func (b *Board) Hear(now time.Duration, epoch plan.Epoch, node fleet.NodeID, o reference.Offer) {
	scored := SheetID{node.Line(), o.Scored}
	b.Merge(Sheet{SheetID: scored, Answers: o.Answers})
	for id, l := range b.leases {
		switch {
		case now >= l.ends || l.node == node && l.boot != o.Boot:
			b.lose(epoch, id, l)
		case l.node == node && len(l.keys) > 0:
			delete(b.leases, id)
		}
	}
	for key, answer := range o.Answers {
		if answer == reference.Fails || answer == reference.Crashes {
			b.noteFailure(scored, key, Failure{Try: b.sheets[scored].failure(key).Try + 1, Epoch: epoch, Boot: o.Boot})
		}
		if answer == reference.Crashes {
			// No line mate takes the version up meanwhile, since the next image may be as bad.
			b.leases[scored] = lease{node: node, boot: o.Boot, ends: now + crashRest}
		}
	}
}

// lose ends the task of a node that has died or restarted, perhaps of one of its images. They are tried again singly, and
// one that is lost a second time is taken for the cause.
func (b *Board) lose(epoch plan.Epoch, id SheetID, l lease) {
	delete(b.leases, id)
	s := b.sheets[id]
	for _, key := range l.keys {
		last := s.failure(key)
		try := Failure{Try: max(2, last.Try+1), Epoch: epoch, Boot: l.boot}
		switch answer := s.answer(key); {
		case answer == reference.Fails:
			try.Lost = last.Lost + 1
			b.noteFailure(id, key, try)
		case answer != reference.Unscored && len(l.keys) == 1:
			b.note(id, key, reference.Crashes)
			b.noteFailure(id, key, try)
		default:
			b.note(id, key, reference.Lost)
		}
	}
}

// Assign returns the next task for a node whose offer has been heard.
func (b *Board) Assign(now time.Duration, t *Trial, node fleet.NodeID, o reference.Offer) reference.Task {
	if t = t.On(node); t == nil || b.gaveUp(t) {
		return reference.Task{}
	}
	if o.Scored != (plan.Digest{}) && len(o.Answers) == 0 {
		// The node had no time for its last task, and a line mate may have.
		return reference.Task{Wait: true}
	}
	// A version that gives no verdicts costs the line least, so it comes first. A node that is alone must score both, and
	// lets the serving one keep up, so that a loss shows early.
	versions := append(slices.Clone(o.Others), o.Serving)
	if o.Alone {
		slices.Reverse(versions)
	}
	for _, v := range versions {
		for _, side := range t.sides() {
			id := t.sheet(side)
			if l, taken := b.leases[id]; side.Version != v || taken && l.node != node || v == o.Serving && b.lineMateScoresInService(node) {
				continue
			}
			// A bad image should meet a candidate in shadow first, and never two nodes at once.
			follows := o.Alone || side == t.Baseline && t.Loaded[t.Candidate.Version]
			next := b.next(t, side, follows && v == o.Serving)
			if len(next) == 0 {
				continue
			}
			l := lease{node: node, boot: o.Boot, ends: now + leaseLife, serving: v == o.Serving}
			for _, r := range next {
				l.keys = append(l.keys, r.Key)
			}
			b.leases[id] = l
			return reference.Task{Version: v, References: next}
		}
	}
	return reference.Task{Wait: len(b.unscored(t)) > 0}
}

// lineMateScoresInService reports whether another node of the line has a task for its serving version. Two such nodes would each
// send their parts to the other.
func (b *Board) lineMateScoresInService(node fleet.NodeID) bool {
	for id, l := range b.leases {
		if l.serving && l.node != node && id.Line == node.Line() {
			return true
		}
	}
	return false
}

// next returns the first references that the version has yet to score, in the set's own order. With vettedOnly, it takes
// only those that a version has survived.
func (b *Board) next(t *Trial, side plan.Item, vettedOnly bool) (next []reference.Reference) {
	own, other := b.answers(t, side), b.answers(t, t.other(side))
	for _, r := range t.Set.References {
		survived := max(own.answer(r.Key), other.answer(r.Key)) > reference.Crashes
		singly := own.standing(r.Key) == reference.Lost
		switch {
		case !own.needs(r, other) || vettedOnly && !survived:
		case singly && len(next) == 0:
			return []reference.Reference{r}
		case singly || len(next) == taskSize:
			return next
		default:
			next = append(next, r)
		}
	}
	return next
}

// unscored returns the versions that have references left.
func (b *Board) unscored(t *Trial) (versions []plan.Version) {
	for _, side := range t.sides() {
		if len(b.next(t, side, false)) > 0 {
			versions = append(versions, side.Version)
		}
	}
	return versions
}

// crashing returns the references of the set that have crashed the version, and are not due for another try.
func (b *Board) crashing(t *Trial, side plan.Item) (found []reference.Reference) {
	own := b.answers(t, side)
	for _, r := range t.Set.References {
		if own.standing(r.Key) == reference.Crashes {
			found = append(found, r)
		}
	}
	return found
}

// gaveUp reports whether so many references have crashed a version that the line tries no more, until some are removed
// or due for another try.
func (b *Board) gaveUp(t *Trial) bool {
	return slices.ContainsFunc(t.sides(), func(side plan.Item) bool {
		crashing, s := b.crashing(t, side), b.sheets[t.sheet(side)]
		inThisRollout := func(r reference.Reference) bool { return s.failure(r.Key).Epoch >= t.Offered.Since }
		return len(crashing) >= maxCrashes && slices.ContainsFunc(crashing, inThisRollout)
	})
}
