package plan

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
)

// Hold sets a version aside in one scope, where its baseline serves until a plan lifts the hold.
type Hold struct {
	// Version and Since are those of the release on which it was issued.
	Version Version `json:"version"`
	Since   Epoch   `json:"since"`
	// Scope is a line, a plant or the fleet. Class narrows the evidence, not the effect, to one class of defect.
	Scope fleet.Scope `json:"scope"`
	Class string      `json:"class,omitempty"`
	// Round is how many holds of this release, scope and class its issuer knew to be lifted. So both agents of a plant
	// issue the same hold, and an order that arrives after its lift holds nothing.
	Round int `json:"round,omitempty"`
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
	// Files are those that an alarm sets aside.
	Files Files `json:"files,omitzero"`
	// From is the Since of the earliest release of those files that some line in the scope was on, or could come to,
	// when the alarm rang, if that is before the hold's own.
	From Epoch `json:"from,omitempty"`
	// Began is the epoch that recorded it, and Ended that which lifted it.
	Began Epoch `json:"began,omitempty"`
	Ended Epoch `json:"ended,omitempty"`
	// ByGate says that the gate lifted it, and no person.
	ByGate bool `json:"by_gate,omitempty"`
}

// Alarm reports whether evidence speaks against the files. Any other hold is one rollout's wait for a line's own labels.
func (h HoldRecord) Alarm() bool { return h.Ground != GroundUntried }

// Unanswered reports whether it is an alarm that nobody has lifted.
func (h HoldRecord) Unanswered() bool { return h.Alarm() && h.Ended == 0 }

// Catalogue knows the files of versions. A plan does, and so does HQ's state.
type Catalogue interface{ Files(Version) Files }

// names reports whether the hold is about the release. An alarm is about its files in every later release too, under any
// name, or a second start would free them. It spares those before From, which are only the fallbacks of lines that it was to send back.
func (h HoldRecord) names(r Release, c Catalogue) bool {
	if !h.Alarm() || r.Since < cmp.Or(h.From, h.Since+1) {
		return r.Version == h.Version && r.Since == h.Since
	}
	return r.Version == h.Version || h.Files.Ends(c.Files(r.Version))
}

// Reaching returns the hold with a From that takes in a line's head, if that has the alarm's files.
func (h HoldRecord) Reaching(head Release, c Catalogue) HoldRecord {
	if h.Alarm() && head.Since < cmp.Or(h.From, h.Since) && (head.Version == h.Version || h.Files.Ends(c.Files(head.Version))) {
		h.From = head.Since
	}
	return h
}

// ReachingLine is Reaching for all that a line could come to. One that has been given the hold's own release keeps its
// earlier fallbacks: an alarm on a way back says only that the newer version is better.
func (h HoldRecord) ReachingLine(releases Releases, given bool, c Catalogue) HoldRecord {
	given = given || slices.ContainsFunc(releases, Release{Version: h.Version, Since: h.Since}.Same)
	head := releases.Head()
	for _, r := range releases {
		if !given || r.Since >= head.Since {
			h = h.Reaching(r, c)
		}
	}
	return h
}

// Reach returns a plant's own hold as HQ would record it on this plan.
func (p *Plan) Reach(h HoldRecord) HoldRecord {
	for i := range p.Lines {
		if line := &p.Lines[i]; h.Scope.Covers(string(line.ID)) {
			t, own := line.Track(h.Files.Model), Release{Version: h.Version, Since: h.Since}
			h = h.ReachingLine(t.Releases(), t.Candidate != nil && own.Same(t.Candidate.Release), p)
		}
	}
	return h
}

// Covers reports whether the hold sets the release aside on the line, or would if it had not been lifted.
func (h HoldRecord) Covers(line fleet.LineID, r Release, c Catalogue) bool {
	return h.Scope.Covers(string(line)) && h.names(r, c)
}

// StoodOn reports whether the hold has ever set the release aside. A lift from before a rollout answers nothing in it.
func (h HoldRecord) StoodOn(r Release, c Catalogue) bool {
	return (h.Ended == 0 || h.Ended > r.Since) && h.names(r, c)
}

// Record returns what a decision of the kind Held binds the plant to, until HQ has recorded it.
func (d Decision) Record(plant fleet.PlantID) HoldRecord {
	return HoldRecord{Hold: d.Hold(plant), Ground: d.Ground, Files: d.Files()}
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

// Lists reports whether the hold covers a release of some line.
func (p *Plan) Lists(h HoldRecord) bool {
	return p.hasRelease(h.Scope, func(all Releases) Releases { return all }, func(r Release) bool { return h.names(r, p) })
}

// Watches reports whether the plant keeps counts of such a release, and so may issue or clear the hold.
func (p *Plan) Watches(h HoldRecord) bool {
	return p.hasRelease(h.Scope, Releases.Stocked, func(r Release) bool { return h.names(r, p) })
}

// MayClear reports whether labels on the release of that Since may lift the hold. Those on a later release may be from other
// lines of the plant, and so lift a plant's hold only once its own is gone.
func (p *Plan) MayClear(since Epoch, h Hold) bool {
	return since == h.Since || h.Scope.Kind() == "line" || !p.hasRelease(h.Scope, Releases.Stocked, Release{Version: h.Version, Since: h.Since}.Same)
}

// hasRelease reports whether an offer in the scope matches, or one of the releases that pick leaves of a track there.
func (p *Plan) hasRelease(scope fleet.Scope, pick func(Releases) Releases, matches func(Release) bool) bool {
	return slices.ContainsFunc(p.Lines, func(line Line) bool {
		return scope.Covers(string(line.ID)) && slices.ContainsFunc(line.AllTracks(), func(t Track) bool {
			return t.Candidate != nil && matches(t.Candidate.Release) || slices.ContainsFunc(pick(t.Releases()), matches)
		})
	})
}

// settlesHold reports whether the plan has lifted the hold, or watches no release that it covers. The plant still tells HQ
// of its latest decisions, and HQ keeps the hold for any plan that brings the files back.
func (p *Plan) settlesHold(d Decision) bool {
	h := d.Record(p.Plant)
	// An older plan lacks the release because it has yet to come.
	return p.Round(h.Hold) > h.Round || p.Epoch >= d.Epoch && !p.Watches(h)
}
