package rollout

import (
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// linesFor is a fleet file with one line for each product.
func linesFor(t fataler, made ...string) *fleet.File {
	text := "plants:\n- id: p1\n  lines:\n"
	for i, product := range made {
		text += fmt.Sprintf("  - {id: l%d, nodes: 2, tags: {product: %s}}\n", i+1, product)
	}
	return fleetFile(t, text)
}

func awaits(s *State, v plan.Version, line fleet.LineID) bool {
	return fleet.NewScopes(s.Withdrawn[v].Exposed...).CoversLine(line)
}

func TestARollbackAwaitsEveryLineThatWasEverGivenTheVersion(t *testing.T) {
	whole, less := ApplyFleet{File: fleetFile(t, grid(2, 2))}, ApplyFleet{File: fleetFile(t, grid(1, 2)), Retire: everything}
	onTrial := commit(t, founded(t, grid(2, 2)), startOn(t, "v2", "p1/l1, p2/l1"))
	for name, s := range map[string]*State{"on trial": onTrial, "good": pass(t, onTrial, "v2")} {
		if s = commit(t, s, less, Rollback{Version: "v2"}, whole); !awaits(s, "v2", "p2/l1") {
			t.Errorf("a line that had it %s, and is listed again, is not among %v", name, s.Withdrawn["v2"].Exposed)
		}
	}

	s := commit(t, New("test", plan.Digest{1}), publish("v1"), publish("v2"), ApplyFleet{File: linesFor(t, "a", "b"), Initial: "v1"})
	s = commit(t, s, startOn(t, "v2", "product=a"), ApplyFleet{File: linesFor(t, "b", "a")}, Cancel{"v2"}, Rollback{Version: "v2"})
	if !awaits(s, "v2", "p1/l1") || awaits(s, "v2", "p1/l2") {
		t.Errorf("after the tag has moved, the rollback waits for %v", s.Withdrawn["v2"].Exposed)
	}
}

func TestARolloutWithNoRecordOfItsLinesMayHaveReachedAll(t *testing.T) {
	s := commit(t, founded(t, grid(3, 1)), start(t, "version: v2\nwaves: [{on: p1}, {on: p2}]"))
	stored := *s.Rollouts["v2"]
	stored.Reached = nil
	s.Rollouts = overlay(s.Rollouts, map[plan.Version]*Rollout{"v2": &stored})
	for _, s := range []*State{s, pass(t, s, "v2")} {
		if s = commit(t, s, Rollback{Version: "v2"}); !awaits(s, "v2", "p3/l1") {
			t.Errorf("the rollback waits for %v", s.Withdrawn["v2"].Exposed)
		}
	}
}

func TestARepeatedRollbackMovesNoLine(t *testing.T) {
	back := Rollback{Version: "v2", To: "v3"}
	s := commit(t, ship(t, founded(t, grid(1, 2)), "v2", "p1"), publish("v3"), back)
	s = ship(t, s, "v3", "p1/l1")
	again := commit(t, s, back)
	if wantGood(t, again, "p1/l2", "v1"); again.Epoch != s.Epoch {
		t.Error("the repeat has changed a plan")
	}
}

func TestARetooledLineDoesNotFallBackToItsFormerProduct(t *testing.T) {
	s := commit(t, New("test", plan.Digest{1}), publishFor("k1", "knuckle"), publishFor("s1", "shaft"),
		ApplyFleet{File: linesFor(t, "knuckle", "knuckle"), Initial: "k1"}, ApplyFleet{File: linesFor(t, "knuckle", "shaft")})
	s = ship(t, s, "s1", "p1/l2")
	wantGood(t, s, "p1/l1", "k1")
	wantGood(t, s, "p1/l2", "s1")
	says(t, s, Rollback{Version: "s1"}, ErrRefused, "--without-fallback")
}

func TestALineKeepsItsHalvesWhenItsRosterChanges(t *testing.T) {
	file := func(slots int, names ...string) string {
		var nodes []string
		for _, name := range names {
			nodes = append(nodes, fmt.Sprintf("{id: %s, slots: %d}", name, slots))
		}
		return strings.Replace(grid(1, 2), "{id: l2, nodes: 5}", "{id: l2, nodes: ["+strings.Join(nodes, ", ")+"]}", 1)
	}
	for slots, want := range map[int]struct {
		wave int
		rest string
	}{1: {4, "[p1/l2/n4 p1/l2/n2 p1/l2/n5]"}, 2: {2, "[p1/l2/n4 p1/l2/n5]"}} {
		s := commit(t, founded(t, file(slots, "n1", "n2", "n3", "n4")), start(t, "version: v2"))
		for s.Rollouts["v2"].Wave() < want.wave {
			s = pass(t, s, "v2")
		}
		s = commit(t, s, ApplyFleet{File: fleetFile(t, file(slots, "n4", "n2", "n3", "n5")), Retire: everything})
		c, required := candidate(s, "p1/l2"), s.Targets["v2"].RequiredLines(want.wave)
		if rest := fmt.Sprint(append(c.Kept, c.FallbackKeepers...)); rest != want.rest || !among(required)("p1/l2") {
			t.Errorf("with %d slots: %s keep the old version, and the wave requires %v", slots, rest, required)
		}
	}
}

func TestARollbackToMovesNoLineThatHadTheVersionOnlyInShadow(t *testing.T) {
	s := commit(t, ship(t, founded(t, grid(1, 2)), "v2", "p1"), publish("v3"),
		start(t, "version: v3\nwaves: [{on: p1, shadow: true}, {on: p1/l1}, {on: p1}]"))
	s = says(t, pass(t, s, "v3"), Rollback{Version: "v3", To: "v1"}, nil, "p1/l2 will serve v2, not v1")
	wantServes(t, s, "v1", "p1/l1")
	wantServes(t, s, "v2", "p1/l2")
}
