package mqtt

import (
	"crypto/rand"
	"log/slog"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
)

const (
	alarmsFile = "alarms"
	// alarmLifetime is for how long the broker retains an alarm, and the agent keeps an ended one that the broker has had.
	alarmLifetime = 24 * time.Hour
	maxAlarms     = 10_000
	// sameAlarm is how far apart the two agents' dates of one alarm's beginning may be.
	sameAlarm = 3 * skew
)

// Alarm is one spell of a condition. It has a retained topic of its own, so one that came and went while the broker or a
// subscriber was away is still told.
type Alarm struct {
	ID   string       `json:"id"`
	Line fleet.LineID `json:"line"`
	Condition
	Active bool      `json:"active"`
	Began  time.Time `json:"began"`
	Ended  time.Time `json:"ended,omitzero"`
	// Agent is the one that gave it its ID.
	Agent string `json:"agent"`
}

// alarmLog has the alarms that this agent has seen, oldest first.
type alarmLog struct {
	entries []loggedAlarm
	changes uint64
	// heardHere and heardThere have until when each line counts as heard by this agent and by the other. A line that only
	// one of them has lost is not silent.
	heardHere, heardThere map[fleet.LineID]time.Duration
	observed              time.Duration
	// saidThere has the other agent's latest status of each line.
	saidThere  map[fleet.LineID]Status
	headcounts map[fleet.LineID]headcount
}

type loggedAlarm struct {
	Alarm
	// Public says that subscribers may know its ID, and Told when the broker first had its end.
	Public bool      `json:"public,omitempty"`
	Told   time.Time `json:"told,omitzero"`
	// changed is when it began or ended, if that was since the agent's start.
	changed time.Duration
	// presumed says that it stands only because its node is unheard.
	presumed bool
}

// retainedAlarm is one that the broker holds.
type retainedAlarm struct {
	Alarm
	heard time.Duration
}

// observe begins and ends alarms. An agent that cannot see a line does neither for it. It adds to the lines the
// alarms that it presumes.
func (l *alarmLog) observe(now time.Duration, wall time.Time, self pki.Name, lines []Status) {
	l.presume(now, lines)
	fresh, blind := map[fleet.LineID][]Condition{}, map[fleet.LineID]bool{}
	thawed := l.observed > 0 && now-l.observed > skew
	l.observed = now
	for _, s := range lines {
		// An agent that was frozen or cut off hears its machines again one by one. Their silence until then was its own.
		if s.NodesHeard > 0 || thawed || !slices.ContainsFunc(s.Alarms, Condition{Kind: "silent"}.same) {
			l.heardHere[s.Line] = now + skew
		}
		blind[s.Line] = s.State == api.LineUnknown && s.NodesHeard == 0 && now < max(l.heardHere[s.Line], l.heardThere[s.Line])
		if !blind[s.Line] {
			fresh[s.Line] = s.conditions()
		}
	}
	for i := range l.entries {
		switch e := &l.entries[i]; {
		case !e.Active || blind[e.Line]:
		case slices.ContainsFunc(fresh[e.Line], e.same):
			fresh[e.Line] = slices.DeleteFunc(fresh[e.Line], e.same)
		case mayMissSign(lines, e.Alarm):
		default:
			e.Active, e.Ended, e.changed = false, wall, now
			l.changes++
		}
	}
	for _, s := range lines {
		for _, c := range fresh[s.Line] {
			l.entries = append(l.entries, loggedAlarm{Alarm: Alarm{ID: rand.Text(), Line: s.Line, Condition: c, Active: true, Began: wall, Agent: self.ID}, changed: now})
			l.changes++
		}
	}
	l.prune(wall)
}

// prune makes room at the cost of alarms that the broker has had, and only then of the oldest that have ended.
func (l *alarmLog) prune(wall time.Time) {
	told := func(e loggedAlarm) bool { return !e.Told.IsZero() }
	l.entries = slices.DeleteFunc(l.entries, func(e loggedAlarm) bool { return told(e) && wall.Sub(e.Told) > alarmLifetime })
	for len(l.entries) > maxAlarms {
		i := slices.IndexFunc(l.entries, told)
		if i < 0 {
			i = max(0, slices.IndexFunc(l.entries, func(e loggedAlarm) bool { return !e.Active }))
			slog.Error("too many alarms wait for the MQTT broker, so it will not get this one", "alarm", l.entries[i].Alarm)
		}
		l.entries = slices.Delete(l.entries, i, i+1)
	}
}

