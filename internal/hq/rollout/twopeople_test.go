package rollout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

const twoPeople = "settings: {two_people: true}\n"

// office is a fleet with two_people on, and the admins ann and bob.
type office struct {
	*testing.T
	*State
	now time.Time
}

func token(name string, role plan.Role) CreateToken {
	return CreateToken{Name: name, Role: role, Hash: sha256.Sum256([]byte(name))}
}

func newOffice(t *testing.T) *office {
	s := commit(t, founded(t, grid(2, 2)), token("ann", plan.Admin), token("bob", plan.Admin), RevokeToken{FirstAdmin})
	return &office{t, commit(t, s, ApplyFleet{File: fleetFile(t, twoPeople+grid(2, 2))}), time.Unix(2e9, 0)}
}

// loginOf gives each sign-on an account of its own.
func loginOf(by string) api.Login {
	if api.IsPerson(by) {
		return api.Login{Subject: "id-" + by}
	}
	return api.Login{}
}

func (o *office) does(by string, c Command) api.Result {
	o.Helper()
	next, result, err := o.Enact(Request{By: by, Login: loginOf(by), Time: o.now, Reason: "a reason", Command: c})
	if err != nil {
		o.Fatalf("%s, %T: %v", by, c, err)
	}
	o.State = next
	return result
}

func (o *office) mayNot(by string, c Command) {
	o.Helper()
	if _, _, err := o.Decide(Request{By: by, Time: o.now, Reason: "a reason", Command: c}); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "another person") {
		o.Errorf("%s, %T: %v", by, c, err)
	}
}

func TestNobodyTakesTheirOwnRolloutPastAGate(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("second", plan.Admin))
	o.does("second", token("third", plan.Operator))
	o.does("ann", start(t, "version: v2\nwaves: [{on: [p1]}, {on: ['*'], approve: true}]"))
	o.does("bob", Approve{"v2"})
	o.does(api.ByGate, judgement(o.State, "v2", gate.Advance))
	fleetWith := func(old, text string) ApplyFleet {
		return ApplyFleet{File: fleetFile(t, strings.Replace(twoPeople+grid(2, 2), old, text, 1)), Retire: everything}
	}
	for _, c := range []Command{
		Approve{"v2"}, ApproveWave{"v2", 2}, Advance{Version: "v2"}, Excuse{"v2", "p1/l1"}, Skip{"v2", "p1/l1"},
		fleetWith("nodes: 5", "nodes: 4"), fleetWith("nodes: 5", "nodes: [n1, n2, n3, n4, {id: n5, maintenance: true}]"),
		fleetWith("- id: p2\n", "- id: p2\n  labels: none\n"), fleetWith("true", "true, health_max_age: 1h"),
	} {
		for _, by := range []string{"ann", "second", "third"} {
			o.mayNot(by, c)
		}
		new(*o).does("bob", c)
	}
	for _, c := range []Command{fleetWith("nodes: 5", "nodes: 6"), Pause{"v2"}, Resume{Version: "v2"}} {
		o.does("ann", c)
	}
	for by, pause := range map[string]Command{"bob": Pause{"v2"}, api.ByGate: nil, "p1": Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}} {
		if pause == nil {
			pause = judgement(o.State, "v2", gate.Pause)
		}
		o.does(by, pause)
		o.does("ann", Pause{"v2"})
		o.mayNot("ann", Resume{Version: "v2"})
		o.does("bob", Resume{Version: "v2"})
	}
	o.mayNot("ann", Vouch{"third"})
	o.mayNot("second", Vouch{"third"})
	o.does("bob", Vouch{"third"})
	o.does("third", Advance{Version: "v2"})
	new(*o).does("ann", Cancel{"v2"})
	o.does("ann", Rollback{Version: "v2"})
}

