package e2e

import "testing"

func TestOneReplicasWrongClockStopsNothingAndLeavesNoHarm(t *testing.T) {
	needsClocks(t)
	t.Parallel()
	for _, wrong := range []string{"87600h", "1970-01-01"} {
		t.Run(wrong, func(t *testing.T) {
			r := up(t, setup{fleet: onePlant})
			r.trial("v2")
			leader, err := r.Leader(t.Context())
			must(t, err)
			r.inLab(0, "clock", leader, "--set", wrong)
			r.rollBackAndWait("v2")
			r.kill(leader)
			r.boot(leader)
			r.inLab(0, "clock", leader, "--set", wrong)
			r.trial("v3")
			r.inLab(0, "clock", leader, "--set", "0")
			r.awaitWhole()
			r.rollBackAndWait("v3")
		})
	}
}

func TestEpochsStillRiseAfterHQHasLeaptByAFastClock(t *testing.T) {
	needsClocks(t)
	r := up(t, setup{fleet: onePlant})
	must(t, r.Snapshot(t.Context(), "hq"))
	r.inLab(0, "clock", "hq", "--set", "720h")
	r.loseHistory("p01")
	r.heal("p01")
	r.trial("v2")
	fast := r.view().Epoch

	r.inLab(0, "clock", "hq", "--set", "0")
	r.diverge("p01")
	r.run("hq", "rejoin", "p01", "--reason", "a choice")
	r.awaitStamp("p01", "v1", fast+1)
}
