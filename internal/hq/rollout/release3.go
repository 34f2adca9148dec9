package rollout

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Recovery is what releases 2 and 3 kept once HQ had lost a part of its history. Only Drill is still set.
type Recovery struct {
	// Backup is the last epoch before the part that was lost, Epoch the one that HQ then leapt to, and First the first Backup.
	Backup plan.Epoch `json:"backup"`
	Epoch  plan.Epoch `json:"epoch"`
	First  plan.Epoch `json:"first,omitempty"`
	// Merged has the epoch of the last plan that HQ took in from each plant, and which its own may therefore replace.
	Merged map[fleet.PlantID]plan.Epoch `json:"merged,omitempty"`
	// Drill says that HQ was restored for practice.
	Drill bool `json:"drill,omitempty"`
}

// recovery returns a copy, to change and save.
func (s *State) recovery() Recovery { return *cmp.Or(s.Recovery, &Recovery{}) }

// StoredForcedStart replays a forced start of releases 1 to 3, whose entry in the log holds the request and not its
// outcome. It must give what they gave, or the history's marks would change.
type StoredForcedStart struct{ Ended Ended }

func (c StoredForcedStart) decide(d *draft) error { //nolint:unparam // Command needs the result
	const what = "started by force from a log"
	backup, r := d.Epoch, d.recovery()
	d.leapPast(c.Ended.Epoch)
	r.First, r.Backup, r.Epoch = cmp.Or(r.First, r.Epoch, backup), backup, d.Epoch
	d.put(Patch{Recovery: &r})
	for _, v := range slices.Sorted(maps.Keys(d.Models)) {
		d.lowerFirst(v, backup+1)
	}
	d.pauseAll(what)
	// They spared the last admin token, and took the caller's last.
	tokens := slices.SortedFunc(maps.Values(c.Ended.Tokens), func(a, b api.Token) int {
		return cmp.Or(trueFirst(a.Name != d.entry.By, b.Name != d.entry.By), cmp.Compare(a.Name, b.Name), slices.Compare(a.Hash[:], b.Hash[:]))
	})
	c.Ended.Tokens = nil
	d.endAgain(c.Ended)
	for _, t := range tokens {
		if held, known := d.Tokens[t.Name]; !known || held.Hash == t.Hash && !d.LastAdmin(held) {
			d.revokeAgain(t)
		}
	}
	d.say(api.ActionRestore, "", "HQ was %s at epoch %d", what, backup)
	return nil
}
