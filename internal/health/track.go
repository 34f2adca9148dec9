package health

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Track is a node's state under one model name.
type Track struct {
	Model fleet.ModelName `json:"model,omitempty"`
	// Epoch is its own, since each track puts a plan in force by itself.
	Epoch plan.Epoch `json:"epoch"`
	// Serving is the version that stamps the node's verdicts, and is empty while the node answers 503.
	Serving plan.Version `json:"serving,omitempty"`
	// Since says as which release it serves that, and Invited that HQ's lease named that release. Release 3 says neither.
	Since   plan.Epoch `json:"since,omitempty"`
	Invited bool       `json:"invited,omitempty"`
	// Second is the version that gives the second opinion.
	Second plan.Version `json:"second,omitempty"`
	State  State        `json:"state"`
	// Cause says why the node is not Current, and About names the version that it concerns.
	Cause Cause        `json:"cause,omitempty"`
	About plan.Version `json:"about,omitempty"`
	// Parts says what has lately become of the parts that cameras sent to the node.
	Parts       Parts        `json:"parts,omitempty"`
	Impairments []Impairment `json:"impairments,omitempty"`
	// Failing is a version that keeps failing on some parts, which the previous good version then judges.
	Failing plan.Version `json:"failing,omitempty"`
	// FailedOn is the version that the node needs next, if that has failed there. Cause may name a passing wait, or the next try.
	FailedOn plan.Version `json:"failed_on,omitempty"`
	// TooSlow says that FailedOn did load and run, and was given up because it had no time for the line's parts.
	TooSlow bool `json:"too_slow,omitempty"`
	// LoadMillis is how long the serving version took to load.
	LoadMillis int64 `json:"load_ms,omitempty"`
	// Idle says that the name is loaded but has had no part for health_max_age, on a line with several names.
	Idle bool `json:"idle,omitempty"`
	// Uncapped says that the node marks every pass that Second rejects, since the line's labels do not let it cap those marks.
	Uncapped bool `json:"uncapped,omitempty"`
	// NoSlot says that the name has no second opinion for want of a slot.
	NoSlot bool `json:"no_slot,omitempty"`
}

// Default is the track of the default model name. A Node has its fields as its own, which is how release 3 reads them.
type Default = Track

// Parked reports whether the node has nothing of the name loaded, and has not been asked for it.
func (t Track) Parked() bool { return t.Serving == "" && t.State == Current }

// InUse reports whether the node judges parts under the name, or has lately.
func (t Track) InUse() bool { return t.Serving != "" && !t.Idle }

// Track returns the node's state under a model name.
func (n *Node) Track(model fleet.ModelName) Track {
	if model == "" {
		t := n.Default
		t.Model = "" // whatever the sender has put there
		return t
	}
	for i := range n.Tracks { // slices.IndexFunc would copy each
		if n.Tracks[i].Model == model {
			return n.Tracks[i]
		}
	}
	if n.Cause == NoPlan || n.Cause == NotInRoster || n.Cause == CatchingUp {
		return Track{Model: model, Epoch: n.Epoch, State: n.State, Cause: n.Cause}
	}
	return Track{Model: model, Epoch: n.Epoch, State: Current}
}

// AllTracks returns the default name's track, and then the others that are not parked.
func (n *Node) AllTracks() []Track { return append([]Track{n.Track("")}, n.Tracks...) }

// EachTrack yields AllTracks without making a list.
func (n *Node) EachTrack(yield func(Track) bool) {
	if !yield(n.Track("")) {
		return
	}
	for i := range n.Tracks {
		if !yield(n.Tracks[i]) {
			return
		}
	}
}

// Gravest returns the track that most needs attention.
func (n *Node) Gravest() Track {
	rank := func(t *Track) int {
		signs := []bool{t.State == Refused && t.Serving != "", t.Parts == PartsUnjudged, t.State == Refused, t.State != Current, t.Failing != "", t.InUse(), !t.Parked(), true}
		return slices.Index(signs, true)
	}
	gravest := n.Track("")
	least := rank(&gravest)
	for i := range n.Tracks {
		if r := rank(&n.Tracks[i]); r < least {
			gravest, least = n.Tracks[i], r
		}
	}
	return gravest
}

// SetTrack replaces the node's state under a model name. Copies of the report are left alone.
func (n *Node) SetTrack(t Track) {
	if t.Model == "" {
		n.Default = t
		return
	}
	tracks := slices.DeleteFunc(slices.Clone(n.Tracks), func(old Track) bool { return old.Model == t.Model })
	if !t.Parked() {
		tracks = append(tracks, t)
	}
	n.Tracks = slices.SortedFunc(slices.Values(tracks), func(a, b Track) int { return cmp.Compare(a.Model, b.Model) })
}

// Serves reports whether the version stamps the node's verdicts under its name.
func (n *Node) Serves(v plan.Version) bool {
	return n.Serving == v || slices.ContainsFunc(n.Tracks, func(t Track) bool { return t.Serving == v })
}

// ServesAny reports whether the node gives verdicts under some name.
func (n *Node) ServesAny() bool {
	return n.Serving != "" || slices.ContainsFunc(n.Tracks, func(t Track) bool { return t.Serving != "" })
}
