package e2e

import (
	"testing"
	"time"
)

func TestAFleetWhoseCertificatesAllExpiredWhileItWasOffComesBack(t *testing.T) {
	if inVirtualTime(t, TestAFleetWhoseCertificatesAllExpiredWhileItWasOffComesBack) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const late = "p01/l01/n2"
	first := []string{"hq/1", "hq/2", "hq/3", "p01/site/1", "p01/site/2", "p01/l01/n1"}
	endStall := r.allowStall("p01")
	r.kill("*")
	for _, name := range append(first, late) {
		r.age(name, time.Now().Add(-24*time.Hour))
	}
	r.boot(first...)
	// A closed HQ gives agents a day, which they extend at their next hourly call.
	r.awaitRenewed("hq/1", "hq/2", "hq/3")
	r.awaitServing("p01/l01/n1", "v1")
	endStall()

	r.step("one node stays off through a change of the plan key, and returns on an empty disk")
	r.run("hq", "rotate-key", "--reason", "practice")
	r.wipe(late)
	r.boot(late)
	r.awaitRenewed(late)
	r.awaitWhole()
	r.publish("v2", goodModel)
	r.trial("v2")
	r.rollBackAndWait("v2")
}
