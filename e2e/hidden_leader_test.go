package e2e

import (
	"testing"
	"time"

	"kestrel/internal/lab"
	"kestrel/internal/platform/clock"
)

func TestAPlantThatCannotReachTheLeaderTakesARolloutAndItsRollback(t *testing.T) {
	if inVirtualTime(t, TestAPlantThatCannotReachTheLeaderTakesARolloutAndItsRollback) {
		return
	}
	r := up(t, setup{fleet: twoPlants, maxAge: 20 * time.Second})
	leader := r.leader()
	must(t, r.CutFrom(t.Context(), leader, "p01", lab.Blackhole))
	must(t, r.CutFrom(t.Context(), leader, "p02", lab.Reset))
	r.publish("v2", goodModel)
	began := clock.Now()
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("p02", "v2")
	r.awaitServing("p01", "v2")
	if took := clock.Now() - began; took > 8*time.Second {
		t.Errorf("the version took %s to serve", took)
	}

	r.step("the leases hold")
	since := clock.Now()
	time.Sleep(25 * time.Second)
	r.neverServed("*", "v1", since)
	r.awaitWhole()

	r.step("a restarted plant finds its way too")
	endStall := r.allowStall("p01")
	r.kill("p01")
	r.boot("p01")
	r.awaitServing("p01", "v2")
	endStall()
	began = clock.Now()
	r.rollBackAndWait("v2")
	if took := clock.Now() - began; took > 5*time.Second {
		t.Errorf("the rollback took %s", took)
	}
	if now := r.leader(); now != leader {
		t.Fatalf("%s has taken over from %s, so this shows nothing", now, leader)
	}
}
