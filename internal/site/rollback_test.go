package site

import (
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/site/relay"
)

// HQ's list of a set has the versions of other plants too.
func TestAPlantNamesAllOfASetThatItLacks(t *testing.T) {
	p := &plan.Plan{Plant: "p01", Epoch: 5, Models: map[plan.Version]plan.Model{"v2": {Digest: plan.Digest{2}}}}
	s := &site{plan: p, rules: relay.New(0, 1, 2, 1, relay.Memory{})}
	s.rules.Take(0, p, &plan.Signed{})
	_, err := s.rollBack(api.Order{Kind: plan.OperatorRollback, Versions: []plan.Version{"a", "b", "v2", "c", "d", "e", "f"}}, &api.Receipt{})
	if err == nil || !strings.Contains(err.Error(), `nothing was rolled back: plant p01 has no version "a", "b", "c", "d", "e", "f"`) {
		t.Errorf("got %v", err)
	}
}
