package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/traffic"
	"kestrel/internal/platform/clock"
)

func TestOnlyAPlantThatLackedHQsRollbackEndsTheFilesNewName(t *testing.T) {
	if inVirtualTime(t, TestOnlyAPlantThatLackedHQsRollbackEndsTheFilesNewName) {
		return
	}
	r := up(t, setup{fleet: twoPlants + "lab: {link: {rtt: 200ms}}\n"})
	r.cut("p02")
	r.run("rollback", "v1", "--without-fallback")
	r.republishV1()
	r.awaitServing("p01", "v1b")
	r.inPlant("p01", 0, "rollback", "v1", "--reason", "HQ said so").says("again as v1b")
	r.inPlant("p02", 0, "rollback", "v1", "--without-fallback", "--reason", "it passes cracks")
	r.await(func() error { return r.historySays("which the plant knew to be withdrawn") })
	r.healAndTrustV1bOnlyInP01()
}

// The link keeps the plan that only withdraws v1. The one that brings v1b then leaves HQ before the plant's report arrives.
func TestAPlantsRollbackOutlastsAHealThatBringsHQsPlansOneByOne(t *testing.T) {
	if inVirtualTime(t, TestAPlantsRollbackOutlastsAHealThatBringsHQsPlansOneByOne) {
		return
	}
	r := up(t, setup{fleet: twoPlants + "lab: {link: {rtt: 200ms}}\n"})
	r.cut("p02")
	r.run("rollback", "v1", "--without-fallback")
	time.Sleep(time.Second)
	r.republishV1()
	time.Sleep(2 * time.Second)
	r.inPlant("p02", 0, "rollback", "v1", "--without-fallback", "--reason", "it passes cracks")
	r.healAndTrustV1bOnlyInP01()
}

func (r *rig) republishV1() {
	r.t.Helper()
	r.run("model", "publish", "--from", "v1", "--version", "v1b", "--reason", "a false alarm")
	r.Verdicts.Publish("v1b", seeded(firstModel, "v1"))
	r.Verdicts.Allow("v1b", r.change("rollback", "v1", "--to", "v1b").Epoch)
}

func (r *rig) healAndTrustV1bOnlyInP01() {
	r.t.Helper()
	healed := clock.Now()
	r.heal("p02")
	r.await(func() error { return r.historySays("the operator of p02 rolled back v1") })
	settled, trusted := clock.Now(), func(a traffic.Attempt) bool { return a.Version == "v1b" && !a.Reinspect }
	r.await(func() error {
		if !slices.ContainsFunc(r.verdicts("p01", settled), trusted) || len(r.verdicts("p02", settled)) < 50 {
			return errors.New("too few verdicts have come since HQ heard both plants")
		}
		return nil
	})
	if slices.ContainsFunc(r.verdicts("p02", healed), trusted) {
		r.t.Error("the files that p02 had rolled back gave an unmarked verdict there")
	}
}

func (r *rig) historySays(words string) error {
	if history := fmt.Sprint(r.history()); !strings.Contains(history, words) {
		return fmt.Errorf("HQ's history lacks %q: %s", words, history)
	}
	return nil
}
