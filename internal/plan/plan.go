package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
)

// Format is the version of the encoding of a plan in one piece, and FormatInSections that of a header with sections.
const (
	Format           = 1
	FormatInSections = 2
)

// RollbackPromise is the time within which connected nodes must have obeyed a rollback.
const RollbackPromise = 5 * time.Minute

// DefaultMaxReinspect is the share of a line's parts that a replaced version may send to re-inspection.
const DefaultMaxReinspect = 0.01

// Plan is one plant's whole desired state at an epoch. It is never changed once made.
// Each field needs a place in Parts, and a line in Split and Join.
type Plan struct {
	Format   int            `json:"format"`
	Cluster  string         `json:"cluster"`
	Plant    fleet.PlantID  `json:"plant"`
	Epoch    Epoch          `json:"epoch"`
	Settings fleet.Settings `json:"settings"`
	Site     fleet.Site     `json:"site"`
	Lines    []Line         `json:"lines"`
	// Level is the fleet's build.Level. A machine may store nothing that needs a higher one.
	Level int `json:"level,omitempty"`
	// Mark and Run complete its Point. Runs has the other runs whose plans it may replace.
	Mark PackedMark `json:"history,omitempty"`
	Run  RunID      `json:"run,omitempty"`
	Runs Runs       `json:"runs,omitempty"`
	// Models has an entry for every candidate, good and prefetched version.
	Models map[Version]Model `json:"models"`
	// Variants and Runners have an entry for those of them that have any.
	Variants map[Version]Variants `json:"variants,omitempty"`
	Runners  map[Version][]Runner `json:"runners,omitempty"`
	// Deleted lists those of them whose files HQ has deleted, sorted. No line can count on falling back to one.
	Deleted []Version `json:"deleted,omitempty"`
	// Rollouts has an entry for every rollout with a candidate on one of the lines.
	Rollouts []Rollout `json:"rollouts,omitempty"`
	// Withdrawn lists every version that HQ has ever rolled back under a model name that the plant has had, sorted.
	Withdrawn []Version `json:"withdrawn,omitempty"`
	// Withdrawals has the files of those versions, so that each node can tell by itself what else has them.
	Withdrawals Withdrawals `json:"withdrawals,omitempty"`
	// Generations has that of the files of each of Models.
	Generations map[Version]int `json:"generations,omitempty"`
	// Republished has the earlier names of those files.
	Republished []Republication `json:"republished,omitempty"`
	// Holds lists the holds that HQ knows to stand in the plant, and Lifted the last that it has lifted of each scope.
	Holds  []HoldRecord `json:"holds,omitempty"`
	Lifted []HoldRecord `json:"lifted,omitempty"`
	// LinkRate is the most that the plant's link is said to bring of a model, or zero.
	LinkRate fleet.BitRate `json:"link_rate,omitempty"`
	// Agents names the plant's site agents that have enrolled and are not revoked.
	Agents []string `json:"agents,omitempty"`
	// Locals lists the plant's own rollbacks and disagreement alarms that HQ has heard of and that still stand, for a plant that
	// has lost its disks.
	Locals Locals `json:"locals,omitempty"`
	// Refusals lifts suspensions. It has at most one entry for a token and version.
	Refusals []Refusal `json:"refusals,omitempty"`
	// First has, for each of Versions, an epoch before which no node served it. It repeats no name, since a rollback
	// waits for every byte. A plan of an earlier release lacks it.
	First []Epoch `json:"first,omitempty"`
	// FirstGood has, for each of Models by name, the epoch at which it first became good in the fleet, or zero.
	FirstGood []Epoch `json:"first_good,omitempty"`
	// Former has the epoch at which each enrolled node last left the roster or went into maintenance, and Replaced that
	// at which a machine with its name was first revoked. A trace must account for their parts too.
	Former   map[fleet.NodeID]Epoch `json:"former,omitempty"`
	Replaced map[fleet.NodeID]Epoch `json:"replaced,omitempty"`
	// Tokens are the plant's own tokens that are in force.
	Tokens []Token `json:"tokens,omitempty"`
	// Joins are the join tokens with which the plant's agents may admit a spare node.
	Joins []Join `json:"joins,omitempty"`
	// Revoked lists the keys of the plant's machines that have been revoked.
	Revoked []KeyID `json:"revoked,omitempty"`
	// Barred has, for the names that HQ has revoked without knowing their keys for sure, the epoch at which it did.
	Barred map[string]Epoch `json:"barred,omitempty"`
	// Ended lets a machine tell a token that is revoked from one that it has yet to hear of.
	Ended Ended `json:"ended,omitzero"`
	// Key is the number of the key that signs the plan. It starts at zero, and each rotation raises it.
	Key int `json:"key,omitempty"`
	// Upgrade is the standing order about the machines' own build.
	Upgrade Upgrade `json:"upgrade,omitzero"`
	// Lacks lists the model names whose sections this machine does not have, sorted. The plan then has no track, version or
	// rollout of those.
	Lacks []fleet.ModelName `json:"-"`
}

