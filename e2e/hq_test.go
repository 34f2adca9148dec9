package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/platform/clock"
)

var replicas = []string{"hq/1", "hq/2", "hq/3"}

func TestLaggingReplicaNeverShowsOldStateAsCurrent(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	old := r.leader()
	only, err := config.LoadOperator(r.OperatorConfig())
	must(t, err)
	only.Replicas = []string{only.Replicas[slices.Index(replicas, old)]}
	client, err := hqclient.NewClient(only)
	must(t, err)
	defer client.Close()

	// It wakes up cut off, and still takes itself for the leader.
	r.freeze(old)
	r.cut(old)
	epoch := r.rollBack("v2")
	r.thaw(old)
	current := func() error {
		s, err := client.Status(t.Context(), "*")
		if err == nil && !s.Stale && s.Epoch < epoch {
			t.Fatalf("%s shows epoch %d as current, after %d", old, s.Epoch, epoch)
		}
		if err == nil && s.Stale {
			return fmt.Errorf("%s is stale", old)
		}
		return err
	}
	if current() == nil {
		t.Fatalf("%s is cut off, and does not say so", old)
	}
	r.heal(old)
	r.await(current)
}

func TestEveryReplicaIsReplacedInTurnAndNothingIsLost(t *testing.T) {
	if inVirtualTime(t, TestEveryReplicaIsReplacedInTurnAndNothingIsLost) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", goodModel)
	before := r.history()
	for _, name := range replicas {
		r.wipe(name)
		r.boot(name)
		r.awaitWhole()
		r.await(func() error { return errors.Join(r.sound(name, "v1"), r.sound(name, "v2")) })
	}
	if after := r.history(); !reflect.DeepEqual(after, before) {
		t.Fatalf("the history was\n%+v\nand is\n%+v", before, after)
	}
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
}

func TestRestoreFromABackupOlderThanTheFleetUndoesNothing(t *testing.T) {
	if inVirtualTime(t, TestRestoreFromABackupOlderThanTheFleetUndoesNothing) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.trial("v2")
	backup := filepath.Join(r.Dir(), "backup.tar")
	r.run("hq", "backup", backup)
	r.rollBackAndWait("v2")
	withdrawn := clock.Now()
	r.trial("v3")
	r.promote("v3")
	before := r.view().Epoch

	r.cut("p02")
	r.wipe("hq")
	r.boot("hq")
	r.answers()
	r.awaitHistory("has caught up with its plants, without p02")
	r.run("hq", "restore", backup, "--reason", "all three disks were lost").says("only the model files")
	epoch := r.view().Epoch
	if epoch <= before {
		t.Fatalf("the epoch went from %d to %d", before, epoch)
	}
	r.awaitStamp("p01", "v3", epoch)
	r.awaitRollout("v2", api.RolledBack, 1)
	r.heal("p02")
	r.awaitStamp("*", "v3", epoch)

	r.rollBackAndWait("v3")
	r.awaitServing("*", "v1")
	r.neverServed("*", "v2", withdrawn)
	r.trial("v4")
}

func TestForceStartWithoutAReplicaThatNeverReturns(t *testing.T) {
	if inVirtualTime(t, TestForceStartWithoutAReplicaThatNeverReturns) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	before := r.view().Epoch
	r.kill("hq")
	r.boot("hq/1", "hq/2")
	r.await(func() error {
		if s := decode[api.Status](r.run("status", "-o", "json")); !s.Stale || !hasAll(s.HQ.Trouble, []string{"hq/3", "force-start"}) {
			return fmt.Errorf("HQ does not say whom it waits for: %+v", s.HQ)
		}
		return nil
	})
	r.exits(1, "rollout", "cancel", "v2")

	epoch := r.change("hq", "force-start", "--reason", "hq/3 burnt out").Epoch
	if epoch <= before {
		t.Fatalf("the epoch went from %d to %d", before, epoch)
	}
	r.awaitRollout("v2", api.Paused, 1)
	r.awaitStamp("*", "v2", epoch)
	r.audited(api.ActionRestore, "burnt out")
	r.run("rollout", "resume", "v2")
	r.rollBackAndWait("v2")

	r.boot("hq/3")
	r.awaitWhole()
	r.awaitRollout("v2", api.RolledBack, 1)
}

func TestReplicaOnAnOldDiskCannotUndoAnAcknowledgedChange(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	putBack := r.image("hq/2")
	r.cut("hq/3")
	epoch := r.rollBack("v2")

	// Only hq/1 still has the rollback. The other two are a majority, and must not act as one.
	r.kill("hq/1")
	putBack()
	r.boot("hq/2")
	r.heal("hq/3")
	r.awaitParts("*", 120)
	if s := decode[api.Status](r.run("status", "-o", "json")); !s.Stale {
		t.Fatalf("HQ works at epoch %d without the rollback of epoch %d", s.Epoch, epoch)
	}
	r.boot("hq/1")
	r.awaitWhole()
	r.awaitRollout("v2", api.RolledBack, 1)
}
