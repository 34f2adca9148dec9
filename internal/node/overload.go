package node

import (
	"log/slog"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// A station takes a part that one node has refused to the next, so a slow candidate raises the rate at which parts reach every
// node, until the baseline could not keep up either. Whose overload it is shows only in what a part costs each version.

// tooSlow is what HQ hears of a candidate that a node has given up for its speed.
const tooSlow = "it is too slow for the line's parts, which the version before it has time for"

const (
	// slowSpell is for how long a candidate must be too slow if no model runs beside it, which would show that the machine is.
	slowSpell = 3 * time.Second
	// goodSlowSpell is that for a good version. After slowSpell its fallback is given parts too, which shows whether it would do better.
	goodSlowSpell = 10 * time.Second
	// clearlySlower is a ratio of two models' times that noise does not explain, over about pairedParts parts.
	clearlySlower, pairedParts = 1.1, 16
	// drift is the ratio by which the times of equal models may differ for long.
	drift = 1.01
)

// speeds is what a node knows of the time that a part takes one name's versions.
type speeds struct {
	// candidate and baseline are moving averages over the late parts that both were given.
	candidate, baseline time.Duration
	// The serving version has been too slow from slowSince to lastSlow.
	slowSince, lastSlow time.Duration
	// fallbackJudged counts the parts that the fallback has judged in a row since slowSince.
	fallbackJudged int
	// owed is how many more parts the baseline would have judged in the overload up to lastLate, less those that have
	// counted against the candidate.
	owed     float64
	lastLate time.Duration
}

// fallBehind adds to owed for a time in which either version would have had no pause. Noise cancels out, since owed falls
// while the candidate seems the faster.
func (s *speeds) fallBehind(now, candidate, baseline time.Duration) {
	lasted := min(max(0, now-s.lastLate), time.Second).Seconds()
	s.lastLate = max(s.lastLate, now)
	s.owed += lasted/(drift*baseline.Seconds()) - lasted/candidate.Seconds()
	s.owed = min(max(s.owed, -pairedParts), pairedParts)
}

func (s *speeds) pair(candidate, baseline time.Duration) {
	s.candidate += (candidate - s.candidate) / pairedParts
	s.baseline += (baseline - s.baseline) / pairedParts
}

func (s *speeds) candidateIsSlower() bool {
	return float64(s.candidate) > clearlySlower*float64(s.baseline)
}

// staysSlow notes that the serving version is too slow now, and reports whether that has lasted for the spell.
func (s *speeds) staysSlow(now, spell time.Duration) bool {
	if !s.slowFor(now, 0) {
		s.slowSince, s.fallbackJudged = now, 0
	}
	s.lastSlow = now
	return s.slowFor(now, spell)
}

func (s *speeds) slowFor(now, spell time.Duration) bool {
	return now <= s.lastSlow+slowSpell/3 && now >= s.slowSince+spell
}

// triedFallback notes how the fallback has fared with a part that the serving version was given too.
func (s *speeds) triedFallback(err error) {
	if s.fallbackJudged++; err != nil {
		s.fallbackJudged = 0
	}
}

// secondFor returns the version that is to score the job's part too, or "". It needs n.mu.
func (n *node) secondFor(j *job) plan.Version {
	if j.duty.Newer == "" && n.stream(j.model).speeds.slowFor(clock.Now(), slowSpell) {
		return j.duty.Fallback
	}
	return j.duty.Second
}

// rememberSpeed is for a model that is leaving memory. It needs n.mu.
func (n *node) rememberSpeed(s *slot) {
	if perPart := s.model.Workload().MeanPerPart; perPart > 0 {
		n.rules.Timed(s.version, perPart)
	}
}

// lacksTimeOnAWholeLine reports whether a model would fall behind even if every line mate took its share. It needs n.mu.
func (n *node) lacksTimeOnAWholeLine(w runtime.Workload) bool {
	line, _ := n.rules.Line()
	return w.SharedBy(1 + line.LineMates(n.id)).Overloads(w.PerPart)
}

// lineMatesServe goes by the last round of asking, and begins the next. It needs n.mu.
func (n *node) lineMatesServe(j *job, now time.Duration) bool {
	if n.rules.AskAfterLineMates(now) {
		n.step(now)
	}
	return j.track.LineMatesServe(now)
}

// giveUpIfTooSlow gives up a version that was late on the part or has refused it. It goes whole, since a stand-in for single
// parts would hide the overload. It needs n.mu, and reports whether it has.
//
// The rule is the same for a candidate and a good version: it has been overloaded for its spell, the version before it would
// have time, and no missing line mate explains that.
func (n *node) giveUpIfTooSlow(j *job, late *opinion) bool {
	now, slow, known := clock.Now(), late.slot, &n.stream(j.model).speeds
	w, good := slow.model.Workload(), j.duty.Baseline == ""
	overloaded, relieved, spell := n.weighSpeed(j, w)
	if !overloaded {
		return false
	}
	wholeLine := n.lacksTimeOnAWholeLine(w)
	// A version that can be left at once is, and the line mates are asked afterwards. Any other costs the line a load.
	if spell > 0 && (!wholeLine && !n.lineMatesServe(j, now) || !known.staysSlow(now, spell)) {
		relieved = false
	}
	if good && known.slowFor(now, slowSpell) && j.track.NeedsFallback(now) {
		n.step(now)
	}
	giveUp := j.track.TooSlow
	if good {
		giveUp = j.track.SlowedDown
	} else if spell == 0 && !wholeLine {
		giveUp = j.track.TooSlowForNow
	}
	if !relieved || !giveUp(now, slow.version) {
		return false
	}
	if good {
		slog.Error("restarting a good version: "+tooSlow, "version", slow.version, "per_part", w.PerPart)
		n.counters.Crashes.Add(1)
		n.vitals.failed(health.Failure{Version: slow.version, TooSlow: true})
	} else {
		slog.Error("gave up a candidate: "+tooSlow, "version", slow.version)
		n.vitals.failed(health.Failure{Version: slow.version, Words: tooSlow, TooSlow: true})
	}
	n.step(now)
	return true
}

// weighSpeed says whether the serving version is overloaded, whether the one before it would have time, and for how long that
// must last. The less the node knows of the other, the longer it waits. It needs n.mu.
func (n *node) weighSpeed(j *job, w runtime.Workload) (overloaded, relieved bool, spell time.Duration) {
	fallback := n.slots[n.duty(j.model).Fallback]
	switch {
	case j.duty.Baseline == "":
		// The fallback must have judged the line's present frames on the machine as it is now, since it may be unable to read
		// them, or be just as slow. It gets only some of the parts, so its own rate says nothing.
		tried := fallback != nil && n.stream(j.model).speeds.fallbackJudged >= pairedParts
		relieved = tried && w.RelievedBy(runtime.Workload{Rate: w.Rate, PerPart: fallback.model.Workload().PerPart})
		return w.Overloads(w.SteadyPerPart), relieved, goodSlowSpell
	case fallback == nil:
		relieved = w.RelievedAt(n.rules.PerPart(j.duty.Baseline))
		return relieved, relieved, slowSpell
	default:
		relieved = w.RelievedBy(fallback.model.Workload())
		return relieved, relieved, 0
	}
}

// overloadCause is what a node can tell of why it has no time for a part that a candidate was to judge.
type overloadCause int

const (
	// unknownCause leaves each version to answer for its own lateness.
	unknownCause overloadCause = iota
	// busyLine means that the baseline would have been late too.
	busyLine
	// slowCandidate means that the part is lost to the candidate's speed, so a late second opinion is no excuse for it.
	slowCandidate
)

// causeOfOverload is for a job whose opinions have all ended. An overloaded candidate that is clearly the slower answers for
// every late part, and any other for as many as the baseline would have judged more.
func (n *node) causeOfOverload(j *job) overloadCause {
	if j.duty.Baseline == "" || !j.late(j.first) && (j.second == nil || !j.late(j.second)) {
		return unknownCause
	}
	w := j.first.slot.model.Workload()
	n.mu.Lock()
	defer n.mu.Unlock()
	known := &n.stream(j.model).speeds
	if j.second != nil {
		known.pair(w.PerPart, j.second.slot.model.Workload().PerPart)
	}
	candidate, baseline, paired := known.candidate, known.baseline, j.duty.Second != ""
	if !paired {
		candidate, baseline = w.MeanPerPart, n.rules.PerPart(j.duty.Baseline)
	}
	switch overloaded := w.Overloads(w.PerPart); {
	case paired && (!overloaded || candidate == 0):
		return unknownCause
	case paired && known.candidateIsSlower():
		return slowCandidate
	case paired:
	case baseline == 0:
		// With nothing to compare, only a missing line mate shows that the overload is the line's.
		if overloaded && w.PerPart < j.duty.Deadline && !n.lacksTimeOnAWholeLine(w) && !n.lineMatesServe(j, clock.Now()) {
			return busyLine
		}
		return unknownCause
	case !w.AsFastAs(baseline) || !w.Overloads(baseline) && baseline <= j.duty.Deadline:
		return unknownCause
	case !overloaded:
		return busyLine
	}
	known.fallBehind(j.arrived, candidate, baseline)
	if known.owed >= 1 && j.late(j.first) {
		known.owed--
		return slowCandidate
	}
	return busyLine
}
