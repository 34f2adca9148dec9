package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/node/runtime"
	"kestrel/oip"
)

// overRejecting is held by the disagreement alarm, without any label.
var overRejecting = runtime.Sim{Recall: 1, FalseRejectRate: 0.5}

func TestThePageOfANodeThatMarksEveryVerdictSaysWhyAndCanStartIt(t *testing.T) {
	const node = "p01/l01/n1"
	r, b := webLab(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 3}]}]\n"})
	r.cut("p01")
	r.kill("p01/site/2", "p01/l01/n3", node)
	r.boot(node)
	unconfirmed := func(s api.SiteStatus) bool {
		return strings.Contains(fmt.Sprint(s.Warnings), string(health.UnconfirmedPlan))
	}
	r.awaitPlant(unconfirmed)

	b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.press(`[id="at-` + node + `"] .resolve`)
	b.sees("#node .impairment", "all verdicts are marked", "too few machines have answered")
	b.lacks("#node h1.well")
	b.look("node-with-an-unconfirmed-plan")
	b.sees("#decide button", "Start "+node)
	b.enter("#reason input", "the other agent is in repair")
	b.press("#decide button")
	r.awaitPlant(func(s api.SiteStatus) bool { return !unconfirmed(s) })
}

func TestRollingBackTheOnlyVersionOfAProductThatIsNotLoadedWarnsThatItCannotBeInspected(t *testing.T) {
	r, b := productLab(t)
	r.product("shaft", []byte("G")).firstVersion()
	// A node with room loads every name at first, and parks one only when it needs the slot.
	parked := strings.Replace(r.setup.fleet, "nodes: 2", "nodes: 2, slots: 4, models: [inspect, hub, shaft, gear, cam]", 1)
	r.publishProduct("cam", 1, 1)
	r.run("fleet", "apply", r.file("cam.yaml", r.fleetText(parked)), "--initial", "cam-1")
	r.awaitWhole()
	r.cut("p01")
	plant := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.reloadsUntil(plant+"/rollbacks/shaft-1", ".outlook", "no good version to fall back to", "stay on shaft-1")
	b.lacks("#uninspected")
	b.reloadsUntil(plant+"/rollbacks/cam-1", "#uninspected", "cannot inspect", "no verdict", "p01/l01")
	b.look("rollback-of-a-parked-product")
	if outlook := strings.Join(b.texts(".outlook"), " "); strings.Contains(outlook, "stay on") {
		t.Errorf("no node has cam-1, but the page says %q", outlook)
	}
}

func TestAfterAChangeOfProductOnlyTheNewOneIsShownInUse(t *testing.T) {
	r, b := productLab(t)
	must(t, r.cameras.stop())
	hub, shaft := r.product("hub", []byte("G")), r.product("shaft", []byte("G"))
	hub.firstVersion()
	stop := hub.run()
	b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	b.sees("#lines .tracks", "hub in use")
	stop()
	shaft.firstVersion()
	defer shaft.run()()
	b.sees("#lines .tracks", "hub no parts now on hub-1", "shaft in use")
	b.sees("#lines .tracks .well", "shaft")
	b.look("after-a-change-of-product")
	r.await(func() error {
		if out := r.run("status", "p01/l01").stdout; !strings.Contains(out, "no parts now") {
			return fmt.Errorf("status says %s", out)
		}
		return nil
	})
}

func TestALineUnderAnAlarmLooksWrongAndLeadsToItsWatch(t *testing.T) {
	r, b := productLab(t)
	shaft := r.product("shaft", []byte("G"))
	r.await(func() error {
		_, err := shaft.Judge(t.Context(), "RED", oip.Bytes([]byte("G")))
		return err
	})
	defer shaft.run()()
	r.inPlant("p01", 0, "find", "RED")
	r.inPlant("p01", 1, "challenge", "l01", "--model", "shaft", "--bad", "RED")

	room := b.signIn(r.webLink())
	b.open(room + "/plants/p01")
	b.sees("#lines .tracks .alarm", "shaft", "alarm")
	b.sees("#lines .line-alarm", "model shaft")
	plant := b.signIn(r.webLink("--config", r.PlantConfig("p01")))
	for _, link := range []string{"#lines .line-alarm a", "#concerns .watch"} {
		b.open(plant)
		b.sees("#lines .tracks .alarm", "shaft", "alarm")
		b.look("line-under-an-alarm")
		b.press(link)
		b.sees("#accept", "shaft", "until a challenge passes")
	}
}

