package cli

import (
	"strings"
	"testing"

	"kestrel/internal/fleet"
)

func TestThePlantsStatusDoesNotMakeItsLowerEpochLookLikeLag(t *testing.T) {
	s := troubledFleet(3)
	s.Plants = s.Plants[:1]
	s.Epoch, s.Plants[0].PlanEpoch = 14, 12
	for scope, want := range map[fleet.Scope]string{
		fleet.Scope(s.Plants[0].ID): "  epoch 12 (the fleet's is 14)  ",
		fleet.Everything:            "Fleet  epoch 14  ",
	} {
		var p page
		statusViewer{scope: scope}.draw(&p, s)
		if got := pageText(p); !strings.Contains(got, want) {
			t.Errorf("the status of %s lacks %q:\n%s", scope, want, got)
		}
	}
}
