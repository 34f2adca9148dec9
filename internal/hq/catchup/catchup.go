// Package catchup decides when an HQ that cannot vouch for its own log may open. Plants keep copies of the log, so it
// takes the longest that they show, and opens once enough of them have called. It does no I/O and reads no clock.
package catchup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

const (
	// Grace is how long HQ waits for the other plants once half have called. A command that waits for the opening
	// has api.Patience, which must be longer.
	Grace = 7 * time.Second
	// showPatience is how long it waits on top of that for a copy that an agent has named, and then for each further part of one.
	showPatience = 2 * time.Minute
)

// Agent names a site agent.
type Agent struct {
	Plant  fleet.PlantID
	Number int
}

func (a Agent) compare(b Agent) int { return cmp.Or(cmp.Compare(a.Plant, b.Plant), a.Number-b.Number) }

// call is what an agent said last.
type call struct {
	copy  plan.LogPosition
	plans []plan.Point
	// booting says that it has yet to hear its plant, which may have a later plan and copy.
	booting bool
	// owesLists says that it has yet to show its lists of revocations.
	owesLists bool
	// number rises with each call.
	number uint64
}

// Roll is what one leader has heard of the plants' copies. It is not safe for concurrent use.
type Roll struct {
	calls map[Agent]call
	heard uint64
	// shown has the copies that a closed HQ has read and not taken.
	shown map[plan.Head]*rollout.State
	// quorum says whether half of the plants have called, with enough keepers among them, and quorumAt since when.
	quorum   bool
	quorumAt time.Duration
	// progress has how far each agent has come with sending its copy.
	progress map[Agent]Progress
	// newcomers has, for each plant that waits for its first certificate, a Seq at which its enrolment was in the history.
	newcomers map[fleet.PlantID]uint64
	// called has the plants of the calls.
	called map[fleet.PlantID]bool
	// atWork lists the plants that can witness an enrolment, as of the state whose Head is atWorkIn.
	atWork   []fleet.PlantID
	atWorkIn plan.Head
}

// NewRoll returns the roll of a leader that has heard nobody.
func NewRoll() *Roll {
	return &Roll{
		calls: map[Agent]call{}, shown: map[plan.Head]*rollout.State{}, progress: map[Agent]Progress{},
		newcomers: map[fleet.PlantID]uint64{}, called: map[fleet.PlantID]bool{},
	}
}

// Hear takes an agent's report.
func (r *Roll) Hear(from Agent, report health.Agent) {
	r.heard++
	r.calls[from] = call{copy: *cmp.Or(report.Copy, &plan.LogPosition{}), plans: report.Plans(), booting: report.Booting, number: r.heard}
	r.called[from.Plant] = true
}

// AwaitLists notes that the agent's last call has named lists of revocations, and has not shown them.
func (r *Roll) AwaitLists(from Agent) {
	c := r.calls[from]
	c.owesLists = true
	r.calls[from] = c
}

// Wants reports whether HQ must read the agent's copy. entries is how many HQ's own log has.
func (r *Roll) Wants(s *rollout.State, entries uint64, closed bool, from Agent) bool {
	at := r.calls[from].copy
	if closed && at.Head == s.Head() {
		return at.Entries > entries
	}
	return !s.Supersedes(at.Head) && (!closed || r.shown[at.Head] == nil)
}

// Show hands a closed HQ a copy, and reports whether it is to take that in the place of its log.
func (r *Roll) Show(s, other *rollout.State) (take bool) {
	if s.YieldsTo(other) {
		return true
	}
	r.shown[other.Head()] = other
	return false
}

// Answer returns a closed HQ's answer to a report. It confirms no plan, and passes on what any history has withdrawn or revoked.
func (r *Roll) Answer(s *rollout.State, plant fleet.PlantID) health.Confirmation {
	c := s.EndedIn(plant)
	for _, other := range slices.Concat(s.Aside(), r.copies()) {
		theirs := other.EndedIn(plant)
		c.Withdrawn, c.Withdrawals = append(c.Withdrawn, theirs.Withdrawn...), c.Withdrawals.With(theirs.Withdrawals...)
		c.RevokedKeys, c.RevokedTokens = append(c.RevokedKeys, theirs.RevokedKeys...), append(c.RevokedTokens, theirs.RevokedTokens...)
	}
	c.Closed = true
	return c
}

