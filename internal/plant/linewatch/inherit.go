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
	g := Guidance{Summary: t.Summary(), Limits: t.Limits()}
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

// Inherit takes what a node was last told, as far as the track lacks it.
func (t *Track) Inherit(known Guidance) {
	for _, e := range known.Failures {
		if e.Failed() {
			t.log(e)
		}
	}
	own := t.Summary()
	if other := new(Track); known.Summary.ahead(own) && json.Unmarshal(known.History, &other.History) == nil && other.isOfAnAlarm() {
		t.Merge(other)
		return
	}
	if t.Inherited != nil {
		own = t.Inherited.Summary
	}
	if known.Summary.ahead(own) && !own.Provisional && known.History == nil && len(known.Limits) > 0 && (t.Learning() || t.Inherited != nil) {
		t.Inherited, t.Accepted = &Guidance{Summary: known.Summary, Limits: known.Limits}, known.Summary.Accepted
		t.Age = max(t.Age, known.Summary.Age) // so that its alarms come after those that the other history has ended
	}
}

// isOfAnAlarm checks a history that has come from a node. A sign leaves the plant, so it is no free text.
func (t *Track) isOfAnAlarm() bool {
	alarms := t.Alarms()
	return len(alarms) > 0 && !slices.ContainsFunc(alarms, func(a Alarm) bool { return a.Sign.Rank() < 0 }) &&
		!slices.Contains(slices.Collect(maps.Values(t.Cameras)), nil) && !slices.Contains(slices.Collect(maps.Values(t.Versions)), nil)
}