// Ended has the latest revocations of the plant's tokens. It has HQ's own too, for an HQ that has lost them, and finds them in
// no copy of its log.
type Ended struct {
	Tokens []EndedToken `json:"tokens,omitempty"`
	// SignedOut has the number of the last ending of each person's sessions.
	SignedOut map[string]Epoch `json:"signed_out,omitempty"`
}

// EndedToken names a token that is revoked.
type EndedToken struct {
	Hash  Digest        `json:"hash"`
	Plant fleet.PlantID `json:"plant,omitempty"`
	// Time names the change by which this history has revoked an admin token, and Ousted says that its holder did not make that.
	// Release 4 gives neither.
	Time   time.Time `json:"time,omitzero"`
	Ousted bool      `json:"ousted,omitempty"`
}

// KeyID is the hash of a machine's public key, which stays the same when its certificate is renewed.
type KeyID string

// Line is a line's roster and the versions that it may run. Read those with Track.
type Line struct {
	fleet.Line
	// These are the fields of the default model name's Track, where release 3 reads them.
	Candidate *Candidate `json:"candidate,omitempty"`
	Ahead     []Release  `json:"ahead,omitempty"`
	Good      []Release  `json:"good"`
	Former    []Version  `json:"former,omitempty"`
	Prefetch  Version    `json:"prefetch,omitempty"`
	// Tracks has an entry for each further name.
	Tracks []Track `json:"tracks,omitempty"`
}

// Release is a version with its place in a line's history.
type Release struct {
	Version Version `json:"version"`
	// Since orders a line's versions. It is the epoch at which the version's rollout started, which also identifies
	// that rollout, or the epoch at which the version was made good without one.
	// It is 1 for a version given to a line that had no good one, so that a running rollout still counts as newer.
	// Promotion leaves it unchanged.
	Since Epoch `json:"since"`
	// Unwatched says that it is not compared with the version before it: its rollout turned that off, or a rollback chose it.
	Unwatched bool `json:"unwatched,omitempty"`
	// SentBack says that the line's counts never withdraw it. Of a good version it says that the line went back to it from
	// a newer one, which may well be the stronger. Of a candidate it says that other lines rely on it, so its gate only cancels.
	SentBack bool `json:"sent_back,omitempty"`
	// ReinspectCap is what its rollout file set instead of DefaultMaxReinspect, or zero.
	ReinspectCap float64 `json:"reinspect_cap,omitempty"`
	// AllowedLoss is by how much its rollout file raised max_recall_drop above the default. Its watches tolerate so much more.
	AllowedLoss float64 `json:"allowed_loss,omitempty"`
	// Floor is its rollout file's SoleFloor, by which labels lift a hold that has outlasted the rollout.
	Floor RecallFloor `json:"recall_floor,omitzero"`
	// Limits are its rollout file's, which a line that takes it late must meet too.
	Limits Limits `json:"limits,omitzero"`
	// Lag describes the earlier releases that other lines had, and that this line's list lacks.
	Lag Lag `json:"lag,omitzero"`
	// ReferenceDoubtCleared says of a line's good version that its rollout had cleared the line, so a doubt on references does not hold it.
	ReferenceDoubtCleared bool `json:"doubt_cleared,omitempty"`
	// LossAccepted says of a line's good version or candidate that a person has waived a loss that its master images prove.
	LossAccepted bool `json:"loss_accepted,omitempty"`
	// storedStage gives it Stage.
	storedStage
	// Lifted is the epoch that lifted a hold of this taken release, until HQ has heard that the line is back on it.
	Lifted Epoch `json:"lifted,omitempty"`
	// Basis says how the line came by it, if no gate tested it there. Only HQ's state has this, and no plan.
	Basis Basis `json:"basis,omitempty"`
}

// Same reports whether the two are one version in one place of a line's history.
func (r Release) Same(other Release) bool {
	return r.Version == other.Version && r.Since == other.Since
}

// Compared reports whether a loss against the version before it counts against the release.
func (r Release) Compared() bool { return !r.Unwatched && !r.SentBack }

