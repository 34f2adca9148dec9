package e2e

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/lab/traffic"
)

// The labels come late, so all of them reach the plant during the cut.
func TestQualityGetsTheLabelsOfAPlantThatIsCutOffForHoursAfterARollback(t *testing.T) {
	if inVirtualTime(t, TestQualityGetsTheLabelsOfAPlantThatIsCutOffForHoursAfterARollback) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}]}]\n", traffic: func(o *traffic.Options) {
		o.Rejects.Delay, o.Passes.Delay = time.Minute, time.Minute
	}})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}]\n"+neverPassingGate)
	r.awaitServing("p01", "v2")
	time.Sleep(30 * time.Second)
	r.run("rollback", "v2", "--wait")
	r.cut("p01")
	labels := func() (shown int64) {
		for _, row := range decode[[]api.Quality](r.run("quality", "v2", "--plant", "p01", "--every", "all", "-o", "json")) {
			shown += row.Labels
		}
		return shown
	}
	before := labels()
	time.Sleep(2 * time.Minute)
	must(t, r.cameras.stop())
	r.kill("p01/site")
	time.Sleep(70 * time.Minute)
	r.boot("p01/site")
	r.heal("p01")
	r.await(func() error {
		if after := labels(); after <= before {
			return fmt.Errorf("quality has %d labels, and had %d before the cut", after, before)
		}
		return nil
	})
}

// One agent sends its final totals while the other is dead. That one then sends its own to another leader.
func TestFinalTotalsChangeNoFigureThatHQHasAlready(t *testing.T) {
	if inVirtualTime(t, TestFinalTotalsChangeNoFigureThatHQHasAlready) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}]}]\n"})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}]\n"+neverPassingGate)
	r.awaitServing("p01", "v2")
	time.Sleep(90 * time.Second)
	r.run("rollback", "v2", "--wait")
	time.Sleep(time.Minute)
	must(t, r.cameras.stop())
	time.Sleep(3 * time.Minute)
	figures := func() (parts, labels int64) {
		for _, row := range decode[[]api.Quality](r.run("quality", "v2", "--plant", "p01", "--every", "all", "-o", "json")) {
			parts, labels = parts+row.Parts, labels+row.Labels
		}
		return parts, labels
	}
	wantParts, wantLabels := figures()
	unchangedAfter := func(wait time.Duration) {
		t.Helper()
		time.Sleep(wait)
		if parts, labels := figures(); parts != wantParts || labels != wantLabels || labels == 0 {
			t.Fatalf("quality has %d parts and %d labels, and had %d and %d", parts, labels, wantParts, wantLabels)
		}
	}
	failOver := func() {
		leader := r.leader()
		r.kill(leader)
		r.boot(leader)
	}
	r.kill("p01/site/2")
	unchangedAfter(time.Hour)
	failOver()
	unchangedAfter(2 * time.Minute)
	r.boot("p01/site/2")
	unchangedAfter(3 * time.Minute)
}
