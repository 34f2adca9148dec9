package tracker_test

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
)

// world is HQ's rules in virtual time, with plants that do as their plans say unless a script gives them a fault.
type world struct {
	state, backup *rollout.State
	tracker       *tracker.Tracker
	tenures       byte
	now           time.Duration
	wall          time.Time
	plants        map[fleet.PlantID]*plant
	// faults holds, for each kind, the scopes that have it.
	faults map[string]fleet.Scopes
	// tape has the recorded exchanges.
	tape      []tracker.Arrival
	recording bool
}

type plant struct {
	plan      *plan.Plan
	confirmed health.Confirmation
	// asked has the nodes whose reports went with that exchange. A word reaches no others, and does not outlast a cut.
	asked []health.Node
	nodes map[fleet.NodeID]*health.Node
	// counts has each line's, by rollout and wave.
	counts          map[health.Key]map[fleet.LineID]health.Counts
	locals          plan.Locals
	skew, roundTrip time.Duration
}

func newWorld() *world {
	w := &world{
		state: rollout.New("test", plan.Digest{1}), wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC),
		plants: map[fleet.PlantID]*plant{}, faults: map[string]fleet.Scopes{},
	}
	w.failOver()
	return w
}

func (w *world) failOver() {
	w.tenures++
	w.tracker = tracker.New([32]byte{w.tenures}, w.now)
}

// commit sends the change through its encoding, as the log does.
func (w *world) commit(req rollout.Request) (api.Result, error) {
	req.Time, req.AgentClocks = w.wall, w.tracker.Clocks(w.state, w.now).Agents
	change, result, err := w.state.Decide(req)
	if change == nil {
		return result, err
	}
	data, err := change.Encode()
	if err != nil {
		return result, err
	}
	if change, err = rollout.DecodeChange(data); err != nil {
		return result, err
	}
	w.state, err = w.state.Apply(change)
	return result, err
}

