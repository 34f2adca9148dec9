package api

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Account has a row for each line and node, as HQ or a site agent sees them, and the alarms that follow from the rows.
type Account struct {
	// Stopped lists the lines that give no verdicts, first those at which parts arrive, and the silent ones.
	Stopped []Obstacle `json:"stopped_lines,omitempty"`
	// Alarms has the lines whose own watch says that defects may be passing.
	Alarms []LineAlarm `json:"line_alarms,omitempty"`
	// Cloned lists the names under which two machines have run at once.
	Cloned []Obstacle `json:"cloned_machines,omitempty"`
	// Warnings says what is wrong with the records and labels that the site agents keep, and with many of a line's verdicts.
	Warnings []Warning `json:"warnings,omitempty"`
	// Unstocked names the plants that could not change to some of their model names while cut off.
	Unstocked []Obstacle   `json:"unstocked_plants,omitempty"`
	Lines     []LineStatus `json:"lines,omitempty"`
	Nodes     []NodeStatus `json:"nodes"`
}

// LineAlarm is one sign that a line's watch has seen.
type LineAlarm struct {
	Obstacle
	Model fleet.ModelName `json:"model,omitempty"`
	Sign  health.Sign     `json:"sign"`
}

// Warning is one kind of trouble at one site agent, or on one line.
type Warning struct {
	Obstacle
	// Kind is records_deleted, disk_low, disk_slow, catching_up, ids_reused, labels_unmatched, node_clock, copy_lags or diverged.
	// A line's is late_verdicts, doubtful_frames, doubtful_model, stand_in, unconfirmed_plan, unknown_names, scores_moved, unpassed_variant,
	// slow_fallback or mates_disagree.
	Kind string `json:"kind"`
}

// WarningMQTT is the Kind of a site agent's trouble with its plant's broker.
const WarningMQTT = "mqtt"

// NodeStatus is one node. For an unknown one, Version, Second and Epoch are what it last reported.
type NodeStatus struct {
	ID    fleet.NodeID `json:"id"`
	State health.State `json:"state"`
	// Intended is the version that the plan wants on the node's line.
	Intended plan.Version `json:"intended,omitempty"`
	// Version stamps the node's verdicts, and Second gives the second opinion.
	Version     plan.Version `json:"version"`
	Second      plan.Version `json:"second,omitempty"`
	Epoch       plan.Epoch   `json:"epoch"`
	Age         float64      `json:"age_s"`
	Reason      string       `json:"reason,omitempty"`
	Maintenance bool         `json:"maintenance,omitempty"`
	// Cause is the code behind Reason, if there is one.
	Cause health.Cause `json:"cause,omitempty"`
	// Impairments says what is wrong with many of its verdicts, whatever its state.
	Impairments []health.Impairment `json:"impairments,omitempty"`
	// Awaited marks an unknown node that is not overdue: the leader or agent has only just begun to listen.
	Awaited bool `json:"awaited,omitempty"`
	// NotBuilt marks an unknown node that has never enrolled. Its Age is zero.
	NotBuilt bool `json:"not_built,omitempty"`
	// Unheard marks one that has enrolled, and that this leader or agent has not heard. Age is then how long that has lasted.
	Unheard bool `json:"unheard,omitempty"`
	// Models is set on a line with several model names. It has the version that the node serves under each that is loaded.
	// The fields above are then those of the name that most needs attention.
	Models map[string]plan.Version `json:"models,omitzero"`
	// Alike is how many of the line's next nodes the row also stands for. Only the leader's own pages and metrics get such rows.
	Alike int `json:"-"`
}

// Count returns the number of nodes that the row stands for.
func (n NodeStatus) Count() int { return 1 + n.Alike }

// LineStatus is one line.
type LineStatus struct {
	ID    fleet.LineID `json:"id"`
	State LineState    `json:"state"`
	// Intended is the version that the plan wants there, and Versions those that its nodes are known to serve.
	Intended plan.Version   `json:"intended,omitempty"`
	Versions []plan.Version `json:"versions,omitempty"`
	// Age is that of the newest report from any of its nodes. It is zero if none has enrolled.
	Age float64 `json:"age_s"`
	// Silent marks an unknown line whose nodes do not answer their site agents. Nobody can tell off from cut off.
	Silent bool `json:"silent,omitempty"`
	// Reason says why it gives no verdicts.
	Reason string `json:"reason,omitempty"`
	// Tracks is set on a line with several model names. It leaves out those that are parked.
	Tracks []TrackStatus `json:"tracks,omitempty"`
}

// TrackStatus is one model name on one line.
type TrackStatus struct {
	Model    fleet.ModelName `json:"model"`
	State    LineState       `json:"state"`
	Intended plan.Version    `json:"intended,omitempty"`
	Versions []plan.Version  `json:"versions,omitempty"`
	// Serving counts the nodes that have it loaded, and InUse says that any of them has lately had a part for it.
	Serving int  `json:"nodes_serving"`
	InUse   bool `json:"in_use"`
	// NoParts says that no node has judged a part for it in the last seconds, as after a change of product.
	NoParts bool `json:"no_parts,omitempty"`
	// NoSlot says that no node gives a second opinion, for want of a slot.
	NoSlot bool `json:"no_slot,omitempty"`
}

// Alarming reports whether the line gives no verdicts, or may well give none.
func (l LineStatus) Alarming() bool {
	return l.State == LineStalled || l.State == LineStopped || l.Silent
}

// LineState says whether a line gives verdicts.
type LineState string

// The states of a line.
const (
	// LineUnknown means that no node is known to serve, and some may: their reports cannot reach the observer.
	LineUnknown LineState = "unknown"
	LineServing LineState = "serving"
	// LineStalled means that parts arrive and get no verdicts.
	LineStalled LineState = "stalled"
	// LineStopped means that each node says that it is out of service.
	LineStopped       LineState = "stopped"
	LineInMaintenance LineState = "maintenance"
	LineNotBuilt      LineState = "not_built"
	// LineParked means that the line has several model names, and no station has asked for any.
	LineParked LineState = "parked"
)

// Resting reports whether a line in this state is meant to give no verdicts.
func (s LineState) Resting() bool {
	return s == LineInMaintenance || s == LineNotBuilt || s == LineParked
}

// EachVersion yields Versions in any order.
func (n NodeStatus) EachVersion(yield func(plan.Version) bool) {
	if n.Models == nil && n.Version != "" {
		yield(n.Version)
	}
	for _, v := range n.Models {
		if !yield(v) {
			return
		}
	}
}

// NeverHeard reports whether the node may be judging parts, with a version that this observer has no word of.
func (n NodeStatus) NeverHeard() bool {
	return n.State == health.Unknown && n.Epoch == 0 && !n.Maintenance && !n.NotBuilt
}

// Versions returns what the node serves under all model names.
func (n NodeStatus) Versions() []plan.Version {
	if n.Models != nil || n.Version == "" {
		return slices.Sorted(maps.Values(n.Models))
	}
	return []plan.Version{n.Version}
}
