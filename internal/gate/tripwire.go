package gate

import (
	"slices"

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

type trip struct {
	Doubt health.Doubt
	// Serving says that the candidate was giving the verdicts.
	Serving bool
}

// wire is two bets that start afresh whenever they are behind, so that a long good past cannot hide a change.
type wire struct {
	Lost, Extra wealth
	Tripped     bool
}

// What one part of each paired kind adds to each bet.
var (
	lostGains = [...]wealth{
		both: bet(0, 0, lostRejectsLimit, 1), onlyIncumbent: bet(1, 0, lostRejectsLimit, 1), onlyCandidate: bet(0, 1, lostRejectsLimit, 1), neither: {},
	}
	extraGains = [...]wealth{
		both: bet(0, 0, extraRejectsLimit, 1), onlyIncumbent: bet(0, 1, extraRejectsLimit, 1), onlyCandidate: bet(1, 0, extraRejectsLimit, 1),
		neither: bet(0, 0, extraRejectsLimit, 1),
	}
)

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
	if ground := line.step(k, n); ground != "" {
		t.note(trip{health.Doubt{Line: o.Line, Ground: ground, Wave: o.Wave}, !o.Shadow})
	}
	if ground := t.Plant.step(k, n); ground != "" {
		t.note(trip{health.Doubt{Ground: ground, Wave: o.Wave}, !o.Shadow})
	}
}

func (t *Tripwire) note(latest trip) {
	t.Trips = append(slices.DeleteFunc(t.Trips, func(old trip) bool { return old.Doubt.Line == latest.Doubt.Line }), latest)
}

// step returns the ground on which the parts trip the wire, if they do.
func (w *wire) step(k kind, n int64) plan.Ground {
	if w.Tripped {
		return ""
	}
	for i := range stakes {
		w.Lost[i] = max(0, w.Lost[i]+float64(n)*lostGains[k][i])
		w.Extra[i] = max(0, w.Extra[i]+float64(n)*extraGains[k][i])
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
func (t *Tripwire) serving() []trip {
	trips := slices.DeleteFunc(slices.Clone(t.Trips), func(old trip) bool { return !old.Serving || old.Doubt.Wave != t.Wave })
	if i := slices.IndexFunc(trips, func(t trip) bool { return t.Doubt.Line == "" }); i >= 0 {
		return trips[i : i+1]
	}
	return trips
}
