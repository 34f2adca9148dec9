package gate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// mixedSite has six nodes on each line, of which the last runs a variant of its own.
type mixedSite struct{ *site }

var soundNode = []lot{{10, caughtDefect}, {5, jointReject}, {5, droppedReject}, {5, addedReject}}

// nodeLosing returns ten minutes of a node that misses so many of its ten defects.
func nodeLosing(defects int64) []lot {
	return append([]lot{{10 - defects, caughtDefect}, {defects, confirmed(lostDefect)}}, soundNode[1:]...)
}

// run works so many times ten minutes. The machines have the lots that bad returns, or sound ones for nil.
func (s mixedSite) run(shifts int, bad func(Machine) []lot) {
	for shift := range shifts {
		if slices.ContainsFunc(s.story, func(event string) bool { return event[0] == 'w' }) {
			return
		}
		for i, l := range s.lines {
			l.next.Epoch = s.epoch
			l.next.Shadow = slices.ContainsFunc(s.holds, func(h plan.HoldRecord) bool { return h.Scope.Covers(string(l.next.Line)) })
			lots := []lot{{24000, cleanPass}}
			for n, variant := range []plan.VariantName{"x86", "x86", "x86", "x86", "x86", "arm"} {
				m := Machine{fleet.NodeID(fmt.Sprintf("%s/n%d", l.next.Line, n+1)), variant}
				own := bad(m)
				if own == nil && (shift+i)%10 == n {
					own = append([]lot{{1, confirmed(lostDefect)}, {1, confirmed(gainedDefect)}}, soundNode...)
				} else if own == nil {
					own = soundNode
				}
				for _, each := range own {
					each.like.Machine = m
					lots = append(lots, each)
				}
			}
			l.shift(lots...)
		}
		s.obey(s.verdict(s.standing))
	}
}

func (s mixedSite) standing(r *Release) { r.Running, r.Holds, r.Lifted = nil, s.holds, s.lifted }

// named returns what status adds to the reasons of the standing holds.
func (s mixedSite) named() (words string) {
	r := s.release(s.standing)
	for _, h := range s.holds {
		words += plan.Suspects(s.Suspects(r)).Under(r.Version, h.Scope).Words()
	}
	return words
}

func onMachines(lots []lot, machines ...Machine) func(Machine) []lot {
	return func(m Machine) []lot {
		if slices.ContainsFunc(machines, func(bad Machine) bool { return bad.includes(m) }) {
			return lots
		}
		return nil
	}
}

func newMixedSite(lines int) mixedSite {
	s := mixedSite{newSite(lines)}
	s.run(36, onMachines(nil))
	return s
}

var oneNode, itsLineMate = Machine{"p01/l02/n3", "x86"}, Machine{"p01/l02/n4", "x86"}

func TestALossOnOneNodeHoldsItsLineAndWithdrawsNothing(t *testing.T) {
	// The line as a whole loses 3%, 8% and 17%. The first would lift a line's hold, and the others prove a loss on it.
	for _, lost := range []int64{2, 5, 10} {
		s := newMixedSite(8)
		if s.run(6, onMachines(nodeLosing(lost), oneNode)); !slices.Equal(s.story, []string{"hold p01/l02"}) {
			t.Errorf("%d of 10 lost: after an hour the story is %q", lost, s.story)
		}
		if s.run(60, onMachines(nodeLosing(lost), oneNode)); !slices.Equal(s.story, []string{"hold p01/l02"}) {
			t.Errorf("%d of 10 lost: after ten hours the story is %q", lost, s.story)
		}
		if got, want := s.named(), "; the loss shows on the node p01/l02/n3 (variant x86)"; got != want {
			t.Errorf("%d of 10 lost: got %q, want %q", lost, got, want)
		}
	}
}

