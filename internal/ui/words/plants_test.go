package words

import (
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestAPlantsOwnRollbackDoesNotHideThatItHasDiverged(t *testing.T) {
	plant := api.PlantStatus{State: health.Pending, Diverged: true, Reason: "it has diverged", Withdrawn: []plan.Version{"v2"}}
	if note := Plant(plant); !strings.Contains(note.Text, plant.Reason) {
		t.Errorf("its row says %q", note.Text)
	}
}

func TestAPermissionToStopNamesTheVersionThatItIsFor(t *testing.T) {
	if got := Order(api.Order{Kind: plan.AllowStop, Line: "p01/l01", Version: "hub-2"}); !strings.Contains(got, "leave hub-2") {
		t.Errorf("the receipt says %q", got)
	}
}