func TestAWaiverInTheFileNeedsApproval(t *testing.T) {
	for text, want := range map[string][2]bool{ // with two_people, and from a publisher without
		"": {}, "gate: {min_soak: 1h, min_recall: 0.9}": {},
		"waves: [{on: p1/l1}, {on: ['*']}]": {true, false}, "waves: [{on: ['*']}]": {true, true},
		"waves: [{on: p1/l1, shadow: true}, {on: ['*']}]": {true, true},
		"gate: {min_soak: off}":                           {true, true}, "gate: {min_labelled_defects: 1}": {true, true}, "gate: {confidence: 0.5}": {true, true},
		"gate: {max_recall_drop: 0.9}": {true, true}, "gate: {max_recall_drop: off, min_recall: 0.01}": {true, true},
		"gate: {max_false_reject_rate: off}": {true, true}, "gate: {max_false_reject_rise: off}": {true, true}, "gate: {max_late_fraction: off}": {true, true},
	} {
		c := start(t, "version: v2\n"+text)
		alone, two := commit(t, founded(t, grid(2, 2)), c), commit(t, newOffice(t).State, c)
		c.Spec.ByPublisher = true
		ci := commit(t, founded(t, grid(2, 2)), c)
		waits := func(s *State) bool { return s.Rollouts["v2"].Wave() == 0 }
		if got := [2]bool{waits(two), waits(ci)}; got != want || waits(alone) {
			t.Errorf("%q waits for approval: %v, and for one operator: %v", text, got, waits(alone))
		}
	}
}

func TestNobodyMakesTheirOwnVersionGoodWithoutAGate(t *testing.T) {
	o := newOffice(t)
	for _, c := range []Command{Rollback{Version: "v1", To: "v2"}, ApplyFleet{File: fleetFile(t, twoPeople+grid(3, 2)), Initial: "v2"}} {
		o.mayNot("ann", c)
		new(*o).does("bob", c)
	}
	o.does("ann", ApplyFleet{File: fleetFile(t, twoPeople+grid(3, 2)), Initial: "v1"})
}

func TestItTakesTwoToTurnTwoPeopleOff(t *testing.T) {
	says(t, founded(t, grid(1, 1)), ApplyFleet{File: fleetFile(t, twoPeople+grid(1, 1))}, ErrRefused, "give another person a token")
	o := newOffice(t)
	off := ApplyFleet{File: fleetFile(t, grid(2, 2))}
	o.mayNot("ann", off)
	o.does("ann", token("second", plan.Admin))
	o.does("second", ApproveFleet{off.File})
	o.mayNot("ann", off)
	o.does("bob", ApproveFleet{fleetFile(t, grid(2, 3))})
	o.mayNot("ann", off)

	if !restoreOver(t, founded(t, grid(2, 2)), o.State).Fleet.Settings.TwoPeople {
		t.Error("a restore has turned it off")
	}

	alone := new(*o)
	alone.does("ann", RevokeToken{"bob"})
	alone.mayNot("ann", off)
	alone.now = alone.now.Add(aloneFor)
	alone.mayNot("ann", off)
	alone.does(api.ByGate, NoteAlone{aloneFor})
	alone.does("ann", off)

	o.does("bob", ApproveFleet{off.File})
	o.does("ann", off)
	o.does("ann", ApplyFleet{File: fleetFile(t, twoPeople+grid(2, 2))})
	o.mayNot("ann", off)
}

func TestTheStarterAloneMayOnlyApplyWhatIsHarmless(t *testing.T) {
	o := newOffice(t)
	o.does("ann", start(t, "version: v2"))
	with := func(old, text string) ApplyFleet {
		return ApplyFleet{File: fleetFile(t, strings.Replace(twoPeople+grid(2, 2), old, text, 1)), Retire: everything}
	}
	for _, c := range []Command{
		with("id: p2\n", "id: p2\n  references: none\n"), with("id: p2\n", "id: p2\n  references: {agent_space: 1GB}\n"),
		with("{id: l2, nodes: 5}", "{id: l2, nodes: [n1, n2, n3, n4, {id: n5, slots: 1}]}"), with("true", "true, min_serving_per_line: 4"),
	} {
		o.mayNot("ann", c)
		new(*o).does("bob", c)
	}
	for _, c := range []Command{
		with("id: p2\n", "id: p2\n  link_cap: 50Mbps\n  retention: 30d\n  time_zone: UTC\n  windows: ['12:00-13:00']\n"),
		with("true", "true, uplink_cap: 1Gbps"), ApplyFleet{File: fleetFile(t, twoPeople+grid(3, 3))},
	} {
		new(*o).does("ann", c)
	}
}

