package gate

import (
	"testing"

	"kestrel/internal/health"
)

func TestPartsWithoutASecondOpinionMakeNoEqualShadowLookLate(t *testing.T) {
	for baselineLate, want := range map[int64]float64{600: 600, 0: 0} {
		c := health.Counts{
			Neither: health.Cell{Judged: 1000}, KeptPassed: health.Cell{Judged: 15_000}, Late: 600, IncumbentLate: baselineLate,
		}
		if b := lateness(&c); b.against-b.favour != 600-want {
			t.Errorf("with %d of the baseline's parts late: %+v", baselineLate, b)
		}
	}
}

func TestAnOverloadOfOneSlotNodesExcusesOnlyItsOwnLateParts(t *testing.T) {
	late := lateness(&health.Counts{Passed: health.Cell{Judged: 10_000}, Late: 1020, Errors: 10, IncumbentLate: 20, LateSeconds: 200})
	if more := late.against - late.favour; more != 1010 {
		t.Errorf("the candidate is charged with %v more late parts than the baseline", more)
	}
}
