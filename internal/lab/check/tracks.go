package check

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plan"
)

// changeoverLimit is how long an unprepared model may keep parts waiting: the 3 s for which the old product keeps its
// slot, a second for the load, and what a slow machine adds.
const changeoverLimit = 4*time.Second + hang

// nodeTrack is one model name on one node.
type nodeTrack struct {
	node  fleet.NodeID
	model fleet.ModelName
}

func (t nodeTrack) String() string { return named(t.node, t.model) }

// named words a line or node under one model name.
func named[T ~string](id T, model fleet.ModelName) string {
	if model == "" {
		return string(id)
	}
	return fmt.Sprintf("%s (%s)", id, model)
}

// run is a stretch of time in which a camera sent one product's parts.
type run struct {
	traffic.Changeover
	until time.Duration
}

func (r *Record) addChangeover(c traffic.Changeover) {
	runs := r.runs[c.Line]
	for i := range runs {
		if runs[i].Camera == c.Camera {
			runs[i].until = min(runs[i].until, c.At)
		}
	}
	r.runs[c.Line] = append(runs, run{c, forever})
}

func (r *Record) line(id fleet.LineID) fleet.Line {
	return r.setup.Lines[slices.IndexFunc(r.setup.Lines, func(l fleet.Line) bool { return l.ID == id })]
}

// runThrough returns the track's run that lasted from one time to the other. A line with one name has one endless run.
func (r *Record) runThrough(track fleet.TrackID, from, to time.Duration) (run, bool) {
	if !r.line(track.Line).Parks() {
		return run{traffic.Changeover{Prepared: true}, forever}, true
	}
	for _, x := range r.runs[track.Line] {
		if x.Model == track.Model && x.At <= from && to < x.until {
			return x, true
		}
	}
	return run{}, false
}

// judgedAny reports whether the node gave a verdict under any name between the times.
func (r *Record) judgedAny(node fleet.NodeID, from, to time.Duration) bool {
	return slices.ContainsFunc(r.line(node.Line()).Names(), func(model fleet.ModelName) bool {
		return r.tracks[nodeTrack{node, model}].judgedWithin(from, to)
	})
}

// changingOver reports whether the node may still have been loading the part's model, since nobody had announced it.
// A fault can cost a node the announcement.
func (r *Record) changingOver(node *seen, part traffic.Part) bool {
	x, ok := r.runThrough(part.Model.On(part.Line), part.Due, part.Due)
	if !ok || x.At == 0 || part.Due > x.At+changeoverLimit || node.judgedWithin(x.At, part.Due) || r.keptSlot(node, x) {
		return false
	}
	return !x.Prepared || slices.ContainsFunc(r.faults, func(f Fault) bool {
		return f.Down && f.hits(fleet.Scope(node.ID)) && f.Began < part.Done && !r.judgedAny(node.ID, f.Ending, x.Began)
	})
}

// lostLineMateLimit is how long the manual lets a running name's last node wait for a peer that has died in a first load.
const lostLineMateLimit = 20 * time.Second

// keepsRunningName reports whether the node is in that wait: a fault took a peer in the changeover, no node of the line
// is known to have loaded the part's name, and this one alone judges another.
func (r *Record) keepsRunningName(node *seen, part traffic.Part) bool {
	x, running := r.runThrough(part.Model.On(part.Line), part.Due, part.Due)
	diedInLoad := false
	for _, n := range r.line(part.Line).Nodes {
		track := r.tracks[nodeTrack{n.ID, part.Model}]
		var forgot time.Duration
		for _, f := range r.faults {
			if !f.hits(fleet.Scope(n.ID)) || f.Began > part.Done {
				continue
			}
			if f.Lossy {
				forgot = max(forgot, f.Began)
			}
			inChangeover := f.InForce >= x.Began && f.Began <= x.At+changeoverLimit
			if n.ID != node.ID && f.Down && inChangeover && part.Due <= f.InForce+lostLineMateLimit+hang {
				diedInLoad = true
			}
		}
		if _, out := r.takenOut(track, part); n.ID != node.ID && !out || track.judgedWithin(forgot, part.Due) {
			return false
		}
	}
	return running && diedInLoad && slices.ContainsFunc(r.runs[part.Line], func(other run) bool {
		return other.Model != part.Model && other.At <= part.Due && part.Due < other.until &&
			r.tracks[nodeTrack{node.ID, other.Model}].judgedWithin(part.Due-hang, part.Done+hang)
	})
}

