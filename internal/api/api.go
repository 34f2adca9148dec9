// Package api holds the messages and views that people and their programs exchange with HQ and with site agents. It has no rules.
package api

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// The API's own headers.
const (
	// HeaderRequestID makes a repeated change the same change.
	HeaderRequestID = "Idempotency-Key"
	// HeaderStale marks an answer from a replica that has no majority.
	HeaderStale = "Kestrel-Stale"
	// HeaderConfirms says that the caller of a backup will tell HQ once it is saved, so that it counts only then.
	HeaderConfirms = "Kestrel-Confirms"
	// HeaderCursor comes with a view. Given back as the parameter "after", it holds the call until the view may have changed.
	HeaderCursor = "Kestrel-Cursor"
)

// The API's limits.
const (
	// MaxBody is the size of the largest JSON request.
	MaxBody = 16 << 20
	// MaxValues is the most names, values and brackets in one. It leaves room to name every machine of the largest fleet.
	MaxValues = 200_000
	// MaxPage is the most history entries in one answer.
	MaxPage = 1000
	// Patience is the longest that a replica works on a JSON request.
	Patience = 10 * time.Second
	// MaxWatch is the longest that it holds a call with a cursor. Ages grow even when nothing else changes.
	MaxWatch = time.Second
	// MaxStall ends an upload, backup or restore in which no byte moves.
	MaxStall = time.Minute
)

// Options go with every change.
type Options struct {
	Reason     string      `json:"reason,omitempty" doc:"Why, for the audit history."`
	Expect     *plan.Epoch `json:"expect_epoch,omitempty" doc:"Refuse the change unless the fleet is at this epoch."`
	ExpectMark plan.Mark   `json:"expect_mark,omitempty" doc:"Refuse it unless the epoch has this mark, as the status gives it. An HQ that has gone back in time can give an epoch twice."`
}

// ResumeRequest undoes a pause.
type ResumeRequest struct {
	Options
	Seen uint64 `json:"seen_seq,omitempty" doc:"Refuse if the rollout has been paused since the history's entry with this number."`
}

// AdvanceRequest waives a wave's gate.
type AdvanceRequest struct {
	Options
	Seen uint64 `json:"seen_seq,omitempty" doc:"Refuse if the version has been held since the history's entry with this number."`
}

// File is a YAML file. HQ parses it.
type File struct {
	Name string `json:"name" maxLength:"4096" doc:"The name to use in messages about the file."`
	Text string `json:"text"`
}

// FleetRequest replaces the roster.
type FleetRequest struct {
	Options
	File     File           `json:"file"`
	Initial  plan.Version   `json:"initial,omitempty" doc:"The good version of the new lines, and of those that have none."`
	Initials []plan.Version `json:"initials,omitempty" doc:"The same for further model names, one version of each."`
	Retire   []fleet.Scope  `json:"retire,omitempty" doc:"The lines and plants that the file is meant to stop, although they may be running."`

	ShortenRetention bool `json:"shorten_retention,omitempty" doc:"Go ahead although the file deletes records that a plant now keeps."`
}

// StartRequest starts a rollout.
type StartRequest struct {
	Options
	Emergency bool `json:"emergency,omitempty" doc:"Go on outside change windows and in a freeze. It needs a reason, and waives no gate."`
	File      File `json:"file"`
}

// ExcuseRequest frees nodes from being required.
type ExcuseRequest struct {
	Options
	Scope fleet.Scope `json:"scope"`
}

// RollbackRequest withdraws a version.
type RollbackRequest struct {
	Options
	To              plan.Version `json:"to,omitempty" doc:"The version to fall back to, if not each line's newest good one."`
	WithoutFallback bool         `json:"without_fallback,omitempty" doc:"Go ahead even if none of the version's lines has another good version."`
}

// PublishRequest gives a version's name to bytes that have been uploaded.
type PublishRequest struct {
	Options
	Model    plan.Model        `json:"model" doc:"What the upload returned. Add name for a model other than inspect."`
	Metadata map[string]string `json:"metadata,omitempty" doc:"Free notes, such as the training run. At most 64 keys and 16 KiB."`
}

// RepublishRequest gives a published model's bytes a new name.
type RepublishRequest struct {
	Options
	From plan.Version `json:"from"`
}

