package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/platform/build"
)

func (r *rig) fleetLevel() int {
	r.t.Helper()
	return decode[api.Status](r.run("status", "-o", "json")).HQ.FleetLevel
}

// refusesAsNewer runs the last release's program, which must end by itself, and blame a newer release.
func refusesAsNewer(t *testing.T, last string, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, last, args...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(out), "written by a newer release") {
		t.Fatalf("the last release's %v ended with %v:\n%s", args, err, out)
	}
}

func TestANewFleetStartsAtLevel1WhoseLogAndBackupTheLastReleaseRefuses(t *testing.T) {
	last := buildLastRelease(t, t.TempDir())
	r := up(t, setup{fleet: onePlant})
	if level := r.fleetLevel(); level != 1 {
		t.Fatalf("the fleet is at level %d", level)
	}
	r.await(func() error {
		for _, m := range decode[[]api.Machine](r.run("machine", "list", "-o", "json")) {
			if m.Level != build.Level {
				return fmt.Errorf("%s reports level %d", m.Name, m.Level)
			}
		}
		return nil
	})
	backup := filepath.Join(t.TempDir(), "hq.tar")
	r.run("hq", "backup", backup)
	r.run("hq", "verify", backup)
	refusesAsNewer(t, last, "hq", "verify", backup)

	r.stopCleanly("hq/3")
	refusesAsNewer(t, last, "hq", "--config", r.process("hq/3").Config)
	r.step("it refuses the other replicas' log too, and today's build still starts")
	r.wipe("hq/3")
	refusesAsNewer(t, last, "hq", "--config", r.process("hq/3").Config)
	r.boot("hq/3")
	r.awaitWhole()
}

func TestAnUpgradedHQCanGoBackWhileNothingNeedsLevel1(t *testing.T) {
	m := upOnLastRelease(t, setup{fleet: onePlant})
	m.upgrade(replicas...)
	m.upgradeCommands("desks")
	m.trial("v2")
	m.promote("v2")
	if level := m.fleetLevel(); level != 0 {
		t.Fatalf("the fleet is at level %d", level)
	}
	backup, last := filepath.Join(t.TempDir(), "hq.tar"), filepath.Join(m.programs, "last")
	m.run("hq", "backup", backup)
	must(t, onnxExplain(exec.Command(last, "hq", "verify", backup).CombinedOutput()))
	for _, name := range replicas {
		must(t, os.Remove(filepath.Join(m.Dir(), "machines", name, "upgraded")))
		m.stopCleanly(name)
		m.boot(name)
		m.runs(name, last)
		m.awaitWhole()
	}
	m.rollBackAndWait("v2")
}

func TestASettingOfLevel1WaitsForEveryReplicaAndThenKeepsTheLastReleaseOut(t *testing.T) {
	m := upOnLastRelease(t, setup{fleet: onePlant})
	views := m.file("views.yaml", m.fleetText(strings.Replace(onePlant, "nodes: 2", "nodes: 2, cameras: {views: 1}", 1)))
	m.upgrade("hq/1", "hq/2")
	m.upgradeCommands("desks")
	// A leader of the last release would refuse the file for its unknown field.
	m.await(func() error {
		if m.leader() != "hq/3" {
			return nil
		}
		m.stopCleanly("hq/3")
		m.boot("hq/3")
		return errors.Join(errors.New("hq/3 leads"), m.AwaitReplicas(t.Context()))
	})
	refused := func(why string) {
		t.Helper()
		m.exits(1, "fleet", "apply", views).says("needs level 1", why)
		if m.fleetLevel() != 0 || strings.Contains(m.run("fleet", "get").stdout, "views") {
			t.Fatal("the refused file has changed the fleet")
		}
	}
	refused("hq/3 runs an earlier release")
	m.stopCleanly("hq/3")
	refused("hq/3 does not answer")

	m.file(filepath.Join("machines", "hq/3", "upgraded"), "")
	m.boot("hq/3")
	must(t, m.AwaitReplicas(t.Context()))
	m.run("fleet", "apply", views).says("raises the fleet to level 1")
	m.step("the plant, still on the last release, follows the plan")
	m.awaitStamp(fleet.Everything, "v1", m.view().Epoch)
	m.stopCleanly("hq/3")
	refusesAsNewer(t, filepath.Join(m.programs, "last"), "hq", "--config", m.process("hq/3").Config)
	m.step("no further command needs every replica")
	m.run("fleet", "apply", m.file("views.yaml", m.fleetText(strings.Replace(onePlant, "nodes: 2", "nodes: 2, cameras: {views: 1, ids_come_round: true}", 1))))
	m.boot("hq/3")
	m.awaitWhole()
}

// Machines that are set up anew after a loss may come with the last release.
func TestARestoreAtLevel1StopsNoReplicaOfTheLastRelease(t *testing.T) {
	m := upOnLastRelease(t, setup{fleet: onePlant})
	m.upgrade(replicas...)
	m.upgradeCommands("desks")
	m.kill("p01/site") // or HQ would catch up from it
	m.run("fleet", "apply", m.file("views.yaml", m.fleetText(strings.Replace(onePlant, "nodes: 2", "nodes: 2, cameras: {views: 1}", 1))))
	backup := filepath.Join(t.TempDir(), "hq.tar")
	m.run("hq", "backup", backup)
	m.wipe("hq")
	for _, name := range replicas[1:] {
		must(t, os.Remove(filepath.Join(m.Dir(), "machines", name, "upgraded")))
	}
	m.boot("hq")
	m.awaitClosed("HQ is empty")
	operator, err := config.LoadOperator(m.OperatorConfig())
	must(t, err)
	desk := m.file("desk.yaml", fmt.Sprintf("replicas: [%s]\nca: %s\ntoken: %s\n", operator.Replicas[0], operator.CA, operator.Token))
	m.exits(1, "hq", "restore", backup, "--reason", "the disks are lost", "--config", desk).says("needs level 1", "hq/2 runs an earlier release")

	m.step("a replica that is down does not stand in the way")
	m.restartUpgraded("hq/2")
	m.stopCleanly("hq/3")
	m.exits(0, "hq", "restore", backup, "--reason", "the disks are lost", "--config", desk)
	if level := m.fleetLevel(); level != 1 {
		t.Errorf("the fleet is at level %d", level)
	}
}
