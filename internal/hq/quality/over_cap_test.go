package quality

import (
	"testing"

	"kestrel/internal/health"
)

// The versions are equal, and every reject and marked part has a label. The cap left 200 good parts unmarked.
func TestPartsOverTheCapDoNotMultiplyTheLostDefects(t *testing.T) {
	tally := health.Tally{Counts: health.Counts{
		Both:          health.Cell{Judged: 90, Labelled: 90, Defective: 90},
		OnlyIncumbent: health.Cell{Judged: 300, Labelled: 100, Defective: 6}, PassedOver: 300, OverCap: 200,
		OnlyCandidate: health.Cell{Judged: 300, Labelled: 300, Defective: 6},
	}}
	if f := figuresOf(&tally, &tally.Counts).All; f[lost] != 6 || f[gained] != 6 || f[oldRejects] != f[newRejects] {
		t.Errorf("the figures are %v", f)
	}
}