func TestTheStarterResumesOnlyFromHerOwnPause(t *testing.T) {
	o := newOffice(t)
	o.does("ann", start(t, "version: v2"))
	o.does("ann", Pause{"v2"})
	for by, objection := range map[string]Command{
		"bob": Pause{"v2"}, "p1": Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}, "ann": Open{Run: 1, Foreign: 1},
	} {
		second := new(*o)
		if second.does(by, objection); second.History[len(second.History)-1].By != by || second.Seq == o.Seq {
			t.Errorf("the history lacks what %s did", by)
		}
		second.does("ann", Pause{"v2"})
		second.mayNot("ann", Resume{Version: "v2"})
	}
	o.does("ann", Resume{Version: "v2"})
}

func TestANewcomersSecondTokenCountsAsHerOnceSheIsVouchedFor(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("carol", plan.Admin))
	o.does("carol", token("laptop", plan.Operator))
	o.does("bob", Vouch{"carol"})
	o.does("carol", startOn(t, "v2", "p1"))
	o.mayNot("laptop", Approve{"v2"})
	o.mayNot("carol", Vouch{"laptop"})
	o.does("ann", Approve{"v2"})
}

func TestAnApprovalOfAFleetFileEndsWithItsToken(t *testing.T) {
	o, off := newOffice(t), ApplyFleet{File: fleetFile(t, grid(2, 2))}
	o.does("bob", ApproveFleet{off.File})
	o.does("ann", RevokeToken{"bob"})
	o.mayNot("ann", off)
}

func TestWithSignOnAnOperatorsTokenIsNoPerson(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("job", plan.Publisher))
	o.does("dana@example.com", token("danas", plan.Operator))
	o.does("dana@example.com", startOn(t, "v2", "p1"))
	o.does("dana@example.com", publish("v3"))
	off := fleetFile(t, grid(2, 2))
	o.does("erik@example.com", ApproveFleet{off})
	for _, c := range []struct {
		by      string
		command Command
		allowed bool
	}{
		{"ann", Approve{"v2"}, false}, {"ann", Advance{Version: "v2"}, false}, {"ann", Vouch{"danas"}, false},
		{"ann", startOn(t, "v3", "p2"), false}, {"job", startOn(t, "v3", "p2"), false},
		{"ann", ApproveFleet{off}, false}, {"ann", ApplyFleet{File: off}, false},
		{"erik@example.com", Approve{"v2"}, true}, {"danas", startOn(t, "v3", "p2"), true},
		{"ann", Pause{"v2"}, true}, {"ann", Rollback{Version: "v2"}, true},
	} {
		if _, _, err := o.Decide(Request{By: c.by, Login: loginOf(c.by), Time: o.now, Reason: "a reason", SignOn: true, Command: c.command}); (err == nil) != c.allowed {
			t.Errorf("%s, %T: %v", c.by, c.command, err)
		}
	}
}

// asks gives a command as the leader does, which first notes a request that needs a second person.
func (o *office) asks(by string, c Command) error {
	req := Request{ID: fmt.Sprint(by, o.Seq), By: by, Time: o.now, Reason: "a reason", Command: c}
	var err error
	if ask, due := o.AskFor(req); due {
		o.State, _, err = o.Enact(ask)
	}
	if err == nil {
		o.State, _, err = o.Enact(req)
	}
	return err
}

