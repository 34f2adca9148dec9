package rollout

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

func unsigned(d plan.Decision) (plan.Order, error) { return plan.NewOrder(d), nil }

func TestARepeatedRollbackMakesOneOrder(t *testing.T) {
	s := founded(t, grid(1, 1))
	r := NewReplicaOrders(nil)
	for i := range 100 {
		req := Request{ID: fmt.Sprint(i), By: FirstAdmin, Command: Rollback{Version: "v2"}}
		if o, err := r.Issue(s, req, false, unsigned); o == nil {
			t.Fatalf("no order for try %d: %v", i, err)
		}
	}
	if n := len(r.Standing(s)); n != 1 {
		t.Errorf("%d orders stand", n)
	}
}

func TestASuspensionStopsATwinInAPlantThatLacksTheVersion(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), Publish{Version: "again", Model: publish("v2").Model}, start(t, "version: again\nwaves: [{on: [p1]}]"))
	o, _ := NewReplicaOrders(nil).Issue(s, Request{By: FirstAdmin, Command: Rollback{Version: "v2"}}, false, unsigned)
	m := fence.Memory{Plan: s.Plan("p1")}
	if _, listed := m.Plan.Models["v2"]; listed || o == nil || !m.Obey(*o) {
		t.Fatalf("the plan lists %v, and the order is %v", m.Plan.Models, o)
	}
	if c, offered := m.Line("p1/l1").Candidate(); offered || !m.Line("p1/l1").IsGood("v1") {
		t.Errorf("the line has the candidate %q and the good versions %v", c.Version, m.Line("p1/l1").Good())
	}
}

func TestAPlantsRollbackTakesATwinThatHQGaveItMeanwhile(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), Publish{Version: "again", Model: publish("v2").Model}, start(t, "version: again\nwaves: [{on: ['*']}]"))
	s = says(t, s, Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}, nil, "again has the same files")
	if !s.Plan("p1").Locals.Withdrawn("again") || s.Plan("p2").Locals.Withdrawn("again") || s.Rollouts["again"].Phase != "paused" {
		t.Errorf("p1 has %v, p2 has %v, and the rollout is %s", s.Plan("p1").Locals, s.Plan("p2").Locals, s.Rollouts["again"].Phase)
	}
}

func TestALaterRefusalRevivesNoOrderFromBeforeARestore(t *testing.T) {
	s := founded(t, grid(1, 1))
	lost := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v2"}, Epoch: s.Epoch + 50, By: FirstAdmin}
	for _, refuse := range []Refuse{{Version: "v2", Suspended: true, Issued: lost.Epoch}, {Version: "v2"}} {
		s, _, _ = s.Enact(Request{By: FirstAdmin, Command: refuse})
		if !s.Settles(lost) {
			t.Fatalf("%+v leaves %+v", refuse, s.Refusals)
		}
	}
	if o, _ := NewReplicaOrders(nil).Issue(s, Request{By: FirstAdmin, Command: Rollback{Version: "v2"}}, false, unsigned); o != nil {
		t.Error("a replica issues an order that no plant would obey")
	}
}

func TestASecondRollbackWithoutAMajorityLiftsNoFirst(t *testing.T) {
	s := release(t, founded(t, grid(1, 1)), "v2", gate.Evidence{})
	ask := func(r *ReplicaOrders, v plan.Version, at int64) *plan.Order {
		o, _ := r.Issue(s, Request{ID: string(v), By: FirstAdmin, Time: time.Unix(at, 0), Command: Rollback{Version: v}}, false, unsigned)
		return o
	}
	r := NewReplicaOrders(nil)
	first := ask(r, "v2", 1)
	if o := ask(r, "v1", 2); first == nil || o != nil {
		t.Errorf("one replica issues %v and then %v", first, o)
	}
	// A replica that has not heard of the first does issue the second, and its clock may be behind.
	second, early := ask(NewReplicaOrders(nil), "v1", 2), ask(NewReplicaOrders(nil), "v1", 0)
	for _, orders := range []plan.Orders{{*first, *second}, {*first, *early}, {*second, *first}} {
		m := fence.Memory{Plan: s.Plan("p1")}
		if m.Obey(orders...); !m.Line("p1/l1").Suspended(orders[0].Version) || m.Line("p1/l1").Suspended(orders[1].Version) {
			t.Errorf("after %s and %s, the line keeps %v", orders[0].Version, orders[1].Version, m.Line("p1/l1").Good())
		}
	}
}

func TestAnOrderThatAWithdrawalOvertakesIsNotedOnce(t *testing.T) {
	s, r := founded(t, grid(1, 1)), NewReplicaOrders(nil)
	for _, by := range []string{"olga", request(nil).By} {
		if o, err := r.Issue(s, Request{By: by, Time: request(nil).Time, Command: Rollback{Version: "v2"}}, false, unsigned); o == nil {
			t.Fatal(err)
		}
	}
	s = commit(t, s, Rollback{Version: "v2"})
	standing, late := r.Standing(s), r.Overtaken(s)
	if len(standing) > 0 || len(late) != 1 || late[0].By != "olga" {
		t.Fatalf("%v stand, and %v are overtaken", standing, late)
	}
	if leader := NewReplicaOrders(nil); leader.Hear(s, late[0]) || leader.Hear(s, r.Overtaken(s)[0]) || len(leader.Overtaken(s)) != 1 {
		t.Errorf("the leader has %+v", leader)
	}
	noted := commit(t, s, NoteOrder{late[0].Decision})
	if noted.Epoch != s.Epoch || len(noted.History) != len(s.History)+1 || len(r.Overtaken(noted)) > 0 {
		t.Errorf("the history ends with %+v", noted.History[len(noted.History)-1])
	}
}

