package quality

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/platform/knownissue"
)

// Each step is the plant's totals: the defects, the lost ones and the gained ones. The first is in the rollout.
func TestAFallIsTakenFromThePeriodsThatCountedIt(t *testing.T) {
	for name, c := range map[string]struct {
		steps [][3]float64
		want  string
	}{
		"corrections after the promotion": {[][3]float64{{100, 10, 5}, {70, 4, 5}}, "[[70 4 5] [0 0 0]]"},
		"over several periods":            {[][3]float64{{100, 0, 0}, {120, 0, 0}, {130, 0, 0}, {105, 0, 0}, {115, 0, 0}}, "[[100 0 0] [5 0 0] [0 0 0] [0 0 0] [10 0 0]]"},
		"lost ones among new defects":     {[][3]float64{{100, 30, 0}, {120, 10, 0}}, "[[80 10 0] [40 0 0]]"},
		"caught ones after a loss":        {[][3]float64{{100, 0, 0}, {110, 10, 0}, {20, 10, 0}}, "[[10 0 0] [10 10 0] [0 0 0]]"},
	} {
		h := newHQ(t)
		h.stages["v2"] = api.StageRollout
		for i, step := range c.steps {
			tally := totals("p01", "v2", int64(i+1))
			tally.Sums.Recall = health.Balance{Base: step[0], Against: step[1], For: step[2]}
			tally.Classes[0].Recall = tally.Sums.Recall
			h.hear(1, tally)
			h.hear(1, totals("p02", "v2", int64(i+1)))
			h.stages["v2"] = api.StagePromoted
			h.wait(time.Minute)
		}
		saved, _ := json.Marshal(h.log)
		counts := func(q api.QualityQuery) (all [][3]float64) {
			for _, r := range h.rows(q) {
				all = append(all, [...]float64{r.Defects, r.Lost, r.Gained})
			}
			return all
		}
		if got := counts(api.QualityQuery{Plant: "p01"}); fmt.Sprint(got) != c.want {
			t.Errorf("%s: the periods have %v, want %s", name, got, c.want)
		}
		stages := counts(api.QualityQuery{Plant: "p01", Every: api.EveryAll})
		var sum [3]float64
		for _, stage := range counts(api.QualityQuery{Plant: "p01", Every: api.EveryAll, ByClass: true}) {
			sum = [...]float64{sum[0] + stage[0], sum[1] + stage[1], sum[2] + stage[2]}
			if stage != stages[0] && stage != stages[1] {
				t.Errorf("%s: the only class has %v of %v", name, stage, stages)
			}
		}
		if sum != c.steps[len(c.steps)-1] {
			t.Errorf("%s: the class has %v in all", name, sum)
		}
		for _, other := range counts(api.QualityQuery{Plant: "p02"}) {
			if other != [...]float64{100, 3, 1} {
				t.Errorf("%s: another plant's period has %v", name, other)
			}
		}
		if after, _ := json.Marshal(h.log); string(after) != string(saved) {
			t.Errorf("%s: a query has changed the log", name)
		}
	}
}

// The rollout to further lines is in the version's first series, and the labels that it corrects are in the second.
func TestAFallInASecondRolloutIsTakenFromTheTimeBetweenTheTwo(t *testing.T) {
	h := newHQ(t)
	for i, step := range []struct {
		stage   api.Stage
		defects float64
	}{{api.StageRollout, 10}, {api.StagePromoted, 110}, {api.StageRollout, 60}} {
		tally := totals("p01", "v2", int64(i+1))
		tally.Sums.Recall = health.Balance{Base: step.defects}
		h.stages["v2"] = step.stage
		h.wait(time.Minute)
		h.hear(1, tally)
		h.wait(time.Minute)
	}
	if rows := h.rows(api.QualityQuery{Every: api.EveryAll}); len(rows) != 2 || rows[0].Defects != 10 || rows[1].Defects != 50 {
		t.Errorf("the rows are %+v", rows)
	}
}

func TestAFallFindsItsDefectsInAJoinedPeriodThatEndsLater(t *testing.T) {
	period := func(from, to time.Duration, n float64) []Period {
		return []Period{{From: start.Add(from), To: start.Add(to), Plants: map[fleet.PlantID]Figures{"p01": {All: Counts{defects: n}}}}}
	}
	h := newHQ(t)
	h.log.Series = []Series{{"v2", api.StageRollout, period(0, 3*time.Hour, 100)}, {"v2", api.StagePromoted, period(time.Hour, 2*time.Hour, -30)}}
	if rows := h.rows(api.QualityQuery{}); len(rows) != 2 || rows[0].Defects != 70 || rows[1].Defects != 0 {
		t.Errorf("the rows are %+v", rows)
	}
}

// 30 rejects are corrected to good in a minute in which the line judges nothing. Its 900 good passes were counted before.
func TestAPeriodOfOnlyCorrectionsShowsNoRiseInFalseRejects(t *testing.T) {
	h := newHQ(t)
	tally := totals("p01", "v2", 1)
	h.hear(1, tally)
	h.wait(time.Minute)
	tally.Add(&health.Tally{Labels: 30, Sums: health.Sums{Recall: health.Balance{Base: -30}, Rise: health.Balance{Base: 30}, GoodRejects: 30}}, 1)
	h.hear(1, tally)
	h.wait(time.Minute)
	if whole := h.rows(api.QualityQuery{Every: api.EveryAll})[0]; whole.FalseRejects.Value != 39.0/930 {
		t.Fatalf("the stage has %+v", whole.FalseRejects)
	}
	rate := h.rows(api.QualityQuery{})[1].FalseRejects
	knownissue.Expect(t, rate == nil || rate.Value <= 39.0/930, "the second period has %+v", rate)
}
