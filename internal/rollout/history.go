package rollout

import (
	"slices"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// Entry is one change in the audit history.
type Entry struct {
	// Seq numbers the entries from 1.
	Seq uint64 `json:"seq"`
	// Epoch is the fleet's epoch after the change.
	Epoch plan.Epoch `json:"epoch"`
	// Time is the leader's wall clock. It is for people, and decides nothing.
	Time time.Time `json:"time"`
	// By is a token's name, ByGate, a plant's id, or the name of the replica that enrolled machines.
	By      string       `json:"by"`
	Action  Action       `json:"action"`
	Version plan.Version `json:"version,omitempty"`
	// Summary says what happened in one line, and Details lists what followed from it.
	Summary string   `json:"summary"`
	Details []string `json:"details,omitempty"`
	// Reason is what the operator or the gate gave. An operator's is their own text, so escape it for display.
	Reason   string         `json:"reason,omitempty"`
	Evidence *gate.Evidence `json:"evidence,omitempty"`
	// Request is the id of the request, and Command the hash of what it asked for.
	Request string `json:"request,omitempty"`
	Command string `json:"command_hash,omitempty"`
}

// ByGate is the author of the changes that HQ makes by itself.
const ByGate = "gate"

// Action is a kind of change.
type Action string

// The actions. Those from ActionPass on are not an operator's commands at HQ.
const (
	ActionPublish       Action = "publish"
	ActionDeleteModel   Action = "delete_model"
	ActionApplyFleet    Action = "apply_fleet"
	ActionStart         Action = "start"
	ActionPause         Action = "pause"
	ActionResume        Action = "resume"
	ActionApprove       Action = "approve"
	ActionCancel        Action = "cancel"
	ActionExcuse        Action = "excuse"
	ActionAdvance       Action = "advance"
	ActionRollback      Action = "rollback"
	ActionCreateToken   Action = "create_token"
	ActionRevokeToken   Action = "revoke_token"
	ActionAddWebhook    Action = "add_webhook"
	ActionRemoveWebhook Action = "remove_webhook"
	ActionRevokeMachine Action = "revoke_machine"
	ActionRotateKey     Action = "rotate_plan_key"
	ActionRestore       Action = "restore"
	ActionPass          Action = "pass_wave"
	ActionConfirm       Action = "confirm_rollback"
	ActionLocal         Action = "local_decision"
	ActionMerge         Action = "merge_plan"
	ActionEnrol         Action = "enrol"
	ActionWitness       Action = "agent_start"
)

// MadeBy returns the change that the request with the given id made, or nil.
func (s *State) MadeBy(request string) *Entry {
	if i := slices.IndexFunc(s.History, func(e *Entry) bool { return e.Request == request }); i >= 0 && request != "" {
		return s.History[i]
	}
	return nil
}

// Entries returns up to limit entries from before the one numbered before, oldest first. A before of zero means the
// newest entries, and a version other than "" keeps only those about it.
func (s *State) Entries(version plan.Version, before uint64, limit int) []*Entry {
	page := []*Entry{}
	for _, e := range slices.Backward(s.History) {
		if len(page) >= limit {
			break
		}
		if (before == 0 || e.Seq < before) && (version == "" || e.Version == version) {
			page = append(page, e)
		}
	}
	slices.Reverse(page)
	return page
}

const (
	// fullDecisions is how many of the newest decisions keep their evidence on every stratum.
	fullDecisions = 100
	// thinParts is how many strata and lines an older one keeps.
	thinParts = 3
)

// keepEvidence attaches evidence to the change. To keep years of history small, it also cuts one old decision's evidence
// down to the wave as a whole, the strata that proved a loss and the worst lines.
func (d *draft) keepEvidence(e gate.Evidence) {
	d.entry.Evidence = new(e.Brief())
	newer := 0
	for _, entry := range slices.Backward(d.History) {
		if entry.Evidence == nil {
			continue
		}
		if newer++; newer < fullDecisions {
			continue
		}
		old, thin := *entry, *entry.Evidence
		failed := without(thin.Strata, func(f gate.Finding) bool {
			return !slices.ContainsFunc(f.Tests, func(t gate.Test) bool { return t.Fail.Proven() })
		})
		thin.Strata, thin.Lines = slices.Clone(first(failed, thinParts)), slices.Clone(first(thin.Lines, thinParts))
		old.Evidence = &thin
		d.put(Patch{Thinned: &old})
		return
	}
}
