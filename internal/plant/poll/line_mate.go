package poll

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// LineMate is what a node says of itself to its line mates, both when it asks for its turn and when it answers.
// The fields from Serving to Cramped concern one model name, at the top the default one: read them with Track.
type LineMate struct {
	ID fleet.NodeID `json:"id"`
	// Boot and Said, a time on its own clock, order its words.
	Boot    uint64        `json:"boot,omitempty"`
	Said    time.Duration `json:"said,omitempty"`
	Serving bool          `json:"serving,omitempty"`
	// Version is the one that it serves.
	Version plan.Version `json:"version,omitempty"`
	// Leaving is set from the moment that the node asks for its turn until it has had it or gives way.
	Leaving bool `json:"leaving,omitempty"`
	// Quitting says that it has been told to stop, or has been retired, and so is cover only for others that were told so.
	Quitting bool `json:"quitting,omitempty"`
	// Untried says that it has judged no part with its serving version, and has no other loaded.
	Untried bool `json:"untried,omitempty"`
	// Unjudging says that its latest parts, many in a row, have had no verdict.
	Unjudging bool `json:"unjudging,omitempty"`
	// Returned says that it has only just begun to serve or sent a part on, so a station may have been turned away by it a moment ago.
	Returned bool `json:"returned,omitempty"`
	// Rejoining says that it has served for only seconds, so its line mates may still be getting its parts.
	Rejoining bool `json:"rejoining,omitempty"`
	// FallingBack says that it serves a version that was rolled back, and has not given up on loading another.
	FallingBack bool `json:"falling_back,omitempty"`
	// LoadTime is how long its serving version took to load.
	LoadTime time.Duration `json:"load_time,omitempty"`
	// Claims is the version that it asks to be the first of its line to load.
	Claims plan.Version `json:"claims,omitempty"`
	// Works have loaded on it, and Failed have not. Fatal are those of the latter that killed it.
	// It is loading those in Trying, or has died on them once.
	Works  []plan.Version `json:"works,omitempty"`
	Failed []plan.Version `json:"failed,omitempty"`
	Fatal  []plan.Version `json:"fatal,omitempty"`
	Trying []plan.Version `json:"trying,omitempty"`
	// Cramped says that other names leave this one a single slot.
	Cramped bool `json:"cramped,omitempty"`
	// Tracks has an entry, with its Model, for each further name that is not parked.
	Tracks []LineMate      `json:"tracks,omitempty"`
	Model  fleet.ModelName `json:"model,omitempty"`
	Usage  Usage           `json:"usage,omitzero"`
}

// Usage says how long ago a node last had a part under each name, and how long ago it was told to prepare one.
// It is sent only on a line with several names.
type Usage struct {
	Parts    map[fleet.ModelName]time.Duration `json:"parts,omitempty"`
	Prepared map[fleet.ModelName]time.Duration `json:"prepared,omitempty"`
	// Ranked has those of Prepared that an agent has announced.
	Ranked map[fleet.ModelName]time.Duration `json:"ranked,omitempty"`
	// Announcements goes with Ranked, and gives its order. Ages that travel apart are too inexact for that.
	Announcements []Announcement `json:"announcements,omitempty"`
	// Promised has the names that the node does not serve yet, and that its line mates may leave to it.
	Promised []fleet.ModelName `json:"promised,omitempty"`
}

// Track returns what the node says of one model name.
func (m LineMate) Track(model fleet.ModelName) LineMate {
	if model == "" {
		return m
	}
	var track LineMate
	if i := slices.IndexFunc(m.Tracks, func(t LineMate) bool { return t.Model == model }); i >= 0 {
		track = m.Tracks[i]
	}
	track.ID = m.ID
	return track
}

// LeavesAny reports whether the node is Leaving under some name.
func (m LineMate) LeavesAny() bool {
	return m.Leaving || slices.ContainsFunc(m.Tracks, LineMate.LeavesAny)
}

// Unreliable returns the same words, except that no line mate may leave on them under the names that match.
func (m LineMate) Unreliable(under func(fleet.ModelName) bool) LineMate {
	m.Returned = m.Returned || m.Serving && under(m.Model)
	m.Tracks = slices.Clone(m.Tracks)
	for i, track := range m.Tracks {
		m.Tracks[i] = track.Unreliable(under)
	}
	return m
}

// Stays reports whether the line can rely on the node, which has this entry in the roster. A serving node risks its own
// service only while a line mate stays.
func (m LineMate) Stays(listed fleet.Node) bool {
	return m.Serving && !m.Leaving && !m.Returned && !m.Quitting && !listed.Maintenance
}