// copies returns those that were shown, the longest first.
func (r *Roll) copies() []*rollout.State {
	return slices.SortedFunc(maps.Values(r.shown), func(a, b *rollout.State) int {
		return cmp.Or(cmp.Compare(b.Seq, a.Seq), cmp.Compare(a.Head().Mark, b.Head().Mark))
	})
}

// Newest returns the plant's agent that has the longest copy. One with changes that s lacks goes first, since HQ gives
// its own log to an agent that missed those.
func (r *Roll) Newest(s *rollout.State, plant fleet.PlantID) (newest Agent, found bool) {
	beats := func(a, b call) bool {
		if s.Continues(a.copy.Head) != s.Continues(b.copy.Head) {
			return s.Continues(b.copy.Head)
		}
		return cmp.Or(cmp.Compare(a.copy.Seq, b.copy.Seq), cmp.Compare(a.number, b.number)) > 0
	}
	for _, a := range r.agents() {
		if at := r.calls[a].copy; a.Plant == plant && at.Seq > 0 && (!found || beats(r.calls[a], r.calls[newest])) {
			newest, found = a, true
		}
	}
	return newest, found
}

func (r *Roll) agents() []Agent { return slices.SortedFunc(maps.Keys(r.calls), Agent.compare) }

// Decide returns the opening if it is due, without its Run and Ended, and otherwise says in plain words what HQ waits for.
// remembered has the plants that HQ had when it was last open, from outside its log.
func (r *Roll) Decide(s *rollout.State, entries uint64, remembered []fleet.PlantID, now time.Duration) (open rollout.Open, waiting string) {
	plants := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Enrolled(), remembered))))
	called, showing := map[fleet.PlantID]bool{}, []fleet.PlantID{}
	var senders []Agent
	for _, a := range r.agents() {
		c := r.calls[a]
		if r.Wants(s, entries, true, a) {
			showing, senders = append(showing, a.Plant), append(senders, a)
		} else if !c.booting && !c.owesLists {
			called[a.Plant] = true
		}
		for _, at := range c.plans {
			if !s.Knows(a.Plant, at) {
				open.Foreign = max(open.Foreign, at.Epoch)
			}
		}
	}
	open.Plants, open.Absent = plants, slices.DeleteFunc(slices.Clone(plants), func(id fleet.PlantID) bool { return called[id] })
	open.Copies = r.copies()
	if s.Forced() || s.Drill() {
		return open, ""
	}
	half, keepers := 2*len(open.Absent) <= len(plants), awaitedKeepers(plants, called)
	if quorum := half && len(keepers) == 0; quorum != r.quorum {
		r.quorum, r.quorumAt = quorum, now
	}
	const force = "an admin can run 'kestrel hq force-start', which may lose acknowledged changes"
	sender, arriving := r.arriving(senders, now)
	switch rival := slices.IndexFunc(open.Copies, s.Rivals); {
	case rival >= 0:
		return open, r.describeConflict(s, open.Copies[rival])
	case arriving && r.progress[sender].Trouble != "":
		return open, fmt.Sprintf("HQ has started, and cannot take the copy of its log that %s has: %s. If that cannot be mended, %s.", sender.Plant, r.progress[sender].Trouble, force)
	case arriving:
		return open, fmt.Sprintf("HQ has started, and is reading the copy of its log that %s has: %s.", sender.Plant, r.progress[sender])
	case s.Blank():
		return open, "HQ is empty, and waits for a plant to show its copy of the log. If none can, restore a backup; or " + force + "."
	case !r.quorum && half:
		return open, fmt.Sprintf("HQ has started, and takes no change until it has caught up with %d of the %d plants that get each of its changes first. It waits for some of %s. If they cannot call, %s.",
			keepersToOpen, mostKeepers, prose.List(keepers, mostKeepers), force)
	case !r.quorum:
		return open, fmt.Sprintf("HQ has started, and takes no change until it has caught up with half of its %s. It waits for %s. If they cannot call, %s.",
			prose.Count(len(plants), "plant"), prose.Some(open.Absent), force)
	case len(showing) > 0 && now < r.quorumAt+Grace+showPatience:
		return open, fmt.Sprintf("HQ has started, and is reading the copy of its log that %s has.", prose.Some(slices.Compact(showing)))
	case len(open.Absent) > 0 && now < r.quorumAt+Grace:
		return open, fmt.Sprintf("HQ has started, and waits a few seconds more for %s.", prose.Some(open.Absent))
	case len(r.unheardAgents(s, plants)) > 0 && now < r.quorumAt+Grace:
		return open, fmt.Sprintf("HQ has started, and waits a few seconds more for an agent of %s.", prose.Some(r.unheardAgents(s, plants)))
	case open.Foreign > 0 && now < r.quorumAt+Grace:
		return open, "HQ has started, and waits a few seconds more for a copy of its log that has all of its plants' plans."
	}
	return open, ""
}

