package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestWavesWaitForWindowsAndFreezesAndARollbackDoesNot(t *testing.T) {
	if inVirtualTime(t, TestWavesWaitForWindowsAndFreezesAndARollbackDoesNot) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	// window is one of two hours in Kathmandu, which opens some hours from now.
	zone, err := time.LoadLocation("Asia/Kathmandu")
	must(t, err)
	window := func(hours time.Duration) (file string, opens time.Time) {
		opens = time.Now().Add(hours * time.Hour).In(zone).Truncate(time.Minute)
		text := fmt.Sprintf("{id: p02, time_zone: %s, windows: ['%s-%s'],", zone, opens.Format("Mon 15:04"), opens.Add(2*time.Hour).Format("15:04"))
		return r.file("windows.yaml", r.fleetText(strings.Replace(twoPlants, "{id: p02,", text, 1))), opens
	}
	closed, opens := window(30)
	r.run("fleet", "apply", closed).says("p02 windows")
	r.exits(2, "fleet", "freeze").says("reason")
	r.run("fleet", "freeze", "--reason", "customer audit")
	r.publish("v2", goodModel)
	r.run("rollout", "plan", r.rolloutFile("v2", atOnce+neverPassingGate)).says("customer audit", opens.Format(api.WindowTime))
	r.start("v2", atOnce+neverPassingGate)
	r.await(func() error { return r.hasOnDisk("p02", "v2") })
	r.run("status").says("Frozen by admin", "kestrel fleet unfreeze")
	r.neverServed("*", "v2", 0)

	r.run("fleet", "unfreeze")
	r.awaitServing("p01", "v2")
	r.advance("v2")
	r.awaitRollout("v2", api.Running, 1, "change window of p02", opens.Format(api.WindowTime))
	if got := rolloutOf(r.view(), "v2"); !got.WindowOpens.Equal(opens) || got.Blocked > 0 {
		t.Errorf("status has %+v", got)
	}
	r.neverServed("p02", "v2", 0)
	open, _ := window(-1)
	r.run("fleet", "apply", open)
	r.run("rollout", "wait", "v2")
	r.awaitServing("*", "v2")

	closed, _ = window(30)
	r.run("fleet", "apply", closed)
	r.run("fleet", "freeze", "--reason", "customer audit")
	r.rollBackAndWait("v2")
}

func TestAPlantThatMissedAPromotionWaitsForTheEndOfAFreeze(t *testing.T) {
	if inVirtualTime(t, TestAPlantThatMissedAPromotionWaitsForTheEndOfAFreeze) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	r.cut("p02")
	r.start("v2", atOnce+neverPassingGate)
	r.run("rollout", "excuse", "v2", "p02", "--reason", "its link is down")
	r.advance("v2")
	r.run("rollout", "wait", "v2")
	r.run("fleet", "freeze", "--reason", "customer audit")
	r.heal("p02")
	r.awaitNodes("p02", health.Pending, "the fleet is frozen")
	r.neverServed("p02", "v2", 0)

	r.run("fleet", "unfreeze")
	r.awaitServing("*", "v2")
}

func TestAPublisherStartsAndTwoPeopleDecide(t *testing.T) {
	if inVirtualTime(t, TestAPublisherStartsAndTwoPeopleDecide) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	as := func(name string, role plan.Role) func(int, ...string) output {
		file := r.operatorFile(name, "", r.token(name, role))
		return func(want int, args ...string) output {
			t.Helper()
			return r.exits(want, append(args, "--config", file)...)
		}
	}
	ci, bob := as("ci", plan.Publisher), as("bob", plan.Operator)
	ci(0, "model", "publish", r.model("v2", goodModel, smallModel), "--version", "v2")
	ci(0, "rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate)).says("loosens max_late_fraction")
	for _, args := range [][]string{
		{"rollout", "approve", "v2"}, {"rollout", "advance", "v2"}, {"rollout", "excuse", "v2", "p01"}, {"rollout", "skip", "v2", "p01"},
		{"rollout", "resume", "v2"}, {"model", "publish", "--from", "v2", "--version", "v3"}, {"fleet", "unfreeze"}, {"rollback", "v2"},
	} {
		ci(1, append(args, "--reason", "no")...).says("needs the role operator")
	}
	bob(0, "rollout", "cancel", "v2")

	off, on := r.file("off.yaml", r.fleetText(onePlant)), r.file("on.yaml", strings.Replace(r.fleetText(onePlant), "settings: {", "settings: {two_people: true, ", 1))
	r.run("fleet", "apply", on).says("admin, bob")
	second := as("second", plan.Operator)
	r.start("v2", atOnce+neverPassingGate)
	r.exits(1, "rollout", "approve", "v2").says("another person")
	second(1, "rollout", "approve", "v2").says("both count as admin")
	bob(0, "rollout", "approve", "v2")
	r.awaitServing("*", "v2")
	r.exits(1, "rollout", "advance", "v2", "--reason", "in a hurry").says("another person")
	r.run("token", "list").says("counts as admin")
	bob(0, "token", "vouch", "second")
	second(0, "rollout", "advance", "v2", "--reason", "in a hurry")
	r.run("rollout", "wait", "v2")

	r.step("either of them may have set the job off, so it takes both to waive its gate")
	ci(0, "model", "publish", r.model("v3", goodModel, smallModel), "--version", "v3")
	ci(0, "rollout", "start", r.rolloutFile("v3", atOnce+neverPassingGate))
	bob(1, "rollout", "approve", "v3").says("another person gives the same command")
	bob(1, "rollout", "approve", "v3")
	r.Verdicts.Allow("v3", r.change("rollout", "approve", "v3").Epoch)
	r.awaitServing("*", "v3")
	r.run("history").says("waits for a second person to approve it")
	bob(0, "rollout", "cancel", "v3")

	r.exits(1, "fleet", "apply", off).says("kestrel fleet approve")
	bob(0, "fleet", "approve", off).says("two_people: true -> false")
	r.run("fleet", "apply", off).says("bob has approved")
}
