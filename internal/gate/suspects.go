package gate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// A line's other nodes dilute the loss of one. So the label alarm also tests each node, and each variant across its lines,
// against the machines beside it. A variant is the version's own files, and its loss can withdraw that. A node's cannot.

// namingOdds is the ln odds at which a machine is named, and must be cleared by itself. Like an alarm's, they rise with the
// number of machines that are tested together.
var namingOdds = math.Log(100)

// suspect is a node, or a variant, whose parts show a loss that the others' do not.
type suspect struct {
	Machine
	// rings says that the evidence is enough to hold its lines.
	rings bool
	// lost counts its lost defects.
	lost float64
}

func (s suspect) on(line *lineView) bool { return slices.ContainsFunc(line.machines, s.includes) }

// variants returns those that have compared a part in the plant, if there are several.
func (v *plantView) variants() (all []Machine) {
	for i := range v.lines {
		for _, m := range v.lines[i].machines {
			if variant := (Machine{Variant: m.Variant}); m.Variant != "" && !slices.Contains(all, variant) {
				all = append(all, variant)
			}
		}
	}
	if len(all) < 2 {
		return nil
	}
	slices.SortFunc(all, func(a, b Machine) int { return cmp.Compare(a.Variant, b.Variant) })
	return all
}

// hasSeveralNodes reports whether any node has another in its plant to be told from.
func (v *plantView) hasSeveralNodes() bool {
	var first fleet.NodeID
	for i := range v.lines {
		for _, m := range v.lines[i].machines {
			if first = cmp.Or(first, m.Node); m.Node != first {
				return true
			}
		}
	}
	return false
}

// machineHistory adds to h what some of a line's machines have compared.
func (v *plantView) machineHistory(h *history, line *lineView, wanted func(Machine) bool) {
	answered := answersOn(v.Lifted, fleet.Scope(line.ID), "")
	var parts signs
	for m, machine := range line.machines {
		if !wanted(machine) {
			continue
		}
		for i := range line.slices {
			if s := &line.slices[i]; s.paired && m < len(s.ByMachine) && s.ByMachine[m].labels() > 0 {
				cells := &s.ByMachine[m].Cells
				v.lab.read(&parts, &cells[joint], &cells[lost], &cells[gained], s.Shadow)
				h.add(&parts, v.now-s.From, s.Now.Epoch, answered)
			}
		}
	}
}

// findSuspects tests every node and variant, also under a hold.
func (v *plantView) findSuspects() (found []suspect) {
	if v.unwatched || v.onlyFloors() || !v.hasSeveralNodes() {
		return nil
	}
	var plant history
	lines := make([]history, len(v.lines))
	for i := range v.lines {
		line := &v.lines[i]
		if v.history(&lines[i], line, "", answersOn(v.Lifted, fleet.Scope(line.ID), ""), answers{}); !line.apart {
			plant.join(&lines[i])
		}
	}
	test := func(m Machine, own *history, l level, tests int, among ...*history) {
		a, many := labelAlarm{level: l, own: own, usual: among[0], among: among}, math.Log(float64(tests))
		if a.rings(namingOdds + many) {
			found = append(found, suspect{m, a.rings(holdOdds + many), own.all.lost})
		}
	}
	for i := range v.lines {
		line, among := &v.lines[i], []*history{&plant, &lines[i]}
		if line.apart {
			among = among[1:]
		}
		for _, m := range line.machines {
			var own history
			v.machineHistory(&own, line, m.includes)
			test(m, &own, nodeLevel.allowing(line.AllowedLoss), len(line.machines), among...)
		}
	}
	variants := v.variants()
	for _, variant := range variants {
		// One node's loss is not its variant's.
		var worst suspect
		for _, s := range found {
			if variant.includes(s.Machine) && s.lost > worst.lost {
				worst = s
			}
		}
		var own history
		for i := range v.lines {
			if !v.lines[i].apart {
				v.machineHistory(&own, &v.lines[i], func(m Machine) bool { return variant.includes(m) && m != worst.Machine })
			}
		}
		test(variant, &own, plantLevel.allowing(v.allowed), len(variants), &plant)
	}
	// A variant's loss explains its nodes'.
	return slices.DeleteFunc(slices.Clone(found), func(node suspect) bool {
		return node.Node != "" && slices.ContainsFunc(found, func(s suspect) bool { return s.Node == "" && s.rings && s.includes(node.Machine) })
	})
}

// holdSuspects holds the lines of those whose alarms ring.
func (v *plantView) holdSuspects() {
	for _, s := range v.suspects {
		for i := range v.lines {
			if line := &v.lines[i]; s.rings && s.on(line) {
				v.hold(s.charge(line.ID))
			}
		}
	}
}

func (m Machine) charge(line fleet.LineID) Charge {
	c := alarm(fleet.Scope(line), plan.GroundDoubtfulLoss, "")
	c.Reason += " " + plan.Suspect{Node: m.Node, Variant: m.Variant}.Where()
	return c
}

