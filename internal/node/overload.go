package node

import (
	"log/slog"
	"maps"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// A station takes a part that one node has refused to the next, so a slow candidate raises the rate at which parts reach every
// node, until the incumbent could not keep up either. Whose overload it is shows only in what a part costs each version.

// tooSlow is what HQ hears of a candidate that a node has given up for its speed.
const tooSlow = "it is too slow for the line's parts, which the version before it has time for"

const (
	// slowSpell is for how long a candidate must be too slow if no model runs beside it, which would show that the machine is.
	slowSpell = 3 * time.Second
	// clearlySlower is a ratio of two models' times that noise does not explain, over about pairedParts parts.
	clearlySlower, pairedParts = 1.1, 16
)

// speeds is what a node knows of the time that a part takes one name's versions.
type speeds struct {
	// unloaded has it for versions that have left memory.
	unloaded map[plan.Version]time.Duration
	// candidate and incumbent are moving averages over the late parts that both were given.
	candidate, incumbent time.Duration
	// The candidate has been too slow from slowSince to lastSlow.
	slowSince, lastSlow time.Duration
}

func (s *speeds) pair(candidate, incumbent time.Duration) {
	s.candidate += (candidate - s.candidate) / pairedParts
	s.incumbent += (incumbent - s.incumbent) / pairedParts
}

func (s *speeds) candidateIsSlower() bool {
	return float64(s.candidate) > clearlySlower*float64(s.incumbent)
}

// staysSlow notes that the candidate is too slow now, and reports whether that has lasted for slowSpell.
func (s *speeds) staysSlow(now time.Duration) bool {
	if now > s.lastSlow+slowSpell/3 {
		s.slowSince = now
	}
	s.lastSlow = now
	return now >= s.slowSince+slowSpell
}

// rememberSpeed is for a model that is leaving memory. It needs n.mu.
func (n *node) rememberSpeed(s *slot) {
	perPart, known := s.model.Workload().MeanPerPart, &n.stream(s.name).speeds
	if perPart == 0 {
		return
	}
	if known.unloaded == nil {
		known.unloaded = map[plan.Version]time.Duration{}
	}
	maps.DeleteFunc(known.unloaded, func(v plan.Version, _ time.Duration) bool { return n.rules.Model(v) == plan.Model{} })
	known.unloaded[s.version] = perPart
}

// giveUpIfTooSlow gives up a candidate that was late on the part or has refused it, if the good version has time for all.
// It goes whole, since a stand-in for single parts would hide the overload. It needs n.mu, and reports whether it has.
func (n *node) giveUpIfTooSlow(j *job, late *opinion) bool {
	now, candidate, known := clock.Now(), late.slot, &n.stream(j.model).speeds
	var relieved bool
	if fallback := n.slots[n.duty(j.model).Fallback]; fallback != nil {
		relieved = candidate.model.Workload().RelievedBy(fallback.model.Workload())
	} else if candidate.model.Workload().RelievedAt(known.unloaded[j.duty.Incumbent]) {
		if n.rules.AskAfterMates(now) {
			n.step(now)
		}
		// The overload may end when a mate is back, and until then the node could not swap anyway.
		relieved = j.track.MatesServe(now) && known.staysSlow(now)
	}
	if !relieved || !j.track.TooSlow(now, candidate.version) {
		return false
	}
	slog.Error("gave up a candidate: "+tooSlow, "version", candidate.version)
	n.vitals.failed(health.Failure{Version: candidate.version, Words: tooSlow})
	n.step(now)
	return true
}

// overloadCause is what a node can tell of why it has no time for a part that a candidate was to judge.
type overloadCause int

const (
	// unknownCause leaves each version to answer for its own lateness.
	unknownCause overloadCause = iota
	// busyLine means that the incumbent, which is not loaded, is no faster and would be late too.
	busyLine
	// slowCandidate means that the candidate is overloaded and the slower, so a late second opinion is no excuse for it.
	slowCandidate
)

// causeOfOverload is for a job whose opinions have all ended.
func (n *node) causeOfOverload(j *job) overloadCause {
	if j.duty.Incumbent == "" || !j.late(j.first) && (j.second == nil || !j.late(j.second)) {
		return unknownCause
	}
	w := j.first.slot.model.Workload()
	n.mu.Lock()
	defer n.mu.Unlock()
	known := &n.stream(j.model).speeds
	if j.second != nil {
		known.pair(w.PerPart, j.second.slot.model.Workload().PerPart)
	}
	switch before := known.unloaded[j.duty.Incumbent]; {
	case j.duty.Second != "" && known.candidateIsSlower() && w.Overloads(w.PerPart):
		return slowCandidate
	case j.duty.Second == "" && w.AsFastAs(before) && (w.Overloads(before) || before > j.duty.Deadline):
		return busyLine
	}
	return unknownCause
}
