package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel/internal/api"
)

func TestWithdrawalStopsItsDownload(t *testing.T) {
	if inVirtualTime(t, TestWithdrawalStopsItsDownload) {
		return
	}
	const size = 24_000_000 // a minute and a half on this link
	r := up(t, setup{fleet: onePlant + "lab: {link: {rate: 2Mbps}}\n"})
	r.publishSized("v2", goodModel, size)
	before := r.link("p01").BytesToPlant
	r.start("v2", atOnce+neverPassingGate)
	r.awaitCrossed(before, 500_000)
	r.rollBackAndWait("v2")
	r.await(func() error {
		quiet := r.link("p01").BytesToPlant
		time.Sleep(2 * time.Second)
		if crossed := r.link("p01").BytesToPlant - quiet; crossed > 50_000 {
			return fmt.Errorf("%d bytes crossed in two seconds", crossed)
		}
		return nil
	})
	if crossed := r.link("p01").BytesToPlant - before; crossed > size/2 {
		t.Fatalf("%d bytes of the withdrawn model crossed", crossed)
	}
}

func TestCapsHoldDownloadsBack(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"link_cap", "lan_cap"} {
		t.Run(name, func(t *testing.T) {
			r := up(t, setup{fleet: "plants: [{id: p01, " + name + ": 8Mbps, lines: [{id: l01, nodes: 2}]}]\n"})
			r.publishSized("v2", goodModel, 5_000_000)
			start := time.Now()
			r.start("v2", atOnce+neverPassingGate)
			r.awaitServing("*", "v2")
			if took := time.Since(start); took < 4*time.Second {
				t.Fatalf("5 MB arrived in %v, at a cap of 1 MB a second", took)
			}
		})
	}
}

func TestPrefetchYieldsToTheCanaryPlant(t *testing.T) {
	if inVirtualTime(t, TestPrefetchYieldsToTheCanaryPlant) {
		return
	}
	const size = 12_000_000
	r := up(t, setup{settings: "uplink_cap: 16Mbps", fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}]}, {id: p02, lines: [{id: l01, nodes: 1}]}]\n"})
	r.publishSized("v2", goodModel, size)
	canary := r.link("p01").BytesToPlant
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+neverPassingGate)
	r.awaitCrossed(canary, size/4)
	canary, yielding := r.link("p01").BytesToPlant, r.link("p02").BytesToPlant
	r.awaitCrossed(canary, size/4)
	if got, first := r.link("p02").BytesToPlant-yielding, r.link("p01").BytesToPlant-canary; got > first/2 {
		t.Fatalf("the prefetch got %d bytes while the canary plant got %d", got, first)
	}
	r.awaitStatus(func(s api.FleetView) error {
		if deliveryOf(s, "p02", "v2").OnDisk != 1 {
			return errors.New("p02 has not prefetched")
		}
		return nil
	})
}

// The cap makes a small model worth a tree, and slow enough to be interrupted.
func TestNodesGetPastDeadAndFrozenRelays(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lan_cap: 24Mbps, lines: [{id: l01, nodes: 7}]}]\n"})
	r.publishSized("v2", goodModel, 6_000_000)
	r.start("v2", atOnce+neverPassingGate)
	r.await(func() error {
		if len(r.stored("p01/l01/n7")) < 2 {
			return errors.New("the last node has not begun")
		}
		return nil
	})
	r.kill("p01/l01/n1")
	r.freeze("p01/l01/n2")
	r.await(func() (err error) {
		for n := 3; n <= 7; n++ {
			err = errors.Join(err, r.sound(fmt.Sprint("p01/l01/n", n), "v2"))
		}
		return err
	})
}