// MaxReinspect returns the share of a line's parts that the version before it may send to re-inspection.
func (r Release) MaxReinspect() float64 { return cmp.Or(r.ReinspectCap, DefaultMaxReinspect) }

// Candidate is a track's offer.
type Candidate struct {
	Release
	// Wave is the rollout's current wave, which is the wave that this line's parts count towards.
	Wave int `json:"wave"`
	// Shadow keeps the good version giving the verdict, while the candidate only gives its opinion.
	Shadow bool `json:"shadow,omitempty"`
	// Late says that its rollout has passed already, without this line.
	Late bool `json:"late,omitempty"`
	// Back says that this line goes back to it from a newer version, and so is not held by its references.
	Back bool `json:"back,omitempty"`
	// Kept lists the nodes on which it is in shadow whatever the wave, so that they can be compared with their line mates.
	Kept []fleet.NodeID `json:"kept,omitempty"`
	// FallbackKeepers lists the nodes that do not load it yet, and so keep the good version's fallback loaded.
	FallbackKeepers []fleet.NodeID `json:"spared,omitempty"`
	// Cleared says that a doubt on the line's references does not hold it: a person waived the doubt, or the gate let the
	// line go live knowing of it.
	Cleared bool `json:"cleared,omitempty"`
}

// Rollout is what a plant needs to run a rollout's rollback tests by itself.
type Rollout struct {
	Release
	Criteria Criteria `json:"criteria"`
	// Late says that it has passed already, and is listed only for the references of a late offer.
	Late bool `json:"late,omitempty"`
}

// Token is the hash of a bearer token, and what its holder may do.
type Token struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	Hash Digest `json:"hash"`
}

// Join is the hash of a join token for nodes, and when it ends.
type Join struct {
	Name    string    `json:"name"`
	Hash    Digest    `json:"hash"`
	Expires time.Time `json:"expires"`
	// Created tells an HQ that has lost the token which revoked machines can have known it. Release 4 gave none.
	Created time.Time `json:"created,omitzero"`
}

// Role is what a token's holder may do.
type Role string

// The first five roles are for HQ's API, and the others for one plant's.
const (
	Viewer        Role = "viewer"
	Publisher     Role = "publisher"
	Operator      Role = "operator"
	Admin         Role = "admin"
	Backup        Role = "backup"
	Labels        Role = "labels"
	PlantOperator Role = "plant-operator"
	PlantQuality  Role = "plant-quality"
	PlantViewer   Role = "plant-viewer"
	Metrics       Role = "metrics"
)

// Ranks lists the roles at HQ of which each may do all that those before it may.
var Ranks = []Role{Viewer, Publisher, Operator, Admin}

// The roles of join tokens, which can only enrol one plant's site agents, or its nodes.
const (
	JoinSite Role = "join-site"
	JoinNode Role = "join-node"
)

// Covers reports whether a token of this role may do, in its plant, all that one of the other may.
func (r Role) Covers(other Role) bool {
	switch r {
	case PlantOperator:
		return slices.Contains([]Role{r, PlantQuality, PlantViewer, Labels, Metrics}, other)
	case PlantQuality:
		return slices.Contains([]Role{r, PlantViewer, Labels}, other)
	}
	return r == other
}

// Joins reports whether the role is that of a join token.
func (r Role) Joins() bool { return r == JoinSite || r == JoinNode }

// Line returns the line with the given id, or nil.
func (p *Plan) Line(id fleet.LineID) *Line {
	for i := range p.Lines { // slices.IndexFunc would copy each line
		if p.Lines[i].ID == id {
			return &p.Lines[i]
		}
	}
	return nil
}

// SameRoster reports whether the two plans list the same nodes and model names in the same order.
func (p *Plan) SameRoster(other *Plan) bool {
	return slices.EqualFunc(p.Lines, other.Lines, func(x, y Line) bool {
		return slices.EqualFunc(x.Nodes, y.Nodes, fleet.Node.Equal) && slices.Equal(x.Models, y.Models)
	})
}

// Versions returns the withdrawn versions, and then those of Models by name.
func (p *Plan) Versions() []Version {
	return slices.Concat(p.Withdrawn, slices.Sorted(maps.Keys(p.Models)))
}

// Signed is a plan as it travels and is stored: the exact bytes that HQ signed.
type Signed struct {
	// Body is the whole plan, or its header with the hash of each section. Like a section, it is JSON in one Snappy block:
	// a roster repeats itself, and a rollback waits for every byte of it.
	Body      []byte `json:"body"`
	Signature []byte `json:"signature"`
	// Sections has those that go with a header, in any order. The signature covers them through their hashes.
	Sections []Packed `json:"sections,omitempty"`
}
