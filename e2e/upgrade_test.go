package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

// lastRelease is the commit of the one earlier release that may run beside this build.
const lastRelease = "3c86e95d"

// eitherRelease plays kestrel. A machine runs the last release until a file beside its configuration says that it is
// upgraded. Commands go with the machines that they talk to, and the lab's own programs are always today's.
const eitherRelease = `#!/bin/sh
case "$1 $2" in
  "lab "*) mark=/ ;;
  "hq --config" | "site --config" | "node --config") mark=$(dirname "$3")/upgraded ;;
  "plant "*) mark=$(dirname "$0")/plants ;;
  *) mark=$(dirname "$0")/desks ;;
esac
if [ -e "$mark" ]; then exec '%s' "$@"; fi
exec "$(dirname "$0")/last" "$@"
`

// mixed is a lab whose machines begin on the last release.
type mixed struct {
	*rig
	programs string
}

// buildLastRelease returns the path of that release's program, which it puts in the folder.
func buildLastRelease(t *testing.T, folder string) string {
	source, program := t.TempDir(), filepath.Join(folder, "last")
	archive := filepath.Join(source, "source.tar")
	needs(t, "the source of the last release", exec.Command("git", "-C", "..", "archive", "-o", archive, lastRelease).Run(), "git fetch --unshallow")
	must(t, onnxExplain(exec.Command("tar", "-xf", archive, "-C", source).CombinedOutput()))
	must(t, onnxExplain(exec.Command("go", "-C", source, "build", "-trimpath", "-o", program, "./cmd/kestrel").CombinedOutput()))
	return program
}

func upOnLastRelease(t *testing.T, s setup) mixed {
	programs := t.TempDir()
	buildLastRelease(t, programs)
	s.binary = filepath.Join(programs, "kestrel")
	must(t, os.WriteFile(s.binary, fmt.Appendf(nil, eitherRelease, binary), 0o755))
	return mixed{up(t, s), programs}
}

// upgrade restarts the machines on today's build, one at a time.
func (m mixed) upgrade(machines ...string) {
	m.t.Helper()
	for _, name := range machines {
		m.restartUpgraded(name)
		m.awaitWhole()
	}
}

func (m mixed) restartUpgraded(name string) {
	m.t.Helper()
	m.step("upgrade %s", name)
	m.runs(name, filepath.Join(m.programs, "last"))
	m.file(filepath.Join("machines", name, "upgraded"), "")
	m.stopCleanly(name)
	m.boot(name)
	m.runs(name, binary)
}

// runs waits until the machine's process is of that program.
func (m mixed) runs(name, program string) {
	m.t.Helper()
	m.await(func() error {
		if path, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", m.process(name).PID)); path != program {
			return errors.Join(fmt.Errorf("%s runs %q, want %s", name, path, program), err)
		}
		return nil
	})
}

// upgradeCommands upgrades the command of HQ's "desks", or of the "plants".
func (m mixed) upgradeCommands(whose string) {
	m.t.Helper()
	must(m.t, os.WriteFile(filepath.Join(m.programs, whose), nil, 0o644))
}

// The rig fails the test if a part finds no node, or gets a verdict that no plan allows.
func TestAFleetOfTheLastReleaseUpgradesUnderTrafficAndRollsBackAtEveryStage(t *testing.T) {
	m := upOnLastRelease(t, setup{fleet: onePlant})
	good := plan.Version("v2")
	m.trial(good)
	m.promote(good)
	tryAndRollBack := func(version plan.Version) {
		t.Helper()
		m.awaitServing(fleet.Everything, good)
		m.trial(version)
		m.awaitLabelOf(version)
		m.rollBackAndWait(version)
		m.awaitServing(fleet.Everything, good)
	}
	restartHQ := func() {
		t.Helper()
		m.kill("hq")
		m.boot("hq")
		m.awaitWhole()
	}
	// A node that crashed would leave a gap in the trace, so only agents are killed.
	restartEach := func(machines ...string) {
		t.Helper()
		for _, name := range machines {
			if strings.Contains(name, "site") {
				m.kill(name)
			} else {
				m.stopCleanly(name)
			}
			m.boot(name)
			m.awaitWhole()
		}
	}
	tryAndRollBack("before")
	m.references(0, "add", folderOf(t, map[string]string{"a.img": "D a", "b.img": "D b"}), "--defective")
	before := map[string]any{}
	for _, question := range []string{"history", "references"} {
		answer, err := m.ask(question)
		must(t, err)
		before[question] = answer
	}

	m.upgrade("hq/1")
	tryAndRollBack("one-replica")
	m.upgrade("hq/2")
	restartHQ()
	tryAndRollBack("two-replicas")
	m.upgrade("hq/3")
	m.upgradeCommands("desks")
	tryAndRollBack("all-replicas")
	restartHQ()
	m.upgrade("p01/site/1")
	tryAndRollBack("one-agent")
	restartEach("p01/site/1", "p01/site/2", "p01/l01/n1")
	restartHQ()
	m.upgrade("p01/site/2")
	m.upgradeCommands("plants")
	tryAndRollBack("both-agents")
	m.upgrade("p01/l01/n1")
	tryAndRollBack("one-node")
	m.trial("v3")
	m.awaitLabelOf("v3")
	m.promote("v3")
	restartEach("p01/l01/n1", "p01/l01/n2")
	m.upgrade("p01/l01/n2")
	m.awaitServing(fleet.Everything, "v3")
	m.rollBackAndWait("v3")
	m.awaitRollout("v3", api.RolledBack, 0)
	m.awaitServing(fleet.Everything, good)

	m.step("the fleet has its history and references, every part that passed, and every label that it acknowledged")
	for question, was := range before {
		if was == nil {
			t.Fatalf("the last release gave no %s", question)
		}
		must(t, m.stillAnswers(question, was))
	}
	must(t, m.cameras.stop())
	for _, version := range []plan.Version{good, "before", "all-replicas", "one-agent", "both-agents", "one-node", "v3"} {
		m.keepsPartsOf(version)
	}
}