// unheardAgents returns the plants that have an agent yet to call. Its copy may be longer than the other's, at the same epoch.
func (r *Roll) unheardAgents(s *rollout.State, plants []fleet.PlantID) []fleet.PlantID {
	return slices.DeleteFunc(slices.Clone(plants), func(id fleet.PlantID) bool {
		return !slices.ContainsFunc(s.AgentsAtWork(id), func(number int) bool {
			c, called := r.calls[Agent{id, number}]
			return !called || c.owesLists
		})
	})
}

func (r *Roll) describeConflict(s, rival *rollout.State) string {
	var holders []fleet.PlantID
	for _, a := range r.agents() {
		if at := r.calls[a].copy; at.Head == rival.Head() {
			holders = append(holders, a.Plant)
		}
	}
	return fmt.Sprintf("HQ takes no change until an admin chooses between two histories. Its own has %s. The copy in %s has instead %s. "+
		"'kestrel hq force-start' keeps HQ's, and 'kestrel hq restore --replace --from-plant PLANT' takes that plant's. Either keeps the rollbacks and revocations of both.",
		s.Describe(rival), prose.Some(slices.Compact(holders)), rival.Describe(s))
}

// IsNewcomer reports whether an agent of the plant has asked for its first certificate, and none has called since.
func (r *Roll) IsNewcomer(plant fleet.PlantID) bool {
	return r.newcomers[plant] != 0 && !r.called[plant]
}

// AwaitsWitness returns nil once a new plant may get its first certificate: half of the keepers have its enrolment in
// their copies, so that those who let HQ open are likely to bring it back. Until then it returns those that lack it.
func (r *Roll) AwaitsWitness(s *rollout.State, plant fleet.PlantID) (lacking []fleet.PlantID) {
	if len(s.NodesAtWork(plant)) > 0 {
		return nil
	}
	if r.newcomers[plant] == 0 {
		r.newcomers[plant] = s.Seq
	}
	witnessed := map[fleet.PlantID]bool{}
	for a, c := range r.calls {
		witnessed[a.Plant] = witnessed[a.Plant] || c.copy.Seq >= r.newcomers[plant] && s.Continues(c.copy.Head)
	}
	if head := s.Head(); head != r.atWorkIn {
		r.atWork, r.atWorkIn = slices.DeleteFunc(Keepers(s.Enrolled()), func(id fleet.PlantID) bool { return len(s.NodesAtWork(id)) == 0 }), head
	}
	if lacking = slices.DeleteFunc(slices.Clone(r.atWork), func(id fleet.PlantID) bool { return witnessed[id] }); 2*len(lacking) <= len(r.atWork) {
		return nil
	}
	return lacking
}
