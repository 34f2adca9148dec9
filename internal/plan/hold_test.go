package plan

import (
	"testing"
)

func TestAHoldCoversOneReleaseAndALiftEndsNoLaterHold(t *testing.T) {
	h, r := Hold{Version: "v2", Since: 5, Scope: "p01", Round: 1}, Release{Version: "v2", Since: 5}
	if !h.Covers("p01/l01", r) || h.Covers("p02/l01", r) || h.Covers("p01/l01", Release{Version: "v2", Since: 9}) {
		t.Error("a hold must cover its own release in its own scope, and nothing else")
	}
	for other, want := range map[Hold]bool{
		h:                                       true,
		{Version: "v2", Since: 5, Scope: "p01"}: true,
		{Version: "v2", Since: 5, Scope: "p01", Round: 2}:       false,
		{Version: "v2", Since: 5, Scope: "p01/l01"}:             false,
		{Version: "v2", Since: 5, Scope: "p01", Class: "crack"}: false,
	} {
		if h.Lifts(other) != want {
			t.Errorf("%+v: want %t", other, want)
		}
	}
}