// uncleared returns a suspect of the line whose own labels under a hold have yet to rule out a loss. Its line mates' would
// lift the hold first. One that is out of service keeps nobody waiting.
func (v *plantView) uncleared(line *lineView, underHold sliceFilter) (Machine, bool) {
	for _, s := range v.suspects {
		if !s.on(line) {
			continue
		}
		l, own := nodeLevel.allowing(line.AllowedLoss), line.partOf(underHold, s.includes)
		if s.Node == "" {
			l, own = plantLevel.allowing(v.allowed), v.pool(func(line *lineView) health.Tally { return line.partOf(underHold, s.includes) })
		}
		if !line.worksWithout(s.Machine) && rulesOutLoss(l.cleared(), sumOf(&own)).odds < passThreshold(v.criteria()) {
			return s.Machine, true
		}
	}
	return Machine{}, false
}

// worksWithout reports whether the line has had many rejects since the last that a machine compared.
func (line *lineView) worksWithout(m Machine) bool {
	var last, rejects int64
	for i := range line.slices {
		s := &line.slices[i]
		for j := range s.ByMachine {
			if m.includes(line.machines[j]) && s.ByMachine[j] != (machineCounts{}) {
				last = max(last, s.To())
			}
		}
	}
	for i := range line.slices {
		if s := &line.slices[i]; s.From >= last {
			rejects += s.Now.Counts.Both.Judged + s.Now.Counts.OnlyIncumbent.Judged
		}
	}
	return rejects >= fewRejects
}

// onlyNode returns the one node without which a sum would no longer speak against the version, if there is one.
// The sum is of the scope's machines that are wanted, and of the slices that count.
func (v *plantView) onlyNode(scope fleet.Scope, t *health.Tally, counts sliceFilter, wanted func(Machine) bool, speaks func(*health.Tally) bool) (Machine, bool) {
	if !v.hasSeveralNodes() {
		return Machine{}, false
	}
	for i := range v.lines {
		line := &v.lines[i]
		if !scope.Covers(string(line.ID)) || line.apart && scope != fleet.Scope(line.ID) {
			continue
		}
		for _, m := range line.machines {
			own := line.partOf(counts, func(other Machine) bool { return other.Node == m.Node && wanted(other) })
			if wanted(m) && own.Counts.OnlyIncumbent.Defective > 0 && !speaks(without(t, &own)) {
				return m, true
			}
		}
	}
	return Machine{}, false
}

// Suspects returns the nodes and variants that alone show a release's loss, where that has held it or may count against it at HQ.
func (w *Watch) Suspects(r *Release) (all []plan.Suspect) {
	wasLifted := slices.ContainsFunc(r.Lifted, plan.HoldRecord.Alarm)
	if r.Running == nil && !wasLifted && !slices.ContainsFunc(r.Holds, plan.HoldRecord.Alarm) {
		return nil
	}
	var newest time.Time
	for _, l := range w.lines {
		if l.Pace.Newest.After(newest) {
			newest = l.Pace.Newest
		}
	}
	v := w.view(r, newest)
	v.leaveOutUnwatched()
	lately := v.findSuspects()
	// HQ's sums keep a node's lost defects after its repair, so it must go on hearing whose they are.
	ever := lately
	if wasLifted {
		v.Release = new(*r)
		v.Lifted = nil
		ever = v.findSuspects()
	}
	for i := range v.lines {
		line, suspects := &v.lines[i], ever
		if v.held(fleet.Scope(line.ID)) || v.held(fleet.Scope(r.Plant)) || v.held(fleet.Everything) {
			suspects = lately
		} else if len(ever) == 0 || (&record{Tally: line.all}).oddsOfLoss(fleetLevel) < suspicion {
			continue
		}
		for _, s := range suspects {
			if s.on(line) {
				all = append(all, plan.Suspect{Version: r.Version, Since: r.Since, Line: line.ID, Node: s.Node, Variant: s.Variant})
			}
		}
	}
	return all
}

// restsOnNode returns the one node without whose line a rollout's counts would withdraw nothing, if there is one.
// HQ has no counts by node, so that line must have no other suspect.
func (p *Pool) restsOnNode(in Input) (plan.Suspect, bool) {
	for _, s := range in.Suspects {
		line, plant := fleet.Scope(s.Line), fleet.Scope(s.Line.Plant())
		if !slices.ContainsFunc(in.Lines, func(l Line) bool { return l.ID == s.Line }) || !in.Suspects.OnlyNodeIn(s, line) {
			continue
		}
		apart := p.unpooled(in)
		apart[line] = true
		tallies := slices.DeleteFunc(p.pooledWithout(in, apart), func(t *health.Tally) bool { return t.Scope == line })
		for i, t := range tallies {
			// A plant's classes have that line's defects too. It tests them itself, without the node.
			if t.Scope == plant {
				tallies[i] = new(*t)
				tallies[i].Classes = nil
			}
		}
		if newHearing(in, tallies).decide().Outcome != RollBack {
			return s, true
		}
	}
	return plan.Suspect{}, false
}

// oneNodeWords follows the reason for a rollback that rests on one node.
func oneNodeWords(s plan.Suspect) string {
	return fmt.Sprintf(", but only %s, so it is not withdrawn: check that machine, or skip %s", s.Where(), s.Line)
}