// TokenRequest creates a token. The caller makes the secret, so that it never reaches HQ's log and a retry cannot lose it.
type TokenRequest struct {
	Options
	Role  plan.Role     `json:"role" enum:"viewer,publisher,operator,admin,backup,labels,metrics,plant-operator,plant-viewer,plant-quality,join-site,join-node"`
	Plant fleet.PlantID `json:"plant,omitempty" doc:"The plant, for all roles but viewer, publisher, operator, admin and backup."`
	Hash  plan.Digest   `json:"hash" doc:"The SHA-256 of a random secret, in hex."`
	Life  int32         `json:"life_s,omitempty" doc:"How many seconds a join token lasts."`
	Hosts []string      `json:"hosts,omitempty" maxItems:"8" doc:"For join-site: the host names or addresses that the agents' certificates may carry."`
}

// Status is the fleet as the leader sees it, or what a replica without a majority remembers of it.
type Status struct {
	FleetView
	// Stale says that the replica has no majority: the plan may be old, and every node is unknown.
	Stale bool `json:"stale"`
	// HQ is the replica that answered. If the status is stale, its Trouble says what to do.
	HQ Replica `json:"hq"`
}

// Replica is one HQ replica's own view. Replicas count from 1.
type Replica struct {
	Number int `json:"number"`
	// Leader is zero while it knows of none.
	Leader int `json:"leader"`
	// Booting says that it may not take part yet.
	Booting bool `json:"booting"`
	// Closed says that HQ has a majority, and takes no change until it has caught up with its plants.
	Closed bool       `json:"closed,omitempty"`
	Epoch  plan.Epoch `json:"epoch"`
	// Build is the version of kestrel that it runs.
	Build string `json:"build,omitempty"`
	// Level is that of its build, and FleetLevel the least that a replica must have.
	Level      int `json:"level,omitempty"`
	FleetLevel int `json:"fleet_level,omitempty"`
	// Silent lists the replicas that do not answer this one.
	Silent []int `json:"silent,omitempty"`
	// Trouble says whom it waits for and what to do.
	Trouble string `json:"trouble,omitempty"`
	// Lacks lists the models that it should hold, and has yet to copy from the others.
	Lacks []plan.Version `json:"lacks_models,omitempty"`
	// LacksArchive counts the parts of the archive that it has yet to copy.
	LacksArchive int `json:"lacks_archive_parts,omitempty"`
}

// Model is a published version and where it stands.
type Model struct {
	ModelRecord
	// Rollout is the state of its latest rollout, if it has had one.
	Rollout   Phase `json:"rollout,omitempty"`
	Withdrawn bool  `json:"withdrawn"`
	// GoodOn is the number of lines whose newest good version it is.
	GoodOn int `json:"good_on_lines"`
	// Runner names the one that it brings.
	Runner   string    `json:"runner,omitempty"`
	Variants []Variant `json:"variants,omitempty"`
	// Held has the alarms on its files that nobody has lifted. They outlast a rollout, and hold the next.
	Held []Obstacle `json:"held,omitempty"`
}

// BackupQuery goes with the request for a backup.
type BackupQuery struct {
	Replaces string `query:"replaces" doc:"Identifies the backup that this one is to replace. HQ refuses if it lacks any change that that one has."`
}

// RestoreQuery goes with a backup that is to be restored.
type RestoreQuery struct {
	Reason  string `query:"reason" doc:"Why, for the audit history."`
	Replace bool   `query:"replace" doc:"Go ahead although HQ has changes that the backup lacks."`
	Drill   bool   `query:"drill" doc:"Restore to an empty HQ for practice. It then serves no plant and sends no webhook."`
	// FromPlant takes the place of the body.
	FromPlant fleet.PlantID `query:"from_plant" doc:"Restore this plant's copy of HQ's log, and no file."`
}

// RejoinRequest moves a plant that has diverged to HQ's plan.
type RejoinRequest struct {
	Options
	Retire []fleet.Scope `json:"retire,omitempty" doc:"The lines that are meant to stop, although they may be running."`

	ShortenRetention bool `json:"shorten_retention,omitempty" doc:"Go ahead although HQ's plan deletes records that the plant now keeps."`
}

// HistoryQuery selects a page of the audit history. The zero value means the newest 100 entries.
type HistoryQuery struct {
	Version plan.Version `query:"version" doc:"Keep only the entries about this version."`
	Before  uint64       `query:"before" doc:"Keep only the entries with a lower seq. To page back, give the first seq of the last page."`
	Limit   int          `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Search  string       `query:"search" maxLength:"200" doc:"Keep only the entries that have all of these words, in any case: in who, what, why or the details."`
	Brief   bool         `query:"brief" doc:"Leave out the evidence, which is most of the bytes."`
}
