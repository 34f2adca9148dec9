package rollout

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

func set(versions ...plan.Version) Rollback { return Rollback{Versions: versions} }

var vit3 = map[string]string{"backbone": "vit-3"}

func onBackbone(v plan.Version) Publish {
	p := publish(v)
	p.Metadata = map[string]string{"backbone": "vit-3", "run": string(v)}
	return p
}

// onV4 returns a line with the good versions v1 to v4, of which the last two share a backbone.
func onV4(t fataler) *State {
	s := commit(t, founded(t, grid(1, 1)), onBackbone("v3"), onBackbone("v4"))
	for _, v := range []plan.Version{"v2", "v3", "v4"} {
		s = release(t, s, v, gate.Evidence{})
	}
	return s
}

func TestASetGoesBackInOneEpoch(t *testing.T) {
	before := onV4(t)
	for _, c := range []Rollback{set("v3", "v4"), set("v4", "v3", "v4"), {Meta: vit3}, {Versions: []plan.Version{"v4"}, Meta: map[string]string{"run": "v3"}}} {
		s := commit(t, before, c)
		wantGood(t, s, "p1/l1", "v2", "v1")
		if s.Epoch != before.Epoch+1 || len(s.History) != len(before.History)+1 {
			t.Errorf("%+v takes %d epochs and %d entries", c, s.Epoch-before.Epoch, len(s.History)-len(before.History))
		}
		if last := s.Entries("v4", 0, 1)[0]; last.Summary != "rolled back v3, v4" || len(last.Versions) != 2 {
			t.Errorf("the history of v4 ends with %q", last.Summary)
		}
	}
}

func TestASetIsRefusedAsAWhole(t *testing.T) {
	s, all := onV4(t), set("v1", "v2", "v3", "v4")
	says(t, s, all, ErrRefused, "leave no good version on any of their lines")
	says(t, s, set("v4", "v9"), ErrBadInput, "v9")
	says(t, s, Rollback{Meta: map[string]string{"backbone": "vit-3", "run": "v1"}}, ErrBadInput, "no version was published with")
	says(t, s, Rollback{Versions: []plan.Version{"v4", "v3"}, To: "v1"}, ErrBadInput, "--to goes with one version")
	all.WithoutFallback = true
	says(t, s, all, nil, "no good version is left")
}

func TestARolloutInASetEndsAsRolledBack(t *testing.T) {
	s := commit(t, onV4(t), publish("v5"), startOn(t, "v5", "p1"))
	with, beside := commit(t, s, set("v4", "v5")), commit(t, s, set("v3", "v4"))
	if r := with.Rollouts["v5"]; r.Phase != api.RolledBack || len(r.OnTrial) == 0 || len(with.History[len(with.History)-1].Moves) > 0 {
		t.Errorf("in the set, the rollout is %+v", r)
	}
	if r := beside.Rollouts["v5"]; r.Phase != api.Cancelled {
		t.Errorf("above the set, the rollout is %s", r.Phase)
	}
}

func TestToMovesTheLinesThatASetHasLeft(t *testing.T) {
	s := commit(t, onV4(t), set("v3", "v4"), Rollback{Version: "v4", To: "v1"})
	wantServes(t, s, "v1", "p1/l1")
}

func issueSet(t fataler, s *State, c Rollback) (Request, plan.Orders) {
	r, req := NewReplicaOrders(nil), request(c)
	req.ID = "the request"
	if o, err := r.Issue(s, req, false, unsigned); o == nil {
		t.Fatal("no order is issued: ", err)
	}
	again := req
	again.ID = "a repeat"
	_, _ = r.Issue(s, again, false, unsigned)
	return req, r.Standing(s)
}

func TestASetsOrdersAnswerItsRequest(t *testing.T) {
	behind := onV4(t)
	req, orders := issueSet(t, behind, Rollback{Meta: vit3})
	leader := commit(t, behind, onBackbone("v5"))
	decision, _ := leader.Settle(orders[0].Decision, "", orders...)
	decision.Time = req.Time.Add(time.Hour)
	decision.Suspensions = orders
	s, first, err := leader.Enact(decision)
	if err != nil || len(orders) != 2 || !s.IsWithdrawn("v5") || len(NewReplicaOrders(orders).Standing(s)) > 0 {
		t.Fatalf("%d orders give %+v, %v", len(orders), first, err)
	}
	if _, retry, err := s.Decide(req); err != nil || !retry.Changed || retry.Summary != first.Summary {
		t.Errorf("the operator's retry gets %+v, %v", retry, err)
	}
	if notes := strings.Count(strings.Join(first.Details, "\n"), "had ordered"); notes != 1 || len(NewReplicaOrders(orders).Overtaken(s)) > 0 {
		t.Errorf("the history has %q", first.Details)
	}
}

func TestAPartOfASetDoesNotAnswerItsRequest(t *testing.T) {
	s := onV4(t)
	req, orders := issueSet(t, s, set("v3", "v4"))
	decision, _ := s.Settle(orders[0].Decision, "", orders[0])
	s, _, _ = s.Enact(decision)
	if s, _, err := s.Enact(req); err != nil || !s.IsWithdrawn("v3") || !s.IsWithdrawn("v4") {
		t.Errorf("the request then leaves %v withdrawn: %v", s.withdrawals(), err)
	}
}

