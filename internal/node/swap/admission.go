package swap

import (
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// A small model would reach a whole plant in the same instant, and all that follows would hit the agents at once.
// So a line asks them before it fetches one that is being rolled out. No rollback asks.

// smallModel is the most bytes of such a model. A larger one needs the time, and its nodes may feed each other.
const smallModel = 16 << 20

// admission has the version whose download a track waits to begin, and the last one that it has been let begin.
type admission struct{ queued, granted plan.Version }

// awaitsAdmission reports whether the version's download must wait, and if so has the agents asked.
func (t *Track) awaitsAdmission(v plan.Version) bool {
	offer, _ := t.fence().Candidate()
	a := &t.versions.admission
	if v == "" || v == a.granted || v != offer.Version && v != t.fence().Prefetch() || t.Model(v).Size > smallModel {
		return false
	}
	if !t.agentAdmits {
		a.granted = v
		return false
	}
	a.queued = v
	return true
}

func (n *Node) hearAdmissions(a poll.Answer) {
	n.agentAdmits = a.Admits
	for _, t := range n.tracks {
		if own := &t.versions.admission; slices.Contains(a.Admitted, own.queued) {
			own.granted = own.queued
		}
	}
}

func (n *Node) queued() (versions []plan.Version) {
	for _, t := range n.tracks {
		if v := t.versions.admission.queued; v != "" {
			versions = append(versions, v)
		}
	}
	return versions
}
