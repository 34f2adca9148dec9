package quality

import (
	"testing"

	"kestrel/internal/platform/knownissue"
)

func (h *hq) labelsFrom(minute int64) (labels int64) {
	for _, t := range h.Plants(h.log, "v2")["p01"] {
		if t.Stretch.From >= start.Unix()/60+minute {
			labels += t.Labels
		}
	}
	return labels
}

// Each agent dates the same parts by its own clock.
func TestAgentsWhoseClocksDifferByDaysCountNothingTwice(t *testing.T) {
	const twoDays = 2 * 24 * 60
	h := newHQ(t)
	h.Take(h.log, 1, 1, stretch("p01", "v2", 0, 5, 1))
	h.Take(h.log, 2, 1, stretch("p01", "v2", twoDays, 5, 1))
	knownissue.Expect(t, h.labelsFrom(0) == 100, "HQ counts %d labels of 100", h.labelsFrom(0))
}

// The nodes send their records again, but the labels are gone.
func TestHQHearsNewLabelsAfterBothAgentsHaveLostTheirDisks(t *testing.T) {
	h := newHQ(t)
	h.Take(h.log, 1, 1, stretch("p01", "v2", 0, 5, 10))
	recounted := stretch("p01", "v2", 0, 5, 10)
	recounted.Labels, recounted.Classes = 0, nil
	for _, c := range recounted.Counts.Cells() {
		c.Labelled, c.Defective = 0, 0
	}
	h.Take(h.log, 1, 2, recounted)
	h.Take(h.log, 1, 2, stretch("p01", "v2", 60, 5, 5))
	knownissue.Expect(t, h.labelsFrom(60) == 500, "HQ has %d of the 500 labels since the loss", h.labelsFrom(60))
}
