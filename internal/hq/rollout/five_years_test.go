//go:build !race

package rollout

import (
	"fmt"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestFiveYearsStayBounded(t *testing.T) {
	evidence := gate.Evidence{Strata: make([]gate.Finding, 24), Lines: make([]gate.Rates, 600)}
	s := founded(t, grid(4, 4))
	for week := range 260 {
		s = release(t, s, plan.Version(fmt.Sprint("w", week)), evidence)
	}
	if kept := len(s.Keep()); kept > 3+1+KeepRetired+1 {
		t.Errorf("HQ keeps %d models", kept)
	}
	for _, v := range []plan.Version{"w259", "w258", "w257", "v2"} {
		if !slices.Contains(s.Keep(), publish(v).Model) {
			t.Errorf("HQ has dropped %s", v)
		}
	}
	full := 0
	for _, e := range s.History {
		if e.Action == api.ActionPass && e.Evidence == nil {
			t.Fatalf("decision %d has lost its evidence", e.Seq)
		}
		if e.Evidence != nil && len(e.Evidence.Strata) > 0 {
			full++
		}
	}
	if full != fullDecisions {
		t.Errorf("%d decisions keep all of their evidence", full)
	}
	page := s.Entries("w7", 0, 2)
	if older := s.Entries("w7", page[0].Seq, 100); len(page) != 2 || page[0].Seq >= page[1].Seq || older[0].Action != api.ActionPublish {
		t.Errorf("the pages are %v and %v", page, older)
	}
	if s = commit(t, s, publish("w0")); s.Models["w0"].Deleted {
		t.Error("publishing a deleted model again does not bring it back")
	}
}
