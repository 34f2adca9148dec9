package mqtt

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// Status is how a line is now. No list or map in it is null.
type Status struct {
	Line fleet.LineID `json:"line"`
	// OK is for a PLC: the line serves, has no alarm, and judges with no version that is held or withdrawn.
	OK    bool          `json:"ok"`
	State api.LineState `json:"state"`
	// Models has the names that are not parked.
	Models     map[string]Model `json:"models"`
	Holds      []Hold           `json:"holds"`
	Alarms     []Condition      `json:"alarms"`
	NodesHeard int              `json:"nodes_heard"`
	Epoch      plan.Epoch       `json:"epoch"`
	Agent      string           `json:"agent"`
	Time       time.Time        `json:"time"`
	// HandingOver says that its agent has just lost the line, and repeats its last word. The other may still hear the nodes.
	HandingOver bool `json:"handing_over,omitempty"`
	coverage
}

// Model has the version that the plan wants under one name, and those that the line's nodes are known to serve.
type Model struct {
	Intended plan.Version   `json:"intended"`
	Versions []plan.Version `json:"versions"`
}

// Hold is a version that the line would serve if it were not set aside.
type Hold struct {
	Model   string       `json:"model"`
	Version plan.Version `json:"version"`
	// Routine says that the line only waits for its first labels.
	Routine bool   `json:"routine"`
	Reason  string `json:"reason"`
}

const kindWithdrawn = "withdrawn_version"

// Condition is one thing that is wrong on a line.
type Condition struct {
	Kind    string       `json:"kind"`
	Model   string       `json:"model,omitempty"`
	Version plan.Version `json:"version,omitempty"`
	Reason  string       `json:"reason"`
}

func (c Condition) same(other Condition) bool {
	return c.Kind == other.Kind && c.Model == other.Model && c.Version == other.Version
}

// Describe returns a line's status, given the alarms of all of the plant's watches.
func Describe(line *account.Line, memory *fence.Memory, watches []health.Alarm) Status {
	var rows api.Account
	line.Add(&rows, fleet.Everything)
	row := rows.Lines[0]
	s := Status{Line: line.ID, State: row.State, Epoch: memory.Epoch(), Models: map[string]Model{}, Holds: []Hold{}, Alarms: []Condition{}}
	switch {
	case row.Silent:
		s.raise(Condition{Kind: "silent", Reason: row.Reason})
	case row.Alarming():
		s.raise(Condition{Kind: string(row.State), Reason: row.Reason})
	}
	for _, a := range watches {
		if a.Line == line.ID {
			s.raise(Condition{Kind: string(a.Sign), Model: a.Model.String(), Reason: a.Sign.Words()})
		}
	}
	for _, w := range rows.Warnings {
		s.raise(Condition{Kind: w.Kind, Reason: w.Reason})
	}
	onWithdrawn := false
	for _, t := range line.Loaded() {
		withdrawn := memory.Track(t.Model.On(line.ID)).Withdrawn
		s.Models[t.Model.String()] = Model{Intended: t.Intent.Version, Versions: append([]plan.Version{}, t.Status().Versions...)}
		for _, n := range t.Nodes {
			// One that has yet to hear of the rollback will mostly leave at once, and a PLC may stop its line for a flicker.
			onWithdrawn = onWithdrawn || n.Known() && withdrawn(n.Report.Serving) && slices.Contains(n.Report.Withdrawn, n.Report.Serving)
			if v := n.Report.Serving; n.State() == health.Refused && v != "" && withdrawn(v) {
				s.raise(Condition{Kind: kindWithdrawn, Model: t.Model.String(), Version: v, Reason: fmt.Sprint(n.ID, " ", n.Trouble())})
			}
		}
	}
	for _, n := range line.Nodes {
		if n.Known() {
			s.NodesHeard++
			s.judging = s.judging || n.Report.Parts == health.PartsJudged
		} else if !n.Maintenance && !n.NotBuilt {
			s.unheard++
		}
	}
	for _, model := range memory.Line(line.ID).Roster().Names() {
		for _, h := range memory.Track(model.On(line.ID)).SetAside() {
			s.Holds = append(s.Holds, Hold{Model: model.String(), Version: h.Version, Routine: !h.Alarm(), Reason: h.Ground.Words(h.Class)})
		}
	}
	serves := func(h Hold) bool { return slices.Contains(s.Models[h.Model].Versions, h.Version) }
	s.OK = s.State == api.LineServing && len(s.Alarms) == 0 && !onWithdrawn && !slices.ContainsFunc(s.Holds, serves)
	return s
}

