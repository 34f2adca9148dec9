package sim

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
)

// Each node judges one defect and so many good parts a second. Both agents of a plant share its counts, which no fault harms.
const goodPerDefect = 100

func (s *steering) blind(line fleet.LineID, v plan.Version) bool {
	_, blind := s.blindFrom[lineVersion{line, v}]
	return blind
}

func (s *steering) everySecond() {
	for _, n := range s.nodes() {
		if n.serving() != "" {
			s.judge(n.ID.Line(), n.orders.Duties[""])
		}
	}
	s.checkVerdicts()
	s.checkShadows()
	for _, p := range s.plants {
		for _, a := range p.agents {
			s.look(a)
		}
	}
	s.after(time.Second, s.everySecond)
}

// judge counts a second of a node's parts, as its records would have them.
func (s *steering) judge(line fleet.LineID, d swap.Duty) {
	watch := s.watches[line.Plant()]
	for _, n := range []int64{1, goodPerDefect} {
		defective := n == 1
		opinion := func(v plan.Version) gate.Opinion {
			if v == "" {
				return gate.NoOpinion
			}
			return gate.OpinionOf(defective && (s.mended || !s.blind(line, v)))
		}
		o := gate.Observation{Line: line, Trial: gate.Trial{New: d.Version, Old: d.Second, Rollout: d.Rollout}, Epoch: d.Epoch, Wave: d.Wave, At: s.wall()}
		if d.Newer != d.Version && (d.Second != "" || d.Rollout != 0) {
			o.New, o.Old, o.Shadow = d.Second, d.Version, d.Second != ""
		}
		o.Candidate, o.Baseline = opinion(o.New), opinion(o.Old)
		watch.UpdateMany(&gate.Observation{}, &o, n)
		label := func() {
			labelled := o
			labelled.Label = gate.LabelOf(defective)
			if defective {
				labelled.SecondLook = gate.Defective
			}
			if o.Candidate == gate.Reject {
				s.caught[lineVersion{line, o.New}]++
			}
			watch.UpdateMany(&o, &labelled, n)
		}
		if s.hq.state().Fleet.Plant(line.Plant()).NoLabels {
			continue
		}
		if s.unlabelled[line] {
			s.backlog = append(s.backlog, label)
		} else {
			label()
		}
	}
}

func releasesOf(a *agent) []*gate.Release {
	if m := a.rules.Memory(); m.Plan != nil {
		return gate.Releases(&m, "", nil)
	}
	return nil
}

// look acts on the watch's verdicts, as the ledger does.
func (s *steering) look(a *agent) {
	s.lifts[a] = nil
	for _, r := range releasesOf(a) {
		v := s.watches[a.plant.id].Judge(r, s.wall())
		if v.Withdraw != nil {
			s.decide(a, plan.Local{Kind: plan.CountsRollback, Version: r.Version})
			continue
		}
		for _, c := range v.Holds {
			s.ring(a, r, c)
		}
		s.lifts[a] = append(s.lifts[a], slices.DeleteFunc(v.Lifts, func(h plan.Hold) bool { return !a.rules.Memory().Plan.MayClear(r.Since, h) })...)
	}
}

func (s *steering) falseAlarm(n *node) {
	a := pick(s.world, n.plant.agents)
	onLine := func(line gate.LineTerms) bool { return line.ID == n.ID.Line() && line.Baseline != "" }
	if releases := releasesOf(a); len(releases) > 1 && slices.ContainsFunc(releases[0].Lines, onLine) {
		s.ring(a, releases[0], gate.Charge{Scope: pick(s.world, []fleet.Scope{fleet.Scope(n.ID.Line()), fleet.Scope(n.plant.id)}), Ground: plan.GroundSurge})
	}
}

func (s *steering) ring(a *agent, r *gate.Release, c gate.Charge) {
	h := plan.Hold{Version: r.Version, Since: r.Since, Scope: c.Scope}
	h.Round = a.rules.Memory().Plan.Round(h)
	if !slices.Contains(s.rung, h) {
		s.rung = append(s.rung, h)
	}
	s.decide(a, h.Local(c.Ground))
}

func (s *steering) decide(a *agent, l plan.Local) {
	if m := a.rules.Memory(); !slices.Contains(m.Standing(), l) {
		s.trace("%s: decides %+v", a.name, l)
		a.rules.Decide(plan.Decision{Local: l, By: a.name})
		a.update()
	}
}

func (s *steering) tallies(a *agent) (all []health.Tally) {
	for _, r := range releasesOf(a) {
		all = append(all, s.watches[a.plant.id].Tallies(r)...)
	}
	return all
}

// complete adds what package site puts into a report.
func (s *steering) complete(a *agent, arrival *tracker.Arrival) {
	arrival.Wall, arrival.Report.Agent.ClockUnix, arrival.Report.Agent.Lifts = s.wall(), s.wall().Unix(), s.lifts[a]
}
