package rollout

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Restore must be the first change to a state that comes from a backup. It leaps to an epoch that HQ cannot have
// issued, and pauses the rollouts. What the plants have got since the backup comes back by a Merge.
type Restore struct {
	// Forced says that the state comes from one replica's log, by an override of the boot rule.
	Forced bool
	// Drill says that this HQ is for practice.
	Drill bool
	// Past is the epoch of the state that is being replaced, which a clock that is behind must not take the new one below.
	Past  plan.Epoch
	Ended Ended
}

func (c Restore) decide(d *draft) error { //nolint:unparam // Command needs the result
	backup, what := d.Epoch, "restored from a backup"
	switch {
	case c.Forced:
		what = "started by force from a log"
	case c.Drill:
		what = "restored, for a drill, from a backup"
	}
	d.leapPast(max(c.Past, c.Ended.Epoch), backup, what)
	if r := d.recovery(); !c.Forced {
		r.Drill, r.Isolated = c.Drill, len(d.LiveWebhooks()) > 0
		d.put(Patch{Recovery: &r})
	}
	d.endAgain(c.Ended)
	d.say(api.ActionRestore, "", "HQ was %s at epoch %d", what, backup)
	return nil
}

// inherit follows a Restore, and keeps what the state that it replaced knows of lines.
type inherit struct {
	replaced *State
	// continues says that the replaced state has all of the backup's history, and parted is the backup's epoch.
	continues bool
	parted    plan.Epoch
}

func (c inherit) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionMerge, "", "kept what HQ had decided since the backup")
	c.keepWithdrawals(d)
	d.keepRefusals(c.replaced.Refusals)
	if heard := laterThan(c.replaced.Heard, d.Heard); len(heard) > 0 {
		d.put(Patch{Heard: heard})
		d.reopenRollbacks(slices.Collect(maps.Keys(heard)))
	}
	for plant, locals := range c.replaced.Locals {
		// A plant that has lost its disks has its own rollbacks only from HQ.
		lost := without(d.Locals[plant].Missing(locals), func(l plan.Local) bool { return !l.Withdraws() })
		if len(lost) > 0 {
			d.raise()
			d.put(Patch{Locals: map[fleet.PlantID]plan.Locals{plant: slices.Concat(d.Locals[plant], lost)}})
		}
	}
	if c.continues {
		c.keepRetired(d)
		for _, r := range slices.SortedFunc(maps.Values(c.replaced.Rollouts), ByStart) {
			if r.Since > c.parted && r.Phase == api.Cancelled {
				d.retell(r)
			}
		}
	}
	for _, plant := range d.Fleet.Plants {
		p := c.replaced.Plan(plant.ID)
		if p == nil || d.Knows(plant.ID, p.Point()) || d.isEcho(p) {
			continue
		}
		if !c.continues {
			// That HQ was itself behind, so its word counts only where a line would have nothing.
			p.Lines, p.Rollouts = slices.DeleteFunc(p.Lines, func(l plan.Line) bool { return !d.Held(l.ID) || !c.hasNews(d, l) }), nil
		}
		merger{d, p, c.parted}.takeLines(&plant)
	}
	for _, r := range d.retarget(noLine) {
		d.end(*r, api.Cancelled, "cancelled because none of its required nodes is left in it")
	}
	return nil
}

// hasNews reports whether the replaced state has given a held line a version since the backup, or by a rollback's --to.
// Any other is one that the line has lost, and may be for its former product.
func (c inherit) hasNews(d *draft, line plan.Line) bool {
	return slices.ContainsFunc(first(d.usable(line.ID.Plant(), line.Good), 1), func(r plan.Release) bool {
		return r.Since > c.parted || slices.ContainsFunc(d.Good[line.ID], func(left plan.Release) bool { return c.replaced.Withdrawn[left.Version].To == r.Version })
	})
}

// keepWithdrawals repeats the rollbacks that the backup lacks, also for names of the same files that only the backup has.
func (c inherit) keepWithdrawals(d *draft) {
	lacking := without(c.replaced.withdrawals(), d.IsWithdrawn)
	d.buryWithdrawals(lacking, c.replaced.WithdrawnFiles(), "rolled back after the backup was taken")
	for _, v := range lacking {
		w, was := d.Withdrawn[v], c.replaced.Withdrawn[v]
		w.Time, w.By, w.Reason, w.To = was.Time, was.By, was.Reason, was.To
		d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w}})
		d.detail("%s stays rolled back", v)
	}
}

// keepRetired takes over what lines had when they left the fleet, which no plan shows. One that the backup still lists gets
// those versions at once, since the merge that retires it again records what it has then.
func (c inherit) keepRetired(d *draft) {
	d.put(Patch{RetiredGood: c.replaced.RetiredGood})
	d.setGood(func(line fleet.Line) []plan.Release {
		had := without(c.replaced.RetiredGood[line.ID], func(r plan.Release) bool { return !c.replaced.Models[r.Version].Proven })
		if len(had) > 0 && !c.replaced.Fleet.Has(fleet.Scope(line.ID)) {
			return had
		}
		return d.Good[line.ID]
	})
	for _, line := range slices.Sorted(maps.Keys(d.RetiredGood)) {
		for _, r := range d.RetiredGood[line] {
			if model, was := d.Models[r.Version], c.replaced.Models[r.Version]; was.Proven && !model.Proven {
				model.Proven, model.Stopgap = true, was.Stopgap
				d.saveModel(model)
			}
		}
	}
}