// WithAlarmsUnknown returns the status of a line whose watches may have alarms that the agent has yet to hear of.
func (s Status) WithAlarmsUnknown() Status {
	s.alarmsUnknown, s.withheld, s.OK = true, s.OK, false
	return s
}

func (s *Status) raise(c Condition) {
	if !slices.ContainsFunc(s.Alarms, c.same) {
		s.Alarms = append(s.Alarms, c)
	}
}

// conditions returns all that is logged as an alarm.
func (s Status) conditions() []Condition {
	all := slices.Clone(s.Alarms)
	for _, h := range s.Holds {
		if !h.Routine {
			all = append(all, Condition{Kind: "hold", Model: h.Model, Version: h.Version, Reason: h.Reason})
		}
	}
	return all
}

// saysTheSame overlooks the alarms' reasons, which count the seconds of a silence.
func (s Status) saysTheSame(other Status) bool {
	sameAlarms := slices.EqualFunc(s.Alarms, other.Alarms, Condition.same)
	s.Alarms, s.Time, s.coverage = other.Alarms, other.Time, other.coverage
	return sameAlarms && reflect.DeepEqual(s, other)
}

// betterThan reports whether its agent knows more of the line than the other's.
func (s Status) betterThan(other Status) bool {
	return cmp.Or(
		cmp.Compare(min(1, s.NodesHeard), min(1, other.NodesHeard)),
		cmp.Compare(s.Epoch, other.Epoch),
		cmp.Compare(len(s.conditions()), len(other.conditions())),
		cmp.Compare(s.NodesHeard, other.NodesHeard),
	) > 0
}

// handOver is how long an agent that hears none of a line's nodes lets the other speak first. A PLC may stop a line that is
// called unknown even for a moment.
const handOver = 2 * time.Second

// statusBoard has the status that the broker holds of each line.
type statusBoard map[fleet.LineID]*retainedStatus

type retainedStatus struct {
	Status
	// heard is when it was published, and sound when this agent last knew no better.
	heard, sound time.Duration
}

func (s *session) hearStatus(now time.Duration, line fleet.LineID, status Status) {
	if status.Line != line {
		delete(s.statuses, line)
		return
	}
	if s.statuses[line] == nil {
		s.statuses[line] = &retainedStatus{sound: now}
	}
	s.statuses[line].Status, s.statuses[line].heard = status, now
	switch {
	case status.Agent == s.Self.ID:
	case status.NodesHeard > 0:
		s.alarms.heardThere[line], s.alarms.saidThere[line] = now+heartbeat+skew, status
	default:
		delete(s.alarms.heardThere, line)
	}
}

// dueStatuses leaves a line to the agent that last spoke for it, so that subscribers hear each change once and in order.
// The other takes over when that one has gone, or knows less.
func (s *session) dueStatuses(now time.Duration, wall time.Time) (due []message) {
	if s.looked > 0 && now-s.looked > time.Second { // it has been frozen, and its next look may show an alarm
		return nil
	}
	for _, mine := range s.lines {
		mine.Agent, mine.Time = s.Self.ID, wall
		held := s.statuses[mine.Line]
		switch {
		case held != nil && !s.replaces(now, mine, held), mine.withheld:
			continue
		case mine.NodesHeard > 0:
		case now-s.synced < handOver, held != nil && held.HandingOver && now-held.heard < handOver:
			continue
		case held != nil && held.Agent == mine.Agent && held.NodesHeard > 0 && !held.HandingOver && len(s.online) > 1:
			mine = held.Status
			mine.HandingOver = true
		}
		s.hearStatus(now, mine.Line, mine) // if both agents publish at once, the broker's order then corrects this
		due = append(due, message{topic: lineTopic(mine.Line, "status"), payload: mine, retain: lifetime, done: func(taken bool) {
			if !taken {
				delete(s.statuses, mine.Line)
			}
		}})
	}
	return due
}

func (s *session) replaces(now time.Duration, mine Status, held *retainedStatus) bool {
	if held.Agent == mine.Agent || !mine.betterThan(held.Status) {
		held.sound = now
	}
	if held.Agent == mine.Agent {
		return !mine.saysTheSame(held.Status) || now-held.heard >= heartbeat
	}
	gone := !s.isOnline(now, held.Agent) || now-held.heard >= heartbeat+skew
	return gone || now-held.sound >= skew || mine.NodesHeard > 0 && (held.NodesHeard == 0 || held.HandingOver)
}
