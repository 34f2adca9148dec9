package swap

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// variantsOf has a for the nodes with hw=a, and b for those with hw=b. Only a has passed.
func variantsOf(v plan.Version) (all plan.Variants) {
	for _, name := range []string{"a", "b"} {
		all = append(all, plan.Variant{
			Name: plan.VariantName(name), Tags: fleet.TagFilter{"hw": {name}}, Model: modelOf(v + plan.Version(name)), Passed: name == "a",
		})
	}
	return all
}

func (s *script) retag(own, mates string) {
	s.commit(func(_ *plan.Plan, line *plan.Line) {
		line.Nodes = []fleet.Node{{ID: self, OneSlot: line.Nodes[0].OneSlot, Tags: fleet.Tags{"hw": own}}, {ID: mate, Tags: fleet.Tags{"hw": mates}}}
	})
	s.confirm()
}

// onVariantA returns a node that has booted on the variant a of v1.
func onVariantA(t *testing.T, oneSlot bool) *script {
	s := serving(t, oneSlot)
	s.commit(func(p *plan.Plan, _ *plan.Line) {
		p.Variants = map[plan.Version]plan.Variants{"v1": variantsOf("v1"), "v2": variantsOf("v2")}
	})
	s.retag("a", "a")
	s.boot()
	s.loadsVariant("v1", "a")
	s.marks("v1", false)
	return s
}

func (s *script) loadsVariant(v plan.Version, name plan.VariantName) {
	s.Helper()
	if load := s.orders.Load; load.Variant != name || load.Model != modelOf(v+plan.Version(name)) {
		s.Fatalf("the node loads %+v, want %s of %s", load, name, v)
	}
	s.loads(v)
}

func TestARetaggedNodeServesItsOldVariantUntilTheNewOneHasLoaded(t *testing.T) {
	s := onVariantA(t, twoSlots)
	s.lacks = []plan.Version{"v1b"}
	s.retag("b", "a")
	if s.marks("v1", false); s.orders.Fetch.Model != modelOf("v1b") {
		t.Fatalf("the node fetches %+v", s.orders.Fetch)
	}
	s.lacks = nil
	s.step()
	s.failsToLoad("v1")
	s.marks("v1", false)
	s.loading("")
	s.wait(refitRest)
	s.loadsVariant("v1", "b")
	if s.marks("v1", true); !s.orders.Duties[""].Unpassed || len(s.orders.Loaded) != 1 {
		t.Fatalf("the node has the orders %+v", s.orders)
	}
	s.commit(func(p *plan.Plan, _ *plan.Line) {
		p.Variants = map[plan.Version]plan.Variants{"v1": variantsOf("v1")}
		p.Variants["v1"][1].Passed = true
	})
	s.confirm()
	s.marks("v1", false)
}

func TestARetaggedNodeWithOneSlotSwapsInItsTurn(t *testing.T) {
	s := onVariantA(t, true)
	s.retag("b", "b")
	s.serves("v1")
	s.loading("")
	s.lineMateAnswers()
	s.serves("")
	s.loadsVariant("v1", "b")
	s.serves("v1")
}

func TestALoadOfAnotherVariantOnALineMateIsNoFirstLoad(t *testing.T) {
	for mates, proves := range map[string]bool{"a": true, "b": false} {
		s := onVariantA(t, twoSlots)
		s.retag("a", mates)
		s.lineMate = &poll.LineMate{ID: mate, Serving: true, Works: []plan.Version{"v2"}}
		s.rollOut("v2")
		s.loading("v2")
		if s.track().proven("v2") != proves {
			t.Errorf("beside a line mate of the variant %s, the load counts as proven: %v", mates, !proves)
		}
	}
}

func TestANodeThatFitsNoVariantKeepsItsVersionAndSaysWhy(t *testing.T) {
	s := onVariantA(t, twoSlots)
	s.retag("c", "a")
	s.rollOut("v2")
	s.marks("v1", false)
	if s.reports(health.NoVariant); s.orders.Fetch.Version != "" {
		t.Errorf("the node fetches %+v", s.orders.Fetch)
	}
}

func TestTheFailuresOfOneVariantDoNotDelayAnother(t *testing.T) {
	s := onVariantA(t, twoSlots)
	s.rollOut("v2")
	s.failsToLoad("v2")
	s.loading("")
	s.lacks = []plan.Version{"v1b"}
	s.retag("b", "a")
	s.loadsVariant("v2", "b")
}

func TestARetaggedNodeThatRestartsBeforeItsDownloadJudgesWithItsOldVariant(t *testing.T) {
	s := onVariantA(t, twoSlots)
	s.lacks = []plan.Version{"v1b"}
	s.retag("b", "a")
	s.boot()
	s.loadsVariant("v1", "a")
	if s.marks("v1", false); s.orders.Fetch.Model != modelOf("v1b") {
		t.Fatalf("the node fetches %+v", s.orders.Fetch)
	}
	s.lacks = nil
	s.step()
	s.loadsVariant("v1", "b")
}
