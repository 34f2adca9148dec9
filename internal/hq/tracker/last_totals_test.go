package tracker_test

import (
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
)

func TestTotalsThatArriveJustAfterARollbackEnterTheFigures(t *testing.T) {
	enter := func(first ...string) bool {
		s := promoted(t, standardFleet, "{}")
		tally := s.losses("p01", 50, 100)
		s.play(t, first...)
		s.send("p01", 1, health.Report{Agent: s.agentOf("p01"), Tallies: []health.Tally{tally}})
		s.commitTotals(t)
		rows := must[[]api.Quality](t)(s.state.Quality.Rows(api.QualityQuery{Version: "v2", Every: api.EveryAll}))
		return slices.ContainsFunc(rows, func(q api.Quality) bool { return q.Stage == api.StagePromoted && q.Lost > 0 })
	}
	if !enter() {
		t.Fatal("they are missing without a rollback too")
	}
	if !enter("hq rollback v2") {
		t.Error("the figures lack the plant's last labels")
	}
	if !enter("hq rollback v2", "sim failover", "sim run 5s") {
		t.Error("a new leader does not take the labels that the old one had yet to save")
	}
}