func (s *session) hearAlarm(now time.Duration, id string, a Alarm) {
	if a.ID == id && fleet.CheckName(id) == nil {
		s.retained[id] = retainedAlarm{a, now}
	}
}

// dueAlarms returns the alarms that the broker lacks, or lacks the end of. The second agent lets the first speak first,
// and then takes its ID, so that subscribers see one alarm and either agent can end it.
func (s *session) dueAlarms(now time.Duration, wall time.Time) (due []message) {
	others := s.othersAlarms(now)
	for i := range s.alarms.entries {
		e := &s.alarms.entries[i]
		if at := e.twinAmong(others); at >= 0 {
			e.ID, e.Began, e.Agent, e.Public = others[at].ID, others[at].Began, others[at].Agent, true
			others = slices.Delete(others, at, at+1)
			s.alarms.changes++
		}
		held, isHeld := s.retained[e.ID]
		// The other agent has ended it. An ended alarm is never reopened, so one that this agent still sees begins anew.
		if isHeld && !held.Active && (e.presumed || now-held.heard > lifetime) {
			e.Active = false
		}
		if isHeld && !held.Active && !e.Active && e.Told.IsZero() {
			e.Ended, e.Told = held.Ended, wall
			s.alarms.changes++
		}
		switch {
		case isHeld && (!held.Active || e.Active && now-held.heard < time.Hour):
		case s.Self.Number() > 1 && now-max(e.changed, s.synced) < skew:
		default:
			if !e.Public {
				e.Public = true
				s.alarms.changes++
			}
			due = append(due, s.alarmMessage(now, e.Alarm))
		}
	}
	for _, a := range others {
		if s.isOrphan(now, a) {
			a.Active, a.Ended = false, wall
			due = append(due, s.alarmMessage(now, a.Alarm))
		}
	}
	return due
}

// twinAmong returns the index of the same spell as another agent has published it, or -1. Clocks that differ can hide a twin,
// and the alarm is then told twice.
func (e *loggedAlarm) twinAmong(others []retainedAlarm) int {
	if e.Public {
		return -1
	}
	return slices.IndexFunc(others, func(a retainedAlarm) bool {
		return a.Line == e.Line && a.same(e.Condition) && (a.Active && e.Active || !e.Active && a.Began.Sub(e.Began).Abs() <= sameAlarm)
	})
}

func (s *session) alarmMessage(now time.Duration, a Alarm) message {
	return message{topic: lineTopic(a.Line, "alarms/"+a.ID), payload: a, retain: alarmLifetime, done: func(taken bool) {
		if taken && s.retained[a.ID].heard < now {
			s.hearAlarm(now, a.ID, a)
		}
	}}
}

// othersAlarms returns those that the broker holds and the log lacks, oldest first. It forgets those that have expired.
func (s *session) othersAlarms(now time.Duration) (others []retainedAlarm) {
	logged := make(map[string]bool, len(s.alarms.entries))
	for _, e := range s.alarms.entries {
		logged[e.ID] = true
	}
	for id, a := range s.retained {
		switch {
		case logged[id]:
		case now-a.heard > alarmLifetime:
			delete(s.retained, id)
		default:
			others = append(others, a)
		}
	}
	slices.SortFunc(others, func(a, b retainedAlarm) int { return a.Began.Compare(b.Began) })
	return others
}

// isOrphan reports whether an alarm is over, and was seen only by an agent that has since died or lost its disk.
func (s *session) isOrphan(now time.Duration, a retainedAlarm) bool {
	status := s.statuses[a.Line]
	return a.Active && now-a.heard > lifetime && status != nil && status.Agent == s.Self.ID &&
		status.NodesHeard > 0 && !slices.ContainsFunc(status.conditions(), a.same) && !mayMissSign(s.lines, a.Alarm)
}
