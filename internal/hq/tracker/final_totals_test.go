package tracker_test

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
)

// saveDue commits what the leader would by itself.
func (s *script) saveDue(t *testing.T) {
	s.now += time.Minute
	if u, due := s.tracker.QualityDue(s.state, s.now); due {
		s.state = must[*rollout.State](t)(s.state.WithQuality(u))
		s.tracker.QualitySaved(s.state, u)
	}
}

func (s *script) lostInFigures(t *testing.T) (lost float64) {
	for _, q := range must[[]api.Quality](t)(s.state.Quality.Rows(api.QualityQuery{Version: "v2", Plant: "p01", Every: api.EveryAll})) {
		if q.Stage == api.StagePromoted {
			lost += q.Lost
		}
	}
	return lost
}

// An agent sends a leader only the tallies that have changed.
func TestAPlantThatIsCutOffForAMonthAddsAllOfItsCounts(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	earlier, before, after := s.losses("p01", 30, 100), s.losses("p01", 10, 100), s.losses("p01", 20, 200)
	earlier.Stretch.From, earlier.Span.From = earlier.Stretch.From-5, earlier.Span.From-5
	s.send("p01", 1, health.Report{Agent: s.agentOf("p01"), Tallies: []health.Tally{earlier, before}})
	s.play(t, "hq rollback v2")
	s.saveDue(t)
	s.now += 30 * 24 * time.Hour
	s.saveDue(t)
	s.send("p01", 1, health.Report{Agent: s.agentOf("p01"), Tallies: []health.Tally{after}})
	s.saveDue(t)
	if got := s.lostInFigures(t); got != 50 {
		t.Errorf("the figures have %v of 50 lost defects", got)
	}
}

func TestFinalTotalsCountOnceAndEndTheSingleTallies(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	before, after := s.losses("p01", 10, 100), s.losses("p01", 20, 200)
	s.play(t, "hq rollback v2", "sim failover", "sim fault cut *")
	s.send("p01", 1, health.Report{Agent: s.agentOf("p01"), Tallies: []health.Tally{before}})
	s.saveDue(t)
	if s.state.Quality.Tallies["v2"] == nil {
		t.Fatal("the log has summed up tallies that may still change")
	}
	final := health.FinalTotals{Version: "v2", Rollout: after.Rollout, Tallies: []health.Tally{after}}
	if _, err := s.tracker.TakeFinal(s.state, "p01", 2, final); err == nil {
		t.Error("HQ takes them from an agent whose plan and clock it does not know")
	}
	for range 2 { // the first answer is lost
		s.state = must[*rollout.State](t)(s.state.WithQuality(must[quality.Update](t)(s.tracker.TakeFinal(s.state, "p01", 1, final))))
		s.tracker.FinalSaved("p01", 1, final)
		s.saveDue(t)
		if got := s.lostInFigures(t); got != 20 || s.state.Quality.Tallies["v2"] != nil {
			t.Errorf("the figures have %v of 20 lost defects, and the log has the tallies %v", got, s.state.Quality.Tallies["v2"])
		}
	}
}
