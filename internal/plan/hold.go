package plan

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
)

// Hold sets a release aside in one scope, where its baseline serves until a plan lifts the hold.
type Hold struct {
	Version Version `json:"version"`
	Since   Epoch   `json:"since"`
	// Scope is a line, a plant or the fleet. Class narrows the evidence, not the effect, to one class of defect.
	Scope fleet.Scope `json:"scope"`
	Class string      `json:"class,omitempty"`
	// Round is how many holds of this release, scope and class its issuer knew to be lifted. So both agents of a plant
	// issue the same hold, and an order that arrives after its lift holds nothing.
	Round int `json:"round,omitempty"`
}

// Covers reports whether the hold sets the release aside on the line.
func (h Hold) Covers(line fleet.LineID, r Release) bool {
	return r.Same(Release{Version: h.Version, Since: h.Since}) && h.Scope.Covers(string(line))
}

// CoversAny reports whether the hold sets one of the line's releases aside.
func (h Hold) CoversAny(line fleet.LineID, releases []Release) bool {
	return slices.ContainsFunc(releases, func(r Release) bool { return h.Covers(line, r) })
}

// Lifts reports whether lifting h has ended the other hold too.
func (h Hold) Lifts(other Hold) bool {
	round := other.Round
	other.Round = h.Round
	return h == other && round <= h.Round
}

// HoldRecord is a hold as HQ has recorded it.
type HoldRecord struct {
	Hold
	Ground Ground `json:"ground,omitempty"`
	// Began is the epoch that recorded it, and Ended that which lifted it.
	Began Epoch `json:"began,omitempty"`
	Ended Epoch `json:"ended,omitempty"`
}

// EndedAfter reports whether the hold covered the line's release, and was lifted after the epoch. Whoever was last at that
// epoch may have missed the hold, so an invitation to the release from that time is void.
func (h HoldRecord) EndedAfter(epoch Epoch, line fleet.LineID, r Release) bool {
	return h.Ended > epoch && h.Version == r.Version && h.Since == r.Since && h.Scope.Covers(string(line))
}

// Hold returns the hold that a decision of the kind Held puts on a line of the plant, or on all of it.
func (l Local) Hold(plant fleet.PlantID) Hold {
	scope := cmp.Or(fleet.Scope(l.Line), fleet.Scope(plant))
	return Hold{Version: l.Version, Since: l.Rollout, Scope: scope, Class: l.Class, Round: l.Round}
}

// Local returns the decision by which a plant issues the hold.
func (h Hold) Local(ground Ground) Local {
	l := Local{Kind: Held, Version: h.Version, Rollout: h.Since, Class: h.Class, Round: h.Round, Ground: ground}
	if line := fleet.LineID(h.Scope); fleet.Scope(line.Plant()) != h.Scope {
		l.Line = line
	}
	return l
}

// Round returns the round of the next hold of h's release, scope and class.
func (p *Plan) Round(h Hold) (round int) {
	h.Round = 0
	for _, lifted := range p.Lifted {
		if lifted.Lifts(h) {
			round = max(round, lifted.Round+1)
		}
	}
	return round
}

// Lists reports whether a line in the hold's scope has its release.
func (p *Plan) Lists(h Hold) bool {
	return p.concerns(h, func(all Releases) Releases { return all })
}

// Watches reports whether the plant keeps counts of the hold's release on such a line, and so may issue or clear the hold.
func (p *Plan) Watches(h Hold) bool { return p.concerns(h, Releases.Stocked) }

func (p *Plan) concerns(h Hold, pick func(Releases) Releases) bool {
	return slices.ContainsFunc(p.Lines, func(line Line) bool {
		return h.Scope.Covers(string(line.ID)) && slices.ContainsFunc(line.AllTracks(), func(t Track) bool {
			return t.Candidate != nil && h.Covers(line.ID, t.Candidate.Release) || h.CoversAny(line.ID, pick(t.Releases()))
		})
	})
}

// settlesHold reports whether the plan has lifted the hold, or no longer watches its release. HQ has then heard the plant take
// later ones, and so has heard the hold, which lasts in its plans.
func (p *Plan) settlesHold(d Decision) bool {
	h := d.Hold(p.Plant)
	// An older plan lacks the release because it has yet to come.
	return p.Round(h) > h.Round || p.Epoch >= d.Epoch && !p.Watches(h)
}
