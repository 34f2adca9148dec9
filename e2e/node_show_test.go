package e2e

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab/tap"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

func (r *rig) awaitNode(id string, check func(api.NodeDetail) bool) {
	r.t.Helper()
	r.await(func() error {
		if n := decode[api.NodeDetail](r.run("node", "show", id, "-o", "json")); !check(n) {
			return fmt.Errorf("HQ shows %+v", n)
		}
		return nil
	})
}

func TestHQShowsWhyALoadFailedAndOnlyThePlantWhyAModelCrashed(t *testing.T) {
	const failing, crashing = "p01/l01/n1", "p01/l02/n1"
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}\n"})
	r.tapped("p01") // puts the tap on
	viewer := r.configWith(r.PlantConfig("p01"), r.token("vera", plan.PlantViewer, "--plant", "p01"))
	model := goodModel
	model.Overrides = []runtime.Override{{Scope: failing, LoadFails: new(true)}, {Scope: crashing, JudgeCrashes: new(true)}}
	r.publish("v2", model)
	r.start("v2", atOnce+neverPassingGate)
	whole := func(n api.NodeDetail) bool {
		return n.Failure.Version == "v2" && n.Latency.P50Millis > 0 && n.Disk.Free > 0 && n.Processor.Cores > 0
	}
	r.awaitNode(failing, whole)
	r.awaitNode(crashing, func(n api.NodeDetail) bool { return n.Failure == health.Failure{Version: "v2"} })
	r.run("node", "show", failing).says("v2 failed to load", "as its load_fails says", "99% within", "free of", "% busy")
	r.run("node", "show", crashing).says("v2 has crashed", "kestrel plant logs "+crashing)
	r.exits(2, "node", "show", "p01/l01").says("PLANT/LINE/NODE")
	r.exits(2, "node", "show", "p01/l01/n9").says("no node")

	r.inPlant("p01", 0, "logs", "l02/n1").says("node started", "the model has crashed")
	if out := r.inPlant("p01", 0, "logs", failing, "-n", "2").stdout; strings.Count(out, "\n") != 2 {
		t.Errorf("two lines are:\n%s", out)
	}
	r.inPlant("p01", 2, "logs", "l01/n9").says("no node")
	r.exits(1, "plant", "logs", failing, "--config", viewer).says("plant-operator")
	crossed := func(text string) bool {
		return slices.ContainsFunc(r.tapped("p01"), func(m tap.Message) bool { return bytes.Contains(m.Body, []byte(text)) })
	}
	if load, crash := crossed("load_fails"), crossed("has crashed"); !load || crash {
		t.Errorf("on the link: the load's words %t, the crash's %t", load, crash)
	}

	r.kill(r.leader())
	r.leader()
	r.awaitNode(failing, whole)
	r.kill(failing)
	r.inPlant("p01", 3, "logs", failing).says("does not answer")
}
