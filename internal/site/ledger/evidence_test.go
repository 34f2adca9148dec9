package ledger

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// onTrial returns a plan in which v2 is the candidate of both lines, each of which has two nodes.
func onTrial() *fence.Memory {
	release := plan.Release{Version: "v2", Since: 9}
	p := &plan.Plan{Plant: "p01", Epoch: 9, Rollouts: []plan.Rollout{{Release: release, Criteria: plan.DefaultCriteria()}}}
	for _, id := range []fleet.LineID{"p01/l01", "p01/l02"} {
		nodes := []fleet.Node{{ID: fleet.NodeID(id + "/n1")}, {ID: fleet.NodeID(id + "/n2")}}
		p.Lines = append(p.Lines, plan.Line{
			Line: fleet.Line{ID: id, Nodes: nodes}, Good: []plan.Release{{Version: "v1", Since: 1}}, Candidate: &plan.Candidate{Release: release, Wave: 1},
		})
	}
	return &fence.Memory{Plan: p}
}

func afterTrial() *fence.Memory {
	m := onTrial()
	m.Plan.Rollouts = nil
	for i := range m.Plan.Lines {
		line := &m.Plan.Lines[i]
		line.Good, line.Candidate = append([]plan.Release{line.Candidate.Release}, line.Good...), nil
	}
	return m
}

// defects counts n labelled defects on p01/l01 in shadow, which the baseline rejects.
func (e *evidence) defects(n int, candidate gate.Opinion, change func(*gate.Observation)) {
	for i := range n {
		o := gate.Observation{
			Line: "p01/l01", Trial: gate.Trial{New: "v2", Old: "v1", Rollout: 9}, Epoch: 9, Wave: 1, At: shift.Add(time.Duration(i) * 3 * time.Second),
			Shadow: true, Candidate: candidate, Baseline: gate.Reject, Label: gate.Defective, Views: 2,
		}
		change(&o)
		e.of("").UpdateMany(&gate.Observation{}, &o, 1)
	}
}

// withdrawals returns the decisions that withdraw v2.
func (e *evidence) withdrawals(m *fence.Memory) []decision {
	return slices.DeleteFunc(e.decisions(m, shift.Add(time.Hour)), func(d decision) bool { return d.local.Kind != plan.CountsRollback })
}

func TestASkippedLinesLabelsWithdrawNothing(t *testing.T) {
	var e evidence
	e.defects(100, gate.Pass, func(*gate.Observation) {})
	m := onTrial()
	if len(e.withdrawals(m)) == 0 {
		t.Fatal("no decision while the line is in the rollout")
	}
	m.Plan.Lines[0].Candidate = nil
	if due := e.decisions(m, shift); len(due) > 0 {
		t.Errorf("got %+v", due)
	}
}

func TestTheFixForAHeldVersionIsComparedWithWhatServes(t *testing.T) {
	var e evidence
	e.defects(100, gate.Pass, func(*gate.Observation) {})
	m, held := onTrial(), plan.Release{Version: "held", Since: 5}
	for i := range m.Plan.Lines {
		m.Plan.Lines[i].Good = slices.Insert(m.Plan.Lines[i].Good, 0, held)
	}
	m.Plan.Holds = []plan.HoldRecord{{Hold: plan.Hold{Version: held.Version, Since: held.Since, Scope: "p01"}, Began: 6}}
	if plant := e.tallies(m, nil)[0]; plant.Scope != "p01" || plant.Counts.Paired() != 100 || len(e.withdrawals(m)) != 1 {
		t.Errorf("HQ gets %+v, and the plant decides %+v", plant, e.withdrawals(m))
	}
}

func TestOnlyTheBaselinesOpinionCounts(t *testing.T) {
	var e evidence
	e.defects(100, gate.Pass, func(o *gate.Observation) { o.Old = "v0" })
	if due := e.withdrawals(onTrial()); len(due) > 0 {
		t.Errorf("got %+v", due)
	}
}