func TestAnOvertakenOrderOutlivesARestartUntilTheHistoryHasIt(t *testing.T) {
	rollback := request(Rollback{Version: "v2"})
	for _, by := range []string{"olga", rollback.By} {
		before, r := founded(t, grid(1, 1)), NewReplicaOrders(nil)
		o, err := r.Issue(before, Request{ID: "first try", By: by, Time: rollback.Time.Add(-time.Minute), Command: rollback.Command}, false, unsigned)
		if o == nil {
			t.Fatal(err)
		}
		s := commit(t, before, rollback.Command)
		r.Standing(s)
		r.Overtaken(before) // a caller may have read the state just before the commit
		onDisk, _ := r.Unsaved(s)
		r = NewReplicaOrders(onDisk)
		if len(r.Standing(s)) > 0 || len(r.Overtaken(s)) != 1 {
			t.Errorf("of %s's order, the restarted replica has %+v", by, r)
		}
		if left, due := r.Unsaved(commit(t, s, NoteOrder{o.Decision})); len(left) > 0 || !due {
			t.Errorf("after the note on %s's order, %v are to be saved: %t", by, left, due)
		}
	}
}

func TestHQDecidesTwoSuspensionsInTheOrderThatTheLineObeyedThem(t *testing.T) {
	servedUnder := func(leader int) plan.Version {
		s := release(t, founded(t, grid(1, 1)), "v2", gate.Evidence{})
		replicas, m := []*ReplicaOrders{NewReplicaOrders(nil), NewReplicaOrders(nil)}, fence.Memory{Plan: s.Plan("p1")}
		for i, v := range []plan.Version{"v2", "v1"} {
			at := request(nil).Time.Add(time.Duration(i) * time.Minute)
			o, err := replicas[i].Issue(s, Request{ID: string(v), By: FirstAdmin, Time: at, Command: Rollback{Version: v}}, false, unsigned)
			if o == nil {
				t.Fatalf("no order for %s: %v", v, err)
			}
			m.Obey(*o)
		}
		if line := m.Line("p1/l1"); !line.Suspended("v2") || line.Suspended("v1") {
			t.Fatalf("before HQ decides, the line keeps %v", line.Good())
		}
		replicas[leader].HearObeyed(s, m.Orders...)
		replicas[leader].Hear(s, m.Orders[1], m.Orders[0]) // from a replica that has yet to hear the plant
		for _, o := range replicas[leader].Standing(s) {
			req, due := s.Settle(o.Decision, "")
			if !due {
				t.Fatalf("HQ does not decide the order for %s", o.Version)
			}
			var err error
			if s, _, err = s.Enact(req); err != nil {
				t.Fatal(err)
			}
		}
		decided := fence.Memory{Plan: s.Plan("p1")}
		decided.Obey(m.Orders...)
		return decided.Line("p1/l1").Good()[0].Version
	}
	if v := servedUnder(0); v != "v1" {
		t.Fatalf("if the replica that suspended v2 leads, the line is on %s", v)
	}
	if v := servedUnder(1); v != "v1" {
		t.Errorf("if the replica that suspended v1 leads, the line is on %s", v)
	}
}

// Allocations stand for work here, since they do not depend on the machine.
func TestARollbackDoesNotDecideTheOrdersForOtherNamesAgain(t *testing.T) {
	s := release(t, founded(t, grid(1, 1)), "v2", gate.Evidence{})
	var others plan.Orders
	for i := range byte(100) {
		v := plan.Version(fmt.Sprint("shaft", i))
		s = commit(t, s, Publish{Version: v, Model: plan.Model{Name: "shaft", Digest: plan.Digest{i + 1}}})
		d, _ := s.anticipate(request(Rollback{Version: v}), nil)
		others = append(others, plan.NewOrder(d))
	}
	allocations := func(standing plan.Orders) float64 {
		return testing.AllocsPerRun(10, func() {
			if _, issued := s.anticipate(request(Rollback{Version: "v2"}), standing); !issued {
				t.Fatal("no order is issued")
			}
		})
	}
	if alone, beside := allocations(nil), allocations(others); beside > 2*alone {
		t.Errorf("%v allocations beside 100 orders for another name, and %v without them", beside, alone)
	}
}

func TestARollbackDoesNotDecideTheOrdersForItsOwnNameAgain(t *testing.T) {
	s := release(t, founded(t, grid(1, 1)), "v2", gate.Evidence{})
	var others plan.Orders
	for i := range byte(250) {
		v := plan.Version(fmt.Sprint("unused", i))
		s = commit(t, s, Publish{Version: v, Model: plan.Model{Digest: plan.Digest{1, i, 1}}})
		d, issued := s.anticipate(request(Rollback{Version: v}), nil)
		if !issued {
			t.Fatalf("no order is issued for %s", v)
		}
		others = append(others, plan.NewOrder(d))
	}
	allocations := func(standing plan.Orders) float64 {
		return testing.AllocsPerRun(1, func() {
			if _, issued := s.anticipate(request(Rollback{Version: "v2"}), standing); !issued {
				t.Fatal("no order is issued")
			}
		})
	}
	if alone, beside := allocations(nil), allocations(others); beside > 2*alone {
		t.Errorf("%v allocations beside 250 orders for the same name, and %v without them", beside, alone)
	}
}