func TestANodesHoldEndsWhenItIsRepairedOrGone(t *testing.T) {
	for name, after := range map[string][]lot{"repaired": nil, "gone": {}} {
		s := newMixedSite(8)
		s.run(2, onMachines(nodeLosing(5), oneNode))
		if s.run(12, onMachines(after, oneNode)); !slices.Equal(s.story, []string{"hold p01/l02", "lift p01/l02"}) || s.named() != "" {
			t.Errorf("%s: the story is %q, and status adds %q", name, s.story, s.named())
		}
	}
}

func TestALossOnTwoNodesWithdraws(t *testing.T) {
	s := newMixedSite(8)
	if s.run(12, onMachines(nodeLosing(5), oneNode, itsLineMate)); !slices.Equal(s.story, []string{"hold p01/l02", "withdraw p01/l02"}) {
		t.Errorf("the story is %q", s.story)
	}
}

func TestALossOnAWholeLineNamesNoNode(t *testing.T) {
	s := newMixedSite(8)
	s.run(2, func(m Machine) []lot { return map[bool][]lot{true: nodeLosing(2)}[m.Node.Line() == "p01/l02"] })
	if !slices.Contains(s.story, "hold p01/l02") || s.named() != "" {
		t.Errorf("the story is %q, and status adds %q", s.story, s.named())
	}
}

// Its lines lose under 2%, which none of them could show in that time.
func TestAVariantIsTestedAcrossItsLinesAndWithdrawsTheVersion(t *testing.T) {
	s, bad := newMixedSite(20), onMachines(nodeLosing(1), Machine{Variant: "arm"})
	if s.run(1, bad); !slices.Equal(s.story, []string{"hold p01"}) || s.named() != "; the loss shows in its variant arm" {
		t.Errorf("the story is %q, and status adds %q", s.story, s.named())
	}
	s.run(6, bad)
	if c := s.loss(s.standing); c == nil || !strings.HasSuffix(c.Reason, "in its variant arm") {
		t.Errorf("the story is %q, and the proof %+v", s.story, c)
	}
}

func TestCountsByMachineFollowCorrectionsAndSurviveARestart(t *testing.T) {
	l := newLine(&Watch{}, "p01/l02")
	l.add(3, 0, with(lostDefect, func(o *Observation) { o.Machine = oneNode }))
	l.Update(l.all[0], with(l.all[0], func(o *Observation) { o.Label = Good }))
	l.Update(l.all[1], with(l.all[1], func(o *Observation) { o.Machine, o.Candidate = itsLineMate, Reject }))
	l.Age(l.next.At.Add(100 * spell))
	saved, err := l.MarshalBinary()
	var w Watch
	if err != nil || w.UnmarshalBinary(saved) != nil {
		t.Fatal(err)
	}
	line := &w.view(w.release(), l.next.At).lines[0]
	if own, mate := line.tallyOf(oneNode.includes).Counts, line.tallyOf(itsLineMate.includes).Counts; own.OnlyIncumbent.Judged != 2 ||
		own.OnlyIncumbent.Defective != 1 || own.Both.Judged != 0 || mate.Both.Defective != 1 {
		t.Errorf("the node has %+v, and its line mate %+v", own, mate)
	}
}

func TestHQWithdrawsNothingForALossThatAPlantPutsDownToOneNode(t *testing.T) {
	bad := compared(2000, 400, 40)
	blame := func(s plan.Suspect) func(*rollout) { return func(r *rollout) { r.Suspects = plan.Suspects{s} } }
	node := plan.Suspect{Line: "p01/l01", Node: "p01/l01/n1"}
	if d := with(canary(bad, sound), blame(node)).decide(); d.Outcome != Wait || !strings.Contains(d.Reason, "only on the node p01/l01/n1") {
		t.Errorf("for one node: %s, %s", d.Outcome, d.Reason)
	}
	for name, r := range map[string]rollout{
		"no suspect":           canary(bad, sound),
		"a variant":            with(canary(bad, sound), blame(plan.Suspect{Line: "p01/l01", Variant: "arm"})),
		"another line as well": with(canary(bad, bad), blame(node)),
	} {
		if d := r.decide(); d.Outcome != RollBack {
			t.Errorf("%s: %s, %s", name, d.Outcome, d.Reason)
		}
	}
}