func TestMissesWaitForTheViewsOfANodeThatIsBehind(t *testing.T) {
	var e evidence
	e.defects(100, gate.Reject, func(o *gate.Observation) { o.At = o.At.Add(-time.Hour) })
	e.defects(100, gate.Pass, func(o *gate.Observation) { o.Views = 1 })
	e.noteShipped("p01/l01/n1", shift.Add(time.Hour))
	e.noteShipped("p01/l01/n2", shift)
	if due := e.withdrawals(onTrial()); len(due) > 0 {
		t.Errorf("while n2 is behind: %+v", due)
	}
	if e.noteShipped("p01/l01/n2", shift.Add(time.Hour)); len(e.withdrawals(onTrial())) == 0 {
		t.Error("no decision once it has sent all")
	}
}

func TestHQHearsOfAnUnlistedClassWithoutItsName(t *testing.T) {
	var e evidence
	e.defects(5000, gate.Reject, func(o *gate.Observation) { o.At = shift })
	e.defects(50, gate.Pass, func(o *gate.Observation) { o.Class = "crack" })
	if tallies := e.tallies(onTrial(), nil); slices.ContainsFunc(tallies, func(t health.Tally) bool { return len(t.Classes) > 0 }) {
		t.Errorf("HQ gets %+v", tallies)
	}
	if due := e.withdrawals(onTrial()); len(due) != 1 || due[0].local.Ground != plan.GroundUnlistedClass || due[0].local.Class != "" || due[0].proof != (health.Proof{}) {
		t.Errorf("got %+v", due)
	}
}

func TestAPromotedReleasesFloorReachesTheGate(t *testing.T) {
	m, floor := afterTrial(), plan.RecallFloor{MinRecall: 0.5, Confidence: 0.95}
	m.Plan.Lines[1].Good[0] = plan.Release{Version: "v2", Since: 11, Unwatched: true, Floor: floor}
	if got := gate.Releases(m, "", nil)[0]; got.Floor != floor {
		t.Errorf("got %+v", got)
	}
}

// lenientOnOneLine has v2 good on both lines, and only the file of p01/l02 allowed a loss.
func lenientOnOneLine(lost, caught int) (due []decision) {
	var e evidence
	m := afterTrial()
	m.Plan.Lines[1].Good[0] = plan.Release{Version: "v2", Since: 11, AllowedLoss: 0.28}
	for candidate, n := range map[gate.Opinion]int{gate.Pass: lost, gate.Reject: caught} {
		e.defects(n, candidate, func(o *gate.Observation) { o.Rollout, o.Wave, o.At = 0, 0, shift })
	}
	return e.withdrawals(m)
}

func TestOneLinesAllowedLossLoosensNoOtherLine(t *testing.T) {
	if len(lenientOnOneLine(300, 1200)) == 0 {
		t.Error("a loss of a fifth stands")
	}
}

// The loss is enough for a plant's proof, and too little for a line's.
func TestOneLinesAllowedLossLoosensNoPooledTest(t *testing.T) {
	if len(lenientOnOneLine(22, 60)) == 0 {
		t.Error("22 lost defects of 82 raise no alarm")
	}
}

// A rebuild counts all records and then all labels.
func TestARebuildCountsTheLabelsOfALongRetention(t *testing.T) {
	var e evidence
	lost := func(at time.Duration, label gate.Label) gate.Observation {
		return gate.Observation{
			Line: "p01/l01", Trial: gate.Trial{New: "v2", Old: "v1", Rollout: 9}, Wave: 1, At: shift.Add(at), Candidate: gate.Pass, Baseline: gate.Reject, Label: label,
		}
	}
	for at := time.Duration(0); at < 9*day; at += 10 * time.Minute {
		e.update("", gate.Observation{}, lost(at, gate.Unlabelled))
	}
	e.tidy(nil, shift.Add(9*day))
	for at := time.Duration(0); at < day; at += 10 * time.Minute {
		e.update("", lost(at, gate.Unlabelled), lost(at, gate.Defective))
	}
	if got := e.tallies(onTrial(), nil)[0].Labels; got != 140 {
		t.Errorf("%d labels count, of the first day's 144", got)
	}
}
