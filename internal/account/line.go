package account

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Line is one line's row of the account.
type Line struct {
	ID     fleet.LineID
	Intent Intent
	Nodes  []Node
	// Model is the name that the row is about. If Parks is set it is about all, and each node shows its gravest.
	Model fleet.ModelName
	Parks bool
	// Tracks then has a row for each name that is not parked.
	Tracks []Line
}

// State returns whether the line gives verdicts.
func (l *Line) State() api.LineState {
	state, _ := l.state()
	return state
}

// state also reports whether an unknown line is silent: no node that its agents hear serves, and they do not hear the rest.
func (l *Line) state() (_ api.LineState, silent bool) {
	if t := l.failingTrack(); t != nil {
		return t.state()
	}
	var judging, failing, serving, parked bool
	expected, out, down, built := 0, 0, 0, false
	for i := range l.Nodes {
		n := &l.Nodes[i]
		if n.Known() {
			judging = judging || n.Report.Parts == health.PartsJudged
			failing = failing || !l.Parks && n.Report.Parts == health.PartsUnjudged
			serving = serving || n.Report.Serving != "" || l.Parks && n.all().ServesAny()
			parked = parked || l.Parks && n.Report.Track("").Parked()
		}
		built = built || !n.NotBuilt
		if n.Maintenance || n.NotBuilt {
			continue
		}
		expected++
		if n.Known() {
			out++
		} else if n.Down {
			down++
		}
	}
	switch {
	case expected == 0 && !serving && built:
		return api.LineInMaintenance, false
	case !built:
		return api.LineNotBuilt, false
	case failing && !judging && expected > 0:
		return api.LineStalled, false
	case serving:
		return api.LineServing, false
	case parked:
		return api.LineParked, false
	case out == expected:
		return api.LineStopped, false
	}
	return api.LineUnknown, out+down == expected
}

// Serves reports whether some node of the line is known to serve the version.
func (l *Line) Serves(v plan.Version) bool {
	return slices.ContainsFunc(l.Nodes, func(n Node) bool { return n.Serves(v) })
}

// FailsOn reports whether the version is known not to load, fit or keep up on some node of the line, and none serves it.
func (l *Line) FailsOn(v plan.Version) bool {
	return !l.Serves(v) && slices.ContainsFunc(l.Nodes, func(n Node) bool {
		cause := n.Report.Cause
		failed := cause == health.LoadFailed || cause == health.FailedOnLineMate || cause == health.DiskFull
		return n.Known() && !n.Maintenance && (failed && n.Report.About == v || n.Report.FailedOn == v)
	})
}

// TooSlowFor reports whether some node of the line is known to have given the version up for its speed.
func (l *Line) TooSlowFor(v plan.Version) bool {
	return slices.ContainsFunc(l.Nodes, func(n Node) bool { return n.Known() && n.Report.TooSlow && n.Report.FailedOn == v })
}

// Status returns the row as people and their programs see it.
func (l *Line) Status() api.LineStatus {
	view := api.LineStatus{ID: l.ID, Intended: l.Intent.Version, Age: Seconds(l.age())}
	view.State, view.Silent = l.state()
	for i := range l.Tracks {
		view.Tracks = append(view.Tracks, l.Tracks[i].trackStatus())
		view.Versions = append(view.Versions, view.Tracks[i].Versions...)
	}
	for i := range l.Nodes {
		n := &l.Nodes[i]
		if v := n.Report.Serving; n.Known() && v != "" && !slices.Contains(view.Versions, v) {
			view.Versions = append(view.Versions, v)
		}
	}
	slices.Sort(view.Versions)
	switch t := l.failingTrack(); {
	case t != nil:
		view.Reason = fmt.Sprintf("model %s: %s", t.Model, t.Status().Reason)
	case view.State == api.LineStalled:
		view.Reason = "parts arrive and get no verdict" + l.firstTrouble()
	case view.State == api.LineStopped:
		view.Reason = "no node serves" + l.firstTrouble()
	case view.Silent && slices.ContainsFunc(l.Nodes, func(n Node) bool { return n.Known() }):
		view.Reason = "no node serves, unless one that does not answer is only cut off" + l.firstTrouble()
	case view.Silent:
		view.Reason = "no node answers, so either no node serves or the line is cut off" + l.firstTrouble()
	}
	return view
}