func TestHQWithdrawsForALossThatSeveralNodesShow(t *testing.T) {
	bad := compared(2000, 400, 40)
	on := func(node fleet.NodeID) plan.Suspect { return plan.Suspect{Line: node.Line(), Node: node} }
	blame := func(all ...plan.Suspect) func(*rollout) { return func(r *rollout) { r.Suspects = all } }
	for name, r := range map[string]rollout{
		"on two lines": with(canary(bad, bad), blame(on("p01/l01/n1"), on("p01/l02/n1"))),
		"on one line":  with(canary(bad, sound), blame(on("p01/l01/n1"), on("p01/l01/n2"))),
	} {
		if d := r.decide(); d.Outcome != RollBack {
			t.Errorf("%s: %s, %s", name, d.Outcome, d.Reason)
		}
	}
	if d := with(canary(sound, bad), blame(on("p01/l01/n1"), on("p01/l02/n1"))).decide(); d.Outcome != Wait || !strings.Contains(d.Reason, "only on the node p01/l02/n1") {
		t.Errorf("where the loss rests on the second of them: %s, %s", d.Outcome, d.Reason)
	}
}

// HQ's sums keep the node's lost defects for good.
func TestHQStillHearsOfANodeOnceItsHoldHasEnded(t *testing.T) {
	for name, after := range map[string][]lot{"repaired": nil, "gone": {}} {
		s := newMixedSite(8)
		s.run(12, onMachines(nodeLosing(10), oneNode))
		s.obey(Verdict{Lifts: []plan.Hold{s.holds[0].Hold}}) // as a person would
		s.run(6, onMachines(after, oneNode))
		if all := s.Suspects(s.release(s.standing)); len(s.holds) > 0 || len(all) != 1 || all[0].Node != oneNode.Node {
			t.Errorf("%s: the story is %q, and HQ hears of %+v", name, s.story, all)
		}
	}
}

func TestALaterHoldDoesNotNameARepairedNode(t *testing.T) {
	s := newMixedSite(8)
	s.run(2, onMachines(nodeLosing(5), oneNode))
	s.run(12, onMachines(nil))
	s.run(2, onMachines(nodeLosing(10), itsLineMate))
	if got, want := s.named(), "; the loss shows on the node p01/l02/n4 (variant x86)"; got != want {
		t.Errorf("the story is %q, and status adds %q", s.story, got)
	}
}

// The line as a whole loses too little for a suspicion.
func TestASuspectNodeLiftsItsLinesCapBeforeAnyHold(t *testing.T) {
	s := newMixedSite(8)
	before := s.verdict(s.standing).MayCap
	s.run(1, onMachines(nodeLosing(4), oneNode))
	if after := s.verdict(s.standing).MayCap; len(before) != 8 || len(after) != 7 || slices.Contains(after, oneNode.Node.Line()) || len(s.story) > 0 {
		t.Errorf("%v had a cap, and then %v; the story is %q", before, after, s.story)
	}
}

// The versions are equal. They disagree on a tenth of the defects that one node's camera sees, and on a hundredth elsewhere.
func TestANodeWithAHarderCameraIsNoSuspect(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 1))
		ofTen := func(m Machine) (n int64) {
			for range 10 {
				n += one(random.Float64() < map[bool]float64{true: 0.11, false: 0.01}[m == oneNode])
			}
			return n
		}
		s := mixedSite{newSite(4)}
		if s.run(72, func(m Machine) []lot { return append(nodeLosing(ofTen(m)), lot{ofTen(m), confirmed(gainedDefect)}) }); len(s.story) > 0 {
			t.Errorf("seed %d: the story is %q", seed, s.story)
		}
	}
}
