package mqtt

import (
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
)

// Some alarms are known only from one node's report. That an agent does not hear the node ends none of them: the agent may
// just have started, or the other agent may still hear it.

// nodeGrace is how long a node has to be heard again, by this agent or the other, before its alarms end.
const nodeGrace = 4 * skew

// coverage is how much of a line an agent sees. It is not published.
type coverage struct {
	// unheard counts the nodes in service that have no fresh report.
	unheard int
	// judging says that some node that is heard gives verdicts.
	judging bool
	// alarmsUnknown says that the line's watches may have further alarms. withheld says that nothing else is wrong, so that
	// the agent says nothing yet: "ok" may be untrue, and a PLC may stop a sound line for anything else.
	alarmsUnknown, withheld bool
}

// headcount is how many of a line's nodes an agent hears, and since when.
type headcount struct {
	heard int
	since time.Duration
}

// mayMiss reports whether the condition may hold at a node that the agent does not hear.
func (s Status) mayMiss(c Condition) bool {
	ofOneNode := health.Impairment(c.Kind).Known() || c.Kind == kindWithdrawn || c.Kind == string(api.LineStalled) && !s.judging
	return ofOneNode && s.unheard > 0 && s.NodesHeard > 0
}

// mayMissSign reports whether the alarm is one of a watch, and its line's nodes run but have yet to say which stand.
func mayMissSign(lines []Status, a Alarm) bool {
	unknown := func(s Status) bool { return s.Line == a.Line && s.alarmsUnknown && s.NodesHeard > 0 }
	return health.Sign(a.Kind).Rank() >= 0 && slices.ContainsFunc(lines, unknown)
}

// presume adds to the lines the standing alarms whose nodes may only be unheard.
func (l *alarmLog) presume(now time.Duration, lines []Status) {
	for _, s := range lines {
		if l.headcounts[s.Line].heard != s.NodesHeard {
			l.headcounts[s.Line] = headcount{s.NodesHeard, now}
		}
	}
	for i := range l.entries {
		e := &l.entries[i]
		e.presumed = false
		if !e.Active {
			continue
		}
		at := slices.IndexFunc(lines, func(s Status) bool { return s.Line == e.Line })
		if at < 0 || !lines[at].mayMiss(e.Condition) || slices.ContainsFunc(lines[at].Alarms, e.same) {
			continue
		}
		s, other := &lines[at], l.saidThere[e.Line]
		seenThere := now < l.heardThere[e.Line] && other.NodesHeard > s.NodesHeard && slices.ContainsFunc(other.Alarms, e.same)
		if seenThere || now-l.headcounts[e.Line].since < nodeGrace {
			e.presumed = true
			s.Alarms, s.OK = append(slices.Clip(s.Alarms), e.Condition), false
		}
	}
}
