package gate

import (
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// The tripwire's limits: on the share of rejects that the candidate loses, net of those that it gains, and on the net
// share of all parts that it alone rejects.
const (
	lostRejectsLimit  = 0.10
	extraRejectsLimit = 0.02
	tripwireThreshold = 12
)

// Tripwire notices, without labels, a candidate that disagrees with the incumbent in one direction, on a line or in the
// whole of one plant. Each wave must trip on its own parts. The zero value is ready.
type Tripwire struct {
	Wave  int
	Plant wire
	Lines map[fleet.LineID]*wire
	// Trips lists what has tripped in the rollout, with only the latest trip of each line.
	Trips []trip
}

// trip is a disagreement that labels must explain. A model with fewer false rejects sets its wire off in every wave, and
// that is the same trip for as long as the disagreement gets no worse.
type trip struct {
	// Doubt has the latest wave in which the wire went off.
	Doubt health.Doubt
	// Serving says that the candidate has given verdicts since then, in that wave.
	Serving bool
	// Since has each line's parts from after At in the wave From. Labels on earlier parts say nothing of what set the wire off.
	From  int
	At    time.Time
	Since map[fleet.LineID]*lineWindow
	// Clearance is the ln E that the candidate loses next to none of those parts' defects, as of the last batch of labels.
	Clearance float64
	// Seen counts those parts by kind, and Worse is a wire whose limits lie above what they have shown.
	Seen  [neither + 1]float64
	Worse wire
	// Kept is the largest share of rejects that the candidate has been shown not to lose, net, and Spared that of all parts
	// which it does not add to them. Neither ever falls, or a version that gets worse would take its limits along.
	Kept, Spared float64
}

// worsens returns the ground on which the parts show a disagreement beyond the one that tripped, if they do.
func (t *trip) worsens(k kind, n int64) plan.Ground {
	t.Seen[k] += float64(n)
	rejects := t.Seen[both] + t.Seen[onlyIncumbent] + t.Seen[onlyCandidate]
	lost := t.Seen[onlyIncumbent] - t.Seen[onlyCandidate]
	t.Kept = max(t.Kept, 1-atMost(lost, rejects))
	t.Spared = max(t.Spared, 1-atMost(-lost, rejects+t.Seen[neither]))
	return t.Worse.step(k, n, 1-t.Kept, 1-t.Spared)
}

// atMost returns the share that some parts are of n, raised by what chance could hide of it.
func atMost(some, n float64) float64 {
	n = max(1, n)
	return max(0, some)/n + 1/math.Sqrt(n)
}

func (t *trip) cleared(c plan.Criteria) bool { return t.Clearance >= passThreshold(c) }

func (t *trip) covers(line fleet.LineID) bool { return t.Doubt.Line == "" || t.Doubt.Line == line }

// wire is two bets that start afresh whenever they are behind, so that a long good past cannot hide a change.
type wire struct {
	Lost, Extra wealth
	Tripped     bool
}

// Judge takes n like parts of a rollout, roughly in their order. A negative n takes them back.
func (t *Tripwire) Judge(o *Observation, n int64) {
	k, scored := o.kind()
	if !scored || k > neither || o.Wave < max(1, t.Wave) {
		return
	}
	if o.Wave > t.Wave {
		*t = Tripwire{Wave: o.Wave, Lines: map[fleet.LineID]*wire{}, Trips: t.Trips}
	}
	line := t.Lines[o.Line]
	if line == nil {
		line = &wire{}
		t.Lines[o.Line] = line
	}
	for i := range t.Trips {
		if old := &t.Trips[i]; old.covers(o.Line) {
			if ground := old.worsens(k, n); ground != "" {
				*old = newTrip(old.Doubt.Line, ground, o)
			}
		}
	}
	if ground := line.step(k, n, 0, 0); ground != "" {
		t.note(newTrip(o.Line, ground, o))
	}
	if ground := t.Plant.step(k, n, 0, 0); ground != "" {
		t.note(newTrip("", ground, o))
	}
	// A line may leave its shadow within a wave.
	for i := range t.Trips {
		if tripped := &t.Trips[i]; !o.Shadow && tripped.Doubt.Wave == o.Wave && tripped.covers(o.Line) {
			tripped.Serving = true
		}
	}
}

func newTrip(line fleet.LineID, ground plan.Ground, o *Observation) trip {
	return trip{Doubt: health.Doubt{Line: line, Ground: ground, Wave: o.Wave}, From: o.Wave, At: o.At}
}

// count adds n parts like o to the trips that they follow, or takes them out if n is negative.
func (t *Tripwire) count(o *Observation, n int64) {
	for i := range t.Trips {
		tripped := &t.Trips[i]
		later := o.Wave > tripped.From || o.Wave == tripped.From && o.At.After(tripped.At)
		if !later || !tripped.covers(o.Line) {
			continue
		}
		if tripped.Since == nil {
			tripped.Since = map[fleet.LineID]*lineWindow{}
		}
		if tripped.Since[o.Line] == nil {
			tripped.Since[o.Line] = &lineWindow{}
		}
		tripped.Since[o.Line].count(o, n)
	}
}

// weighTrip works out a trip's clearance.
func (w *Watch) weighTrip(t *trip, looks bool) {
	var since record
	for i, id := range w.Lines {
		if l := t.Since[id]; l != nil && !w.Terms.line(i).Left {
			s := scale{lineWindow: l.weighed(), habits: &habits{}, looks: looks}
			since.sums.Add(new(s.sums(map[string]health.Balance{})), 1)
		}
	}
	t.Clearance = since.clearance().lnE()
}

func (t *Tripwire) note(latest trip) {
	switch i := slices.IndexFunc(t.Trips, func(old trip) bool { return old.Doubt.Line == latest.Doubt.Line }); {
	case i < 0:
		t.Trips = append(t.Trips, latest)
	case t.Trips[i].Doubt.Ground == latest.Doubt.Ground:
		t.Trips[i].Doubt, t.Trips[i].Serving = latest.Doubt, false
	default:
		t.Trips[i] = latest
	}
}

// step returns the ground on which the parts trip the wire, if they do. Its limits are raised by the given shares.
func (w *wire) step(k kind, n int64, lostMore, extraMore float64) plan.Ground {
	if w.Tripped {
		return ""
	}
	dropped, added := float64(one(k == onlyIncumbent)), float64(one(k == onlyCandidate))
	lost := bet(dropped, added, float64(one(k != neither))*(lostRejectsLimit+lostMore), 1)
	extra := bet(added, dropped, extraRejectsLimit+extraMore, 1)
	for i := range stakes {
		w.Lost[i] = max(0, w.Lost[i]+float64(n)*lost[i])
		w.Extra[i] = max(0, w.Extra[i]+float64(n)*extra[i])
	}
	switch {
	case k == onlyIncumbent && w.Lost.reaches(tripwireThreshold):
		w.Tripped = true
		return plan.GroundPassesRejects
	case k == onlyCandidate && w.Extra.reaches(tripwireThreshold):
		w.Tripped = true
		return plan.GroundExtraRejects
	}
	return ""
}

// serving returns the trips that must take the candidate out of service. One of the whole plant covers those of its lines.
func (t *Tripwire) serving(c plan.Criteria) []trip {
	trips := slices.DeleteFunc(slices.Clone(t.Trips), func(old trip) bool { return !old.Serving || old.Doubt.Wave != t.Wave || old.cleared(c) })
	if i := slices.IndexFunc(trips, func(t trip) bool { return t.Doubt.Line == "" }); i >= 0 {
		return trips[i : i+1]
	}
	return trips
}
