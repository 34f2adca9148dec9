package relay

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func (a *Agent) allKnown(versions []plan.Version) (known []plan.Version) {
	for _, v := range versions {
		if a.known(v) != "" {
			known = append(known, v)
		}
	}
	return known
}

func (a *Agent) clean(line fleet.Line, r health.Node, counted health.Beacon) health.Node {
	c := health.Node{
		ID: r.ID, Boot: r.Boot, Seq: r.Seq, Beacon: r.Beacon, Counted: counted,
		Cloned: r.Cloned, CopiedAt: r.CopiedAt, Unsaved: r.Unsaved, OnDisk: a.allKnown(r.OnDisk),
	}
	if r.Cloned {
		c.ClonedKey = r.ClonedKey
	}
	if r.Withdrawn != nil {
		c.Withdrawn = append([]plan.Version{}, a.allKnown(r.Withdrawn)...)
	}
	for _, t := range r.AllTracks() {
		if t.Model == "" || line.Lists(t.Model) {
			c.SetTrack(a.cleanTrack(t))
		} else if t.Serving != "" {
			// HQ cannot see what it serves under a name that has left the line, so it confirms no rollback.
			c.Withdrawn = []plan.Version{}
		}
	}
	if r.Build.Valid() && r.Runners.Valid() {
		c.Build, c.Runners, c.Level = r.Build, r.Runners, r.Level
	}
	if r.JPEG == health.JPEGReady || r.JPEG == health.JPEGMissing || r.JPEG == health.JPEGNeeded {
		c.JPEG = r.JPEG
	}
	if a.known(r.Fetch.Version) != "" {
		c.Fetch = health.Fetch{Version: r.Fetch.Version, Have: r.Fetch.Have, Trouble: knownCause(r.Fetch.Trouble), Slow: r.Fetch.Slow}
	}
	return c
}

func (a *Agent) cleanTrack(t health.Track) health.Track {
	c := health.Track{
		Model: t.Model, Epoch: t.Epoch, Serving: a.known(t.Serving), Since: t.Since, Invited: t.Invited, Second: a.known(t.Second),
		State: health.Pending, Cause: knownCause(t.Cause), About: a.known(t.About),
		Failing: a.known(t.Failing), FailedOn: a.known(t.FailedOn), TooSlow: t.TooSlow,
		LoadMillis: t.LoadMillis, Idle: t.Idle, NoSlot: t.NoSlot, Uncapped: t.Uncapped,
	}
	for _, i := range t.Impairments {
		if i.Known() && !slices.Contains(c.Impairments, i) {
			c.Impairments = append(c.Impairments, i)
		}
	}
	if t.Model != "" {
		// Whole seconds let a line's nodes share a group.
		c.LoadMillis = (t.LoadMillis + 999) / 1000 * 1000
	}
	if t.State == health.Current || t.State == health.Refused {
		c.State = t.State
	}
	if t.Parts == health.PartsJudged || t.Parts == health.PartsUnjudged {
		c.Parts = t.Parts
	}
	return c
}

// known returns the version if a plan has named it, and otherwise "".
func (a *Agent) known(v plan.Version) plan.Version {
	if a.memory.Plan != nil {
		if _, withdrawn := slices.BinarySearch(a.memory.Plan.Withdrawn, v); withdrawn || a.lists(v) {
			return v
		}
	}
	if slices.Contains(a.memory.Known, v) {
		return v
	}
	return ""
}

func knownCause(c health.Cause) health.Cause {
	if c.Words() == "" {
		return ""
	}
	return c
}

func (a *Agent) fitToLeave(l plan.Local) bool {
	kinds := []plan.LocalKind{
		plan.OperatorRollback, plan.RepeatedRollback, plan.CountsRollback, plan.Remembered, plan.Held, plan.DisagreementAlarm,
		plan.AllowStop, plan.StartNode, plan.WentBack,
	}
	return a.memory.Plan != nil && slices.Contains(kinds, l.Kind) && a.known(l.Version) == l.Version &&
		(l.Line == "" || a.memory.Plan.Line(l.Line) != nil)
}
