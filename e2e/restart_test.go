package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/lab/keeper"
)

// The rig fails the test if any line stalls.
func TestRestartingEveryNodeAtOnceStopsNoLine(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}, {id: l02, nodes: 4}]}]\n"})
	r.publish("v2", loading(goodModel, 1000))
	r.start("v2", atOnce+"gate: {min_soak: 24h, min_recall: 0.5, max_late_fraction: off}\n")
	r.awaitServing("*", "v2")
	r.limitOutages("p01/l01", 1)
	r.limitOutages("p01/l02", 1)

	told := map[string]int{}
	for _, node := range r.Nodes("*") {
		told[string(node)] = r.process(string(node)).PID
	}
	r.restartTheDead("p01")
	for _, pid := range told {
		must(t, syscall.Kill(pid, syscall.SIGTERM))
	}
	r.await(func() error {
		for name, pid := range told {
			if p := r.process(name); p.PID == pid || p.State != keeper.Running {
				return fmt.Errorf("%s has not restarted", name)
			}
		}
		return nil
	})
	r.awaitServing("*", "v2")
}

func TestStatusAndListsShowBuilds(t *testing.T) {
	if inVirtualTime(t, TestStatusAndListsShowBuilds) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}]\n"})
	var machines []api.Machine
	must(t, json.Unmarshal([]byte(r.run("machine", "list", "-o", "json").stdout), &machines))
	build := machines[0].Build
	if build == "" || !strings.Contains(r.run("version").stdout, build) {
		t.Fatalf("%s has the build %q", machines[0].Name, build)
	}
	for command, want := range map[string]int{"machine list": 4, "hq replicas": 3} {
		if out := r.run(strings.Fields(command)...).stdout; strings.Count(out, build) != want {
			t.Errorf("%s should show %s %d times:\n%s", command, build, want, out)
		}
	}
	if out := r.run("status").stdout; !strings.Contains(out, build+" on 4 machines") {
		t.Errorf("status does not count the builds:\n%s", out)
	}
}

func TestSIGHUPEndsNoMachine(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}]\n"})
	told := map[string]int{}
	for _, name := range []string{"hq/1", "p01/site/1", "p01/l01/n1", "p01/l01/n2"} {
		told[name] = r.process(name).PID
		must(t, syscall.Kill(told[name], syscall.SIGHUP))
	}
	r.publish("v2", goodModel)
	r.trial("v2")
	r.awaitWhole()
	for name, pid := range told {
		if p := r.process(name); p.PID != pid || p.State != keeper.Running {
			t.Errorf("%s has ended", name)
		}
	}
}
