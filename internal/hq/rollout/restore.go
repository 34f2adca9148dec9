package rollout

import (
	"slices"
	"strings"

	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// A closed HQ adds nothing to its history, since any entry would part it from a longer log that a plant has yet to show.
// So the functions here replace the state, and what people have done waits in Rescue until HQ opens.

// Rescue is what admins have done to an HQ that has not opened since.
type Rescue struct {
	Steps []RescueStep `json:"steps"`
	// Picked is the history that one has chosen over others, if any. A copy that lacks it is then no rival.
	Picked plan.Head `json:"picked,omitzero"`
	// Aside has the states that were replaced, to be buried.
	Aside []*State `json:"aside,omitempty"`
}

// RescueStep is one restore or forced start.
type RescueStep struct {
	Request string `json:"request"`
	By      string `json:"by"`
	Reason  string `json:"reason"`
	// What completes "HQ was".
	What string `json:"what"`
	// Opens says that HQ is to wait for no plant.
	Opens bool `json:"opens,omitempty"`
	// Interrupts is the run in which HQ was open until a restore, if it was.
	Interrupts plan.RunID `json:"interrupts,omitempty"`
}

func (s *State) rescue() Rescue {
	if s.Rescue == nil {
		return Rescue{}
	}
	return *s.Rescue
}

// Aside returns the states that restores have replaced since HQ was last open.
func (s *State) Aside() []*State { return s.rescue().Aside }

// Forced reports whether an admin has told HQ to open without its plants.
func (s *State) Forced() bool {
	return slices.ContainsFunc(s.rescue().Steps, func(step RescueStep) bool { return step.Opens })
}

// Rescued returns the state with one more step on record.
func (s *State) Rescued(step RescueStep) *State {
	next, r := *s, s.rescue()
	r.Steps = append(slices.Clip(r.Steps), step)
	next.Rescue = &r
	return &next
}

// Pick returns the state with one more step on record, by which an admin has chosen a history that it continues.
func (s *State) Pick(h plan.Head, step RescueStep) *State {
	next := s.Rescued(step)
	next.Rescue.Picked = h
	return next
}

// Rivals reports whether a copy has changes that a closed HQ must not open without, unless a person says so.
func (s *State) Rivals(other *State) bool {
	return !s.Supersedes(other.Head()) && other.Continues(s.rescue().Picked)
}

// YieldsTo reports whether a closed HQ loses nothing by taking a copy in the place of its state.
func (s *State) YieldsTo(other *State) bool {
	return other.Supersedes(s.Head()) && other.Continues(s.rescue().Picked)
}

// CatchUp returns the state of a closed HQ that takes a copy to which it yields.
func (s *State) CatchUp(other *State) *State {
	next := *other
	next.Rescue = s.Rescue
	return &next
}

// StillClosed returns a state that an opening has made, for an HQ that must open once more. What admins have told the closed
// one holds for that opening too.
func StillClosed(opened, closed *State) *State {
	next, r := *opened, closed.rescue()
	next.Rescue = &Rescue{Picked: r.Picked}
	if i := slices.IndexFunc(r.Steps, func(step RescueStep) bool { return step.Opens }); i >= 0 {
		forced := r.Steps[i]
		forced.Request = "" // the first opening may have answered it
		next.Rescue.Steps = []RescueStep{forced}
	}
	return &next
}

// Restore returns the state of an HQ that takes a backup or a plant's copy, which its own history does not continue.
// It is closed afterwards. If that drops changes of the present state, it needs replace.
func (s *State) Restore(backup *State, step RescueStep, replace bool) (*State, error) {
	next := s.CatchUp(backup).Rescued(step)
	// The receivers are still to hear the end of the alarms that the replaced state has told them of, and what they have rejected.
	for name, told := range s.Webhooks {
		if hook, kept := next.Webhooks[name]; kept && hook.Created.Equal(told.Created) {
			hook.Alarms, hook.Rejected = hook.Alarms.With(told.Alarms), slices.Concat(hook.Rejected, told.Rejected)
			next.assign(Patch{Records: trust.Records{Webhooks: map[string]trust.Webhook{name: hook}}}, nil)
		}
	}
	switch {
	case s.YieldsTo(backup):
	case replace:
		aside := *s
		aside.Rescue = nil
		next.Rescue.Picked, next.Rescue.Aside = backup.Head(), append(slices.Clip(next.Rescue.Aside), &aside)
	default:
		return nil, refused("HQ has %s that this lacks: to drop them, but for rollbacks, revocations, versions, tokens and webhooks, give --replace", s.Describe(backup))
	}
	return next, nil
}

// Describe counts the changes that the other state lacks, and names the last few.
func (s *State) Describe(other *State) string {
	const named = 5
	beyond := s.Beyond(other)
	var last []string
	for _, e := range slices.Backward(beyond[max(0, len(beyond)-named):]) {
		last = append(last, e.Time.Format("2 Jan 15:04 MST")+" "+e.By+": "+e.Summary)
	}
	return prose.Count(len(beyond), "change") + " (the latest first: " + strings.Join(last, "; ") + ")"
}

// ForDrill returns a backup as the state of a spare HQ, which has no effect outside itself.
func (s *State) ForDrill(spare *State, step RescueStep) *State {
	next, r := s.Rescued(step), s.recovery()
	r.Drill = true
	next.Cluster, next.Tokens, next.Recovery = spare.Cluster, overlay(s.Tokens, spare.Tokens), &r
	return next
}

// Drill reports whether HQ was restored for practice. It then signs no plan and no certificate, and sends no webhook.
func (s *State) Drill() bool { return s.recovery().Drill }
