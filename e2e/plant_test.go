package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// withLAN lets a test cut inside a plant.
const withLAN = "lab: {lan: 1Gbps}\n"

func TestRollbackNeedsOnlyOneAgent(t *testing.T) {
	r := up(t, setup{fleet: mixedLine + withLAN})
	r.limitOutages("p01/l01", 1)
	for _, fault := range []struct {
		version  plan.Version
		do, undo func()
	}{
		{"killed", func() { r.kill("p01/site/1") }, func() { r.boot("p01/site/1") }},
		{"frozen", func() { r.freeze("p01/site/2") }, func() { r.thaw("p01/site/2") }},
		{"cut", func() { r.cut("p01/site/1") }, func() { r.heal("p01") }},
		{"split", func() { must(t, r.Split(t.Context(), lab.Blackhole, "p01/site/1")) }, func() { r.heal("p01") }},
	} {
		r.publish(fault.version, goodModel)
		r.start(fault.version, atOnce+oneSlotGate)
		r.awaitServing("*", fault.version)
		fault.do()
		r.rollBackAndWait(fault.version)
		r.awaitServing("*", "v1")
		fault.undo()
		r.awaitWhole()
	}
}

func TestLineThatIsSplitWithItsAgentsNeverEmpties(t *testing.T) {
	if inVirtualTime(t, TestLineThatIsSplitWithItsAgentsNeverEmpties) {
		return
	}
	r := up(t, setup{loadMS: 500, fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, slots: 1}]}]}]\n" + withLAN})
	r.publish("v2", goodModel)
	r.start("v2", atOnce+oneSlotGate)
	r.awaitServing("*", "v2")
	must(t, r.Split(t.Context(), lab.Blackhole, "p01/site/1", "p01/l01/n1"))

	// The two that hear each other take turns. The lone one cannot know that they serve.
	r.rollBack("v2")
	r.awaitServing("p01/l01/n2", "v1")
	r.awaitServing("p01/l01/n3", "v1")
	r.awaitNodes("p01/l01/n1", health.Refused)
	r.heal("p01")
	r.awaitServing("*", "v1")
}

func TestAcknowledgedLabelSurvivesEitherAgentsDisk(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	label := func(part, result string) output {
		return r.inPlant("p01", 0, "labels", r.file("labels.csv", "part,line,defective\n"+part+",l01,"+result+"\n"))
	}
	// A part's first label stands, so an agent that holds it says that the opposite one contradicts it.
	held := func(part string) {
		r.await(func() error {
			if out := label(part, "no"); !strings.Contains(out.stdout+out.stderr, "contradict") {
				return fmt.Errorf("the first label of %s is gone: %s", part, out.stdout)
			}
			return nil
		})
	}
	label("A-1", "yes")
	r.wipe("p01/site/1")
	held("A-1")

	// With one agent down, a node is the second disk.
	label("A-2", "yes")
	r.wipe("p01/site/2")
	r.boot("p01/site/1")
	r.awaitParts("*", 200)
	held("A-2")
}

func TestCutOffPlantShowsItsStateAndRollsBackByItself(t *testing.T) {
	if inVirtualTime(t, TestCutOffPlantShowsItsStateAndRollsBackByItself) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.cut("p01")
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "it misses cracks")
	r.awaitServing("p01", "v1")
	fellBack := clock.Now()

	// The decision outlives the disk of the agent that took it.
	r.wipe("p01/site/1")
	r.boot("p01/site/1")
	r.awaitPlant(func(s api.SiteStatus) bool { return !s.Connected && len(s.Withdrawn) == 1 && len(s.Audit) == 1 })
	r.inPlant("p01", 0, "status").says("it misses cracks", "v2")

	r.heal("p01")
	r.awaitRollout("v2", api.Paused, 1, "p01")
	r.awaitServing("p02", "v2")
	r.neverServed("p01", "v2", fellBack)
}

func TestHQReturnsALocalRollbackToAPlantThatLostEveryDisk(t *testing.T) {
	if inVirtualTime(t, TestHQReturnsALocalRollbackToAPlantThatLostEveryDisk) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.promote("v2")
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "it misses cracks")
	r.awaitServing("p01", "v1")
	r.await(func() error {
		if !slices.ContainsFunc(r.history(), func(e api.Entry) bool { return e.Action == api.ActionLocal }) {
			return errors.New("HQ has not heard of the rollback")
		}
		return nil
	})
	r.allowStall("p01")
	r.wipe("p01")
	// The one replica that is left hands out plans, and cannot answer reports.
	leader := r.leader()
	r.kill(slices.DeleteFunc([]string{"hq/1", "hq/2", "hq/3"}, func(name string) bool { return name == leader })...)
	wiped := clock.Now()
	r.boot("p01")
	r.awaitServing("p01", "v1")
	r.neverServed("p01", "v2", wiped)
}

func TestPlantRollbackSaysWhatIsMissing(t *testing.T) {
	if inVirtualTime(t, TestPlantRollbackSaysWhatIsMissing) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.awaitServing("p01", "v1")
	r.inPlant("p01", 1, "rollback", "v1", "--reason", "back to v1").says("nothing was rolled back", "--without-fallback")
	r.inPlant("p01", 0, "rollback", "v1", "--reason", "it misses cracks", "--without-fallback").says("No good version is left on p01/l01", "kestrel rollback v1 --to")
	r.await(func() error {
		out := r.inPlant("p01", 0, "rollback", "v1", "--reason", "again", "-o", "json")
		if disks := decode[api.Receipt](out).AuditDisks; disks != 2 {
			return fmt.Errorf("the audit entry is on %d disks", disks)
		}
		return nil
	})
}

