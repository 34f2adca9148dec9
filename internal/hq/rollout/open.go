package rollout

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

const (
	// epochLead is how far the epoch jumps past one that HQ is known to have issued, when the clock gives no higher one.
	epochLead = 1_000_000
	// epochStride is the most by which the epoch in a replica's Ended is behind.
	epochStride = 500
)

// Open ends the time in which HQ was closed, and begins a run. From its entry on no plant's copy continues the history.
type Open struct {
	Run plan.RunID
	// Plants lists those that may be at work, and Absent those of them that have not called.
	Plants, Absent []fleet.PlantID
	// Foreign is the highest epoch of any plan that a plant has named and HQ does not know, or zero.
	Foreign plan.Epoch
	// Copies has those that plants have shown.
	Copies []*State `json:"-"`
	Ended  Ended    `json:"-"`
	// Shown has what agents remember to be revoked.
	Shown []Relearn `json:"-"`
}

// Request returns the opening as a request from whoever rescued HQ last, or from HQ itself.
func (c Open) Request(s *State) Request {
	req := Request{By: api.ByGate, Command: c}
	for _, step := range s.rescue().Steps {
		req.ID, req.By, req.Reason = step.Request, step.By, step.Reason
	}
	return req
}

func (c Open) decide(d *draft) error { //nolint:unparam // Command needs the result
	rescue, before := d.rescue(), d.Epoch
	dead := without(slices.Concat(rescue.Aside, c.Copies), func(other *State) bool { return d.Supersedes(other.Head()) })
	d.say(api.ActionStartHQ, "", "HQ has started, and has caught up with its plants")
	what := ""
	if len(dead) > 0 || c.Foreign > 0 || c.Ended.beyond(&d.State) {
		what = "found to have lost a part of its history"
		d.say(api.ActionStartHQ, "", "HQ has started, and has lost a part of its history")
	}
	for i, step := range rescue.Steps {
		what, d.interrupted = step.What, cmp.Or(d.interrupted, step.Interrupts)
		d.say(api.ActionRestore, "", "HQ was %s", what)
		if i < len(rescue.Steps)-1 {
			d.detail("before that it was %s by %s: %s", what, step.By, step.Reason)
		}
	}
	if len(c.Absent) > 0 {
		d.entry.Summary += ", without " + prose.Some(c.Absent)
	}
	plants := c.Plants
	if d.Forced() {
		// Nothing vouches for the list of those that have enrolled.
		for _, p := range d.Fleet.Plants {
			plants = append(slices.Clip(plants), p.ID)
		}
	}
	d.put(Patch{Run: c.Run})
	d.awaitPlants(plants...)
	d.awaitIdle(c.Plants)
	d.suspendOffers(c.Absent)
	if what != "" || len(c.Absent) > 0 {
		highest := max(d.Epoch, c.Foreign, c.Ended.Epoch)
		for _, other := range dead {
			highest = max(highest, other.Epoch)
		}
		d.leapPast(highest)
		d.detail("the epoch leaps from %d", before)
	}
	if what == "" {
		c.relearn(d)
		if len(c.Absent) > 0 {
			// Old disks look like a power cut, so nothing shows that no change is lost.
			d.pauseAll("started without " + prose.Some(c.Absent) + ", and cannot tell whether it has lost a rollback")
		}
		return nil
	}
	// What this takes from other histories may need their level.
	d.put(Patch{Level: HighestLevel(slices.Concat(rescue.Aside, dead)...)})
	d.pauseAll(what)
	d.endAgain(c.Ended)
	for _, replaced := range rescue.Aside {
		d.keepAdditions(replaced)
	}
	for _, other := range dead {
		d.bury(other, math.MaxInt) // all of it, since no plant need have a copy to show again
	}
	for _, replaced := range rescue.Aside {
		d.keepGuards(replaced)
	}
	c.relearn(d)
	return nil
}

// relearn comes after the copies, whose records of the same revocations have names.
func (c Open) relearn(d *draft) {
	for _, shown := range c.Shown {
		d.relearn(shown.PlanKey, shown.Lists...)
	}
}

