package e2e

import (
	"testing"
	"time"

	"kestrel/internal/health"
)

// recalledAlarm returns a plant whose running half knows of a failed challenge only from HQ.
func recalledAlarm(t *testing.T) *rig {
	r := up(t, setup{fleet: onePlant, maxAge: 20 * time.Second})
	r.allowStall("p01")
	r.kill("p01/site/2", "p01/l01/n2")
	r.failChallenge()
	r.kill("p01/site/1", "p01/l01/n1")
	r.boot("p01/site/2", "p01/l01/n2")
	r.alarmStands()
	return r
}

func TestAnAcceptedAlarmStaysEndedWhenTheMachinesThatHadItReturn(t *testing.T) {
	if inVirtualTime(t, TestAnAcceptedAlarmStaysEndedWhenTheMachinesThatHadItReturn) {
		return
	}
	r := recalledAlarm(t)
	r.acceptEverywhere()
	r.boot("p01/site/1", "p01/l01/n1")
	time.Sleep(time.Minute)
	must(t, r.alarmsAtHQ()())
}

func TestAnAlarmStandsWhenTheDeadNodeThatHadItLeavesTheFleetFile(t *testing.T) {
	if inVirtualTime(t, TestAnAlarmStandsWhenTheDeadNodeThatHadItLeavesTheFleetFile) {
		return
	}
	r := recalledAlarm(t)
	r.run("fleet", "apply", r.file("less.yaml", r.fleetText("plants:\n  - {id: p01, lines: [{id: l01, nodes: [n2]}]}\n")))
	time.Sleep(time.Minute)
	must(t, r.alarmsAtHQ(health.ChallengeFailed)())
	r.alarmStands()
	r.acceptEverywhere()
}
