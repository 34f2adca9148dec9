package health

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Track is a node's state under one model name. Node explains the fields that it has too.
type Track struct {
	Model fleet.ModelName `json:"model,omitempty"`
	// Epoch is its own, since each track puts a plan in force by itself.
	Epoch      plan.Epoch   `json:"epoch"`
	Serving    plan.Version `json:"serving,omitempty"`
	Since      plan.Epoch   `json:"since,omitempty"`
	Invited    bool         `json:"invited,omitempty"`
	Second     plan.Version `json:"second,omitempty"`
	State      State        `json:"state"`
	Cause      Cause        `json:"cause,omitempty"`
	About      plan.Version `json:"about,omitempty"`
	Parts      Parts        `json:"parts,omitempty"`
	Impairment Impairment   `json:"impairment,omitempty"`
	Failing    plan.Version `json:"failing,omitempty"`
	FailedOn   plan.Version `json:"failed_on,omitempty"`
	LoadMillis int64        `json:"load_ms,omitempty"`
	// Idle says that the name is loaded but has had no part for health_max_age, on a line with several names.
	Idle bool `json:"idle,omitempty"`
	// NoSlot says that the name has no second opinion for want of a slot.
	NoSlot bool `json:"no_slot,omitempty"`
}

// Parked reports whether the node has nothing of the name loaded, and has not been asked for it.
func (t Track) Parked() bool { return t.Serving == "" && t.State == Current }

// InUse reports whether the node judges parts under the name, or has lately.
func (t Track) InUse() bool { return t.Serving != "" && !t.Idle }

// Track returns the node's state under a model name.
func (n *Node) Track(model fleet.ModelName) Track {
	if model == "" {
		return Track{
			Serving: n.Serving, Since: n.Since, Invited: n.Invited, Second: n.Second, State: n.State, Cause: n.Cause, About: n.About,
			Parts: n.Parts, Impairment: n.Impairment, Failing: n.Failing, FailedOn: n.FailedOn, LoadMillis: n.LoadMillis,
			Epoch: n.Epoch, Idle: n.Idle, NoSlot: n.NoSlot,
		}
	}
	if i := slices.IndexFunc(n.Tracks, func(t Track) bool { return t.Model == model }); i >= 0 {
		return n.Tracks[i]
	}
	if n.Cause == NoPlan || n.Cause == NotInRoster || n.Cause == CatchingUp {
		return Track{Model: model, Epoch: n.Epoch, State: n.State, Cause: n.Cause}
	}
	return Track{Model: model, Epoch: n.Epoch, State: Current}
}

// AllTracks returns the default name's track, and then the others that are not parked.
func (n *Node) AllTracks() []Track { return append([]Track{n.Track("")}, n.Tracks...) }

// Gravest returns the track that most needs attention.
func (n *Node) Gravest() Track {
	rank := func(t Track) int {
		signs := []bool{t.State == Refused && t.Serving != "", t.Parts == PartsUnjudged, t.State == Refused, t.State != Current, t.Failing != "", t.InUse(), !t.Parked(), true}
		return slices.Index(signs, true)
	}
	return slices.MinFunc(n.AllTracks(), func(a, b Track) int { return cmp.Compare(rank(a), rank(b)) })
}

// SetTrack replaces the node's state under a model name. Copies of the report are left alone.
func (n *Node) SetTrack(t Track) {
	if t.Model == "" {
		n.flatten(t)
		return
	}
	tracks := slices.DeleteFunc(slices.Clone(n.Tracks), func(old Track) bool { return old.Model == t.Model })
	if !t.Parked() {
		tracks = append(tracks, t)
	}
	n.Tracks = slices.SortedFunc(slices.Values(tracks), func(a, b Track) int { return cmp.Compare(a.Model, b.Model) })
}

// For returns the report of a node that has only the one model name, and has it as the default.
func (n *Node) For(model fleet.ModelName) Node {
	only := *n
	only.flatten(n.Track(model))
	only.Tracks = nil
	return only
}

// Serves reports whether the version stamps the node's verdicts under its name.
func (n *Node) Serves(v plan.Version) bool {
	return n.Serving == v || slices.ContainsFunc(n.Tracks, func(t Track) bool { return t.Serving == v })
}

// ServesAny reports whether the node gives verdicts under some name.
func (n *Node) ServesAny() bool {
	return n.Serving != "" || slices.ContainsFunc(n.Tracks, func(t Track) bool { return t.Serving != "" })
}

func (n *Node) flatten(t Track) {
	n.Serving, n.Since, n.Invited, n.Second, n.State, n.Cause, n.About = t.Serving, t.Since, t.Invited, t.Second, t.State, t.Cause, t.About
	n.Parts, n.Impairment, n.Failing, n.FailedOn, n.LoadMillis = t.Parts, t.Impairment, t.Failing, t.FailedOn, t.LoadMillis
	n.Epoch, n.Idle, n.NoSlot = t.Epoch, t.Idle, t.NoSlot
}