func TestWhoeverSetsOffACIJobCannotWaiveItsGate(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("job", plan.Publisher))
	o.does("ann", token("second", plan.Operator))
	o.does("bob", Vouch{"job"})
	o.does("job", start(t, "version: v2\nwaves: [{on: [p1]}, {on: [p2/l1], approve: true}, {on: ['*']}]")) // ann has pressed the button
	takesTwo := func(c Command) {
		t.Helper()
		for _, by := range []string{"ann", "ann", "second"} {
			if err := o.asks(by, c); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "another person gives the same command") {
				t.Fatalf("%s, %+v: %v", by, c, err)
			}
		}
		if err := o.asks("bob", c); err != nil {
			t.Fatalf("bob, %+v: %v", c, err)
		}
	}
	gatePasses := func() { o.does(api.ByGate, judgement(o.State, "v2", gate.Advance)) }
	takesTwo(Approve{"v2"})
	gatePasses()
	takesTwo(Advance{Version: "v2"})
	o.does("ann", Approve{"v2"})
	gatePasses()
	takesTwo(Advance{Version: "v2"})
	takesTwo(Skip{"v2", "p2/l2"})
	for range 2 {
		o.does("bob", Pause{"v2"})
		takesTwo(Resume{Version: "v2"})
	}
}

// holds has p1 hold v2 for the first time, or again after so many lifts.
func (o *office) holds(round int) {
	h := plan.Hold{Version: "v2", Since: o.Rollouts["v2"].Since, Scope: "p1", Round: round}
	o.does("p1", Heard{Plant: "p1", Local: h.Local(plan.GroundSurge)})
}

func TestNobodyLiftsAHoldOfTheirOwnRollout(t *testing.T) {
	o := newOffice(t)
	o.does("ann", start(t, "version: v2"))
	o.holds(0)
	for _, c := range []Command{Republish{"v2", "twin"}, Cancel{Version: "v2"}} {
		o.does("ann", c)
		for _, lift := range []Lift{{Version: "v2", Scope: "p1"}, {Version: "v2", Scope: "*"}, {Version: "twin", Scope: "p1"}} {
			o.mayNot("ann", lift)
			new(*o).does("bob", lift)
		}
	}
}

func TestALaterRolloutOfTheSameFilesLetsNobodyLiftTheirOwnHold(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("cat", plan.Operator))
	o.does("bob", Vouch{"cat"})
	o.does("ann", start(t, "version: v2\nexcept: [p2]"))
	o.does("bob", Republish{"v2", "twin"})
	o.does("bob", start(t, "version: twin\nexcept: [p1]"))
	o.holds(0)
	for _, lift := range []Lift{{Version: "v2", Scope: "p1"}, {Version: "v2", Scope: "*"}, {Version: "twin", Scope: "p1"}} {
		o.mayNot("ann", lift)
		new(*o).does("cat", lift)
	}
}

func TestEachHoldOfACIJobsVersionTakesTwoToLift(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("job", plan.Publisher))
	o.does("bob", Vouch{"job"})
	o.does("job", start(t, "version: v2"))
	for o.Rollouts["v2"].Phase.Active() {
		o.does(api.ByGate, judgement(o.State, "v2", gate.Advance))
	}
	lift := Lift{Version: "v2", Scope: "p1"}
	for round, people := range [][2]string{{"ann", "bob"}, {"bob", "ann"}} {
		o.holds(round)
		if err := o.asks(people[0], lift); !errors.Is(err, ErrRefused) {
			t.Fatalf("%s alone: %v", people[0], err)
		}
		if err := o.asks(people[1], lift); err != nil || len(o.Standing()) > 0 {
			t.Fatalf("%s too: %v, and %v stand", people[1], err, o.Standing())
		}
	}
}

// HQ cannot see who has kept a token's secret, so it goes by the word of whoever vouches.
func TestAVouchedTokenIsASecondPersonEvenInItsMakersHand(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("laptop", plan.Operator))
	o.does("bob", Vouch{"laptop"})
	o.does("ann", startOn(t, "v2", "p1"))
	o.mayNot("ann", Approve{"v2"})
	o.does("laptop", Approve{"v2"})
}
