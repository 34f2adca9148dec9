package api

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Preview is what starting a rollout would do.
type Preview struct {
	Version  plan.Version  `json:"version"`
	Size     int64         `json:"size"`
	Gate     Criteria      `json:"gate"`
	Waves    []WavePreview `json:"waves"`
	Variants []Variant     `json:"variants,omitempty"`
	// Left is what all waves need together.
	Left Estimate `json:"left"`
	// Measured says that a rollout has measured some lines' label rates, on which the estimates rest.
	Measured   bool              `json:"label_rates_measured"`
	References ReferencesPreview `json:"references,omitzero"`
	// LeftOut lists the nodes that no gate will wait for, and Refused the lines with a node that can never swap.
	LeftOut []Obstacle    `json:"left_out,omitempty"`
	Refused []Obstacle    `json:"refused_lines,omitempty"`
	Links   []LinkPreview `json:"links"`
	// Warnings names canary lines that could never decide, and whatever else is likely to block.
	Warnings []string `json:"warnings,omitempty"`
}

// ReferencesPreview says that so many Lines, Of those in the rollout, have the Defects that it takes for reference images to rule out a loss.
type ReferencesPreview struct {
	Lines   int `json:"lines_with_enough"`
	Of      int `json:"lines"`
	Defects int `json:"defects_needed"`
}

// WavePreview is one wave of a Preview.
type WavePreview struct {
	On            []fleet.Scope  `json:"on"`
	Shadow        bool           `json:"shadow,omitempty"`
	Approve       bool           `json:"approve,omitempty"`
	Plants        int            `json:"plants"`
	Lines         int            `json:"lines"`
	Nodes         int            `json:"nodes"`
	RequiredLines []fleet.LineID `json:"required_lines"`
	RequiredNodes int            `json:"required_nodes"`
	// Defects is about how many labelled defects a candidate as good as the baseline needs.
	Defects int `json:"labelled_defects"`
	// Seconds is roughly how long the wave will take. It is nil if it waits for labels whose rate no rollout has measured.
	Seconds *float64 `json:"estimate_s,omitempty"`
	// Begins is set if the fleet has change windows.
	Begins []PlantStart `json:"begins,omitempty"`
}

// LinkPreview is the time that the whole model needs on a plant's link. Without a known rate it has only the plant.
type LinkPreview struct {
	Plant fleet.PlantID `json:"plant"`
	Rate  fleet.BitRate `json:"bits_per_s,omitempty"`
	// Measured says that the rate comes from an earlier download, and not from the fleet file.
	Measured bool    `json:"measured,omitempty"`
	Seconds  float64 `json:"wire_time_s,omitempty"`
}

// RollbackPreview is what withdrawing a version would do.
type RollbackPreview struct {
	Version plan.Version `json:"version"`
	// Versions lists a set, whose first is Version. Refusal says why HQ would refuse its rollback.
	Versions []plan.Version `json:"versions,omitempty"`
	Refusal  string         `json:"refusal,omitempty"`
	// Twins lists the other names for the same files, which would be withdrawn too. All that follows counts them in.
	Twins []plan.Version `json:"twins,omitempty"`
	// Withdrawn says that it has been done already.
	Withdrawn bool `json:"withdrawn"`
	// Serving counts the nodes whose latest report, however old, shows the version. Those in Silent and Unheard may have it too.
	Serving   int        `json:"serving"`
	Fallbacks []Fallback `json:"fallbacks,omitempty"`
	// InShadow counts the lines among those that run it only in shadow, and so serve their fallback already.
	InShadow int `json:"shadow_lines,omitempty"`
	// Shadowing counts the nodes whose latest report shows the version only as their second opinion.
	Shadowing int `json:"shadow_nodes,omitempty"`
	// Refused names the lines with a node that cannot swap, and Held covers those that would have no good version left.
	// Both would stay on the version until the line gets another node or a good version, or may stop.
	Refused       []Obstacle    `json:"refused_lines,omitempty"`
	NoGoodVersion []fleet.Scope `json:"held_lines,omitempty"`
	// Uninspected names those of NoGoodVersion on which no node is known to have the version loaded. None may load it afterwards.
	Uninspected []fleet.Scope `json:"uninspected_lines,omitempty"`
	// Unfit names the lines on which each good version that would be left has failed, has been passed over, or is for a former product.
	Unfit []Obstacle `json:"unfit_lines,omitempty"`
	// LastFallback names the lines that would keep their version, and lose the only other good one.
	LastFallback []fleet.Scope `json:"last_fallback_of,omitempty"`
	// Silent names the plants that may be running the version and would not hear of the rollback now.
	Silent []Obstacle `json:"silent_plants,omitempty"`
	// Unheard names the lines and nodes of the other plants that may be running it, and are not heard from.
	Unheard []Obstacle `json:"silent_lines,omitempty"`
	// Details says what else would follow, as the audit history would.
	Details []string `json:"details,omitempty"`
}

// Fallback is the lines that would end up on one version.
type Fallback struct {
	To    plan.Version  `json:"to"`
	Lines int           `json:"lines"`
	On    []fleet.Scope `json:"on"`
}

// NotableSilence is how long a node must have gone unheard for that to be worth a mention. Until it counts as silent,
// a dead node would look merely slow.
const NotableSilence = 10 * time.Second