// awaitPlant waits until `plant status` in p01 passes the check.
func (r *rig) awaitPlant(check func(api.SiteStatus) bool) {
	r.t.Helper()
	r.await(func() error {
		out, err := r.Run(r.t.Context(), "plant", "status", "-o", "json", "--config", r.PlantConfig("p01"))
		if err == nil && !check(decode[api.SiteStatus](output{t: r.t, stdout: string(out)})) {
			return fmt.Errorf("plant status says %s", out)
		}
		return err
	})
}

func TestPlantColdStartsWhileCutOff(t *testing.T) {
	if inVirtualTime(t, TestPlantColdStartsWhileCutOff) {
		return
	}
	r := up(t, setup{fleet: mixedLine})
	r.publish("v2", goodModel)
	epoch := r.start("v2", atOnce+oneSlotGate)
	r.awaitStamp("*", "v2", epoch)
	r.cut("p01")
	end := r.allowStall("p01")
	r.kill("p01")
	restarted := clock.Now()
	r.boot("p01")

	// A candidate needs a lease from HQ, and a good version does not.
	r.awaitStamp("*", "v1", epoch)
	end()
	r.neverServed("*", "v2", restarted)
	r.heal("p01")
	r.awaitServing("*", "v2")
}

func TestPlantColdStartsOnAVerySlowLink(t *testing.T) {
	if inVirtualTime(t, TestPlantColdStartsOnAVerySlowLink) {
		return
	}
	const size = 12_000_000 // over six minutes on this link
	r := up(t, setup{size: 1000, fleet: `plants:
  - {id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, n3]}]}
  - {id: p02, lines: [{id: l01, nodes: 1}]}
lab: {links: {p01: {rate: 256kbps, rtt: 300ms}}}
`})
	end := r.allowStall("p01")
	r.kill("p01")
	r.publishSized("v2", goodModel, size)
	r.start("v2", atOnce+oneSlotGate)
	for _, node := range r.Nodes("p01") {
		r.run("rollout", "excuse", "v2", string(node), "--reason", "its plant has no power")
	}
	r.advance("v2")
	r.run("rollout", "wait", "v2")
	epoch, before := r.view().Epoch, r.link("p01").BytesToPlant

	// The plant learns that its version is no longer the newest good one, and judges with it until the download ends.
	r.boot("p01")
	r.awaitStamp("p01", "v1", epoch)
	end()
	r.awaitCrossed(before, 100_000)

	// So it does after a second power cut, when its own disks name a version that it lacks.
	end = r.allowStall("p01")
	r.kill("p01")
	r.boot("p01")
	r.awaitStamp("p01", "v1", epoch)
	end()
	r.awaitParts("p01", 80)
	if crossed := r.link("p01").BytesToPlant - before; crossed >= size {
		t.Fatalf("the lines waited for the download: %d bytes crossed", crossed)
	}
}

func TestOperatorStartsANodeAtAnAgentWithoutItsWait(t *testing.T) {
	if inVirtualTime(t, TestOperatorStartsANodeAtAnAgentWithoutItsWait) {
		return
	}
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 3}]}]\n"})
	r.cut("p01")
	r.kill("p01/site/2", "p01/l01/n3", node)
	restarted := clock.Now()
	r.boot(node)
	r.awaitPlant(func(s api.SiteStatus) bool { return strings.Contains(s.Nodes[0].Reason, "p01/site/2 is silent") })
	r.neverServed(node, "v1", restarted)

	r.inPlant("p01", 0, "start-node", "l01/n1", "--reason", "the other agent is in repair")
	r.awaitServing(node, "v1")
	r.inPlant("p01", 1, "start-node", "l01/n2", "--reason", "this one is not waiting")
	r.heal("p01")
	r.boot("p01/site/2", "p01/l01/n3")
	r.awaitWhole()
	// HQ's view from before the cut is still fresh, so the fleet can look whole before HQ has heard anything.
	r.await(func() error {
		if history := r.run("history").stdout; !strings.Contains(history, "the operator of p01 started a node") {
			return fmt.Errorf("the history lacks the start:\n%s", history)
		}
		return nil
	})
}

func TestCandidateExpiresWhereverWordFromHQStops(t *testing.T) {
	r := up(t, setup{fleet: twoPlants + "  - {id: p03, lines: [{id: l01, nodes: 2}]}\n", maxAge: shortAge})
	r.trial("v2")
	must(t, r.Cut(t.Context(), "p01", lab.ToPlant, lab.Blackhole))
	r.kill("p02/site")
	r.freeze("p03/l01/n1")
	r.awaitServing("p01", "v1")
	r.awaitServing("p02", "v1")
	r.awaitNodes("p01", health.Unknown)
	r.awaitNodes("p03/l01/n1", health.Unknown)
	r.inPlant("p02", 3, "status")

	// A node that wakes up must not serve one more part on the word that it had.
	r.freeze("p03/site")
	r.awaitServing("p03/l01/n2", "v1")
	r.thaw("p03/l01/n1")
	woke := clock.Now()
	r.awaitServing("p03", "v1")
	r.neverServed("p03", "v2", woke)

	r.heal("p01")
	r.boot("p02/site")
	r.thaw("p03/site")
	r.awaitServing("*", "v2")
}
