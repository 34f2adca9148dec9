package api

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Result is the answer to a request.
type Result struct {
	// Epoch is the fleet's epoch once the request holds.
	Epoch plan.Epoch `json:"epoch"`
	// Changed is false if all was already as asked. A retry gets the first attempt's result.
	Changed bool         `json:"changed"`
	Version plan.Version `json:"version,omitempty"`
	Summary string       `json:"summary"`
	Details []string     `json:"details,omitempty"`
	// LeftOut covers the lines that leave a rolled-back version, and do not get the one that the rollback names.
	LeftOut []fleet.Scope `json:"left_out,omitempty"`
	// Incomplete says why a change that is saved may not do all that was asked, and when to repeat it.
	Incomplete string `json:"incomplete,omitempty"`
}

// NameTaken begins HQ's refusal of a machine whose join token is good, but whose name another holds. Agents know it by these words.
const NameTaken = "another machine has enrolled as"

// MachineRecord is the site agent or node that holds a name, or held it last.
type MachineRecord struct {
	Name string     `json:"name"`
	Key  plan.KeyID `json:"key"`
	// Host is the name or address that a site agent's certificates carry, if any. It is fixed when the key enrols.
	Host string `json:"host,omitempty"`
	// Token is the name of the join token that it showed. It is empty if HQ lost the record in a restore.
	Token    string    `json:"token,omitempty"`
	Enrolled time.Time `json:"enrolled"`
	// Cloned says that two machines have run with this key at once.
	Cloned bool `json:"cloned,omitempty"`
	// Expires is when its newest certificate ends.
	Expires time.Time `json:"expires"`
	// Spare says that the plant's agents have admitted it.
	Spare bool `json:"spare,omitempty"`
	// Rivals has the other keys that hold the name and are not revoked, as after two agents have each admitted a spare.
	// Key is the one that has last asked for its certificate.
	Rivals []Rival `json:"rivals,omitempty"`
}

// Rival is a further key that holds a name.
type Rival struct {
	Key      plan.KeyID `json:"key"`
	Token    string     `json:"token,omitempty"`
	Enrolled time.Time  `json:"enrolled"`
	Spare    bool       `json:"spare,omitempty"`
}

// ModelRecord is a published version.
type ModelRecord struct {
	plan.Model
	Version   plan.Version `json:"version"`
	Published time.Time    `json:"published"`
	By        string       `json:"by"`
	// From is the version whose bytes this one repeats.
	From plan.Version `json:"from,omitempty"`
	// Generation is that of plan.Files. Records from before release 4 have none.
	Generation int `json:"generation,omitempty"`
	// SameFolderAs is a version with the same weights, from before publishing recorded a decoder. Only records from
	// before Needs.FolderDigests have it.
	SameFolderAs plan.Version `json:"same_folder_as,omitempty"`
	Needs        ModelNeeds   `json:"needs,omitzero"`
	// Metadata has the publisher's free notes, such as the training run. It is no part of the model.
	Metadata map[string]string `json:"metadata,omitempty"`
	// Used is the Seq of the change that published it or last made it good. Clean-up takes the lowest first.
	Used uint64 `json:"used"`
	// Proven says that it has been good on some line.
	Proven bool `json:"proven,omitempty"`
	// Stopgap says that it became so only because those lines had nothing else.
	Stopgap bool `json:"stopgap,omitempty"`
	// Bases says why each of its variants may give unmarked verdicts. Any other marks them all.
	Bases map[plan.VariantName]VariantBasis `json:"variant_bases,omitempty"`
	// Deleted says that HQ does not hold the bytes. Publishing them again undoes it.
	Deleted bool `json:"deleted,omitempty"`
}

// Phase is where a rollout stands.
type Phase string

// The phases. A rollout that waits, for whatever reason, is Running.
const (
	Running    Phase = "running"
	Paused     Phase = "paused"
	Done       Phase = "done"
	RolledBack Phase = "rolled_back"
	Cancelled  Phase = "cancelled"
)

// Active reports whether the rollout has not ended.
func (p Phase) Active() bool { return p == Running || p == Paused }

// Token is a bearer token's record.
type Token struct {
	plan.Token
	// Plant is set for the roles that belong to one plant.
	Plant   fleet.PlantID `json:"plant,omitempty"`
	Created time.Time     `json:"created,omitzero"`
	Revoked time.Time     `json:"revoked,omitzero"`
	// Ousted is set for an admin token that neither it nor a token which stems from it has revoked. Only replicas of release 5 read it.
	Ousted bool `json:"ousted,omitempty"`
	// Relearnt says that the revocation is from a history which HQ had lost.
	Relearnt bool `json:"relearnt,omitempty"`
	// Expires is set for a join token.
	Expires time.Time `json:"expires,omitzero"`
	// Hosts has those that an agent may enrol with. It is nil, and allows any, in a join-site token from before release 4.
	Hosts []string `json:"hosts,omitzero"`
	// Person is set for a token that counts as its maker under two_people.
	Person string `json:"counts_as,omitempty"`
	// Login is set if that maker is a sign-on.
	Login Login `json:"login,omitzero"`
	// Since is the epoch that was current when the token was made.
	Since plan.Epoch `json:"since,omitempty"`
}

// Expired reports whether the token is a join token whose time is over.
func (t Token) Expired(now time.Time) bool { return t.Role.Joins() && now.After(t.Expires) }
