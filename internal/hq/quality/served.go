package quality

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// mostWithdrawals is for how many withdrawn versions a log keeps what they served.
const mostWithdrawals = 24

// Withdrawal has what the plants say that a withdrawn version did on their lines. A plant with no lines has said that it did nothing.
type Withdrawal struct {
	Version plan.Version                      `json:"version"`
	Epoch   plan.Epoch                        `json:"epoch"`
	Plants  map[fleet.PlantID][]health.Served `json:"plants"`
}

// Served returns what the plants have said of a withdrawn version.
func (l Log) Served(v plan.Version) map[fleet.PlantID][]health.Served {
	if i := slices.IndexFunc(l.Withdrawals, func(w Withdrawal) bool { return w.Version == v }); i >= 0 {
		return l.Withdrawals[i].Plants
	}
	return nil
}

func withWithdrawals(all, news []Withdrawal) []Withdrawal {
	for _, w := range news {
		plants := map[fleet.PlantID][]health.Served{}
		maps.Copy(plants, Log{Withdrawals: all}.Served(w.Version))
		for id, lines := range w.Plants {
			plants[id] = most(plants[id], lines)
		}
		w.Plants = plants
		all = append(slices.DeleteFunc(slices.Clone(all), func(old Withdrawal) bool { return old.Version == w.Version }), w)
		slices.SortFunc(all, func(a, b Withdrawal) int {
			return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Version, b.Version))
		})
	}
	return all[max(0, len(all)-mostWithdrawals):]
}

// most returns each line's highest figures. An agent lacks the records that have yet to reach it, and after a rebuild those that have expired.
func most(known, news []health.Served) []health.Served {
	lines := slices.Clone(known)
	for _, line := range news {
		i := slices.IndexFunc(lines, func(l health.Served) bool { return l.Line == line.Line })
		switch {
		case i >= 0:
			l := &lines[i]
			l.Epoch, l.Minutes = min(l.Epoch, line.Epoch), max(l.Minutes, line.Minutes)
			l.Passed, l.Suspect = max(l.Passed, line.Passed), max(l.Suspect, line.Suspect)
		case line.Line != "" || !retiredSince(known, news):
			lines = append(lines, line)
		}
	}
	return lines
}

// retiredSince reports whether a known line has lost its name. Its parts must not be counted again among the unnamed.
func retiredSince(known, news []health.Served) bool {
	return slices.ContainsFunc(known, func(old health.Served) bool {
		return !slices.ContainsFunc(news, func(l health.Served) bool { return l.Line == old.Line })
	})
}

// TakeServed takes what an agent says of a version that was withdrawn at the epoch.
func (c *Collector) TakeServed(log Log, withdrawn plan.Epoch, t *health.Tally) {
	id := fleet.PlantID(t.Scope)
	saved, heard := log.Served(t.Version)[id]
	tooOld := len(log.Withdrawals) == mostWithdrawals && withdrawn < log.Withdrawals[0].Epoch
	if tooOld || heard && slices.Equal(saved, most(saved, t.Served)) {
		return
	}
	news := Withdrawal{t.Version, withdrawn, map[fleet.PlantID][]health.Served{id: t.Served}}
	c.served = withWithdrawals(c.served, []Withdrawal{news})
}

// unsavedServed drops what the log has by now, and returns the rest.
func (c *Collector) unsavedServed(log Log) []Withdrawal {
	var unsaved []Withdrawal
	for _, w := range c.served {
		saved := log.Served(w.Version)
		w.Plants = maps.Clone(w.Plants)
		maps.DeleteFunc(w.Plants, func(id fleet.PlantID, lines []health.Served) bool {
			old, heard := saved[id]
			return heard && slices.Equal(old, most(old, lines))
		})
		if len(w.Plants) > 0 {
			unsaved = append(unsaved, w)
		}
	}
	c.served = unsaved
	return unsaved
}