// RestoreOver returns the state that a restore of s leaves. What HQ still knows of tokens, machines, webhooks, models and
// rollbacks outlives it: nobody is locked out or let back in, and a plant that was cut off still gets the rollback that it
// missed, and the version that it named. Either state may be the newer, since current may come from an old disk.
func (s *State) RestoreOver(current *State, restore Restore, req Request) (*State, api.Result, error) {
	state := new(*s)
	state.Cluster = current.Cluster // a drill may have a cluster of its own
	state.assign(Patch{Revoked: missing(current.Revoked, s.Revoked), Barred: laterThan(current.Barred, s.Barred), PlanKey: current.PlanKey})
	state.Tokens = combine(s.Tokens, current.Tokens, func(kept, now api.Token) bool { return kept.Hash == now.Hash && !kept.Revoked.IsZero() })
	if caller, byToken := current.Tokens[req.By]; byToken && restore.Ended.leavesNoOtherAdmin(state, caller) {
		state.Tokens[req.By] = caller // each side may have revoked the other's last admin
	}
	state.Machines = combine(s.Machines, current.Machines, func(kept, now api.MachineRecord) bool {
		_, replaced := state.Revoked[now.Key]
		_, revoked := state.Revoked[kept.Key]
		return replaced && !revoked || kept.Key == now.Key && kept.Expires.After(now.Expires)
	})
	for name, m := range state.Machines {
		found := func(r api.MachineRecord) bool { return r.Cloned && r.Key == m.Key }
		m.Cloned = found(s.Machines[name]) || found(current.Machines[name])
		state.Machines[name] = m
	}
	state.Webhooks = combine(s.Webhooks, current.Webhooks, func(kept, now Webhook) bool {
		return kept.Created.After(now.Created) || kept.Created.Equal(now.Created) && kept.Removed
	})
	for name, w := range state.Webhooks {
		w.Since = min(w.Since, s.Seq+1) // the later numbers will be given out again
		if w.Told = 0; s.Webhooks[name].Created.Equal(w.Created) {
			w.Told, w.Alarms = s.Webhooks[name].Told, w.Alarms.With(s.Webhooks[name].Alarms)
		}
		state.Webhooks[name] = w
	}
	state.SignedOut = combine(s.SignedOut, current.SignedOut, func(kept, now plan.Epoch) bool { return kept > now })
	state.Former = combine(s.Former, current.Former, func(kept, now plan.Epoch) bool { return kept > now })
	state.FirstGood = combine(s.FirstGood, current.FirstGood, func(kept, now plan.Epoch) bool { return kept < now })
	state.Models = combine(s.Models, current.Models, func(kept, now api.ModelRecord) bool { return !kept.Deleted || now.Deleted || kept.Digest != now.Digest })

	// Neither is for one administrator to undo in passing.
	state.Freeze = cmp.Or(current.Frozen(), s.Freeze)
	state.Fleet, state.Consent = new(*s.Fleet), nil
	state.Fleet.Settings.TwoPeople = s.Fleet.Settings.TwoPeople || current.Fleet.Settings.TwoPeople

	restore.Past = current.Epoch
	req.Command = restore
	state, result, err := state.Enact(req)
	if err != nil {
		return nil, result, err
	}
	req.Command = inherit{current, current.Continues(s.Head()), s.Epoch}
	state, kept, err := state.Enact(req)
	result.Epoch, result.Details = state.Epoch, slices.Concat(result.Details, kept.Details)
	for _, e := range current.entriesBeyond(s) {
		// The history must stay in the order of its epochs, and nothing may take these for changes that are in force.
		note := &api.Entry{
			Seq: state.Seq + 1, Epoch: state.Epoch, Time: e.Time, By: e.By, Action: api.ActionNote, Version: e.Version,
			Summary: beforeRestore + strings.TrimPrefix(e.Summary, beforeRestore), Details: e.Details, Reason: e.Reason,
		}
		state.Seq++
		state.addToHistory(note)
	}
	return state, result, err
}

const beforeRestore = "before the restore: "

// entriesBeyond returns the entries that the backup does not share.
func (s *State) entriesBeyond(backup *State) []*api.Entry {
	shared := 0
	for shared < min(len(s.History), len(backup.History)) && markOf(s.History[shared]) == markOf(backup.History[shared]) {
		shared++
	}
	return s.History[shared:]
}

// combine returns a new map with the records of both. Of two with one key it takes the current, unless the backup's wins.
func combine[K comparable, V any](backup, current map[K]V, wins func(kept, now V) bool) map[K]V {
	both := map[K]V{}
	maps.Copy(both, current)
	for key, kept := range backup {
		if now, known := current[key]; !known || wins(kept, now) {
			both[key] = kept
		}
	}
	return both
}
