package e2e

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

func TestLeaderWhoseDiskFillsWaitsForRoomAndLosesNothing(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	leader := r.leader()
	r.limitFiles(leader, 0)
	r.rollBackAndWait("v2")
	r.await(func() error {
		if out, _ := r.Run(t.Context(), "hq", "replicas"); !strings.Contains(string(out), "cannot write its log") {
			return fmt.Errorf("the replica can save nothing, and does not say so: %s", out)
		}
		return nil
	})
	r.limitFiles(leader, math.MaxUint64)
	r.awaitWhole()
	r.kill(leader)
	r.boot(leader)
	r.awaitWhole()
	r.withdrawnAt("v2")
}
