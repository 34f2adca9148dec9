package rollout

import (
	"errors"
	"strings"
	"testing"

	"kestrel/internal/plan"
)

func fromCI(t *testing.T, text string) Start {
	c := start(t, text)
	c.Spec.ByPublisher = true
	return c
}

func TestAFloorInThePlaceOfTheComparisonNeedsApproval(t *testing.T) {
	const roster = "plants: [{id: p1, lines: [{id: l1, nodes: 4}]}, {id: p2, lines: [{id: l1, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}]\n"
	for text, waits := range map[string]bool{
		"waves: [{on: p2/l1}]": true, "waves: [{on: p1/l1}]": false, "except: [p2]": false,
	} {
		s := commit(t, founded(t, roster), fromCI(t, "version: v2\ngate: {min_recall: 0.01}\n"+text))
		if s.Rollouts["v2"].NeedsApproval() != waits {
			t.Errorf("%q waits for approval: %v", text, !waits)
		}
	}
}

func TestFewerMarksFromCINeedApproval(t *testing.T) {
	for share, waits := range map[string]bool{"0.000001": true, "0.1": false, "off": false} {
		s := commit(t, founded(t, grid(2, 2)), fromCI(t, "version: v2\nmax_reinspect_share: "+share))
		if s.Rollouts["v2"].NeedsApproval() != waits {
			t.Errorf("a share of %s waits for approval: %v", share, !waits)
		}
	}
}

func TestCIsOwnConfidenceIsALimitOfItsOwn(t *testing.T) {
	for _, gate := range []string{"confidence: 0.1", "max_false_reject_rise: 0.000001"} {
		if !start(t, "version: v2\ngate: {"+gate+"}").Spec.Gate.OwnLimits() {
			t.Errorf("%s could withdraw a version that has been good", gate)
		}
	}
}

func TestRolloutsOfTheSameFilesShareTheirCanaries(t *testing.T) {
	for _, text := range []string{"waves: [{on: OWN/l1}]", "except: [OTHER]"} {
		first := fromCI(t, "version: v2\n"+strings.NewReplacer("OWN", "p1", "OTHER", "p2").Replace(text))
		rest := strings.NewReplacer("OWN", "p2", "OTHER", "p1").Replace(text)
		s := commit(t, founded(t, grid(2, 2)), Republish{"v2", "twin"}, publish("other"), first)
		for v, waits := range map[plan.Version]bool{"twin": true, "other": false} {
			s := commit(t, s, fromCI(t, "version: "+string(v)+"\n"+rest))
			if s.Rollouts["v2"].NeedsApproval() || s.Rollouts[v].NeedsApproval() != waits {
				t.Errorf("%q: %s waits for approval: %v", text, v, !waits)
			}
		}
	}

	o := newOffice(t)
	o.does("ann", token("job", plan.Publisher))
	o.does("bob", Vouch{"job"})
	for _, c := range []Command{Republish{"v2", "twin"}, fromCI(t, "version: v2\nexcept: [p2]"), fromCI(t, "version: twin\nexcept: [p1]")} {
		o.does("job", c)
	}
	if err := o.asks("ann", Approve{"twin"}); !errors.Is(err, ErrRefused) {
		t.Errorf("one person has approved it under two_people: %v", err)
	}
}
