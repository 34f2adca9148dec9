package rollout

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Bury takes from a copy of another history what can only grow, and so needs no choice between the two.
// It takes a long history's records only in part. HQ then still lacks the copy's head, and so asks for the copy again.
type Bury struct {
	Plant fleet.PlantID
	Copy  *State `json:"-"`
}

func (c Bury) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionBury, "", "took the rollbacks and revocations of another history, which %s has a copy of", c.Plant)
	if !d.Supersedes(c.Copy.Head()) {
		if c.Copy.Epoch >= d.Epoch {
			d.leapPast(c.Copy.Epoch)
		}
		d.bury(c.Copy, maxRecordBytes)
	}
	return nil
}

// notePrefix begins the summary of a change that is in the history only for the record.
const notePrefix = "in another history: "

// maxRecordBytes bounds the notes and records that an open HQ takes in one change, since a rollback waits for the entries before it.
const maxRecordBytes = 4 << 20

// bury takes all that the other history has ended, and about room bytes of what is only for the record.
func (d *draft) bury(dead *State, room int) {
	for v := range dead.Models {
		d.keepGeneration(v, dead.Files(v))
	}
	d.raise()
	theirs := map[plan.Version]Withdrawal{}
	for _, v := range dead.withdrawals() {
		theirs[d.nameFor(v, dead.Files(v))] = dead.Withdrawn[v]
	}
	withdrawn := slices.Sorted(maps.Keys(theirs))
	lacking := without(withdrawn, d.knowsAuthor)
	d.buryWithdrawals(withdrawn, dead.WithdrawnFiles(), "rolled back in another history")
	for _, v := range lacking {
		w, was := d.Withdrawn[v], theirs[v]
		w.Time, w.By, w.Reason = was.Time, was.By, was.Reason
		d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w}})
	}
	for v, m := range dead.Models {
		m.Version = d.nameFor(v, dead.Files(v))
		if room > 0 && d.keepLostModel(m, dead.Files(v)) {
			room -= storedSize(m)
		}
	}
	for _, plant := range slices.Sorted(maps.Keys(dead.Locals)) {
		d.keepStops(plant, dead.Locals[plant], dead)
	}
	d.keepRefusals(dead.Refusals)
	before := d.State
	d.trust().BuryKeys(&dead.Records)
	d.trust().BuryEndings(&dead.Records)
	ended, _ := Ended{}.With(dead)
	d.endAgain(ended)
	d.endUsurpedInBoth(&before, dead)
	for name, hook := range d.LiveWebhooks() {
		if theirs := dead.Webhooks[name]; theirs.Removed && theirs.Created.Equal(hook.Created) {
			d.put(Patch{Records: trust.Records{Webhooks: map[string]trust.Webhook{name: theirs}}})
		}
	}
	for _, v := range slices.Sorted(maps.Keys(dead.First)) {
		d.lowerFirst(v, dead.First[v])
		if own := d.nameFor(v, dead.Files(v)); d.IsWithdrawn(own) {
			d.lowerFirst(own, dead.First[v])
		}
	}
	d.keepAlarms(dead.Holds)
	d.buryGuards(dead)
	d.awaitIdle(dead.Enrolled())
	d.keepAsNotes(dead, room)
	if last := dead.Past.Through(); !d.Continues(plan.Head{Seq: last, Mark: markAt(dead, last)}) {
		d.detail("the other history's archive is dropped: only a backup of that history has those old versions and their changes")
	}
}

// knowsAuthor reports whether the version is withdrawn, and HQ has more than a plant's plan to show for that.
func (s *State) knowsAuthor(v plan.Version) bool {
	w, withdrawn := s.Withdrawn[v]
	e := s.entryOf(w)
	return withdrawn && (e == nil || e.Action != api.ActionDiverge && e.Action != api.ActionRejoin)
}

// keepLostModel records which files a withdrawn version of another history had, for its report.
func (d *draft) keepLostModel(m api.ModelRecord, files plan.Files) (kept bool) {
	// A record that only a plan has given names no publisher.
	ours, known := d.Models[m.Version]
	kept = (!known || ours.By == "" && d.Files(m.Version) == files) && d.IsWithdrawn(m.Version) && d.WithdrawnFiles().End(files)
	if kept {
		d.recordLost(m, files)
	}
	return kept
}

// recordLost records a version of another history, whose bytes HQ lacks.
func (d *draft) recordLost(m api.ModelRecord, files plan.Files) {
	m.Name, m.Digest, m.Generation, m.Used, m.Deleted = files.Model, files.Digest, files.Generation, 0, true
	d.saveModel(m)
}

// keepAsNotes copies the other history's own entries, oldest first, and remembers each as buried. It stops at about room bytes.
func (d *draft) keepAsNotes(dead *State, room int) {
	type identity struct {
		time        int64
		by, summary string
	}
	identify := func(e *api.Entry) identity {
		return identity{e.Time.UnixNano(), e.By, strings.TrimPrefix(e.Summary, notePrefix)}
	}
	// Either history may have the other's entries as notes already.
	have := map[identity]bool{}
	for _, e := range slices.Concat(d.History, d.notes) {
		have[identify(e)] = true
	}
	buried, before := plan.SetOf(d.BuriedHeads...), len(d.notes)
	heads := without(dead.BuriedHeads, func(h plan.Head) bool { return buried[h] || d.Continues(h) })
	entries := d.unburied(dead)
	for ; len(entries) > 0 && room > 0; entries = entries[1:] {
		e := entries[0]
		heads, room = append(heads, headOf(e)), room-storedSize(e)
		if id := identify(e); !have[id] {
			d.notes = append(d.notes, &api.Entry{
				Time: e.Time, By: e.By, Action: api.ActionNote, Version: e.Version, Summary: notePrefix + id.summary, Details: e.Details, Reason: e.Reason,
				FromRun: dead.runOf(e),
			})
		}
	}
	d.put(Patch{BuriedHeads: heads})
	d.detail("the other history's %s follow as notes", prose.Count(len(d.notes)-before, "change"))
	if len(entries) > 0 {
		d.detail("a later change takes the remaining %d", len(entries))
	}
}

// unburied returns the other history's entries that this one neither shares nor has buried.
func (d *draft) unburied(other *State) []*api.Entry {
	buried := plan.SetOf(d.BuriedHeads...)
	return without(other.Beyond(&d.State), func(e *api.Entry) bool { return buried[headOf(e)] })
}

func storedSize(record any) int {
	data, _ := json.Marshal(record) // it has been in a snapshot
	return len(data)
}

// keepRefusals adds the refusals of a lost history, or a replica's order for one of them would be decided anew.
func (d *draft) keepRefusals(lost []plan.Refusal) {
	for _, r := range lost {
		same := func(ours plan.Refusal) bool { return ours.Token == r.Token && ours.Version == r.Version }
		if i := slices.IndexFunc(d.Refusals, same); !d.IsWithdrawn(r.Version) && (i < 0 || d.Refusals[i].Epoch < r.Epoch) {
			d.raise()
			d.put(Patch{Refusals: append(without(d.Refusals, same), r)})
		}
	}
}
