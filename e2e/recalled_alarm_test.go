package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
)

// failChallenge returns once HQ has saved the alarm.
func (r *rig) failChallenge() {
	r.t.Helper()
	parts := r.awaitParts("p01", 50)
	passed := parts[slices.IndexFunc(parts, func(p traffic.Attempt) bool { return !p.Reject })]
	r.inPlant("p01", 1, "challenge", "l01", "--bad", passed.Part).says("FAILED")
	r.await(func() error {
		if len(r.savedState().LineAlarms) == 0 {
			return errors.New("HQ has not saved the alarm")
		}
		return nil
	})
}

// alarmStands wants a failed challenge's alarm at HQ and in the plant, once every wait for a silent machine is over.
func (r *rig) alarmStands() {
	r.t.Helper()
	time.Sleep(time.Minute)
	must(r.t, r.alarmsAtHQ(health.ChallengeFailed)())
	r.inPlant("p01", 0, "status").says("judged known parts wrongly")
	r.inPlant("p01", 0, "watch").says("judged known parts wrongly")
}

// acceptEverywhere ends that alarm for good.
func (r *rig) acceptEverywhere() {
	r.t.Helper()
	r.inPlant("p01", 0, "accept", "l01", "--reason", "it was a good part").says("accepted challenge_failed")
	r.await(r.alarmsAtHQ())
	time.Sleep(time.Minute)
	must(r.t, r.alarmsAtHQ()())
	r.inPlant("p01", 1, "accept", "l01", "--reason", "again").says("no alarm")
}

func TestAnAlarmStandsWhileEveryMachineOfThePlantThatHadItIsDown(t *testing.T) {
	if inVirtualTime(t, TestAnAlarmStandsWhileEveryMachineOfThePlantThatHadItIsDown) {
		return
	}
	r := up(t, setup{fleet: onePlant, maxAge: 20 * time.Second})
	r.allowStall("p01")
	r.kill("p01/site/2", "p01/l01/n2")
	r.failChallenge()
	r.kill("p01/site/1", "p01/l01/n1")
	r.boot("p01/site/2", "p01/l01/n2")
	r.alarmStands()
	r.acceptEverywhere()
}

func TestAnAlarmThatOnlyHQStillHasCanBeAccepted(t *testing.T) {
	if inVirtualTime(t, TestAnAlarmThatOnlyHQStillHasCanBeAccepted) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.allowStall("p01")
	r.failChallenge()
	r.kill("p01/l01")
	r.cut("p01")
	r.inPlant("p01", 0, "accept", "l01", "--reason", "HQ never hears this")
	r.kill("p01/site/1", "p01/site/2")
	r.boot("p01/site/1", "p01/site/2")
	r.heal("p01")
	r.alarmStands()
	r.acceptEverywhere()
}

func TestAnAlarmThatEndedDuringACutStaysEndedBesideADeadNode(t *testing.T) {
	if inVirtualTime(t, TestAnAlarmThatEndedDuringACutStaysEndedBesideADeadNode) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.allowStall("p01")
	r.failChallenge()
	r.cut("p01")
	r.inPlant("p01", 0, "accept", "l01", "--reason", "HQ never hears this")
	r.kill("p01/l01", "p01/site/1", "p01/site/2")
	r.boot("p01/l01/n1", "p01/site/1", "p01/site/2")
	r.heal("p01")
	r.await(r.alarmsAtHQ())
	r.inPlant("p01", 1, "accept", "l01", "--reason", "again").says("no alarm")
}
