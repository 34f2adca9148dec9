package tracker_test

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
)

func TestAnOutcomeCountsByItsExchangeAndNotByItsBeacon(t *testing.T) {
	s := started(t)
	says := func(exchange uint64, beacon health.Beacon, outcome health.ReferenceOutcome) health.Beacon {
		p := s.state.Plan("p01")
		return s.send("p01", 1, health.Report{
			Agent:      health.Agent{Boot: 1, Exchange: exchange, Beacon: beacon, Epoch: p.Epoch, Mark: p.Point().Mark},
			References: []health.References{{Line: "p01/l01", Size: 100, Rollout: s.state.Rollouts["v2"].Since, Outcome: outcome}},
		})
	}
	beforeCut := says(2, says(1, 0, health.ReferencesScoring), health.ReferencesScoring)
	s.now += time.Hour
	afterCut := s.send("p02", 1, health.Report{})
	says(4, beforeCut, health.ReferencesDoubt)
	says(3, afterCut, health.ReferencesScoring)
	if found := must[api.Explanation](t)(s.tracker.Explain(s.state, "v2", s.now)).Evidence.References; found.Lines[health.ReferencesDoubt] != 1 {
		t.Errorf("got %+v", found)
	}
}