func TestOneRefusalLiftsAWholeSet(t *testing.T) {
	s := onV4(t)
	_, orders := issueSet(t, s, set("v3", "v4"))
	s = commit(t, s, set("v1", "v2"))
	decision, _ := s.Settle(orders[0].Decision, "", orders...)
	s, result, _ := s.Enact(decision)
	if m := (fence.Memory{Plan: s.Plan("p1")}); m.Obey(orders...) || s.IsWithdrawn("v3") || !strings.Contains(result.Summary, "they return to service") {
		t.Errorf("after %q, the plant obeys %v", result.Summary, m.Orders.IDs())
	}
}

// A machine of release 5 drops what ties the orders together.
func TestRelease5StopsAndDecidesEveryVersionOfASet(t *testing.T) {
	s := onV4(t)
	_, orders := issueSet(t, s, set("v4", "v3"))
	m := fence.Memory{Plan: s.Plan("p1")}
	for _, o := range orders {
		o.Set = nil
		m.Obey(o)
		decision, _ := s.Settle(o.Decision, "")
		s, _, _ = s.Enact(decision)
		if atHQ, inPlant := s.serves(fleet.TrackID{Line: "p1/l1"}), m.Line("p1/l1").Standing().Serves.Version; atHQ == "v3" || inPlant != atHQ {
			t.Errorf("after the order for %s, the line serves %s, and by HQ %s", o.Version, inPlant, atHQ)
		}
	}
	wantGood(t, s, "p1/l1", "v2", "v1")
}

func TestALineThatHasOnlyTheSetStaysWhereItIs(t *testing.T) {
	s := release(t, founded(t, grid(2, 1)), "v2", gate.Evidence{})
	s = commit(t, s, Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}}, publish("v3"), startOn(t, "v3", "'*'"))
	_, orders := issueSet(t, s, set("v2", "v3"))
	for line, want := range map[fleet.LineID]plan.Version{"p1/l1": "v3", "p2/l1": "v1"} {
		m := fence.Memory{Plan: s.Plan(line.Plant())}
		m.Obey(orders...)
		if got := m.Line(line).Standing().Serves.Version; got != want {
			t.Errorf("%s serves %s, want %s", line, got, want)
		}
	}
}

// checkSet checks that a set's orders move no line from one of its versions to another, and that its change leaves each line
// where the rollbacks of its versions would, one after another.
func checkSet(t *rapid.T, before *State, command Command, after *State) {
	c, isRollback := command.(Rollback)
	if !isRollback || !c.IsSet() {
		return
	}
	members, r, inTurn := c.Members(before), NewReplicaOrders(nil), before
	_, _ = r.Issue(before, request(c), false, unsigned)
	var travelled plan.Orders
	if err := json.Unmarshal(marshal(t, r.Standing(before)), &travelled); err != nil {
		t.Fatal(err)
	}
	for _, v := range members {
		inTurn = commit(t, inTurn, Rollback{Version: v, WithoutFallback: true})
	}
	if !slices.Equal(after.withdrawals(), inTurn.withdrawals()) {
		t.Fatalf("the set withdraws %v, and its versions in turn %v", after.withdrawals(), inTurn.withdrawals())
	}
	for line := range before.Fleet.Lines(fleet.Everything) {
		track, m := fleet.TrackID{Line: line.ID}, fence.Memory{Plan: before.Plan(line.ID.Plant())}
		if got, want := after.serves(track), inTurn.serves(track); got != want || slices.Contains(members, got) {
			t.Fatalf("the set leaves %s on %s, and its versions in turn on %s", line.ID, got, want)
		}
		was := m.Line(line.ID).Standing().Serves.Version
		m.Obey(travelled...)
		if is := m.Line(line.ID).Standing().Serves.Version; is != was && slices.Contains(members, is) {
			t.Fatalf("the orders for %v move %s from %s to %s", members, line.ID, was, is)
		}
	}
}

func TestASetNamesTheVersionsThatStayWithItsWeights(t *testing.T) {
	s, versions := founded(t, grid(1, 1)), []plan.Version{}
	for i := range mostKin + 2 {
		v := plan.Version(fmt.Sprintf("w%02d", i))
		s, versions = commit(t, s, PublishChecked{Publish: publish(v), Needs: api.ModelNeeds{Weights: plan.Digest{7}}}), append(versions, v)
	}
	if _, result, _ := s.Enact(request(set(versions...))); len(result.Details) > 0 {
		t.Errorf("with all of them in the set, the answer has %q", result.Details)
	}
	s = commit(t, s, startOn(t, "w00", "p1"))
	says(t, s, set(versions[1:]...), nil, "w00 has the same weights, and stays in service")
	says(t, s, set(versions[1:]...), nil, "w11 may also share weights")
}

func TestARefusedSetNamesTheDeletedVersionBelowIt(t *testing.T) {
	s := commit(t, onV4(t), DeleteModel{Version: "v1"})
	says(t, s, set("v2", "v3", "v4"), ErrRefused, "publish the deleted v1 again")
}
