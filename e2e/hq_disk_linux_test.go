package e2e

import (
	"errors"
	"testing"

	"kestrel/internal/platform/durable"
)

func TestLeaderWhoseDiskFillsLeavesAndLosesNothing(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	leader := r.leader()
	r.limitFiles(leader, 0)
	r.rollBackAndWait("v2")
	r.await(func() error {
		if durable.Locked(r.config(leader).Data) {
			return errors.New("the replica still runs, though it can save nothing")
		}
		return nil
	})
	r.boot(leader)
	r.awaitWhole()
	r.withdrawnAt("v2")
}
