package quality

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
)

// withoutBaseline returns the tally as a plant sends it once the old version is rolled back.
func withoutBaseline(t *health.Tally) *health.Tally {
	c := t.Counts
	t.Counts, t.Classes = health.Counts{Rejected: c.Both, Passed: c.Neither}, nil
	t.Counts.Rejected.Add(&c.OnlyCandidate)
	t.Counts.Passed.Add(&c.OnlyIncumbent)
	return t
}

func TestTheFiguresKeepAComparisonWithABaselineThatIsRolledBack(t *testing.T) {
	h := newHQ(t)
	h.hear(stretch("p01", "v2", 5, 5, 3), withoutBaseline(stretch("p01", "v2", 5, 5, 3)))
	h.wantBatches(3)

	// The other agent's plan is behind for a moment.
	h.hear(stretch("p01", "v2", 5, 5, 4))
	h.wantBatches(4)
	h.hear(withoutBaseline(stretch("p01", "v2", 5, 5, 4)))
	h.wantBatches(4)

	// The rest of the hour is compared with the version before the baseline.
	h.failOver()
	hour := withoutBaseline(stretch("p01", "v2", 0, 60, 4))
	hour.Add(stretch("p01", "v2", 0, 60, 5))
	h.hear(hour)
	h.wantBatches(9)
	if rows := h.rows(api.QualityQuery{Every: api.EveryAll, ByClass: true}); len(rows) != 1 || rows[0].Lost != 2*9 {
		t.Errorf("by class, the rows are %+v", rows)
	}
	delete(h.counted, "v2")
	h.wantBatches(9)
}

func TestAPlantThatFirstReportsAfterAVersionHasEndedEntersTheFigures(t *testing.T) {
	h := newHQ(t)
	h.hear(stretch("p01", "v2", 0, 60, 3))
	delete(h.counted, "v2")
	h.wait(time.Second)
	h.hear(stretch("p02", "v2", 5, 5, 1))
	h.wantBatches(4)
}

func TestAgentsWhoseTalliesCrossAddNoParts(t *testing.T) {
	tally := func(labels, paired, alone int64) *health.Tally {
		t := stretch("p01", "v2", 5, 5, 1)
		t.Labels, t.Classes, t.Counts = labels, nil, health.Counts{Neither: health.Cell{Judged: paired}, Rejected: health.Cell{Judged: alone}}
		return t
	}
	for _, alone := range []int64{0, 10, 100} {
		h := newHQ(t)
		// The second agent has more labels, and lacks one node's latest records.
		h.hear(tally(10, 500, 0), tally(20, 400, alone), tally(30, 600, alone))
		h.wait(time.Minute)
		if got := h.log.compared("v2")["p01"][0].Counts; got != tally(30, 600, alone).Counts {
			t.Errorf("with %d parts that one version scored, the counts are %+v", alone, got)
		}
		if kept := len(h.log.Unpaired["v2"]["p01"]); alone < 100 && kept > 0 {
			t.Errorf("the log keeps %d lost comparisons", kept)
		}
	}
}
