package scoring

import (
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// answers is one version's sheet as a trial reads it. Both the tasks and the counts go by it, so that a line waits for just
// the images that it hands out.
type answers struct {
	*sheet
	trial *Trial
	side  plan.Item
}

func (b *Board) answers(t *Trial, side plan.Item) answers {
	return answers{b.sheets[t.sheet(side)], t, side}
}

// standing returns the version's answer, unless the image is due for another try. It is then Unscored, or Lost if it must be
// tried singly.
//
// A fault of the node fails or kills a model on whatever image it has, so either stands only for one rollout, and until that
// node has restarted.
func (a answers) standing(key reference.Key) reference.Answer {
	t, answer, f := a.trial, a.answer(key), a.failure(key)
	if answer != reference.Fails && answer != reference.Crashes {
		return answer
	}
	if a.side == t.Baseline && !t.Loaded[a.side.Version] && t.Loaded[t.Candidate.Version] {
		// One-slot nodes that have moved on would never load the baseline again.
		return answer
	}
	earlierRollout := f.Epoch < t.Offered.Since
	restarted := len(t.Boots) > 0 && !slices.Contains(t.Boots, f.Boot)
	switch {
	case answer == reference.Fails && f.Lost == 0:
		if earlierRollout || restarted {
			return reference.Unscored
		}
	case answer == reference.Fails && f.Lost == 1:
		return reference.Lost
	case earlierRollout || restarted && f.Try < 2:
		// A restart ends only the first crash, since the image may be what restarts the node.
		return reference.Lost
	}
	return answer
}

// needs reports whether the version has yet to score the reference, given the other version's answers.
func (a answers) needs(r reference.Reference, other answers) bool {
	if a.standing(r.Key) > reference.Lost || !a.trial.counts(r) {
		return false
	}
	if a.side == a.trial.Candidate {
		return other.answer(r.Key) != reference.Fails && other.standing(r.Key) != reference.Crashes
	}
	// The baseline serves, so it gets an image that crashed the candidate only after that has survived it. Without a line mate
	// it gets none: one could crash it, or make a part late.
	return !a.trial.OnlyNode && other.answer(r.Key) != reference.Crashes
}
