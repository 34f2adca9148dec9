package node

import (
	"slices"
	"strconv"
	"testing"

	"kestrel/internal/fleet"
)

func TestHazardsMergeExpireAndStayFew(t *testing.T) {
	var all hazards
	for _, node := range []fleet.NodeID{"n2", "n1", "n2"} {
		all.add(0, hazard{Part: "A", Digest: "d", Victims: []fleet.NodeID{node}, Crashes: node == "n1"})
	}
	if h, _ := all.find(1, "A", "d"); !slices.Equal(h.Victims, []fleet.NodeID{"n1", "n2"}) || !h.Crashes {
		t.Errorf("got %+v", h)
	}
	if _, found := all.find(1, "A", "another picture"); found {
		t.Error("another picture of the part is a hazard too")
	}
	if _, found := all.find(hazardLife, "A", "d"); found {
		t.Error("it never expires")
	}
	for i := range 2 * maxHazards {
		all.add(1, hazard{Part: strconv.Itoa(i), Digest: "d"})
	}
	if len(all.known) != maxHazards {
		t.Errorf("%d are kept", len(all.known))
	}
}
