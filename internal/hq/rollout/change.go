package rollout

import (
	"errors"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// ErrStale means that another change came first. Nothing has changed, and the request may be decided again.
var ErrStale = errors.New("the state has changed since this was decided")

// Change is a decided result, as it enters the log.
type Change struct {
	// After is the Seq of the state that it was decided against, and the only one that it applies to.
	After   uint64     `json:"after"`
	Epoch   plan.Epoch `json:"epoch"`
	Patches []Patch    `json:"patches,omitempty"`
	// Touched is nil if a new epoch is to be that of every plant's plan.
	Touched *Touched `json:"touched,omitempty"`
	// Entry is nil if the change leaves no trace in the history. It then leaves Seq and the epoch as they are.
	Entry *api.Entry `json:"entry"`
	// Notes follow it in the history.
	Notes []*api.Entry `json:"notes,omitempty"`
	// Needs is for the leader, which must ask the replicas before it proposes a change that raises the level.
	Needs Need `json:"-"`
}

// Patch assigns to the State's fields of the same names. In a map it sets only the keys that it has.
type Patch struct {
	trust.Records
	Fleet    *fleet.File                      `json:"fleet,omitempty"`
	Models   map[plan.Version]api.ModelRecord `json:"models,omitempty"`
	Runners  Runners                          `json:"runners,omitempty"`
	Good     []GoodLines                      `json:"good,omitempty"`
	Rollouts map[plan.Version]*Rollout        `json:"rollouts,omitempty"`
	// A nil value in Targets deletes its key.
	Targets     map[plan.Version]*Targets     `json:"targets,omitempty"`
	Withdrawn   map[plan.Version]Withdrawal   `json:"withdrawn,omitempty"`
	Left        map[fleet.NodeID]plan.Epoch   `json:"left,omitempty"`
	Heard       map[fleet.NodeID]plan.Epoch   `json:"heard,omitempty"`
	First       map[plan.Version]plan.Epoch   `json:"first,omitempty"`
	FirstGood   map[plan.Version]plan.Epoch   `json:"first_good,omitempty"`
	Recorded    map[fleet.LineID]bool         `json:"recorded,omitempty"`
	Locals      map[fleet.PlantID]plan.Locals `json:"locals,omitempty"`
	Paces       ByTrack[Pace]                 `json:"paces,omitempty"`
	Recovery    *Recovery                     `json:"recovery,omitempty"`
	Former      map[fleet.NodeID]plan.Epoch   `json:"former,omitempty"`
	Closed      map[fleet.PlantID]fleet.Site  `json:"closed,omitempty"`
	RetiredGood ByTrack[[]plan.Release]       `json:"retired_good,omitempty"`
	Freeze      *api.Freeze                   `json:"freeze,omitempty"`
	Consent     *Consent                      `json:"consent,omitempty"`
	Alone       *time.Duration                `json:"alone,omitempty"`
	Rejoined    map[fleet.PlantID]plan.Runs   `json:"rejoined,omitempty"`
	Namesakes   map[fleet.PlantID]Namesakes   `json:"namesakes,omitempty"`
	// A nil value in Unconfirmed deletes its key.
	Unconfirmed map[fleet.PlantID]*Unconfirmed `json:"unconfirmed,omitempty"`
	// Level raises the fleet's.
	Level int `json:"level,omitempty"`
	// BuriedHeads are added to the list.
	BuriedHeads []plan.Head `json:"buried_heads,omitempty"`
	// Run becomes the current run, and ends any Rescue.
	Run plan.RunID `json:"run,omitempty"`
	// Holds takes the place of the like records, and Unheld lists those to delete.
	Holds  []plan.HoldRecord `json:"holds,omitempty"`
	Unheld []plan.Hold       `json:"unheld,omitempty"`
	// Refusals replaces the whole list.
	Refusals []plan.Refusal `json:"refusals,omitempty"`
	// Buried is added to the set.
	Buried plan.Withdrawals `json:"buried,omitempty"`
	// Retired lists the lines whose track of the default name is to be deleted from Good and Paces, and Dropped other tracks.
	Retired []fleet.LineID  `json:"retired,omitempty"`
	Dropped []fleet.TrackID `json:"dropped,omitempty"`
	// Thinned replaces the history's entry of the same Seq.
	Thinned *api.Entry `json:"thinned,omitempty"`
	Past    *PastPatch `json:"past,omitempty"`
}

// GoodLines gives several lines the same good versions.
type GoodLines struct {
	Model    fleet.ModelName `json:"model,omitempty"`
	Lines    []fleet.LineID  `json:"lines"`
	Releases []plan.Release  `json:"releases"`
}

// Apply returns the state that follows from the change. With ErrStale it returns s itself.
func (s *State) Apply(c *Change) (*State, error) {
	if c.After != s.Seq {
		return s, ErrStale
	}
	next, own := *s, &ownMaps{}
	for _, p := range c.Patches {
		next.assign(p, own)
	}
	next.index.revisions = s.index.revisions.after(s, &next, c.Patches)
	if c.Entry == nil {
		return &next, nil
	}
	if c.Epoch != s.Epoch {
		next.Epoch, next.Runs = c.Epoch, next.Runs.leaving(s.Epoch)
		next.PlanEpochs = s.PlanEpochs.after(c.Touched, s.Epoch, c.Epoch)
	}
	for _, e := range append([]*api.Entry{c.Entry}, c.Notes...) {
		next.Seq++
		next.addToHistory(e)
	}
	return &next, nil
}

// assign replaces each field that the patch touches, and so leaves alone the states that share the old one.
func (s *State) assign(p Patch, own *ownMaps) {
	if p.Fleet != nil {
		s.Fleet = p.Fleet
	}
	if p.Recovery != nil {
		s.Recovery = p.Recovery
	}
	if p.Run != 0 {
		s.Runs.Current, s.Rescue = p.Run, nil
	}
	if len(p.BuriedHeads) > 0 {
		s.BuriedHeads = slices.Concat(s.BuriedHeads, p.BuriedHeads)
	}
	if p.Freeze != nil {
		s.Freeze = p.Freeze
	}
	if p.Consent != nil {
		s.Consent = p.Consent
	}
	if p.Alone != nil {
		s.Alone = *p.Alone
	}
	if p.Refusals != nil {
		s.Refusals = p.Refusals
	}
	if p.Buried != nil {
		s.Buried = s.Buried.With(p.Buried...)
	}
	if p.Thinned != nil {
		s.History, s.index.historyUsed = slices.Clone(s.History), nil
		s.History.replace(p.Thinned)
	}
	if p.Past != nil {
		p.Past.assignTo(s)
	}
	good := ByTrack[[]plan.Release]{}
	for _, group := range p.Good {
		for _, line := range group.Lines {
			good.Set(group.Model.On(line), group.Releases)
		}
	}
	gone := slices.Clip(p.Dropped)
	for _, line := range p.Retired {
		gone = append(gone, fleet.TrackID{Line: line})
	}
	s.Good = s.Good.with(good, gone...)
	s.Closed = overlay(s.Closed, p.Closed)
	s.RetiredGood = s.RetiredGood.with(p.RetiredGood)
	s.Paces = s.Paces.with(p.Paces, gone...)
	s.Targets = overlay(s.Targets, p.Targets, nilKeys(p.Targets)...)
	s.index.noteTargets(p.Targets)
	s.Unconfirmed = overlay(s.Unconfirmed, p.Unconfirmed, nilKeys(p.Unconfirmed)...)
	s.Rejoined = overlay(s.Rejoined, p.Rejoined)
	s.Namesakes = overlay(s.Namesakes, p.Namesakes)
	s.Models = overlay(s.Models, p.Models)
	s.Runners = overlay(s.Runners, p.Runners)
	own.assign(s, &p)
	s.Left = overlay(s.Left, p.Left)
	s.Heard = overlay(s.Heard, p.Heard)
	s.FirstGood = overlay(s.FirstGood, p.FirstGood)
	s.Recorded = overlay(s.Recorded, p.Recorded, p.Retired...)
	s.Tokens = overlay(s.Tokens, p.Tokens)
	s.Barred = overlay(s.Barred, p.Barred)
	s.SignedOut = overlay(s.SignedOut, p.SignedOut)
	s.Webhooks = overlay(s.Webhooks, p.Webhooks)
	s.Machines = overlay(s.Machines, p.Machines)
	s.Revoked = overlay(s.Revoked, p.Revoked)
	s.Level = max(s.Level, p.Level)
	s.PlanKey = max(s.PlanKey, p.PlanKey)
	s.Former = overlay(s.Former, p.Former)
	if len(p.Holds)+len(p.Unheld) > 0 {
		s.Holds = withHolds(s.Holds, p.Holds, p.Unheld)
		s.index.setHolds(s.Holds)
	}
	s.Locals = overlay(s.Locals, p.Locals)
}
