package e2e

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/platform/clock"
)

// The five promises. Every test in this package also checks each verdict's stamp, and that no line stalls.

func TestAcknowledgedChangeSurvivesAnyMinorityAndNeedsAMajority(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	leader := r.leader()
	epoch := r.rollBack("v2")
	r.wipe(leader)
	if s := r.view(); s.Epoch < epoch || rolloutOf(s, "v2").State != api.RolledBack {
		t.Fatalf("the rollback at epoch %d died with the leader: epoch %d, %+v", epoch, s.Epoch, s.Rollouts)
	}
	r.awaitStamp("*", "v1", epoch)
	r.boot(leader)
	r.awaitWhole()

	r.publish("v3", goodModel)
	leader = r.leader()
	followers := slices.DeleteFunc([]string{"hq/1", "hq/2", "hq/3"}, func(name string) bool { return name == leader })
	r.kill(followers...)
	if _, err := r.Run(t.Context(), "rollout", "start", r.rolloutFile("v3", atOnce+neverPassingGate)); err == nil {
		t.Fatal("one replica of three acknowledged a change")
	}
	r.Verdicts.Allow("v3", epoch+1) // its outcome is unknown
	if s := decode[api.Status](r.run("status", "-o", "json")); !s.Stale || s.Totals.Current > 0 {
		t.Fatalf("a replica without a majority must say so: %+v", s)
	}
	r.awaitServing("*", "v1")
	r.neverServed("*", "v3", 0)

	r.boot("hq")
	r.awaitWhole()
	r.run("rollout", "start", r.rolloutFile("v3", atOnce+neverPassingGate))
	r.awaitServing("*", "v3")
	if history := r.history(); !slices.IsSortedFunc(history, func(a, b api.Entry) int { return int(a.Epoch) - int(b.Epoch) }) {
		t.Fatalf("an epoch fell: %+v", history)
	}
}

func (r *rig) leader() (name string) {
	r.t.Helper()
	r.await(func() (err error) {
		name, err = r.Leader(r.t.Context())
		return err
	})
	return name
}

func TestNodeOnAnOldDiskNeverStampsAWithdrawnVersion(t *testing.T) {
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	putBack := r.image(node)
	r.rollBackAndWait("v2")
	epoch := r.view().Epoch

	// Its disk says that v2 is good, and HQ is not there to say otherwise.
	r.cut("p01")
	putBack()
	rewound := clock.Now()
	r.boot(node)
	r.awaitStamp(node, "v1", epoch)
	r.neverServed("*", "v2", rewound)
}

// image copies a process's data folder. putBack kills the process and gives it that old disk.
func (r *rig) image(name string) (putBack func()) {
	r.t.Helper()
	data, saved := r.process(name).Data, r.t.TempDir()
	must(r.t, r.HoldStill(r.t.Context(), name, func() error { return os.CopyFS(saved, os.DirFS(data)) }))
	return func() {
		r.t.Helper()
		r.wipe(name)
		must(r.t, os.CopyFS(data, os.DirFS(saved)))
	}
}

func TestConnectedNodesRollBackAndCutOffOnesKeepInspecting(t *testing.T) {
	r := up(t, setup{fleet: twoPlants, maxAge: shortAge})
	r.trial("v2")
	must(t, r.Cut(t.Context(), "p02", lab.Both, lab.Reset))
	r.kill(lab.LeaderName, "p01/site/1")
	epoch := r.rollBack("v2")
	r.awaitStamp("p01", "v1", epoch)

	// With no lease from HQ the candidate expires, and the plant goes back to its last good version.
	r.awaitServing("p02", "v1")
	r.heal("p02")
	r.awaitStamp("p02", "v1", epoch)
	r.rollBackAndWait("v2")
}

