package chaos

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/lab"
	"kestrel/internal/lab/skew"
	"kestrel/internal/pki"
)

func weatherOf(seed uint64, more ...string) *weather {
	var processes []lab.Process
	for _, id := range append(strings.Fields("hq/1 hq/2 hq/3 p01/site/1 p01/site/2 p01/l01/n1 p01/l01/n2"), more...) {
		name, _ := pki.ParseName(id)
		processes = append(processes, lab.Process{Name: id, Role: name.Role})
	}
	return newWeather(rand.New(rand.NewPCG(seed, 0)), processes)
}

func TestASeedFixesTheStorms(t *testing.T) {
	same := func(a, b fault) bool {
		return a.name == b.name && a.target == b.target && a.at == b.at && a.lasts == b.lasts && a.dice == b.dice
	}
	if first := weatherOf(1).next().faults; !slices.EqualFunc(first, weatherOf(1).next().faults, same) || slices.EqualFunc(first, weatherOf(2).next().faults, same) {
		t.Fatal("the storms do not follow from the seed")
	}
	if !slices.EqualFunc(weatherOf(1).next().faults, weatherOf(1, "p01/l03/n1").next().faults, same) {
		t.Fatal("a cell takes faults from the other lines")
	}
}

func TestStormsHaveEveryKindAndSpareOneHolderOfEverything(t *testing.T) {
	w, seen := weatherOf(1), map[string]bool{}
	for range 1000 {
		var replicas, agents, nodes int
		for _, f := range w.next().faults {
			switch seen[f.name] = true; {
			case !f.Lossy:
			case strings.HasPrefix(f.target, "hq"):
				replicas++
			case strings.Contains(f.target, "/site/"):
				agents++
			default:
				nodes++
			}
		}
		if replicas > 1 || agents > 0 && agents+nodes > 1 {
			t.Fatalf("one storm takes the disks of %d replicas, %d agents and %d nodes", replicas, agents, nodes)
		}
	}
	for _, k := range kinds() {
		if !seen[k.name] && (skew.Supported || !k.clocks) {
			t.Errorf("no storm has a %s", k.name)
		}
	}
}
