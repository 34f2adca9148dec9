package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

func TestRolloutsOfManyNamesEndAsTheyShould(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { checkLogs(t, dir) })
	products := func(want int, flags string) output {
		args := append([]string{"lab", "products", "--dir", dir}, strings.Fields(flags)...)
		return runCommand(t, exec.CommandContext(t.Context(), binary, args...), want)
	}
	products(2, "--names 9000").says("names in all")
	products(2, "--rollouts 500").says("too few for 500 rollouts")
	products(2, "--cameras 0").says("a camera")
	products(0, "--plants 1 --lines 2 --names 15 --listed 8 --cameras 2 --rollouts 3 --rate 80 --changeover 1h --timeout 15m").
		says("2 good versions shipped", "1 bad version stopped", "no breach")
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the runs left %v", left)
	}
}

func TestListsOfManyRolloutsLeadWithWhatWaitsForAPerson(t *testing.T) {
	first := t.TempDir()
	must(t, runtime.WriteSim(first, seeded(firstModel, "v1"), smallModel))
	r, b := webLab(t, setup{
		fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2, slots: 18, models: [inspect, top, bore, side, face, rim]}]}]\n",
		model: first,
	})
	cameras := r.Traffic()
	cameras.Rate = 12
	watched, err := r.Watch(first, cameras)
	must(t, err)
	watched.Verdicts.Patient.Store(true)
	t.Cleanup(func() {
		must(t, watched.Stop())
		_, err := watched.Verdicts.Finish()
		must(t, err)
	})
	serves := func(v plan.Version) { must(t, watched.AwaitServing(t.Context(), patience, r.Nodes("p01"), v, 0)) }
	for _, name := range []fleet.ModelName{"top", "bore", "side", "face", "rim"} {
		dir, v := t.TempDir(), lab.VersionOf(name, 2)
		serves(lab.FirstVersionOf(name))
		must(t, runtime.WriteSim(dir, seeded(goodModel, v), smallModel))
		must(t, watched.PublishAs(t.Context(), name, dir, v))
		_, err := watched.StartRollout(t.Context(), v, atOnce+neverPassingGate)
		must(t, err)
	}
	serves("side-v2")
	r.run("rollout", "pause", "side-v2", "--reason", "a new lens")
	if rows := strings.Split(r.run("rollout", "list").stdout, "\n"); !strings.HasPrefix(rows[1], "side-v2") {
		t.Errorf("the list begins with %s", rows[1])
	}
	r.run("status").says("5 rollouts, 1 waiting for a person")

	room := b.signIn(r.webLink())
	b.sees("#rollouts h2", "5 rollouts, 1 waiting for a person")
	b.sees("#rollouts > ul", "side-v2", "of side")
	b.look("many-rollouts")
	b.press("#under-way summary")
	b.sees("#under-way", "top-v2", "bore-v2", "face-v2", "rim-v2")
	b.open(room + "/rollouts")
	b.sees("section.card:first-of-type", "side-v2", "model side", "Waits for a person")
	serves("rim-v2")
	b.open(room + "/plants/p01")
	b.sees("#lines", "rim-v2", "side-v2", "v1")
	b.look("many-names")

	r.run("rollout", "cancel", "top-v2", "--reason", "not now")
	b.reloadsUntil(room+"/rollbacks", "#choose", "top-v1", "side-v2")
	plant := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.sees("#lines", "top-v1", "side-v2")
	b.look("many-names-in-the-plant")
	b.reloadsUntil(plant+"/rollbacks", "#choose", "top-v1", "side-v2")
}
