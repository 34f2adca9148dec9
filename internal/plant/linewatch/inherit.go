package linewatch

import (
	"encoding/json"
	"maps"
	"slices"

	"kestrel/internal/health"
)

// An agent on an empty or old disk would take a fault that it meets for the usual. So the nodes repeat their last Guidance.
// During an alarm that has the history, which the agent goes on with, and by which it can tell the repair. Otherwise the
// agent stands by its limits until the other agent's history comes, or a person accepts.

// maxHistory keeps a node's Counts within what an agent takes. A history with keptInputs cameras has a small part of it.
const maxHistory = 512 << 10

// Guidance returns what the track's nodes are to keep.
func (t *Track) Guidance() Guidance {
	g := Guidance{Summary: t.Summary(), Limits: t.Limits(), Ended: t.ended()}
	g.Alarms = slices.DeleteFunc(t.Alarms(), func(a Alarm) bool { return a.Sign == health.ChallengeFailed })
	if len(g.Alarms) > 0 {
		if encoded, err := json.Marshal(t.History); err == nil && len(encoded) <= maxHistory {
			g.History = encoded
		}
	}
	for _, e := range t.failures() {
		wrong := slices.IndexFunc(e.Checks, Check.isWrong) // one is enough, and keeps the Counts small
		e.Checks = e.Checks[wrong : wrong+1]
		g.Failures = append(g.Failures, e)
	}
	return g
}

// keptEnds is how many failed challenges a node may have missed the end of.
const keptEnds = 16

func (t *Track) ended() []string {
	ids := slices.Clone(t.Ended)
	for _, e := range t.Log {
		ids = append(ids, e.Follows...)
	}
	return ids[max(0, len(ids)-keptEnds):]
}

// Inherit takes what a node was last told, as far as the track lacks it.
func (t *Track) Inherit(known Guidance) {
	for _, e := range known.Failures {
		if e.Failed() {
			t.log(e)
		}
	}
	for _, id := range known.Ended {
		if !slices.Contains(t.Ended, id) && !slices.ContainsFunc(t.Log, func(e Entry) bool { return slices.Contains(e.Follows, id) }) {
			t.Ended = append(t.Ended[max(0, len(t.Ended)+1-keptEntries):], id)
		}
	}
	own := t.Summary()
	if other := new(Track); known.Summary.ahead(own) && json.Unmarshal(known.History, &other.History) == nil && other.isOfAnAlarm() {
		other.OnParts.FromNode, other.OnLabels.FromNode = true, true
		t.Merge(other)
		return
	}
	if t.alarmsEndedBy(known) {
		t.History = History{}
		own = t.Summary()
	}
	if t.Inherited != nil {
		own = t.Inherited.Summary
	}
	if known.Summary.ahead(own) && !own.Provisional && known.History == nil && (t.Learning() || t.Inherited != nil) {
		t.standInFor(known)
	}
}

// standInFor keeps a lost history's limits, and the end of its alarms. A line without pictures has only the end.
func (t *Track) standInFor(known Guidance) {
	told := known.Summary
	accepted := told.Accepted.After(t.Accepted)
	calmed := told.Calmed > 0 && !told.Learning && len(t.Limits()) == 0
	switch {
	case len(known.Limits) == 0 && accepted && told.Learning: // a person has had the watch forget
		t.History = History{Accepted: told.Accepted}
	case len(known.Limits) > 0 || accepted || calmed:
		t.Inherited, t.Accepted = &Guidance{Summary: told, Limits: known.Limits}, told.Accepted
		t.Age = max(t.Age, told.Age) // so that its alarms come after those that the other history has ended
	}
}

// alarmsEndedBy reports whether the track has its alarms only from a node, and another has been told of their end.
func (t *Track) alarmsEndedBy(known Guidance) bool {
	own, told := t.Summary(), known.Summary
	raisedHere := slices.ContainsFunc([]alarm{t.OnParts, t.OnLabels}, func(a alarm) bool { return a.Sign != "" && !a.FromNode })
	later := told.Accepted.After(own.Accepted) || told.Age > own.Age
	return own.Alarmed && !raisedHere && !told.Alarmed && later && told.ahead(own)
}

// isOfAnAlarm checks a history that has come from a node. A sign leaves the plant, so it is no free text.
func (t *Track) isOfAnAlarm() bool {
	alarms := t.Alarms()
	return len(alarms) > 0 && !slices.ContainsFunc(alarms, func(a Alarm) bool { return a.Sign.Rank() < 0 }) &&
		!slices.Contains(slices.Collect(maps.Values(t.Cameras)), nil) && !slices.Contains(slices.Collect(maps.Values(t.Versions)), nil)
}
