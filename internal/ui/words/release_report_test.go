package words

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
)

func TestAReleasesReportNamesTheFleetInWords(t *testing.T) {
	facts := Release(api.ReleaseReport{Taken: []fleet.Scope{fleet.Everything}, Held: []fleet.Scope{"p01"}}, time.Time.String)
	if !slices.Contains(facts, Fact{"In use or a fallback on", "all lines"}) || !slices.Contains(facts, Fact{"Now held on", "p01"}) {
		t.Errorf("the facts are %v", facts)
	}
}

func TestAReleasesReportCountsLinesWithoutAGateAmongItsExceptions(t *testing.T) {
	facts := Release(api.ReleaseReport{Ungated: []api.Ungated{{Basis: "initial", On: []fleet.Scope{"p02"}}}}, time.Time.String)
	if !slices.Contains(facts, Fact{"Exceptions", "no gate tested it on p02 (given with --initial)"}) {
		t.Errorf("the facts are %v", facts)
	}
}