// trayMemory is well within the time for which the manual says that a product which comes back counts as running.
const trayMemory = 30 * time.Second

// keptSlot reports whether the run is a further tray of a product that the node must still have loaded: it has lately judged
// two, has a slot for every name that its line has had since, and no fault has hit it.
func (r *Record) keptSlot(node *seen, x run) bool {
	since, trays := x.At-trayMemory, 0
	// A name that no camera of the record asks for may have a slot too.
	names := map[fleet.ModelName]bool{"?": true}
	for _, other := range r.runs[x.Line] {
		if other.until > since && other.Began <= x.At {
			names[other.Model] = true
		}
		if other.Model == x.Model && other.until > since && other.until < x.At && len(node.between(max(since, other.At), other.until)) > 0 {
			trays++
		}
	}
	return trays >= 2 && len(names) <= node.Budget() && !slices.ContainsFunc(r.faults, func(f Fault) bool {
		return f.hits(fleet.Scope(node.ID)) && f.Began < x.until && f.Ended > r.trayBefore(x).At
	})
}

// trayBefore returns the product's last run before this one.
func (r *Record) trayBefore(x run) (last run) {
	for _, other := range r.runs[x.Line] {
		if other.Model == x.Model && other.At < x.At {
			last = other
		}
	}
	return last
}

// renunciation is a node's first report that it has saved a version's withdrawal, and does not serve that version.
type renunciation struct {
	// It was made after its beacon had left HQ, and before it arrived.
	beacon  health.Beacon
	arrived time.Duration
	parked  bool
}

// checkNames holds what is promised of lines with several model names: each part is judged by a version of its own name, and a
// version that was withdrawn while its product was parked never judges again, not even with a mark or under an old epoch.
func (r *Record) checkNames() Finding {
	f := Finding{Promise: "each product has its own model"}
	f.include(r.misnamed)
	verdicts, resumed := 0, 0
	for _, node := range r.tracks {
		if r.line(node.ID.Line()).Parks() {
			verdicts += len(node.verdicts)
		}
		for v, said := range node.renounced {
			r.checkRenounced(&f, node, v, said)
			after := node.between(said.arrived, forever)
			if said.parked && len(after) > 0 && slices.ContainsFunc(node.verdicts, func(x judged) bool { return x.version.Value() == v }) {
				resumed++
			}
		}
	}
	f.count(verdicts, "verdicts on lines with several names")
	f.count(resumed, "returns to a product whose version was withdrawn while parked")
	r.countChangeovers(&f)
	r.checkBroken(&f)
	return f
}

// checkRenounced leaves a node whose disk has lost the withdrawal to the checks of epochs.
func (r *Record) checkRenounced(f *Finding, node *seen, v plan.Version, said renunciation) {
	for _, x := range node.between(said.arrived, forever) {
		forgot := func(fault Fault) bool {
			return fault.Lossy && fault.hits(fleet.Scope(node.ID)) && fault.Began < x.received && fault.Ended > r.beacons[said.beacon]
		}
		if x.version.Value() == v && !slices.ContainsFunc(r.faults, forgot) {
			f.breach("%s took up %s again at %s, after it had confirmed its withdrawal at %s", node, v, stamped(x.sent), stamped(said.arrived))
			return
		}
	}
}

func (r *Record) countChangeovers(f *Finding) {
	count, trays := map[bool]int{}, 0
	for _, runs := range r.runs {
		for i, x := range runs {
			if slices.ContainsFunc(runs[:i], func(earlier run) bool { return earlier.Camera == x.Camera }) {
				count[x.Prepared]++
			}
			if r.keptSlot(r.tracks[nodeTrack{r.line(x.Line).Nodes[0].ID, x.Model}], x) {
				trays++
			}
		}
	}
	f.count(count[true], "prepared changeovers")
	f.count(count[false], "unprepared changeovers")
	f.note("%d repeated trays that had to find their slot", trays)
}
