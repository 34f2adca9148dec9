package rollout

import (
	"reflect"
	"strings"
	"testing"
)

func TestAPlantIsRenamedWithNoChangeToItsLines(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), start(t, "version: v2"))
	says(t, s, ApplyFleet{File: fleetFile(t, strings.Replace(grid(2, 1), "id: p1", "id: leipzig", 1))}, ErrRefused, "keep its id")
	renamed := says(t, s, ApplyFleet{File: fleetFile(t, strings.Replace(grid(2, 1), "id: p1", "id: p1\n  name: Leipzig Süd", 1))}, nil, `p1 name: "" -> "Leipzig Süd"`)
	before, after := s.Plan("p1"), renamed.Plan("p1")
	if before.Epoch, before.Mark = after.Epoch, after.Mark; !reflect.DeepEqual(before, after) || renamed.Fleet.Plant("p1").Name != "Leipzig Süd" {
		t.Errorf("the plan went from %+v to %+v", before, after)
	}
}
