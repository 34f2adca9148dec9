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

// room returns a bound of the log. It grows with the versions in service, of which each model name has its own.
func (l Log) room(least int) int { return max(least, 2*len(l.Tallies)) }

// Withdrawal has what the plants say that a withdrawn version did on their lines. A plant with no lines has said that it did nothing.
type Withdrawal struct {
	Version plan.Version                      `json:"version"`
	Epoch   plan.Epoch                        `json:"epoch"`
	Plants  map[fleet.PlantID][]health.Served `json:"plants"`
	// Proofs has the first proof that each plant has sent.
	Proofs map[fleet.PlantID]health.Proof `json:"proofs,omitempty"`
}

// Served returns what the plants have said of a withdrawn version.
func (l Log) Served(v plan.Version) map[fleet.PlantID][]health.Served { return l.Withdrawal(v).Plants }

// Withdrawal is zero for a version of which no plant has said anything.
func (l Log) Withdrawal(v plan.Version) Withdrawal {
	if i := slices.IndexFunc(l.Withdrawals, func(w Withdrawal) bool { return w.Version == v }); i >= 0 {
		return l.Withdrawals[i]
	}
	return Withdrawal{}
}

func withWithdrawals(all, news []Withdrawal, room int) []Withdrawal {
	for _, w := range news {
		known, plants := Log{Withdrawals: all}.Withdrawal(w.Version), map[fleet.PlantID][]health.Served{}
		maps.Copy(plants, known.Plants)
		for id, lines := range w.Plants {
			plants[id] = most(plants[id], lines)
		}
		proofs := map[fleet.PlantID]health.Proof{}
		maps.Copy(proofs, w.Proofs)
		maps.Copy(proofs, known.Proofs)
		w.Plants, w.Proofs = plants, proofs
		all = append(slices.DeleteFunc(slices.Clone(all), func(old Withdrawal) bool { return old.Version == w.Version }), w)
		slices.SortFunc(all, func(a, b Withdrawal) int {
			return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Version, b.Version))
		})
	}
	return all[max(0, len(all)-room):]
}

// most returns each line's highest figures. An agent lacks the records that have yet to reach it, and after a rebuild those that have expired.
// They are whole once either agent has had them all.
func most(known, news []health.Served) []health.Served {
	lines := slices.Clone(known)
	for _, line := range news {
		if i := slices.IndexFunc(lines, func(l health.Served) bool { return l.Line == line.Line }); i >= 0 {
			l := &lines[i]
			l.Epoch, l.Minutes = cmp.Or(min(l.Epoch, line.Epoch), l.Epoch, line.Epoch), max(l.Minutes, line.Minutes)
			l.Passed, l.Suspect = max(l.Passed, line.Passed), max(l.Suspect, line.Suspect)
			l.Whole = l.Whole || line.Whole
		} else {
			lines = append(lines, line)
		}
	}
	return withRemainder(lines, known, news)
}

// withRemainder leaves to the row of the retired lines only what no other row has. A line loses its name when it is
// retired, and gets it back if it is listed again.
func withRemainder(lines, known, news []health.Served) []health.Served {
	unnamed := func(l health.Served) bool { return l.Line == "" }
	i := slices.IndexFunc(lines, unnamed)
	if i < 0 {
		return lines
	}
	rest, lines := lines[i], slices.Delete(slices.Clone(lines), i, i+1)
	old, fresh, named := total(known), total(news), total(lines)
	counted := rest.Passed
	rest.Passed = max(0, max(old.Passed, fresh.Passed)-named.Passed)
	rest.Suspect = max(0, max(old.Suspect, fresh.Suspect)-named.Suspect)
	if counted > 0 && rest.Passed+rest.Suspect == 0 {
		return lines
	}
	if i := slices.IndexFunc(known, unnamed); i >= 0 && rest.Passed < counted {
		rest.Minutes = cmp.Or(known[i].Minutes, rest.Minutes) // the longer time may be a named line's
	}
	return append(lines, rest)
}

func total(lines []health.Served) (sum health.Served) {
	for _, line := range lines {
		sum.Passed += line.Passed
		sum.Suspect += line.Suspect
	}
	return sum
}

// TakeServed takes what an agent says of a version that was withdrawn at the epoch.
func (c *Collector) TakeServed(log Log, withdrawn plan.Epoch, t *health.Tally) {
	id := fleet.PlantID(t.Scope)
	news := Withdrawal{Version: t.Version, Epoch: withdrawn, Plants: map[fleet.PlantID][]health.Served{id: t.Served}}
	if t.Proof != (health.Proof{}) {
		news.Proofs = map[fleet.PlantID]health.Proof{id: t.Proof}
	}
	tooOld := len(log.Withdrawals) >= log.room(mostWithdrawals) && withdrawn < log.Withdrawals[0].Epoch
	if !tooOld && !log.Withdrawal(t.Version).has(news, id) {
		c.served = withWithdrawals(c.served, []Withdrawal{news}, log.room(mostWithdrawals))
	}
}

// has reports whether the news adds nothing about a plant.
func (w Withdrawal) has(news Withdrawal, id fleet.PlantID) bool {
	lines, heard := w.Plants[id]
	_, proven := w.Proofs[id]
	_, proves := news.Proofs[id]
	return heard && slices.Equal(lines, most(lines, news.Plants[id])) && (proven || !proves)
}

// unsavedServed drops what the log has by now, and returns the rest.
func (c *Collector) unsavedServed(log Log) []Withdrawal {
	var unsaved []Withdrawal
	for _, w := range c.served {
		saved := log.Withdrawal(w.Version)
		w.Plants = maps.Clone(w.Plants)
		maps.DeleteFunc(w.Plants, func(id fleet.PlantID, _ []health.Served) bool { return saved.has(w, id) })
		if len(w.Plants) > 0 {
			unsaved = append(unsaved, w)
		}
	}
	c.served = unsaved
	return unsaved
}
