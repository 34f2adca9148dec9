package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// awaitForm waits until the machines have saved a plan in sections, or one in one piece.
func (r *rig) awaitForm(inSections bool, machines ...string) {
	r.t.Helper()
	for _, name := range machines {
		awaitMemory(r, name, func(m fence.Memory) bool { return m.Signed != nil && m.Signed.InSections() == inSections })
	}
}

func TestAPlantTakesPlansInSectionsWhileAllItsMachinesReadThem(t *testing.T) {
	const first, last = "p01/l01/n1", "p01/l01/n2"
	agents := []string{"p01/site/1", "p01/site/2"}
	m := upOnLastRelease(t, setup{fleet: onePlant})
	tryAndRollBack := func(version plan.Version, inSections bool) {
		t.Helper()
		m.trial(version)
		m.rollBackAndWait(version)
		m.awaitServing(fleet.Everything, "v1")
		m.awaitForm(inSections, append(agents, first, last)...)
	}
	m.upgrade(replicas...)
	m.upgradeCommands("desks")
	m.run("hq", "raise-level", "--reason", "we stay on this release").says("level 1")
	m.run("hq", "raise-level", "--reason", "again").says("already")
	m.upgrade(agents[0])
	tryAndRollBack("one-agent", false)
	m.upgrade(agents[1], first)
	tryAndRollBack("one-node", false)
	m.upgrade(last)
	// A poll from before the last upgrade may still ask for one piece.
	m.trial("between")
	m.rollBackAndWait("between")
	tryAndRollBack("all", true)

	m.step("a spare comes with the last release, and HQ changes nothing")
	m.stopCleanly(last)
	m.wipe(last)
	must(t, os.Remove(filepath.Join(m.Dir(), "machines", last, "upgraded")))
	m.boot(last)
	m.runs(last, filepath.Join(m.programs, "last"))
	m.awaitWhole()
	tryAndRollBack("spare", false)
}

func TestAgentsOnEmptyDisksGetTheirPlanInSectionsBackFromTheNodes(t *testing.T) {
	if inVirtualTime(t, TestAgentsOnEmptyDisksGetTheirPlanInSectionsBackFromTheNodes) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	epoch := r.rollBack("v2")
	r.awaitStamp(fleet.Everything, "v1", epoch)
	r.awaitForm(true, "p01/l01/n1", "p01/l01/n2")
	r.cut("p01")
	r.wipe("p01/site")
	r.boot("p01/site")
	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		awaitMemory(r, agent, func(m fence.Memory) bool { return m.Signed.InSections() && len(m.Withdrawn) == 1 })
	}
	r.heal("p01")
	r.trial("v3")
}
