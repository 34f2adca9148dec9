package tracker

import (
	"math"
	"reflect"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// Line returns a line's row of the account, with those of its nodes. Whatever asks how a node is, asks this or Node.
func (t *Tracker) Line(s *rollout.State, line fleet.Line, now time.Duration) account.Line {
	return t.lineIn(account.Line{}, s, line, now)
}

// track is lineIn for one model name.
func (t *Tracker) track(earlier []account.Node, s *rollout.State, line fleet.Line, model fleet.ModelName, now time.Duration) account.Line {
	row := t.evidenceOn(earlier, s, line, now)
	row.Focus(model, row.Intent)
	return row
}

// lineIn is Line for a pass over the fleet. It overwrites the nodes of an earlier row, which would otherwise be most of the
// leader's garbage.
func (t *Tracker) lineIn(earlier account.Line, s *rollout.State, line fleet.Line, now time.Duration) account.Line {
	row := t.evidenceOn(earlier.Nodes, s, line, now)
	row.Tracks = earlier.Tracks[:0]
	row.Split(line, func(model fleet.ModelName) plan.Version { return s.StandingOf(model.On(line.ID)).Intended.Version })
	return row
}

func (t *Tracker) evidenceOn(earlier []account.Node, s *rollout.State, line fleet.Line, now time.Duration) account.Line {
	rows := t.rowsOf(s, line.ID, now)
	row := account.Line{ID: line.ID, Intent: rows.intent, Nodes: slices.Grow(earlier[:0], len(line.Nodes))[:len(line.Nodes)]}
	for i, n := range line.Nodes {
		rows.fill(&row.Nodes[i], n.ID, rows.next(n.ID))
	}
	return row
}

// Node returns one node's row of the account, which shows the default model name until it is given another focus.
func (t *Tracker) Node(s *rollout.State, id fleet.NodeID, now time.Duration) (row account.Node) {
	t.rowsOf(s, id.Line(), now).fill(&row, id, t.node(id))
	return row
}

// rows has what the nodes of one line share. A step looks at up to 30,000 nodes, while reports wait.
type rows struct {
	*Tracker
	s      *rollout.State
	now    time.Duration
	plant  *plant
	intent account.Intent
	// rest has the line's nodes after the last that next has returned.
	rest []node
}

func (t *Tracker) rowsOf(s *rollout.State, line fleet.LineID, now time.Duration) rows {
	return rows{t, s, now, t.plant(line.Plant()), account.Intent{Epoch: rollout.PlanEpoch(s, line.Plant())}, t.byLine[line]}
}

// next is Tracker.node without a lookup, as long as the nodes are asked for in the roster's order.
func (r *rows) next(id fleet.NodeID) *node {
	for i := range r.rest {
		if n := &r.rest[i]; n.roster.ID == id {
			r.rest = r.rest[i+1:]
			return n
		}
	}
	return r.node(id)
}

func (r rows) fill(row *account.Node, id fleet.NodeID, n *node) {
	s, p := r.s, r.plant
	if n.recordAt != s.Seq {
		record, enrolled := s.Machines[string(id)]
		n.recordAt, n.enrolled, n.cloned = s.Seq, enrolled, record.Cloned
	}
	row.Node, row.Intent = *n.roster, r.intent
	row.ID = id
	row.Evidence = account.Evidence{Contact: r.contact(s, p, n.taken, r.now), Report: *n.Node}
	row.Report.ID, row.Report.Boot, row.Report.Seq, row.Report.LoadMillis = n.ID, n.Boot, n.Seq, n.LoadMillis
	// A report that is too old to be saved as a finding still confirms nothing.
	row.Cloned = n.Cloned || n.cloned || len(p.clones) > 0 && p.cloned(s, string(id))
	if n.Unsaved != 0 {
		for _, g := range p.agents {
			row.PlantSaved = max(row.PlantSaved, g.Saved)
		}
	}
	if !row.Fresh() {
		// The node's report crosses the link too, so only the time for which the link was working counts against it.
		heard, _ := p.newest()
		row.Down = heard != never && heard-max(n.taken, p.steadySince) >= row.Limit && r.contact(s, p, heard, r.now).Fresh()
		if silence := r.silenceInPlant(id); !row.Heard && silence >= row.Limit {
			row.Age, row.Down = max(row.Age, silence), true
		}
		row.Contact = r.sinceEnrolment(s, row.Contact, string(id), r.now)
		row.NotBuilt = !n.enrolled && n.ID == "" && !mayHaveForgotten(s, id.Plant())
	}
	if about := row.Report.About; about != "" && s.Models[about].Version == "" {
		row.Report.About = ""
	} else {
		row.Share(n.Node)
	}
}

// silenceInPlant returns for how long none of the plant's agents that report has heard the node, by their own word.
func (r rows) silenceInPlant(id fleet.NodeID) (silence time.Duration) {
	for _, g := range r.plant.agents {
		if !r.contact(r.s, r.plant, g.taken, r.now).Fresh() {
			continue
		}
		i := slices.IndexFunc(g.Silent, func(s health.Silence) bool { return s.Node == id })
		if i < 0 {
			return 0
		}
		if said := time.Duration(min(g.Silent[i].Seconds, math.MaxInt32)) * time.Second; silence == 0 || said < silence {
			silence = said
		}
	}
	return silence
}

// record returns what the state has on the nodes of a plant that has just reported.
func (t *Tracker) record(s *rollout.State, roster *fleet.Plant) *health.Record {
	p := t.plant(roster.ID)
	if p.record != nil && p.recordAt == s.Seq && p.record.Unsure == mayHaveForgotten(s, roster.ID) {
		return p.record
	}
	p.record, p.recordAt = &health.Record{Unsure: mayHaveForgotten(s, roster.ID)}, s.Seq
	for _, line := range roster.Lines {
		for _, n := range line.Nodes {
			if _, enrolled := s.Machines[string(n.ID)]; !enrolled && !p.record.Unsure {
				p.record.NotBuilt = append(p.record.NotBuilt, n.ID)
			}
		}
	}
	for v, w := range s.Withdrawn {
		if w.Finished == 0 && !slices.Contains(w.Confirmed, fleet.Scope(roster.ID)) {
			p.record.Open = append(p.record.Open, v)
		}
	}
	slices.Sort(p.record.Open)
	return p.record
}

// contact weighs a report of the given date from the plant.
func (t *Tracker) contact(s *rollout.State, p *plant, taken, now time.Duration) account.Contact {
	return account.Contact{Heard: taken != never, Age: t.age(taken, now), Limit: account.SilenceLimit(s.Fleet.Settings, p.roundTrip())}
}

// plantContact returns how lately either of a plant's agents has been heard.
func (t *Tracker) plantContact(s *rollout.State, id fleet.PlantID, now time.Duration) account.Contact {
	p := t.plant(id)
	taken, _ := p.newest()
	c := t.contact(s, p, taken, now)
	if agents := t.enrolment(s).agents[id]; !c.Heard && len(agents) > 0 {
		longest := time.Duration(0)
		for _, number := range agents {
			longest = max(longest, t.sinceEnrolment(s, c, agentName(id, number), now).Age)
		}
		c.Age = longest
	}
	return c
}

// sinceEnrolment counts the silence of a machine that this leader has not heard from its enrolment at the earliest.
// Another leader's clock may have dated that, which changes only how soon the machine is called overdue.
func (t *Tracker) sinceEnrolment(s *rollout.State, c account.Contact, name string, now time.Duration) account.Contact {
	if c.Heard {
		return c
	}
	if enrolledFor := t.wall(now).Sub(s.Machines[name].Enrolled); enrolledFor >= 0 && !s.Machines[name].Enrolled.IsZero() {
		c.Age = min(c.Age, enrolledFor)
	}
	return c
}

// notBuilt reports whether no machine of the plant has ever been seen.
func (t *Tracker) notBuilt(s *rollout.State, id fleet.PlantID) bool {
	return len(t.plant(id).agents) == 0 && !t.enrolment(s).built[id] && !mayHaveForgotten(s, id)
}

// mayHaveForgotten reports whether machines may have enrolled that the state does not list. An HQ that lists none at all
// may have been founded again, under a fleet that is running.
func mayHaveForgotten(s *rollout.State, plant fleet.PlantID) bool {
	return s.Unreached(plant) || len(s.Machines) == 0
}

// enrolment is an index of the state's machines.
type enrolment struct {
	// of is the state that it was made from. Most changes leave the machines alone.
	of *rollout.State
	// built has the plants in which any machine has ever enrolled.
	built map[fleet.PlantID]bool
	// agents has the numbers of the site agents that are not revoked, in order.
	agents map[fleet.PlantID][]int
	// unlisted has the nodes that are not revoked, and that the fleet file lacks, in order.
	unlisted map[fleet.PlantID][]fleet.NodeID
}

// sameMap reports whether two states share a map, which a change that touches it would have replaced.
func sameMap[K comparable, V any](a, b map[K]V) bool {
	return reflect.ValueOf(a).Pointer() == reflect.ValueOf(b).Pointer()
}

func (t *Tracker) enrolment(s *rollout.State) *enrolment {
	if e := t.enrolled; e != nil && e.of.Fleet == s.Fleet &&
		sameMap(e.of.Machines, s.Machines) && sameMap(e.of.Revoked, s.Revoked) && sameMap(e.of.Barred, s.Barred) {
		return e
	}
	e := &enrolment{of: s, built: map[fleet.PlantID]bool{}, agents: map[fleet.PlantID][]int{}, unlisted: map[fleet.PlantID][]fleet.NodeID{}}
	for name, m := range s.Machines {
		id := fleet.NodeID(name)
		plant := id.Plant()
		e.built[plant] = true
		if _, revoked := s.Revoked[m.Key]; revoked || t.nodes[id] != nil {
			continue
		}
		if number, isAgent := agentNumber(name); isAgent {
			e.agents[plant] = append(e.agents[plant], number)
		} else {
			e.unlisted[plant] = append(e.unlisted[plant], id)
		}
	}
	for _, numbers := range e.agents {
		slices.Sort(numbers)
	}
	for _, nodes := range e.unlisted {
		slices.Sort(nodes)
	}
	t.enrolled = e
	return e
}