func (w *world) run(d time.Duration) error {
	tick := min(max(time.Second, d/300), time.Minute)
	for end := w.now + d; w.now < end; {
		w.now, w.wall = w.now+tick, w.wall.Add(tick)
		for _, p := range w.state.Fleet.Plants {
			if w.plants[p.ID] == nil {
				w.plants[p.ID] = &plant{nodes: map[fleet.NodeID]*health.Node{}, counts: map[health.Key]map[fleet.LineID]health.Counts{}}
			}
		}
		for _, id := range slices.Sorted(maps.Keys(w.plants)) {
			w.live(id)
		}
		if err := w.step(); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) step() error {
	w.tracker.SetWall(w.wall, w.now)
	for _, req := range w.tracker.Step(w.state, w.now) {
		if _, err := w.commit(req); err != nil {
			return err
		}
	}
	return w.tracker.CheckIndexes(w.state)
}

func (w *world) live(id fleet.PlantID) {
	p, cut := w.plants[id], w.faults["cut"][fleet.Scope(id)]
	if next := w.state.Plan(id); !cut && next != nil && w.state.Knows(id, p.plan.Point()) && (p.plan == nil || next.Epoch > p.plan.Epoch) {
		p.plan = next
	}
	a := tracker.Arrival{Plant: id, Agent: 1, Wall: w.wall}
	a.Report.Agent = health.Agent{Beacon: p.confirmed.Beacon, ClockUnix: w.wall.Add(p.skew).Unix(), RoundTrip: p.roundTrip}
	a.Report.Agent.Boot, a.Report.Agent.Exchange = 1, 1
	a.Report.Locals = slices.Clone(p.locals)
	for _, l := range p.locals {
		if l.Kind == plan.Remembered && p.plan != nil {
			a.Report.Withdrawals = a.Report.Withdrawals.With(p.plan.Files(l.Version))
		}
	}
	if p.plan != nil {
		a.Report.Agent.Epoch, a.Report.Agent.Mark = p.plan.Epoch, p.plan.Point().Mark
		a.Report.Agent.Run = p.plan.Run
		for _, line := range p.plan.Lines {
			a.Report.Nodes = append(a.Report.Nodes, w.liveLine(p, line)...)
			a.Report.References = append(a.Report.References, w.references(line))
		}
	}
	for id, n := range p.nodes {
		// A node that is stuck gets no turn to stop either.
		if w.faults["stuck"].CoversNode(id) && !slices.ContainsFunc(a.Report.Nodes, func(r health.Node) bool { return r.ID == id }) && !w.faults["silent"].CoversNode(id) {
			a.Report.Agent.Retiring = append(a.Report.Agent.Retiring, health.Retiring{Node: id, Serving: n.Serving})
		}
	}
	for key, lines := range p.counts {
		a.Report.Tallies = append(a.Report.Tallies, gate.Summarize(key.Rollout, key.Wave, lines)...)
	}
	a.Report.Agent.Lifts = w.lifts(p.plan)
	if p.confirmed.WantPlan {
		a.Plan = p.plan
	}
	if w.recording {
		w.tape = append(w.tape, a)
	}
	if p.asked = nil; !cut {
		p.confirmed, p.asked = w.tracker.Exchange(w.state, a, w.now), a.Report.Nodes
	}
}

// lifts returns the holds that a plant's labels have cleared, which is all of them unless one of its lines gets none.
func (w *world) lifts(p *plan.Plan) (holds []plan.Hold) {
	if p == nil {
		return nil
	}
	for _, h := range p.Holds {
		unlabelled := func(l plan.Line) bool { return h.Scope.Covers(string(l.ID)) && w.faults["unlabelled"].CoversLine(l.ID) }
		if !slices.ContainsFunc(p.Lines, unlabelled) {
			holds = append(holds, h.Hold)
		}
	}
	return holds
}

// references gives a line a set if it has a fault such as "references-passed".
func (w *world) references(line plan.Line) health.References {
	entry := health.References{Line: line.ID}
	for _, outcome := range []health.ReferenceOutcome{health.ReferencesPassed, health.ReferencesScoring, health.ReferencesDoubt, health.ReferencesLoss} {
		if !w.faults["references-"+string(outcome)].CoversLine(line.ID) {
			continue
		}
		entry.Size, entry.Defects = 2000, 2000
		if w.faults["no-time"].CoversLine(line.ID) {
			entry.Waits = health.ReferencesNoTime
		}
		if line.Candidate != nil {
			entry.Rollout, entry.Outcome = line.Candidate.Since, outcome
			entry.Counts.Imported.Defective = health.Opinions{Both: 1900, OnlyBaseline: 80, OnlyCandidate: 20}
		}
	}
	return entry
}

func (w *world) liveLine(p *plant, line plan.Line) (reports []health.Node) {
	judging := false
	for _, roster := range line.Nodes {
		if w.faults["silent"].CoversNode(roster.ID) {
			continue
		}
		n := p.nodes[roster.ID]
		if n == nil {
			n = &health.Node{ID: roster.ID, Boot: 1}
			p.nodes[roster.ID] = n
		}
		judging = w.obey(p, line, roster, n) || judging
		if n.Epoch == p.plan.Epoch {
			n.Withdrawn = p.plan.Withdrawn
		}
		n.Seq, n.Beacon = n.Seq+1, p.confirmed.Beacon
		if !w.faults["uncounted"].CoversNode(n.ID) {
			n.Counted = n.Beacon
		}
		n.Cloned, n.Parts = w.faults["cloned"].CoversNode(n.ID), ""
		if n.Cloned && n.ClonedKey == "" {
			n.ClonedKey = w.state.Machines[string(n.ID)].Key
		}
		if w.faults["no-verdicts"].CoversNode(n.ID) {
			n.Parts = health.PartsUnjudged
		}
		reports = append(reports, *n)
	}
	if judging && !line.Candidate.Late {
		w.judgeParts(p, line)
	}
	return reports
}

// obey moves a node to where its plan wants it, and reports whether it runs the candidate.
func (w *world) obey(p *plant, line plan.Line, roster fleet.Node, n *health.Node) bool {
	good := slices.DeleteFunc(slices.Clone(line.Good), func(r plan.Release) bool { return p.locals.Withdrawn(r.Version) })
	if taken := slices.IndexFunc(good, plan.Release.Taken); taken > 0 {
		good = good[taken:]
	}
	n.OnDisk = nil
	if line.Candidate != nil && w.faults["holds-candidate"].CoversNode(n.ID) {
		n.OnDisk = []plan.Version{line.Candidate.Version}
	}
	// A node moves forward only on HQ's lease.
	var word []plan.Version
	if slices.ContainsFunc(p.asked, func(asked health.Node) bool { return asked.ID == n.ID }) {
		word = p.confirmed.Lease(line.ID)
	}
	if own := slices.IndexFunc(good, func(r plan.Release) bool { return r.Version == n.Serving }); own > 0 && good[0].Stage() != plan.Chosen && !slices.Contains(word, good[0].Version) {
		n.State, n.Cause, n.About = health.Pending, health.Unconfirmed, good[0].Version
		return false
	}
	switch {
	case len(good) == 0:
		n.State, n.Cause = health.Refused, health.NoGoodVersion
		return false
	case w.faults["stuck"].CoversNode(n.ID) && n.Serving != good[0].Version:
		n.State, n.Cause = health.Refused, health.LineMinimum
		return false
	case w.faults["never-loads-"+string(good[0].Version)].CoversNode(n.ID):
		n.Epoch, n.State, n.Cause, n.About = p.plan.Epoch, health.Pending, health.LoadFailed, good[0].Version
		return false
	}
	c, before := line.Candidate, *n
	n.Epoch, n.Serving, n.Second, n.State, n.Cause, n.About = p.plan.Epoch, good[0].Version, "", health.Current, "", ""
	serve := func(r plan.Release) {
		n.Serving, n.Since, n.Invited = r.Version, r.Since, slices.Contains(word, r.Version) || before.Invited && before.Since == r.Since
	}
	serve(good[0])
	if c == nil || p.locals.Withdrawn(c.Version) || !line.CanSwap(roster, p.plan.Settings) {
		return false
	}
	shadow := c.Shadow || slices.Contains(p.locals, plan.Local{Kind: plan.DisagreementAlarm, Version: c.Version, Rollout: c.Since, Wave: c.Wave})
	switch {
	case shadow && roster.OneSlot, slices.Contains(c.Kept, n.ID), slices.Contains(c.FallbackKeepers, n.ID):
		return false
	case w.faults["waits-for-mate"].CoversNode(n.ID):
		n.State, n.Cause, n.About = health.Pending, health.WaitingForLineMate, c.Version
	case w.faults["load-fails"].CoversNode(n.ID), w.faults["never-loads-"+string(c.Version)].CoversNode(n.ID):
		n.State, n.Cause, n.About = health.Pending, health.LoadFailed, c.Version
	case shadow:
		n.Second = c.Version
	case (w.faults["references-scoring"].CoversNode(n.ID) || w.faults["references-doubt"].CoversNode(n.ID) && !c.Cleared) && before.Serving != c.Version:
		n.State, n.Cause, n.About = health.Pending, health.ScoringReferences, c.Version
		if !roster.OneSlot {
			n.Second = c.Version
			return true
		}
	case before.Serving == c.Version || slices.Contains(word, c.Version):
		serve(c.Release)
	default:
		n.State, n.Cause, n.About = health.Pending, health.Unconfirmed, c.Version
	}
	return n.State == health.Current
}

// judgeParts adds a thousand parts, a tenth of them defective and all of them labelled.
func (w *world) judgeParts(p *plant, line plan.Line) {
	key := health.Key{Rollout: line.Candidate.Since, Wave: line.Candidate.Wave}
	if p.counts[key] == nil {
		p.counts[key] = map[fleet.LineID]health.Counts{}
	}
	defects := func(n int64) health.Cell { return health.Cell{Judged: n, Labelled: n, Defective: n} }
	counts := health.Counts{Both: defects(100), Neither: health.Cell{Judged: 900, Labelled: 900}}
	switch has := func(fault string) bool { return w.faults[fault].CoversLine(line.ID) }; {
	case has("idle"):
		counts = health.Counts{}
	case has("unlabelled") && line.Candidate.Kept != nil:
		counts = health.Counts{Passed: health.Cell{Judged: 500}, KeptPassed: health.Cell{Judged: 500}}
	case has("unlabelled"):
		counts = health.Counts{Both: health.Cell{Judged: 100}, Neither: health.Cell{Judged: 900}}
	case has("flood"): // a second of e2e's canary in shadow, with its better model
		counts = health.Counts{Both: defects(6), OnlyCandidate: defects(1), OnlyIncumbent: health.Cell{Judged: 1, Labelled: 1},
			Neither: health.Cell{Judged: 12, Labelled: 12, Defective: 1}}
		if p.counts[key][line.ID].Both.Judged%12 == 0 {
			counts.OnlyIncumbent.Defective, counts.Neither.Defective = 1, 0
			counts.OnlyCandidate = defects(2)
			counts.Neither.Judged, counts.Neither.Labelled = 11, 11
		}
	case has("errors"):
		counts = health.Counts{Errors: 1000, LateSeconds: 25}
	case has("stricter"):
		counts.Neither, counts.OnlyCandidate = health.Cell{Judged: 890, Labelled: 890}, health.Cell{Judged: 10, Labelled: 10}
	case line.Candidate.Kept != nil:
		counts = health.Counts{Rejected: defects(50), KeptRejected: defects(50), Passed: health.Cell{Judged: 450}, KeptPassed: health.Cell{Judged: 450}}
	case has("misses"):
		counts.Both, counts.OnlyIncumbent = defects(50), defects(50)
	}
	counts.Add(new(p.counts[key][line.ID]))
	p.counts[key][line.ID] = counts
}
