package rollout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// The shaft lines are the larger ones, so they would be the canaries.
const products = `plants:
- id: p1
  tags: {product: shaft}
  lines:
  - {id: l1, nodes: 5}
  - {id: l2, nodes: 5}
  - {id: l3, nodes: 2, tags: {product: knuckle}}
- {id: p2, tags: {product: knuckle}, lines: [{id: l1, nodes: 2}]}
- {id: p3, tags: {product: shaft}, lines: [{id: l1, nodes: 5}]}
`

func publishFor(v plan.Version, product string) Command {
	return PublishChecked{publish(v), api.ModelNeeds{Tags: fleet.TagFilter{"product": {product}}}}
}

// twoProducts returns the fleet on s1 and k1, with k2 published.
func twoProducts(t *testing.T) *State {
	file := fleetFile(t, products)
	return commit(t, New("test", plan.Digest{1}), publishFor("s1", "shaft"), publishFor("k1", "knuckle"), publishFor("k2", "knuckle"),
		ApplyFleet{File: file, Initial: "s1"}, ApplyFleet{File: file, Initial: "k1"})
}

func wantServed(t *testing.T, s *State, want string) {
	t.Helper()
	var got []string
	for line := range s.Fleet.Lines(fleet.Everything) {
		got = append(got, string(s.serves(fleet.TrackID{Line: line.ID})))
	}
	if strings.Join(got, " ") != want {
		t.Errorf("the lines serve %q, want %s", got, want)
	}
}

func TestAModelReachesOnlyTheLinesThatItIsFor(t *testing.T) {
	wantServed(t, twoProducts(t), "s1 s1 k1 k1 s1")
	for _, waves := range []string{"", `waves: [{on: p1}, {on: "*"}]`, "waves: [{on: product=knuckle, require: product=knuckle}]"} {
		s := commit(t, twoProducts(t), start(t, "version: k2\n"+waves))
		if lines := fmt.Sprint(slices.Sorted(maps.Keys(s.Targets["k2"].Lines))); lines != "[p1/l3 p2/l1]" {
			t.Errorf("%q reaches %s", waves, lines)
		}
		for s.Rollouts["k2"].Phase.Active() {
			if early := commit(t, s, Rollback{Version: "k2"}); awaits(early, "k2", "p1/l1") || awaits(early, "k2", "p1/l2") || awaits(early, "k2", "p3/l1") {
				t.Errorf("a rollback of the candidate waits for %v", early.Withdrawn["k2"].Exposed)
			}
			s = commit(t, s, judgement(s, "k2", gate.Advance), Lift{Version: "k2", Scope: "p2/l1"})
		}
		wantServed(t, s, "s1 s1 k2 k2 s1")
		// The rollback puts no shaft model on a knuckle line.
		s = commit(t, s, Rollback{Version: "k2", To: "s1"})
		wantServed(t, s, "s1 s1 k1 k1 s1")
		if exposed := fmt.Sprint(s.Withdrawn["k2"].Exposed); exposed != "[*]" {
			t.Errorf("the rollback of a version that has been good concerns %s", exposed)
		}
	}
}

func TestAnyModelCanBeSentOrKeptAwayByATag(t *testing.T) {
	s := commit(t, twoProducts(t), publish("v2"), start(t, "version: v2\nexcept: product=knuckle"))
	if lines := fmt.Sprint(slices.Sorted(maps.Keys(s.Targets["v2"].Lines))); lines != "[p1/l1 p1/l2 p3/l1]" {
		t.Errorf("it reaches %s", lines)
	}
}

func TestOtherLinesAreRefused(t *testing.T) {
	s := commit(t, twoProducts(t), publishFor("h1", "hub"), Republish{From: "k2", Version: "k2b"})
	retooled := fleetFile(t, strings.Replace(products, "p2, tags: {product: knuckle}", "p2, tags: {product: hub}", 1))
	for want, c := range map[string]Command{
		"rollout.yaml:3: k2 is only for lines with product=knuckle, which leaves none of p1/l1": start(t, "version: k2\nwaves:\n- on: [p2, p1/l1]"),
		"k2b is only for lines with product=knuckle, which leaves none of p3":                   start(t, "version: k2b\nwaves: [{on: [p2, p3]}]"),
		"rollout.yaml:2: no line of the fleet has the tag product=knukle":                       start(t, "version: k2\nexcept: product=knukle"),
		"h1 is only for lines with product=hub, and the fleet has none":                         start(t, "version: h1"),
		"so it cannot be the first version of p4": ApplyFleet{
			File: fleetFile(t, products+"- {id: p4, lines: [{id: l1, nodes: 2}]}\n"), Initial: "k1",
		},
	} {
		if _, _, err := s.Enact(request(c)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	_, _, err := commit(t, s, start(t, "version: k2")).Enact(request(ApplyFleet{File: retooled}))
	if err == nil || !strings.Contains(err.Error(), "p2/l1 is in the rollout of k2") {
		t.Errorf("new tags under a candidate: %v", err)
	}
	_, result, err := s.Enact(request(ApplyFleet{File: retooled}))
	if err != nil || !strings.Contains(strings.Join(result.Details, "\n"), "p2 will go on serving k1 until a rollout replaces it") {
		t.Errorf("new tags under a good version: %v, %v", result, err)
	}
}

func TestANewLineGetsAndJoinsOnlyWhatIsForIt(t *testing.T) {
	more := "  - {id: l2, nodes: 5}\n  - {id: k, nodes: 2, tags: {product: knuckle}}\n  - {id: s, nodes: 2}\n  - {id: h, nodes: 2, tags: {product: hub}}\n"
	s := commit(t, twoProducts(t), start(t, "version: k2\nwaves: [{on: p2}, {on: \"*\"}]"),
		ApplyFleet{File: fleetFile(t, strings.Replace(products, "  - {id: l2, nodes: 5}\n", more, 1))})
	wantServed(t, s, "s1 s1 k1 s1  k1 k2 s1")
	if lines := fmt.Sprint(slices.Sorted(maps.Keys(s.Targets["k2"].Lines))); lines != "[p1/k p1/l3 p2/l1]" {
		t.Errorf("the rollout reaches %s", lines)
	}
}