// leapPast moves to an epoch above any that HQ can have issued. That is the time in milliseconds wherever it will do, since
// an epoch that runs ahead of the clock is safe only while some disk remembers it.
func (d *draft) leapPast(known plan.Epoch) {
	d.Epoch, d.raised = leap(max(d.Epoch, known), d.entry.Time), true
}

func leap(known plan.Epoch, now time.Time) plan.Epoch {
	clock := plan.Epoch(max(0, now.UnixMilli()))
	if clock > known+epochStride {
		return clock
	}
	// The remainder keeps two leaps from the same old disk apart.
	return known + epochLead + clock%epochLead
}

// pauseAll pauses the rollouts, which may have been paused or cancelled in a history that is lost. what completes "HQ was".
func (d *draft) pauseAll(what string) {
	for _, r := range d.Active() {
		d.pause(*r, "paused because HQ was "+what)
		d.detail("paused the rollout of %s", r.Version)
		if r.Phase == api.Paused {
			d.retell(d.Rollouts[r.Version])
		}
	}
}

// keepGuards carries over from a replaced state what is not for one admin to undo in passing.
func (d *draft) keepGuards(replaced *State) {
	d.put(Patch{Freeze: cmp.Or(replaced.Frozen(), d.Freeze)})
	d.keepTwoPeople(replaced)
	keepForbidden(d, replaced)
}

// Enrolled returns the plants of the fleet that have an agent with a key in force, and a node outside maintenance.
func (s *State) Enrolled() (plants []fleet.PlantID) {
	for _, p := range s.Fleet.Plants {
		atWork := slices.ContainsFunc(p.Lines, func(line fleet.Line) bool {
			return slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return !n.Maintenance })
		})
		if atWork && len(s.AgentsAtWork(p.ID)) > 0 {
			plants = append(plants, p.ID)
		}
	}
	return plants
}

// AgentsAtWork returns the numbers of the plant's agents that have a key in force.
func (s *State) AgentsAtWork(plant fleet.PlantID) []int {
	return without([]int{1, 2}, func(number int) bool { return !s.hasKey(fmt.Sprint(plant, "/site/", number)) })
}

func (s *State) hasKey(name string) bool {
	m, enrolled := s.Machines[name]
	_, revoked := s.Revoked[m.Key]
	return enrolled && !revoked
}

// NodesAtWork returns the plant's nodes that have a key in force, and are not in maintenance.
func (s *State) NodesAtWork(plant fleet.PlantID) (nodes []fleet.NodeID) {
	for line := range s.Fleet.Lines(fleet.Scope(plant)) {
		for _, n := range line.Nodes {
			if !n.Maintenance && s.hasKey(string(n.ID)) {
				nodes = append(nodes, n.ID)
			}
		}
	}
	return nodes
}

// Unconfirmed is a plant that may hold plans from a history which HQ has lost, and so may run any version.
type Unconfirmed struct {
	// Since is the least epoch that a node must report to count as heard.
	Since plan.Epoch `json:"since,omitempty"`
	// Nodes is empty until the plant has reported to the open HQ. It then lists those that its agents have yet to hear.
	Nodes []fleet.NodeID `json:"nodes,omitempty"`
	// Offers has the Since of each release that some line had yet to take when HQ opened without the plant.
	Offers []plan.Epoch `json:"offers,omitempty"`
	// PlanKey is the key of that other plan, or else the one that was in force when HQ began to wait. Release 4 recorded none.
	PlanKey int `json:"plan_key,omitempty"`
	// Diverged says that it has named such a plan.
	Diverged bool `json:"diverged,omitempty"`
	// Files, Tokens and Joins have the versions and tokens of that plan, so that those which HQ has lost can still be ended.
	Files  map[plan.Version]plan.Files `json:"files,omitempty"`
	Tokens []plan.Token                `json:"tokens,omitempty"`
	Joins  []plan.Join                 `json:"joins,omitempty"`
	// Good has the good versions of each of that plan's tracks.
	Good ByTrack[[]plan.Version] `json:"good,omitempty"`
	// WasAtWork says that a lost history had the plant at work, while this one has it unbuilt or all in maintenance.
	WasAtWork bool `json:"was_at_work,omitempty"`
}