func (m mixed) awaitLabelOf(version plan.Version) {
	m.t.Helper()
	m.await(func() error {
		if strings.Count(m.cameras.oppositeLabels(version), "\n") == 1 {
			return fmt.Errorf("no part of %s has a label", version)
		}
		return nil
	})
}

// keepsPartsOf checks that p01 has every part that the version passed, and every acknowledged label of its parts.
func (m mixed) keepsPartsOf(version plan.Version) {
	t := m.t
	traced := map[string]bool{}
	for _, p := range decode[struct{ Parts []struct{ Part string } }](m.inPlant("p01", 0, "trace", string(version), "-o", "json")).Parts {
		traced[p.Part] = true
	}
	for _, a := range m.verdicts(fleet.Everything, 0) {
		if a.Version == version && !a.Reject && !traced[a.Part] {
			t.Fatalf("the trace lacks %s, which %s passed", a.Part, a.Node)
		}
	}
	saved := decode[part.Saved](m.inPlant("p01", 0, "labels", m.file("opposite.csv", m.cameras.oppositeLabels(version)), "-o", "json"))
	if saved.Saved == 0 || saved.Contradicted != saved.Saved {
		t.Errorf("the agents hold %d of %d labels", saved.Contradicted, saved.Saved)
	}
}

// p01 takes a promotion. p02 misses it and returns in a freeze, and p03 stays cut off until all of it is upgraded.
func TestAnUpgradeChangesTheVersionOfNoLineThatLagsOrIsCutOff(t *testing.T) {
	m := upOnLastRelease(t, setup{fleet: twoPlants + "  - {id: p03, lines: [{id: l01, nodes: 2}]}\n"})
	m.publish("v2", goodModel)
	m.cut("p02")
	m.cut("p03")
	m.start("v2", atOnce+neverPassingGate)
	for _, plant := range []string{"p02", "p03"} {
		m.run("rollout", "excuse", "v2", plant, "--reason", "its link is down")
	}
	m.advance("v2")
	m.run("rollout", "wait", "v2")
	m.awaitServing("p01", "v2")
	m.run("fleet", "freeze", "--reason", "customer audit")
	m.heal("p02")
	m.awaitNodes("p02", health.Pending)

	began := clock.Now()
	for _, replica := range []string{"hq/1", "hq/2", "hq/3"} {
		m.restartUpgraded(replica)
		must(t, m.AwaitReplicas(t.Context()))
	}
	m.upgradeCommands("desks")
	for _, plant := range []string{"p03", "p02", "p01"} {
		for _, machine := range []string{"site/1", "site/2", "l01/n1", "l01/n2"} {
			m.restartUpgraded(plant + "/" + machine)
		}
	}
	m.heal("p03")
	m.awaitNodes("p01", health.Current)
	for _, plant := range []fleet.Scope{"p02", "p03"} {
		m.awaitNodes(plant, health.Pending, "the fleet is frozen")
		m.awaitServing(plant, "v1")
		m.neverServed(plant, "v2", 0)
	}
	m.neverServed("p01", "v1", began)
	for _, a := range m.verdicts(fleet.Everything, began) {
		// A line that is offered v2 may run it in shadow, which marks the passes that v2 would reject.
		shadowed := !a.Reject && seeded(goodModel, "v2").Rejects(a.Node, a.Part, a.Defective)
		if a.Reinspect && a.Version == "v1" && !shadowed {
			t.Fatalf("%s marked part %s, as if its line had not taken v1", a.Node, a.Part)
		}
	}

	m.run("fleet", "unfreeze")
	m.awaitServing(fleet.Everything, "v2")
	m.rollBackAndWait("v2")
	m.awaitServing(fleet.Everything, "v1")
}

func TestANodesCameraPortNamesThePackagesBuildAsStatusDoes(t *testing.T) {
	const version = "3.0.0~test"
	packaged := filepath.Join(t.TempDir(), "kestrel")
	build := exec.Command("go", "build", "-ldflags=-s -w -X kestrel/internal/platform/build.packaged="+version, "-o", packaged, "kestrel/cmd/kestrel")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	must(t, onnxExplain(build.CombinedOutput()))
	r := up(t, setup{fleet: onnxOneNode, binary: packaged})
	webCall(t, http.DefaultClient, http.MethodGet, r.process("p01/l01/n1").URL+"/v2", nil).is(http.StatusOK, `"version":"`+version+`"`)
	r.run("status").says("kestrel " + version)
}
