package e2e

import (
	"fmt"
	"testing"

	"kestrel/internal/plan"
)

func TestEveryMachineOfAPlantComesBackFromAnEmptyDisk(t *testing.T) {
	if inVirtualTime(t, TestEveryMachineOfAPlantComesBackFromAnEmptyDisk) {
		return
	}
	r := up(t, setup{fleet: onePlant, size: 3_000_000})
	r.trial("v2")
	r.rollBackAndWait("v2")
	epoch := r.view().Epoch

	// The rest of the plant has all that one machine needs.
	r.cut("p01")
	for _, name := range []string{"p01/site/1", "p01/l01/n1", "p01/site/2", "p01/l01/n2"} {
		r.wipe(name)
		r.boot(name)
		r.await(func() error { return r.sound(name, "v1") })
		r.awaitStamp("*", "v1", epoch)
	}

	r.heal("p01")
	end := r.allowStall("p01")
	r.wipe("p01")
	r.boot("p01")
	r.awaitStamp("*", "v1", epoch)
	end()
	r.trial("v3")
}

func TestCleanUpBoundsDisksAndSparesTheFallback(t *testing.T) {
	if inVirtualTime(t, TestCleanUpBoundsDisksAndSparesTheFallback) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	for i := 2; i <= 7; i++ {
		version := plan.Version(fmt.Sprint("v", i))
		r.publishSized(version, seeded(goodModel, "all alike"), smallModel+int64(i))
		r.start(version, atOnce+neverPassingGate)
		r.promote(version)
	}
	r.await(func() error {
		for name, most := range map[string]int{"p01/l01/n1": 2, "p01/l01/n2": 2, "p01/site/1": 3, "p01/site/2": 3} {
			if n := len(r.stored(name)); n > most {
				return fmt.Errorf("%s keeps %d models", name, n)
			}
		}
		return nil
	})
	r.run("model", "delete", "v2")
	r.exits(1, "model", "delete", "v6").says("fallback")

	r.cut("p01")
	r.inPlant("p01", 0, "rollback", "v7", "--reason", "it misses cracks")
	r.awaitServing("*", "v6")
	r.inPlant("p01", 0, "rollback", "v6", "--reason", "so does this one")
	r.awaitServing("*", "v5")
}