// MayHaveOtherRoster reports whether nodes may be at work in the plant, whatever the fleet file says of them.
func (s *State) MayHaveOtherRoster(plant fleet.PlantID) bool {
	u := s.Unconfirmed[plant]
	return u != nil && (u.Diverged || u.WasAtWork)
}

// awaitIdle awaits those of the plants, which another history had at work, that this one takes to be idle.
func (d *draft) awaitIdle(plants []fleet.PlantID) {
	for _, id := range without(plants, among(d.Enrolled())) {
		u := *cmp.Or(d.Unconfirmed[id], &Unconfirmed{})
		u.Nodes, u.WasAtWork, u.PlanKey = nil, true, d.PlanKeyFor(id)
		d.put(Patch{Unconfirmed: map[fleet.PlantID]*Unconfirmed{id: &u}})
	}
}

// HasDiverged reports whether the plant has named a plan from another history, and has not rejoined.
func (s *State) HasDiverged(plant fleet.PlantID) bool {
	u := s.Unconfirmed[plant]
	return u != nil && u.Diverged
}

// forgetRetired stops waiting for the plants that a fleet file has just taken out. One that calls is awaited again, and
// so is one that the file brings back.
func (d *draft) forgetRetired(before *State) {
	for _, p := range before.Fleet.Plants {
		if d.Unconfirmed[p.ID] != nil && d.Fleet.Plant(p.ID) == nil {
			d.put(Patch{Unconfirmed: map[fleet.PlantID]*Unconfirmed{p.ID: nil}})
		}
	}
	for _, id := range d.Enrolled() {
		if before.Fleet.Plant(id) == nil && d.Upgraded() {
			d.awaitPlants(id)
		}
	}
}

// awaitPlants stops trusting what HQ has on record of the plants, until they have been heard.
func (d *draft) awaitPlants(plants ...fleet.PlantID) {
	unconfirmed := map[fleet.PlantID]*Unconfirmed{}
	for _, id := range plants {
		u := *cmp.Or(d.Unconfirmed[id], &Unconfirmed{})
		u.Nodes, u.PlanKey = nil, d.PlanKeyFor(id)
		unconfirmed[id] = &u
	}
	d.put(Patch{Unconfirmed: unconfirmed})
}

// Unreached reports whether HQ has had no report that counts from the plant since it opened.
func (s *State) Unreached(plant fleet.PlantID) bool {
	u := s.Unconfirmed[plant]
	return u != nil && len(u.Nodes) == 0
}

// MayRunAnything reports whether the line may run a version that HQ has no record of giving it.
func (s *State) MayRunAnything(line fleet.LineID) bool {
	u := s.Unconfirmed[line.Plant()]
	return u != nil && (len(u.Nodes) == 0 || slices.ContainsFunc(u.Nodes, func(n fleet.NodeID) bool { return n.Line() == line }))
}

// Confirm records that a plant has reported plans that HQ knows, but for Nodes, which its agents have not heard.
// It leaves no entry in the history.
type Confirm struct {
	Plant fleet.PlantID
	Nodes []fleet.NodeID
	// Seq is that of the state that the reports were weighed against.
	Seq uint64
}

func (c Confirm) decide(d *draft) error {
	u := d.Unconfirmed[c.Plant]
	if u == nil || c.Seq != d.Seq {
		return refused("the state has changed since %s was heard", c.Plant)
	}
	var next *Unconfirmed
	if len(c.Nodes) > 0 {
		next = &Unconfirmed{Since: u.Since, Nodes: c.Nodes, Offers: u.Offers}
	}
	d.unrecorded = true
	d.put(Patch{Unconfirmed: map[fleet.PlantID]*Unconfirmed{c.Plant: next}})
	return nil
}
