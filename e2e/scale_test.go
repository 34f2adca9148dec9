package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// The three failures that bite at scale: the fetch stampede, the stale reconnect and the rollback storm.

func TestPlantFetchesAModelOnce(t *testing.T) {
	const size = 8_000_000
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 4}, {id: l02, nodes: 4}]}]\n"})
	r.publishSized("v2", goodModel, size)
	before := r.link("p01").BytesToPlant
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	r.crossedOnce(before, size)
}

// crossedOnce checks that one copy of a model has entered p01. The margin is for plans and for chunks in flight.
func (r *rig) crossedOnce(before, size int64) {
	r.t.Helper()
	if copies := float64(r.link("p01").BytesToPlant-before) / float64(size); copies < 1 || copies > 1.35 {
		r.t.Fatalf("%.2f copies crossed the link", copies)
	}
}

func TestPlantThatMissedARollbackNeverAppliesTheOldWave(t *testing.T) {
	r := up(t, setup{fleet: twoPlants, maxAge: shortAge})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+neverPassingGate)
	r.awaitServing("p01", "v2")
	r.await(func() error { return r.hasOnDisk("p02", "v2") })

	// The link keeps the plan of the second wave, and delivers it after the rollback.
	r.cut("p02")
	r.advance("v2")
	r.awaitRollout("v2", api.Running, 2, "no report from p02")
	r.advance("v2")
	s := r.awaitNodes("p02", health.Unknown)
	if s.Totals.Unknown != 2 || s.Totals.Serving["v1"] != 0 || s.Nodes[3].Age < shortAge.Seconds() {
		t.Fatalf("silence must count as unknown, with its age: %+v, %+v", s.Totals, s.Nodes[3])
	}
	r.run("status").says("p02", "unknown")
	r.staysInWave(2, "p02")

	epoch := r.rollBack("v2")
	r.awaitStamp("p01", "v1", epoch)
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "3s").says("p02")

	r.heal("p02")
	r.awaitStamp("p02", "v1", epoch)
	r.rollBackAndWait("v2")
	r.neverServed("p02", "v2", 0)
}

func TestRollbackStormLeavesEveryLineServing(t *testing.T) {
	r := up(t, setup{loadMS: 400, fleet: `plants:
  - id: p01
    lines:
      - {id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, slots: 1}]}
      - {id: l02, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}
      - {id: l03, nodes: 1}
`})
	r.limitOutages("p01/l01", 1)
	r.limitOutages("p01/l02", 1)
	r.limitOutages("p01/l03", 0)
	r.publish("v2", loading(goodModel, 400))
	r.start("v2", atOnce+oneSlotGate)
	r.awaitServing("*", "v2")
	r.rollBackAndWait("v2")
	r.awaitServing("*", "v1")
}

// limitOutages fails the test if more than limit of the line's nodes ever say at once that they cannot judge.
func (r *rig) limitOutages(line fleet.Scope, limit int) {
	var urls []string
	for _, node := range r.Nodes(line) {
		urls = append(urls, r.process(string(node)).URL)
	}
	r.always(25*time.Millisecond, func(ctx context.Context) error {
		serves := func(url string) bool { return !refuses(ctx, url) }
		// Nodes that are out in two rounds were all out between the rounds.
		if out := slices.DeleteFunc(slices.DeleteFunc(slices.Clone(urls), serves), serves); len(out) > limit {
			return fmt.Errorf("%d nodes of %s were out of service at once", len(out), line)
		}
		return nil
	})
}

// refuses reports whether a camera port answers that it cannot judge.
func refuses(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v2/health/ready", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode != http.StatusOK
}