func TestSilentCanaryBlocksItsWaveUntilItReturns(t *testing.T) {
	const canary = "p01/l01/n2"
	r := up(t, setup{fleet: twoPlants, maxAge: shortAge})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+neverPassingGate)
	r.awaitServing("p01", "v2")
	r.freeze(canary)
	r.awaitNodes(canary, health.Unknown)

	r.advance("v2")
	r.awaitRollout("v2", api.Running, 1, "no report from "+canary)
	r.exits(3, "rollout", "wait", "v2", "--timeout", "2s").says(canary)
	r.staysInWave(1, "p01")
	r.neverServed("p02", "v2", 0)

	r.thaw(canary)
	r.awaitRollout("v2", api.Running, 2)
	r.awaitServing("*", "v2")
}

func TestSwapThatWouldEmptyALineIsRefused(t *testing.T) {
	const lone = "p01/l01/n1"
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}, {id: l02, nodes: 1}]}]\n"})
	r.publish("v2", goodModel)
	r.start("v2", atOnce+oneSlotGate)
	r.awaitServing("*", "v2")
	r.kill("p01/l01/n2")

	r.rollBack("v2")
	r.awaitNodes(lone, health.Refused, "min_serving_per_line")
	r.exits(1, "rollback", "v2", "--wait", "--timeout", "3s").says("p01/l01")
	r.run("status").says("p01/l01", "min_serving_per_line")
	r.awaitServing("p01/l02", "v1")
	for _, v := range r.awaitParts(lone, 20) {
		if v.Version != "v2" || !v.Reinspect {
			t.Fatalf("a node that cannot leave a withdrawn version must mark its verdicts: %+v", v)
		}
	}

	end := r.allowStall("p01/l01")
	r.inPlant("p01", 1, "allow-stop", "l02", "--reason", "this line is fine")
	r.inPlant("p01", 0, "allow-stop", "l01", "--reason", "the shift lead agrees")
	r.awaitServing(lone, "v1")
	end()
	r.inPlant("p01", 0, "status").says("the shift lead agrees")
	r.boot("p01/l01/n2")
	r.rollBackAndWait("v2")
}

func TestLoneOneSlotNodeRefusesAWaveAndHoldsUpNoRollback(t *testing.T) {
	const lone = "p01/l02/n1"
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: [{id: n1, slots: 1}]}]}]\n"})
	r.publish("v2", goodModel)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("p01/l01", "v2")
	r.awaitNodes(lone, health.Refused, "min_serving_per_line", "v2")
	r.run("status").says("Lines that refuse a swap", "p01/l02", "min_serving_per_line")
	r.await(func() error {
		if out := r.inPlant("p01", 1, "allow-stop", "l02", "--reason", "try it"); !strings.Contains(out.stderr, "too small to try v2") {
			return errors.New(out.stderr)
		}
		return nil
	})

	r.rollBackAndWait("v2")
	r.awaitNodes(lone, health.Current)
	r.neverServed("p01/l02", "v2", 0)
}

func TestNoPerPartDataLeavesThePlant(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	leftThePlant := func() (text []byte) {
		for _, m := range r.tapped("p01") {
			if m.ToHQ {
				text = append(append(text, m.Head...), m.Body...)
			}
		}
		return text
	}
	leftThePlant() // puts the tap on
	r.publish("v2", badModel)
	r.start("v2", atOnce+quickGate)
	r.awaitRollout("v2", api.RolledBack, 1)
	part := r.verdicts("*", 0)[0].Part
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "it passed "+part)
	r.awaitWhole()

	outside := leftThePlant()
	if !bytes.Contains(outside, []byte("p01/l01/n1")) || !bytes.Contains(outside, []byte("tallies")) {
		t.Fatalf("the tap has not seen reports and counts:\n%.2000s", outside)
	}
	r.kill("hq")
	must(t, filepath.WalkDir(filepath.Join(r.process("hq/1").Data, "..", ".."), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		outside = append(outside, content...)
		return err
	}))
	if bytes.Contains(outside, []byte(traffic.ImageMark)) {
		t.Error("an image has left the plant")
	}
	for _, v := range r.verdicts("*", 0) {
		if bytes.Contains(outside, []byte(v.Part)) {
			t.Fatalf("the id of part %s has left the plant", v.Part)
		}
	}
}
