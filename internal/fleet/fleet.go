// Package fleet describes what exists: plants, their lines and nodes, and the limits that hold for them.
package fleet

import (
	"maps"
	"reflect"
	"time"
)

// Fleet is the roster and its settings, with every default filled in.
type Fleet struct {
	Settings Settings `json:"settings"`
	Plants   []Plant  `json:"plants"`
}

// Settings are the limits that hold in every plant.
type Settings struct {
	// HealthMaxAge is how long a report counts as fresh, and how long a node keeps a candidate without a lease from HQ.
	HealthMaxAge time.Duration `json:"health_max_age"`
	// VerdictDeadline is the time after which a verdict counts as late.
	VerdictDeadline time.Duration `json:"verdict_deadline"`
	// MinServing is how many nodes of a line must stay in service while another leaves to swap.
	MinServing int `json:"min_serving_per_line"`
	// MaxUnavailable is how many nodes of a line may be out for a swap at once.
	MaxUnavailable int `json:"max_unavailable_per_line"`
	// UplinkCap is the most model bytes that a replica sends to all plants together. Zero is no limit.
	// It is off because only a company knows how much of its uplink other traffic needs. The order of downloads does not
	// depend on it: see journal/first-on-the-uplink.md.
	UplinkCap BitRate `json:"uplink_cap,omitempty"`
	// TwoPeople keeps whoever started a rollout from taking it past a gate.
	// It is off because it would lock out a company with one operator, and its cost in time was not measured.
	// Turn it on once two people hold credentials. See journal/two-people.md.
	TwoPeople bool `json:"two_people,omitempty"`
}

// DefaultSettings returns the settings of a fleet file that states none.
func DefaultSettings() Settings {
	return Settings{HealthMaxAge: 5 * time.Minute, VerdictDeadline: 80 * time.Millisecond, MinServing: 1, MaxUnavailable: 1}
}

// Plant is one site with its own link to HQ.
type Plant struct {
	ID PlantID `json:"id"`
	// Name is what people call it. Unlike the id, which is in certificates and records, it can change.
	Name string `json:"name,omitempty"`
	Site
	Lines []Line `json:"lines"`
}

// Site holds the settings that differ from plant to plant.
type Site struct {
	// NoLabels marks a plant that sends no labels, and so gives no evidence on recall.
	// Rollouts then do not wait for its labels; the time saved was not measured. It is off because missing labels must hold a
	// wave. Set it only for a plant without a quality lab. See journal/evidence-from-everywhere.md.
	NoLabels bool `json:"no_labels,omitempty"`
	// Retention is how long the plant keeps per-part records.
	Retention time.Duration `json:"retention,omitempty"`
	// LinkCap is the most model bytes that HQ sends to the plant, and LANCap that any one machine sends within it.
	// Zero is no limit.
	// Both are off because they slow a download, and HQ knows no right value.
	// Set LinkCap where other traffic shares a link with a short queue: at half of 100 Mbps, another download got 37 Mbps,
	// not 2 to 14 (journal/lossy-links.md). Set LANCap where models crowd out the cameras. That gain was not measured, and
	// a plant took 1.5 times as long as one copy at the cap (journal/relay-tree.md).
	LinkCap BitRate `json:"link_cap,omitempty"`
	LANCap  BitRate `json:"lan_cap,omitempty"`
	// Classes names the kinds of defect that the plant's labels may give. No other name leaves the plant.
	// HQ then pools each class over all plants, where each would otherwise test it alone; that gain was not measured.
	// It is empty because a label's text must not leave unasked. List the names once the labs agree on them.
	// See journal/one-detector.md and journal/bugs/unlisted-class-holds-nothing.md.
	Classes []string `json:"classes,omitempty"`
	// ClassModels has, for some classes, the models that look for them. A label of such a class need not name its model.
	ClassModels map[string][]ModelName `json:"class_models,omitempty"`
	// Calendar says when waves may begin in the plant.
	// Windows keep swaps to the hours in which someone can watch them; no gain was measured. There are none by default,
	// because each wave then waits for them. Give them where the plant has such a rule. See journal/change-windows.md.
	Calendar Calendar `json:"calendar,omitzero"`
	// References bounds the images that the plant keeps.
	References References `json:"references,omitzero"`
}

// Equal reports whether two plants have the same settings.
func (s Site) Equal(other Site) bool { return reflect.DeepEqual(s, other) }

// Line is a group of nodes that judge the same stream of parts. Their order breaks ties between swaps.
type Line struct {
	ID    LineID `json:"id"`
	Nodes []Node `json:"nodes"`
	// Tags include those of the line's plant.
	// They keep a model that has tags from the lines of other products; no gain was measured. There are none by default,
	// since only the company knows its products. Give them as soon as lines need different models. See journal/product-tags.md.
	Tags    Tags    `json:"tags,omitempty"`
	Cameras Cameras `json:"cameras,omitzero"`
	// Models is empty if the line has only the default name. Read it with Names.
	Models []ModelName `json:"models,omitempty"`
}

// Node is one inference machine.
type Node struct {
	ID NodeID `json:"id"`
	// OneSlot marks a node whose memory fits only one model, so that it must leave service to swap.
	// It halves the memory that models take. It is off because such a node has no fallback loaded and gives no second
	// opinion: 600 such lines shipped an equal model in a median of 63 hours. Set it only if two models do not fit.
	// See journal/lines-in-doubt.md.
	OneSlot bool `json:"one_slot,omitempty"`
	// Slots is set only above the default, and on a line with several model names, since one name fills no more. Read it with Budget.
	Slots int `json:"slots,omitempty"`
	// Maintenance marks a node that no gate waits for and no swap counts on.
	// It keeps a machine that is away from holding up rollouts; no gain was measured. It is off because HQ then takes
	// the node's silence for proof that it judges nothing. Set it after switching the machine off.
	// See journal/bugs/rollback-leaves-out-maintenance.md.
	Maintenance bool `json:"maintenance,omitempty"`
	// Tags are the node's own. They only choose among a version's variants. Read them with Line.TagsOf.
	Tags Tags `json:"tags,omitempty"`
}

// Equal reports whether two entries say the same.
func (n Node) Equal(other Node) bool {
	return n.ID == other.ID && n.OneSlot == other.OneSlot && n.Slots == other.Slots && n.Maintenance == other.Maintenance && maps.Equal(n.Tags, other.Tags)
}

// CanSwap reports whether the node could ever change models without breaking its line's minimum.
func (l Line) CanSwap(n Node, s Settings) bool {
	return !n.OneSlot || l.LineMates(n.ID) >= s.MinServing
}

// LineMates counts the line's other nodes that are not in maintenance.
func (l Line) LineMates(id NodeID) int {
	mates := 0
	for _, m := range l.Nodes {
		if m.ID != id && !m.Maintenance {
			mates++
		}
	}
	return mates
}
