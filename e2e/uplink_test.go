package e2e

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// eightPlants returns a fleet of one node in each plant, and these lab settings.
func eightPlants(lab string) string {
	text := "lab: {site_agents: 1, " + lab + "}\nplants:\n"
	for i := range 8 {
		text += fmt.Sprintf("  - {id: p0%d, lines: [{id: l01, nodes: 1}]}\n", i+1)
	}
	return text
}

// crossing returns how long so many more bytes take to reach the plant, and how many the other plants get meanwhile.
func (r *rig) crossing(plant fleet.PlantID, size int64) (took time.Duration, others int64) {
	r.t.Helper()
	all := func() (sum int64) {
		for i := range 8 {
			if id := fleet.PlantID(fmt.Sprint("p0", i+1)); id != plant {
				sum += r.link(id).BytesToPlant
			}
		}
		return sum
	}
	began, before := clock.Now(), all()
	want := r.link(plant).BytesToPlant + size
	r.await(func() error {
		if got := r.link(plant).BytesToPlant; got < want {
			return fmt.Errorf("%s lacks %d bytes", plant, want-got)
		}
		return nil
	})
	took, others = clock.Now()-began, all()-before
	r.step("%s got %d bytes in %s, and the other plants %d", plant, size, took, others)
	return took, others
}

func TestOnANarrowUplinkARollbackGoesFirstAndThenTheCanaries(t *testing.T) {
	if inVirtualTime(t, TestOnANarrowUplinkARollbackGoesFirstAndThenTheCanaries) {
		return
	}
	const size = 10_000_000
	r := up(t, setup{fleet: eightPlants("hq_uplink: 8Mbps"), traffic: noLabels})
	must(t, r.cameras.stop())
	r.publishSized("v0", goodModel, size)
	r.publishSized("v2", goodModel, size*3/2) // the canary has some left for the last step, even if it gets all that the rollback may spare
	r.publish("v1b", goodModel)
	for i, v := range []plan.Version{"v0", "v1b"} {
		line := fmt.Sprintf("p0%d/l01", 7+i)
		r.run("rollout", "start", r.rolloutFile(v, fmt.Sprintf("waves: [{on: [%s]}]\n%s", line, neverPassingGate)))
		r.await(r.produce(line, 1, "inspect").judgedBy(string(v)))
		r.advance(v)
		r.run("rollout", "wait", string(v))
	}

	r.run("rollout", "start", r.rolloutFile("v2", "except: [p08]\nwaves: [{on: [p01]}, {on: ['*']}]\n"+neverPassingGate))
	if _, others := r.crossing("p01", size/2); others > size/4 {
		t.Errorf("while the canary plant got %d bytes, those of later waves got %d", size/2, others)
	}
	r.run("rollback", "v1b", "--to", "v0")
	if _, others := r.crossing("p08", size); others > size/2 {
		t.Errorf("while a rollback got %d bytes, a rollout got %d", size, others)
	}
	r.step("the uplink then returns to the rollout")
	r.crossing("p01", size/8)
	if took, others := r.crossing("p01", size/4); float64(8*(size/4+others))/took.Seconds() < 6e6 {
		t.Errorf("it carried %d bytes in %s", size/4+others, took)
	}
}

func TestACanaryOnASlowLinkHoldsUpNoOtherPlantsDownload(t *testing.T) {
	if inVirtualTime(t, TestACanaryOnASlowLinkHoldsUpNoOtherPlantsDownload) {
		return
	}
	const size = 6_000_000
	r := up(t, setup{fleet: eightPlants("links: {p01: {rate: 2Mbps}}"), traffic: noLabels})
	must(t, r.cameras.stop())
	r.publishSized("v2", goodModel, size)
	r.run("rollout", "start", r.rolloutFile("v2", "waves: [{on: [p01]}, {on: ['*']}]\n"+neverPassingGate))
	if _, others := r.crossing("p01", size/2); others < 7*size {
		t.Errorf("the other plants got only %d bytes", others)
	}
}
