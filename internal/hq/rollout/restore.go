package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

const (
	// epochLead is how far the epoch jumps past one that HQ is known to have issued, when the clock gives no higher one.
	epochLead = 1_000_000
	// epochStride is the most by which the epoch in a replica's Ended is behind.
	epochStride = 500
)

// leap returns an epoch above any that HQ can have issued. That is the time in milliseconds wherever it will do, since
// an epoch that runs ahead of the clock is safe only while some disk remembers it.
func leap(known plan.Epoch, now time.Time) plan.Epoch {
	if clock := plan.Epoch(max(0, now.UnixMilli())); clock > known+epochStride {
		return clock
	}
	return known + epochLead
}

func (c Restore) decide(d *draft) error {
	backup := d.Epoch
	d.Epoch, d.raised = leap(max(backup, c.Past, c.Ended.Epoch), d.entry.Time), true
	r := Recovery{Backup: backup, Epoch: d.Epoch}
	if d.recovering() {
		r.Backup = d.Recovery.Backup // this backup still lacks what some plant got after the one before
	}
	d.put(Patch{Recovery: &r})
	d.noteRestore()
	what := "restored from a backup"
	if c.Forced {
		what = "started by force from a log"
	}
	for _, r := range d.Active() {
		d.pause(*r, "paused because HQ was "+what)
		d.detail("paused the rollout of %s", r.Version)
	}
	d.endAgain(c.Ended)
	d.say(api.ActionRestore, "", "HQ was %s at epoch %d", what, backup)
	return nil
}

// RestoreOver returns the state that a restore of s leaves. What HQ still knows of tokens, machines, webhooks, models and
// rollbacks outlives it: nobody is locked out or let back in, and a plant that was cut off still gets the rollback that it
// missed. Either state may be the newer, since current may come from an old disk.
func (s *State) RestoreOver(current *State, ended Ended, req Request) (*State, api.Result, error) {
	state := new(*s)
	state.assign(Patch{Revoked: current.Revoked, PlanKey: current.PlanKey})
	state.Tokens = combine(s.Tokens, current.Tokens, func(kept, now api.Token) bool { return kept.Hash == now.Hash && !kept.Revoked.IsZero() })
	state.Machines = combine(s.Machines, current.Machines, func(kept, now api.MachineRecord) bool {
		_, replaced := state.Revoked[now.Key]
		_, revoked := state.Revoked[kept.Key]
		return replaced && !revoked || kept.Key == now.Key && kept.Expires.After(now.Expires)
	})
	state.Webhooks = combine(s.Webhooks, current.Webhooks, func(kept, now Webhook) bool {
		return kept.Created.After(now.Created) || kept.Created.Equal(now.Created) && kept.Removed
	})
	for name, w := range state.Webhooks {
		w.Since = min(w.Since, s.Seq+1) // the later numbers will be given out again
		state.Webhooks[name] = w
	}
	backupIsLater := cmp.Or(cmp.Compare(s.Epoch, current.Epoch), cmp.Compare(s.Seq, current.Seq)) > 0
	state.Witnesses = combine(s.Witnesses, current.Witnesses, func(_, _ health.Witness) bool { return backupIsLater })
	state.Models = combine(s.Models, current.Models, func(kept, now api.ModelRecord) bool { return !kept.Deleted || now.Deleted || kept.Digest != now.Digest })

	req.Command = Restore{Past: current.Epoch, Ended: ended}
	state, result, err := state.Enact(req)
	if err != nil {
		return nil, result, err
	}
	for _, v := range current.withdrawals() {
		if state.IsWithdrawn(v) {
			continue
		}
		req.Command, req.Reason = Rollback{Version: v}, "it was rolled back after the backup was taken"
		if state, _, err = state.Enact(req); err != nil {
			return nil, result, err
		}
		result.Details = append(slices.Clip(result.Details), fmt.Sprintf("%s stays rolled back", v))
	}
	result.Epoch = state.Epoch
	return state, result, nil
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
