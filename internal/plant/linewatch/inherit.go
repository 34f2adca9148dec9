package linewatch

import (
	"slices"

	"kestrel/internal/health"
)

// An agent on an empty or old disk would take a fault that it meets for the usual. So the nodes repeat their last Guidance,
// and the agent stands by its limits and alarms until the other agent's history comes, or a person accepts.

// Guidance returns what the track's nodes are to keep.
func (t *Track) Guidance() Guidance {
	g := Guidance{Summary: t.Summary(), Limits: t.Limits()}
	if t.Inherited != nil {
		g.Summary.Age = max(t.Age, t.AlarmsAge) // this agent may be replaced too
	}
	g.Alarms = slices.DeleteFunc(t.Alarms(), func(a Alarm) bool { return a.Sign == health.ChallengeFailed })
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
	if t.Inherited != nil {
		own = t.Inherited.Summary
	}
	if !known.Summary.ahead(own) || own.Provisional {
		return
	}
	if !t.Learning() && !t.hasInheritedLimits() {
		known.Limits = nil
	}
	known.Alarms = slices.DeleteFunc(slices.Clone(known.Alarms), func(a Alarm) bool {
		return a.Sign == t.OnParts.Sign || a.Sign == t.OnLabels.Sign || a.Sign.Rank() < 0 // a sign leaves the plant, so it is no free text
	})
	if len(known.Alarms) > 0 {
		t.AlarmsAge = known.Summary.Age
	}
	if t.continues(known.Summary) {
		t.addMissed(known.Alarms)
	} else if len(known.Limits)+len(known.Alarms) > 0 {
		known.Failures = nil
		t.Inherited, t.Accepted = &known, known.Summary.Accepted
	}
}

func (t *Track) hasInheritedLimits() bool { return t.Inherited != nil && len(t.Inherited.Limits) > 0 }
