package check

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/tap"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
	"kestrel/oip"
)

// The findings, in their order.
const (
	changes = iota
	stamps
	rollbacks
	waves
	lines
	labels
	names
)

const (
	n1, n2, lone fleet.NodeID = "p01/l01/n1", "p01/l01/n2", "p02/l01/n1"
	partID                    = "Q7ZK2M4X-p01_l01-1"
)

func at(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// story is a run that keeps every promise, for tests to spoil:
//
//	10 s  epoch 2  v2 starts on p01
//	20 s  epoch 3  its first wave passes
//	30 s  epoch 4  it becomes good
//	40 s  p02 is cut off for 5 s
//	50 s  epoch 5  v2 is rolled back, also at a replica that answers with a stop order
//	300 s  p02 starts cold
type story struct {
	history    []*api.Entry
	calls      []Call
	faults     []Fault
	coldStarts []ColdStart
	attempts   []traffic.Attempt
	unjudged   []traffic.Part
	messages   []tap.Message
	atHQ       string
	twoSlots   bool
	// models is the names of p01/l01.
	models      []fleet.ModelName
	changeovers []traffic.Changeover
	stored      []part.Label
}

func newStory() *story {
	s := &story{stored: []part.Label{{Part: partID, Line: "l01", Defective: true}}}
	s.commit(1, api.ActionApplyFleet, "", "admin")
	s.commit(10, api.ActionStart, "v2", "admin")
	s.commit(20, api.ActionPass, "v2", api.ByGate)
	s.commit(30, api.ActionPass, "v2", api.ByGate)
	s.commit(50, api.ActionRollback, "v2", "admin")
	s.report(18, 17, "v2", n1, n2)
	s.report(28, 27, "v2", n1, n2, lone)
	s.fault(40, 45, Effect{CutOff: true}, lone)
	for _, node := range []fleet.NodeID{n1, n2, lone} {
		s.judge(5, node, "v1", 1)
		s.judge(25, node, "v2", 3)
		s.judge(42, node, "v2", 4)
		s.judge(49.9, node, "v2", 4)
		s.judge(51, node, "v1", 5)
	}
	s.calls = append(s.calls, Call{ID: "order", Action: api.ActionRollback, Version: "v2", Sent: at(49.9), Received: at(52), Outcome: Unknown, Suspended: true})
	s.fault(299, 316, Effect{Down: true}, lone)
	s.coldStarts = []ColdStart{{Plant: "p02", Back: []string{string(lone)}, At: at(300)}}
	s.judge(312, lone, "v1", 5)
	return s
}

// commit adds an entry with the next epoch, the call that made it, and reads just before and after it.
func (s *story) commit(when float64, action api.Action, v plan.Version, by string) {
	seq := uint64(len(s.history) + 1)
	e := &api.Entry{Seq: seq, Epoch: plan.Epoch(seq), Action: action, Version: v, By: by}
	s.read(when-0.5, seq-1)
	if by != api.ByGate {
		e.Reason = fmt.Sprint("change ", seq)
		s.calls = append(s.calls, Call{ID: e.Reason, Action: action, Version: v, Sent: at(when - 0.1), Received: at(when), Outcome: Changed, Epoch: e.Epoch})
	}
	s.history = append(s.history, e)
	s.read(when+0.5, seq)
}

func (s *story) read(when float64, seq uint64) {
	s.calls = append(s.calls, Call{ID: fmt.Sprint("read ", when), Action: Read, Sent: at(when), Received: at(when + 0.1), Outcome: Unchanged, Seq: seq, Epoch: plan.Epoch(seq)})
}

func (s *story) call(id string) *Call {
	return &s.calls[slices.IndexFunc(s.calls, func(c Call) bool { return c.ID == id })]
}

// report has the nodes name a beacon that left HQ at the given time.
func (s *story) report(when, beaconAt float64, serving plan.Version, nodes ...fleet.NodeID) {
	beacon := health.Beacon(at(beaconAt))
	var exchange rpc.Exchange
	for _, id := range nodes {
		exchange.Report.Nodes = append(exchange.Report.Nodes, health.Node{ID: id, Beacon: beacon, Counted: beacon, Default: health.Track{Serving: serving}})
	}
	down, _ := json.Marshal(health.Confirmation{Beacon: beacon})
	up, _ := json.Marshal(exchange)
	s.messages = append(s.messages,
		tap.Message{Time: at(beaconAt), Path: rpc.PathExchange, Head: "200 OK", Body: down},
		tap.Message{Time: at(when), Path: rpc.PathExchange, ToHQ: true, Body: up})
}

// reportAnew replaces the report on which the last wave passed.
func (s *story) reportAnew(when, beaconAt float64, serving plan.Version, nodes ...fleet.NodeID) {
	s.messages = s.messages[:2]
	s.report(when, beaconAt, serving, nodes...)
}

func (s *story) fault(from, to float64, effect Effect, node fleet.NodeID) {
	s.faults = append(s.faults, Fault{Targets: []string{string(node)}, Began: at(from), InForce: at(from), Ending: at(to), Ended: at(to), Effect: effect})
}

func (s *story) judge(when float64, node fleet.NodeID, v plan.Version, epoch plan.Epoch) {
	s.attempts = append(s.attempts, traffic.Attempt{Part: partID, Node: node, Sent: at(when), Received: at(when + 0.01), Verdict: traffic.Verdict{Version: v, Epoch: epoch}})
}

// stall has a part go unjudged, which the nodes have refused.
func (s *story) stall(when float64, line fleet.LineID, refusing ...fleet.NodeID) {
	s.unjudged = append(s.unjudged, traffic.Part{ID: partID, Line: line, Due: at(when), Done: at(when + 0.08), Error: "no verdict"})
	for _, node := range refusing {
		s.attempts = append(s.attempts, traffic.Attempt{Part: partID, Node: node, Sent: at(when), Received: at(when + 0.01), Error: "503"})
	}
}

func (s *story) findings(t *testing.T) []Finding { return s.record(t).Findings() }

func (s *story) record(t *testing.T) *Record {
	r := NewRecord()
	r.Add(Event{Setup: &Setup{First: "v1", Firsts: []plan.Version{"h1"}, MaxAge: at(8), RollbackLimit: at(60), Lines: []fleet.Line{
		{ID: "p01/l01", Models: s.models, Nodes: []fleet.Node{{ID: n1, OneSlot: !s.twoSlots}, {ID: n2, OneSlot: !s.twoSlots}}},
		{ID: "p02/l01", Nodes: []fleet.Node{{ID: lone}}},
	}}})
	for _, v := range []plan.Version{"v1", "v2", "v3"} {
		r.Add(Event{Release: &Release{Version: v, Model: runtime.Sim{}, Waves: []Wave{{On: "p01"}, {On: fleet.Everything}}}})
	}
	r.Add(Event{Release: &Release{Version: "h1", Name: hub}})
	r.Add(Event{Release: &Release{Version: "v4", Model: runtime.Sim{Seed: "other files"}}})
	add(r, s.changeovers, func(c *traffic.Changeover) Event { return Event{Changeover: c} })
	add(r, s.history, func(e **api.Entry) Event { return Event{Entry: *e} })
	add(r, s.calls, func(c *Call) Event { return Event{Call: c} })
	add(r, s.faults, func(f *Fault) Event { return Event{Fault: f} })
	add(r, s.coldStarts, func(c *ColdStart) Event { return Event{ColdStart: c} })
	add(r, s.attempts, func(a *traffic.Attempt) Event { return Event{Attempt: a} })
	add(r, s.unjudged, func(p *traffic.Part) Event { return Event{Unjudged: p} })
	add(r, s.messages, func(m *tap.Message) Event { return Event{Message: m} })
	r.Add(Event{Labels: &traffic.Labels{Plant: "p01", Labels: []traffic.Label{{Part: partID, Line: "l01", Defective: true}}}})
	r.Add(Event{Labels: &traffic.Labels{Plant: "p01", Labels: []traffic.Label{{Part: "never acknowledged"}}, Error: "503"}})
	r.Stored("p01/site/1", "p01", s.stored)
	for machine, content := range map[string]string{"hq/1": s.atHQ, "p01/site/1": partID} {
		if err := r.SearchFolder(machine, machine == "hq/1", fstest.MapFS{"data/log": {Data: []byte(content)}}); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func add[T any](r *Record, all []T, event func(*T) Event) {
	for i := range all {
		r.Add(event(&all[i]))
	}
}

func TestBrokenHistoriesAreFound(t *testing.T) {
	down := Effect{Down: true}
	leak := func(text string) func(*story) {
		return func(s *story) { s.messages = append(s.messages, tap.Message{ToHQ: true, Body: []byte(text)}) }
	}
	for name, c := range map[string]struct {
		finding int
		want    string
		spoil   func(*story)
	}{
		"lost change": {changes, "history lacks it", func(s *story) { s.history[4].Reason = "" }},
		"change on one disk": {changes, "only the disks of [hq/1]", func(s *story) {
			s.call("change 5").Logs = map[string]bool{"hq/1": true, "hq/2": false, "hq/3": false}
		}},
		"change in a file that no sync has reached": {changes, "only the disks of [hq/1]", func(s *story) {
			s.call("change 5").Logs = map[string]bool{"hq/1": true, "hq/2": true, "hq/3": false}
			s.faults = append(s.faults, Fault{Targets: []string{"hq/2"}, Effect: Effect{Unsynced: true}, InForce: at(45), Ending: at(55)})
		}},
		"refused but made":       {changes, "all the same", func(s *story) { s.call("change 5").Outcome = Refused }},
		"made twice":             {changes, "twice", func(s *story) { s.history[1].Reason = "change 5" }},
		"epoch used again":       {changes, "has epoch 4, after 4", func(s *story) { s.history[4].Epoch = 4 }},
		"gap in the history":     {changes, "has the number", func(s *story) { s.history[4].Seq = 6 }},
		"stale read":             {changes, "no single order", func(s *story) { s.read(51, 4) }},
		"read goes back":         {changes, "no single order", func(s *story) { s.read(21, 2) }},
		"read of the future":     {changes, "no single order", func(s *story) { s.read(45, 5) }},
		"read of another entry":  {changes, "no single order", func(s *story) { s.call("read 20.5").Text = "from a lost log" }},
		"wrong epoch answered":   {changes, "no single order", func(s *story) { s.call("change 5").Epoch = 6 }},
		"guard ignored":          {changes, "no single order", func(s *story) { s.call("change 5").Expect = new(plan.Epoch(3)) }},
		"rollback only claimed":  {changes, "no single order", func(s *story) { c := s.call("read 30.5"); c.Action, c.Version = api.ActionRollback, "v2" }},
		"node's epoch falls":     {changes, "fell from epoch 4 to 3", func(s *story) { s.judge(43, n1, "v2", 3) }},
		"withdrawn version":      {stamps, "withdrew it", func(s *story) { s.judge(52, n1, "v2", 5) }},
		"before the line's wave": {stamps, "neither good nor", func(s *story) { s.judge(15, lone, "v2", 2) }},
		"never rolled out":       {stamps, "neither good nor", func(s *story) { s.judge(52, n1, "v3", 5) }},
		"cancelled candidate":    {stamps, "neither good nor", func(s *story) { s.history[3].Action = api.ActionCancel }},
		"invented epoch":         {stamps, "had not committed", func(s *story) { s.judge(52, n1, "v1", 6) }},
		"epoch ahead of HQ":      {stamps, "had not committed", func(s *story) { s.judge(26, n1, "v2", 4) }},
		"another's verdict":      {stamps, "not that of", func(s *story) { s.attempts[0].Reject = true }},
		"older good version":     {stamps, "without cause", func(s *story) { s.judge(43, n1, "v1", 4) }},
		"slow rollback":          {rollbacks, "still served v2", func(s *story) { s.judge(111, n1, "v2", 4) }},
		"slow though another plant's fault": {rollbacks, "still served v2", func(s *story) {
			s.fault(50, 110, down, lone)
			s.judge(111, n1, "v2", 4)
		}},
		"slow rollback in an overload": {rollbacks, "still served v2", func(s *story) {
			s.fault(50, 110, Effect{Overloads: true}, n1)
			s.judge(111, n1, "v2", 4)
		}},
		"slow cold start in an overload": {rollbacks, "judged nothing within 15s", func(s *story) {
			s.fault(301, 305, Effect{Overloads: true}, lone)
			s.attempts[len(s.attempts)-1].Sent = at(315.1)
		}},
		"local rollback ignored": {rollbacks, "still served v1", func(s *story) {
			s.calls = append(s.calls, Call{ID: "local", Action: LocalRollback, Version: "v1", Plant: "p02", Received: at(60), Outcome: Changed})
			s.fault(50, 200, Effect{CutOff: true}, lone)
			s.judge(121, lone, "v1", 5)
		}},
		"slow cold start":           {rollbacks, "judged nothing within 15s", func(s *story) { s.attempts[len(s.attempts)-1].Sent = at(315.1) }},
		"cold start on a candidate": {rollbacks, "was not good", func(s *story) { s.judge(301, lone, "v3", 5) }},
		"order never decided":       {rollbacks, "never decided", func(s *story) { s.call("order").Version = "v1" }},
		"revoked token obeyed":      {rollbacks, "had revoked", func(s *story) { s.call("change 5").Revoked = true }},
		"candidate outlives a cut":  {rollbacks, "served the candidate", func(s *story) { s.fault(16, 26, Effect{CutOff: true}, n1) }},
		"silent canary":             {waves, "no fresh report from p02/l01/n1", func(s *story) { s.reportAnew(28, 27, "v2", n1, n2) }},
		"silent earlier wave":       {waves, "no fresh report from p01/l01/n2", func(s *story) { s.reportAnew(28, 27, "v2", n1, lone) }},
		"old report, just arrived":  {waves, "no fresh report", func(s *story) { s.reportAnew(28, 21, "v2", n1, n2, lone) }},
		"beacon that HQ never gave": {waves, "no fresh report", func(s *story) { s.messages = slices.Delete(s.messages, 2, 3) }},
		"report after the pass":     {waves, "no fresh report", func(s *story) { s.reportAnew(31, 27, "v2", n1, n2, lone) }},
		"report of the baseline":    {waves, "no fresh report", func(s *story) { s.reportAnew(28, 27, "v1", n1, n2, lone) }},
		"report of a dead node":     {waves, "no fresh report from p02/l01/n1", func(s *story) { s.fault(21, 31, down, lone) }},
		"both nodes swap":           {lines, "no serving node", func(s *story) { s.stall(50.5, "p01/l01", n1, n2) }},
		"two-slot node stops":       {lines, "no serving node", func(s *story) { s.stall(50.5, "p02/l01", lone) }},
		"line hangs":                {lines, "no serving node", func(s *story) { s.stall(70, "p01/l01") }},
		"swap beside a dead mate": {lines, "no serving node", func(s *story) {
			s.fault(45, 50.9, down, n2)
			s.stall(50.5, "p01/l01", n1, n2)
		}},
		"stall after a return": {lines, "no serving node", func(s *story) {
			s.fault(46, 47, down, lone)
			s.stall(50.5, "p02/l01", lone)
		}},
		"id on the link":      {lines, "sent a part's id", leak(`{"note":"` + partID + `"}`)},
		"id in base64":        {lines, "sent a part's id", leak(base64.StdEncoding.EncodeToString([]byte("x" + partID)))},
		"image on the link":   {lines, "sent a part's id", leak(fmt.Sprintf("%x", "D"+traffic.ImageMark))},
		"id in a file at HQ":  {lines, "hq/1 has a part's id", func(s *story) { s.atHQ = "judged " + partID }},
		"label lost":          {labels, "lacks 1 of 1", func(s *story) { s.stored = nil }},
		"label turned around": {labels, "lacks 1 of 1", func(s *story) { s.stored[0].Defective = false }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.spoil(s)
			if f := s.findings(t)[c.finding]; f.Kept() || !strings.Contains(strings.Join(f.Examples, "\n"), c.want) {
				t.Fatalf("want a breach with %q, got %+v", c.want, f)
			}
		})
	}
}

func TestSoundHistoriesPass(t *testing.T) {
	for name, change := range map[string]func(*story){
		"as it is":                  func(*story) {},
		"unknown outcome, made":     func(s *story) { s.call("change 5").Outcome = Unknown },
		"unknown outcome, not made": func(s *story) { s.call("read 30.5").Outcome = Unknown },
		"answers that cross":        func(s *story) { s.judge(50.995, n1, "v1", 4) },
		"mate dies in mid-swap": func(s *story) {
			s.fault(50, 50.9, Effect{Down: true}, n2)
			s.stall(50.5, "p01/l01", n1, n2)
		},
		"node still booting": func(s *story) {
			s.fault(50, 50.1, Effect{Down: true}, lone)
			s.stall(50.5, "p02/l01", lone)
		},
		"old disk": func(s *story) {
			s.fault(42.5, 42.6, Effect{Down: true, Lossy: true}, n1)
			s.judge(43, n1, "v1", 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			change(s)
			for _, f := range s.findings(t)[:names] {
				if !f.Kept() {
					t.Errorf("%+v", f)
				}
			}
		})
	}
}

func TestARolloutOfAnOlderVersionIsACauseToStepBack(t *testing.T) {
	for _, rolledOut := range []bool{true, false} {
		s := &story{}
		s.commit(1, api.ActionApplyFleet, "", "admin")
		for i, v := range []plan.Version{"v2", "v3"} {
			at := float64(10 * (i + 1))
			s.commit(at, api.ActionStart, v, "admin")
			s.commit(at+2, api.ActionPass, v, api.ByGate)
			s.commit(at+4, api.ActionPass, v, api.ByGate)
		}
		s.judge(26, n1, "v3", 7)
		if rolledOut {
			s.commit(30, api.ActionStart, "v2", "admin")
		}
		s.judge(32, n1, "v2", plan.Epoch(len(s.history)))
		if f := s.findings(t)[stamps]; (f.Breaches == 0) != rolledOut {
			t.Errorf("with a rollout %v: %+v", rolledOut, f)
		}
	}
}

func TestARefusedRollbackIsACauseToStepBackOnlyUntilTheNodeKnows(t *testing.T) {
	for stamped, excused := range map[plan.Epoch]bool{4: true, 6: false} {
		s := &story{}
		s.commit(1, api.ActionApplyFleet, "", "admin")
		s.commit(10, api.ActionStart, "v2", "admin")
		s.commit(12, api.ActionPass, "v2", api.ByGate)
		s.commit(14, api.ActionPass, "v2", api.ByGate)
		s.commit(20, api.ActionRefuse, "v2", "admin")
		s.call("change 5").Action = api.ActionRollback
		s.commit(25, api.ActionApplyFleet, "", "admin")
		s.judge(30, n1, "v2", stamped)
		s.judge(32, n1, "v1", stamped)
		if f := s.findings(t)[stamps]; (f.Breaches == 0) != excused {
			t.Errorf("at epoch %d: %+v", stamped, f)
		}
	}
}

func TestATwoSlotNodeMayBeAwayOnlyFromAVersionThatIsRolledBack(t *testing.T) {
	for when, excused := range map[float64]bool{43: false, 50.5: true} {
		s := newStory()
		s.twoSlots = true
		s.fault(when-0.2, when+0.2, Effect{Down: true}, n2)
		s.stall(when, "p01/l01", n1, n2)
		if f := s.findings(t)[lines]; (f.Breaches == 0) != excused {
			t.Errorf("at %v s: %+v", when, f)
		}
	}
}

func TestARunThatTestsNothingDoesNotPass(t *testing.T) {
	for _, f := range NewRecord().Findings() {
		if f.Kept() || f.Breaches > 0 {
			t.Errorf("want it untested: %+v", f)
		}
	}
}

func TestAnOverloadExcusesOnlyABusyNodeAndOnlyForFiveSecondsMore(t *testing.T) {
	for _, c := range []struct {
		ended   float64
		refusal string
		held    bool
	}{{66, oip.ErrBusy.Error(), true}, {64, oip.ErrBusy.Error(), false}, {71, "503", false}} {
		s := newStory()
		s.faults = append(s.faults, Fault{Targets: []string{string(n1), string(n2)}, Effect: Effect{Overloads: true}, Began: at(60), Ended: at(c.ended)})
		s.stall(70, "p01/l01", n1, n2)
		s.attempts[len(s.attempts)-1].Error = c.refusal
		if broken := slices.ContainsFunc(s.findings(t), func(f Finding) bool { return f.Breaches > 0 }); broken == c.held {
			t.Errorf("with %+v, the findings are %+v", c, s.findings(t))
		}
	}
}

func TestNodesThatObeyAStopOrderLongBeforeItsCommitCountAsRolledBack(t *testing.T) {
	s := newStory()
	s.attempts = slices.DeleteFunc(s.attempts, func(a traffic.Attempt) bool { return a.Sent > at(45) && a.Sent < at(50) })
	s.call("change 5").Sent = at(42.5)
	if f := s.findings(t)[rollbacks]; !f.Kept() {
		t.Errorf("%+v", f)
	}
}
