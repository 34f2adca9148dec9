package account

import (
	"cmp"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Under begins words with the model name that they are about, unless that is the default.
func Under(model fleet.ModelName, words string) string {
	if model == "" {
		return words
	}
	return "model " + string(model) + ": " + words
}

func (e *Evidence) all() *health.Node { return cmp.Or(e.whole, &e.Report) }

// Share spares Focus a copy of the report. The given one must equal it, and stay so while the row is in use.
func (e *Evidence) Share(report *health.Node) { e.whole = report }

// Focus narrows the report to one model name, which it then has as the default.
func (e *Evidence) Focus(model fleet.ModelName) {
	if e.whole == nil {
		if model == "" && len(e.Report.Tracks) == 0 {
			return
		}
		e.whole = new(e.Report)
	}
	e.Report.Default = e.whole.Track(model)
	e.Report.Model, e.Report.Tracks = "", nil
}

// FocusOn narrows the report to the name under which the node serves the version, if it does.
func (e *Evidence) FocusOn(v plan.Version) {
	for t := range e.all().EachTrack {
		if t.Serving == v {
			e.Focus(t.Model)
		}
	}
}

func (n *Node) models() map[string]plan.Version {
	models := map[string]plan.Version{}
	for t := range n.all().EachTrack {
		if t.Serving != "" {
			models[t.Model.String()] = t.Serving
		}
	}
	return models
}

// LacksSlotToFallBack reports whether the names with a better claim than the fallback of the one in focus fill the node's slots.
// While that name's parts are coming, only names with parts have a better claim.
func (n *Node) LacksSlotToFallBack() bool {
	taken := 1
	for t := range n.all().EachTrack {
		if t.Serving != n.Report.Serving && t.InUse() && (t.Parts != "" || n.Report.Parts == "") {
			taken++
		}
	}
	return n.Report.Second == "" && taken >= n.Budget()
}

// servesAlike reports whether the two nodes have the same models.
func (n *Node) servesAlike(other *Node) bool {
	a, b := n.all(), other.all()
	same := a.Serving == b.Serving && len(a.Tracks) == len(b.Tracks)
	for i := 0; same && i < len(a.Tracks); i++ {
		same = a.Tracks[i].Model == b.Tracks[i].Model && a.Tracks[i].Serving == b.Tracks[i].Serving
	}
	return same
}

// Track returns the line's row for one model name.
func (l *Line) Track(model fleet.ModelName, intent Intent) Line {
	t := Line{ID: l.ID, Nodes: slices.Clone(l.Nodes)}
	t.Focus(model, intent)
	return t
}

// Focus narrows the row to one model name.
func (l *Line) Focus(model fleet.ModelName, intent Intent) {
	l.Model, l.Intent, l.Parks, l.Tracks = model, intent, false, nil
	for i := range l.Nodes {
		l.Nodes[i].Intent = intent
		l.Nodes[i].Focus(model)
	}
}

// Split completes a row that has its nodes' evidence and the intended epoch. It asks for no parked name's version.
// It overwrites any rows that Tracks has room for.
func (l *Line) Split(roster fleet.Line, intended func(fleet.ModelName) plan.Version) {
	intent := func(model fleet.ModelName) Intent { return Intent{Epoch: l.Intent.Epoch, Version: intended(model)} }
	if only := roster.Names()[0]; !roster.Parks() {
		l.Focus(only, intent(only))
		return
	}
	var names []fleet.ModelName
	for i := range l.Nodes {
		n := &l.Nodes[i]
		for t := range n.all().EachTrack {
			if n.Report.ID != "" && !t.Parked() && !slices.Contains(names, t.Model) && roster.Lists(t.Model) {
				names = append(names, t.Model)
			}
		}
		n.Intent = l.Intent
		n.Focus(n.all().Gravest().Model)
	}
	slices.Sort(names)
	l.Tracks = slices.Grow(l.Tracks, len(names))[:len(names)]
	for i, model := range names {
		l.Tracks[i] = Line{ID: l.ID, Nodes: append(l.Tracks[i].Nodes[:0], l.Nodes...)}
		l.Tracks[i].Focus(model, intent(model))
	}
	l.Parks = true
}

// failingTrack returns a track whose parts get no verdicts, or nil. One that is asked for and has no parts may only have been
// prepared, so it counts only if it cannot load and no other is in use. One without a slot has given way to a later one.
func (l *Line) failingTrack() *Line {
	for i := range l.Tracks {
		t := &l.Tracks[i]
		switch state := t.State(); {
		case state == api.LineStalled:
			return t
		case state != api.LineStopped:
			continue
		}
		waits := t.some(func(r health.Track) bool {
			return r.Cause == health.Loading || r.Cause == health.Downloading || r.Cause == health.NoFreeSlot
		})
		asked := t.some(func(r health.Track) bool { return !r.Parked() })
		if asked && !waits && !slices.ContainsFunc(l.Tracks, func(t Line) bool { return t.InUse() }) {
			return t
		}
	}
	return nil
}

// some reports whether a node is known to be in a state that passes the test.
func (l *Line) some(test func(health.Track) bool) bool {
	for i := range l.Nodes {
		if n := &l.Nodes[i]; n.Known() && test(n.Report.Track("")) {
			return true
		}
	}
	return false
}

// Loaded returns a row for each of the line's names that is not parked.
func (l *Line) Loaded() []Line {
	if l.Parks {
		return l.Tracks
	}
	return []Line{*l}
}

// InUse reports whether some node is known to have lately judged parts under the row's name.
func (l *Line) InUse() bool { return l.some(health.Track.InUse) }

// NoSlot reports whether the row's name has no second opinion for want of a slot.
func (l *Line) NoSlot() bool {
	return l.some(func(t health.Track) bool { return t.NoSlot }) && !l.some(func(t health.Track) bool { return t.Second != "" })
}

func (l *Line) trackStatus() api.TrackStatus {
	line := l.Status()
	view := api.TrackStatus{Model: l.Model, State: line.State, Intended: line.Intended, Versions: line.Versions, InUse: l.InUse(), NoSlot: l.NoSlot()}
	view.NoParts = !l.some(func(t health.Track) bool { return t.Parts == health.PartsJudged })
	for i := range l.Nodes {
		if n := &l.Nodes[i]; n.Known() && n.Report.Serving != "" {
			view.Serving++
		}
	}
	return view
}

// Unstocked says which names a plant could not change to while cut off, given those that each of its agents lacks.
func Unstocked(plant fleet.PlantID, lacks ...[]fleet.ModelName) []api.Obstacle {
	if len(lacks) == 0 {
		return nil
	}
	names := slices.Clone(lacks[0])
	for _, other := range lacks[1:] {
		names = slices.DeleteFunc(names, func(model fleet.ModelName) bool { return !slices.Contains(other, model) })
	}
	if len(names) == 0 {
		return nil
	}
	reason := "its site agents lack " + prose.Some(fleet.Spell(names))
	return []api.Obstacle{{Scope: fleet.Scope(plant), Reason: reason}}
}
