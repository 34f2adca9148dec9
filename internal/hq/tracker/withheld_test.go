package tracker_test

import "testing"

// The script's agents report no level, as those of release 5 do.
func TestAnAgentOfLevel0IsToldNoCauseThatItWouldDropFromItsReports(t *testing.T) {
	s := rolling(t, "waves: [{on: '*'}]", "sim fault waits-for-mate p03", "sim run 20s", "sim fault unlabelled p01")
	s.ring("p01")
	s.play(t, "sim run 10s", "sim heal waits-for-mate", "sim run 30s")
	s.wantReason(t, "waits for the end of a hold")
	if withheld := s.plants["p03"].confirmed.Withheld; len(withheld) > 0 {
		t.Errorf("the agent is told %v", withheld)
	}
}
