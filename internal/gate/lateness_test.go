package gate

import (
	"testing"

	"kestrel/internal/health"
)

func TestPartsWithoutASecondOpinionMakeNoEqualShadowLookLate(t *testing.T) {
	for incumbentLate, want := range map[int64]float64{600: 600, 0: 0} {
		r := record{counts: health.Counts{
			Neither: health.Cell{Judged: 1000}, KeptPassed: health.Cell{Judged: 15_000}, Late: 600, IncumbentLate: incumbentLate,
		}}
		if b := r.lateness(); b.Against != 600 || b.For != want {
			t.Errorf("with %d of the incumbent's parts late: %+v", incumbentLate, b)
		}
	}
}