func TestANodeThatServesACandidateUnderItsSecondNameIsDrawnAsACandidate(t *testing.T) {
	r, b := productLab(t)
	hub := r.product("hub", []byte("G"))
	hub.firstVersion()
	defer hub.run()()
	r.publishProduct("hub", 2, 1)
	r.change("rollout", "start", r.rolloutFile("hub-2", atOnce+neverPassingGate))
	r.awaitStatus(func(s api.FleetView) error {
		for _, n := range s.Nodes {
			if n.ID.Plant() == "p01" && (n.Models["hub"] != "hub-2" || n.State != health.Current) {
				return errors.New("the line does not serve hub-2 yet")
			}
		}
		return nil
	})
	room := b.signIn(r.webLink())
	b.sees("#plant-p01 path.candidate")
	b.open(room + "/plants/p01")
	b.sees("#lines .legend", "several models candidate × 2")
	b.sees("#lines .node path.candidate")
	b.look("candidate-of-a-second-name")
}

func TestAHoldThatOutlastsItsRolloutIsShownWithItsOwnDate(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant, traffic: noLabels})
	r.publish("v2", overRejecting)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitAnyHold()
	held := r.view().Holds[0]
	r.run("rollout", "cancel", "v2", "--reason", "it rejects too much")

	room := b.signIn(r.webLink())
	b.reloadsUntil(room+"/models", "#model-v2 .held", "Held on "+string(held.Scope), "rejects")
	b.look("held-after-a-cancel")
	b.reloadsUntil(room+"/start/v2", "#warnings", "still held on "+string(held.Scope), "rejects")
	r.run("model", "list").says("held on " + string(held.Scope))

	r.run("rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate), "--reason", "another look")
	r.awaitAnyHold()
	if again := r.view().Holds[0]; !again.Since.Equal(held.Since) {
		t.Errorf("the hold of %s is dated %s", held.Since, again.Since)
	}
}

func TestALineThatWaitsForAnotherPlantsHoldSaysSoAndSoDoesALift(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants + "  - {id: p03, lines: [{id: l01, nodes: 2}]}\n", traffic: noLabels})
	r.publish("v2", overRejecting)
	r.cut("p03")
	r.start("v2", atOnce+neverPassingGate)
	var first api.Hold
	r.awaitStatus(func(s api.FleetView) error {
		one, two := holdsIn(s, "p01"), holdsIn(s, "p02")
		if len(one) == 0 || len(two) == 0 {
			return errors.New("v2 is not held in both plants")
		}
		first = one[0]
		return nil
	})
	r.heal("p03")

	room := b.signIn(r.webLink())
	b.open(room + "/rollouts/v2/lift?scope=" + string(first.Scope))
	b.sees("#steer .follows", "still held on p02", "no line starts to serve")
	if page := b.texts("#steer")[0]; strings.Contains(page, "may give verdicts again") {
		t.Errorf("the lift promises too much: %s", page)
	}
	b.look("lift-beside-another-hold")
	b.open(room + "/plants/p03")
	b.sees("#lines .node", "waits because the version is held on other lines")
}

func holdsIn(s api.FleetView, plant string) (holds []api.Hold) {
	for _, h := range s.Holds {
		if strings.HasPrefix(string(h.Scope), plant) {
			holds = append(holds, h)
		}
	}
	return holds
}

func TestARolloutThatAwaitsItsFirstWaveShowsThatWavesSoak(t *testing.T) {
	r, b := webLab(t, setup{fleet: onePlant})
	opens := time.Now().UTC().Add(6 * time.Hour).Hour()
	closed := strings.Replace(onePlant, "id: p01,", fmt.Sprintf(`id: p01, time_zone: UTC, windows: ["%02d:00-%02d:30"],`, opens, opens), 1)
	r.run("fleet", "apply", r.file("windows.yaml", r.fleetText(closed)))
	r.publish("v2", goodModel)
	r.change("rollout", "start", r.rolloutFile("v2", atOnce+"gate: {min_soak: 60s}\n"))
	b.reloadsUntil(b.signIn(r.webLink())+"/rollouts/v2", "#needed", "Its soak of 1m00s has not begun")
	r.run("rollout", "explain", "v2").says("soaked 0ms of 1m00s")
}