// Unheard names the nodes in service of which nothing is known, or the line if that is all of them.
func (l *Line) Unheard() (list []api.Obstacle) {
	inService := 0
	for i := range l.Nodes {
		n := &l.Nodes[i]
		if n.Maintenance || n.NotBuilt {
			continue
		}
		inService++
		if !n.Known() {
			list = append(list, api.Obstacle{Scope: fleet.Scope(n.ID), Reason: n.Trouble()})
		}
	}
	if len(list) > 1 && len(list) == inService {
		return []api.Obstacle{{Scope: fleet.Scope(l.ID), Reason: list[0].Reason}}
	}
	return list
}

// age returns that of the newest report.
func (l *Line) age() (age time.Duration) {
	found := false
	for i := range l.Nodes {
		if n := &l.Nodes[i]; !n.NotBuilt && (!found || n.Age < age) {
			age, found = n.Age, true
		}
	}
	return age
}

// firstTrouble prefers a node that can say what is wrong to one that is silent.
func (l *Line) firstTrouble() string {
	for _, known := range [...]bool{true, false} {
		for i := range l.Nodes {
			if n := &l.Nodes[i]; n.Known() == known && !n.Maintenance && n.Trouble() != "" {
				return fmt.Sprintf(": %s %s", n.ID, n.Trouble())
			}
		}
	}
	return ""
}

// Add adds the line's row, those of its nodes that the scope covers, and the alarms that they raise.
func (l *Line) Add(to *api.Account, scope fleet.Scope) {
	row := l.Status()
	to.Lines = append(to.Lines, row)
	if row.Alarming() {
		// Parts are passing a stalled line unjudged this very moment, so it goes first.
		at := len(to.Stopped)
		if row.State == api.LineStalled {
			at = 0
		}
		to.Stopped = slices.Insert(to.Stopped, at, api.Obstacle{Scope: fleet.Scope(l.ID), Reason: row.Reason})
	}
	to.Warnings = append(to.Warnings, l.impairments()...)
	var before *Node
	for i := range l.Nodes {
		n := &l.Nodes[i]
		if !scope.Covers(string(n.ID)) {
			continue
		}
		status := n.Status()
		status.Impairments = n.impairments()
		if l.Parks && before != nil && n.servesAlike(before) {
			status.Models = to.Nodes[len(to.Nodes)-1].Models
		} else if l.Parks {
			status.Models = n.models()
		}
		before = n
		to.Nodes = append(to.Nodes, status)
		if n.Cloned {
			to.Cloned = append(to.Cloned, ClonedAlarm(string(n.ID)))
		}
	}
}

// impairments returns a warning for each thing that some node says is wrong with the line's verdicts.
func (l *Line) impairments() (all []api.Warning) {
	for _, t := range l.Loaded() {
		for i := range t.Nodes {
			n := &t.Nodes[i]
			for _, kind := range n.Report.Impairments {
				if kind.Known() && n.Known() && !slices.ContainsFunc(all, func(w api.Warning) bool { return w.Kind == string(kind) }) {
					reason := Under(t.Model, fmt.Sprintf("at %s, %s", n.ID, kind.Words()))
					all = append(all, api.Warning{Obstacle: api.Obstacle{Scope: fleet.Scope(l.ID), Reason: reason}, Kind: string(kind)})
				}
			}
		}
	}
	return all
}

// impairments returns those that the node is known to have under any model name.
func (n *Node) impairments() (all []health.Impairment) {
	for t := range n.all().EachTrack {
		for _, kind := range t.Impairments {
			if kind.Known() && n.Known() && !slices.Contains(all, kind) {
				all = append(all, kind)
			}
		}
	}
	return all
}

// ClonedAlarm says that two machines share a name, and what to do.
func ClonedAlarm(name string) api.Obstacle {
	return api.Obstacle{
		Scope:  fleet.Scope(name),
		Reason: fmt.Sprintf("%s: switch off the copy, run 'kestrel machine revoke %s', and enrol the right one anew", health.Cloned.Words(), name),
	}
}
