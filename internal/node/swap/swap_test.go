package swap

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// These are the cases that package sim leaves out.

const oneSlot, twoSlots = true, false

func TestModelThatKillsItsNodeGetsTwoTriesAndThenRests(t *testing.T) {
	s := serving(t, twoSlots)
	s.rollOut("v2")
	s.loading("v2")

	s.boot()
	s.loads("v1")
	s.reports(health.Loading) // the first death may have been a power cut
	s.wait(5 * time.Second)
	s.loading("v2")

	s.boot()
	s.loads("v1")
	s.wait(time.Minute - 1)
	s.serves("v1")
	s.loading("")
	s.reports(health.LoadFailed)
	s.wait(1)
	s.loading("v2")
}

func TestRestDoublesWithEachFailureUntilANewRollout(t *testing.T) {
	s := serving(t, twoSlots)
	s.rollOut("v2")
	fail := func() {
		s.node.Loaded(s.now, s.orders.Load.ID, Failed)
		s.step()
	}
	for _, rest := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
		fail()
		s.wait(rest - 1)
		s.confirm()
		s.loading("")
		s.wait(1)
		s.loading("v2")
	}
	fail()
	s.rollOut("v2")
	s.loading("v2")
}

func TestDamagedBytesAreNotHeldAgainstTheModel(t *testing.T) {
	s := serving(t, twoSlots)
	s.rollOut("v2")
	for range 3 {
		s.node.Loaded(s.now, s.orders.Load.ID, Damaged)
		s.step()
		s.loading("v2")
	}
}

// The check after such a load would see only the repaired files.
func TestALoadEndsOnceItsFilesNeedRepair(t *testing.T) {
	for v, begin := range map[plan.Version]func(*script){"v1": (*script).boot, "v2": func(s *script) { s.rollOut("v2") }} {
		s := serving(t, twoSlots)
		begin(s)
		s.loading(v)
		spoilt := s.orders.Load.ID
		s.lacks = []plan.Version{v}
		s.step()
		s.lacks = nil
		s.step()
		s.loading(v)
		if s.node.Loaded(s.now, spoilt, Succeeded) {
			t.Errorf("the node took %s as it was read before its repair", v)
		}
	}
}

func TestFailedDiskStopsNoRollback(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	s.broken = true
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Candidate = []plan.Version{"v2"}, nil })
	s.confirm()
	s.serves("v1")
	s.reports(health.DiskFull)
	if epoch := s.orders.Duties[""].Epoch; epoch != s.disk.Epoch() {
		t.Fatalf("the node stamps epoch %d, which is not on its disk", epoch)
	}

	s.rollOut("v3")
	s.loading("")

	s.boot() // the disk still has v2 as the candidate
	s.loads("v1")
	s.serves("v1")
}

func TestOneSlotNodeWhoseDiskFailsAsItLeavesComesBackAndStays(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		s := serving(t, oneSlot)
		s.rollOut("v2")
		s.broken, s.frozen = !frozen, frozen
		s.lineMateAnswers()
		s.serves("")
		s.loading("") // its strike cannot be saved

		s.wait(2 * poll.Window)
		s.loads("v1")
		s.confirm()
		s.lineMateAnswers()
		s.serves("v1")

		s.broken, s.frozen = false, false
		s.step()
		s.lineMateAnswers()
		s.loads("v2")
	}
}

func TestRetiredNodeGivesNoVerdictUntilItIsListedAgain(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Nodes = []fleet.Node{{ID: mate}} })
	s.confirm()
	s.serves("")
	s.reports(health.NotInRoster)

	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Nodes = []fleet.Node{{ID: self}, {ID: mate}} })
	s.confirm()
	s.serves("v1")
}

func TestWithdrawalOutlivesAPlanThatForgetsIt(t *testing.T) {
	s := serving(t, twoSlots)
	s.try("v2")
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Candidate = []plan.Version{"v2"}, nil })
	s.confirm()
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good = nil, []plan.Release{{Version: "v2", Since: 2}, {Version: "v1", Since: 1}}
	})
	s.confirm()
	s.serves("v1")
	s.loading("")

	s.boot()
	s.loads("v1")
	s.confirm()
	s.serves("v1")
	s.loading("")
}

func TestLateConfirmationKeepsACandidateButStartsNone(t *testing.T) {
	s := serving(t, twoSlots)
	late := func() {
		q := s.node.Poll(s.now, 0)
		s.wait(poll.Window + 1)
		s.node.Answered(s.now, q, s.confirmation(), nil)
		s.step()
	}
	s.rollOut("v2")
	s.loads("v2")
	late()
	s.serves("v1")
	s.confirm()
	s.serves("v2")

	s.wait(time.Minute)
	late()
	s.wait(s.plan.Settings.HealthMaxAge - poll.Window - 2)
	s.serves("v2")
	s.wait(1) // it is as old as the question
	s.serves("v1")
}

func TestOneSlotNodeThatMayNotStartReturnsToItsOldVersion(t *testing.T) {
	s := serving(t, oneSlot)
	s.rollOut("v2")
	s.lineMateAnswers()
	s.wait(time.Minute) // a slow load is no reason to give up
	s.loads("v2")
	s.wait(2 * poll.Window)
	s.loads("v1")
	s.serves("v1")
}

func TestLateAnswerRetiresNoNode(t *testing.T) {
	s := serving(t, twoSlots)
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Nodes = []fleet.Node{{ID: mate}} })
	question := s.node.Poll(s.now, 0)
	s.wait(poll.Window + 1)
	s.node.Answered(s.now, question, s.confirmation(), s.plan)
	s.step()
	s.serves("v1")
}

func TestAWithdrawalThatWaitsOutlivesAPlanThatForgetsIt(t *testing.T) {
	s := serving(t, twoSlots)
	good := s.plan.Lines[0].Good
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v1"}, nil })
	s.confirm()
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = nil, good })
	s.confirm()
	if d := s.orders.Duties[""]; !d.Reinspect || !slices.Contains(s.disk.Withdrawn, "v1") {
		t.Errorf("the node has the duty %+v, and remembers %v", d, s.disk.Withdrawn)
	}
}

func TestAVersionThatNowKillsItsNodeAtTheBootIsGivenUp(t *testing.T) {
	s := onV2(t)
	for range 3 {
		s.boot()
		s.loading("v2") // the power fails during this load
		s.boot()
		s.loads("v2")
	}
	s.boot()
	s.boot()
	s.loading("v2")
	s.boot()
	s.loads("v1")
	s.serves("v1")
}

func TestACandidateThatIsAnOlderGoodVersionExpiresToo(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	s.rollOut("v1")
	s.loads("v1")
	s.confirm()
	s.serves("v1")
	s.wait(s.plan.Settings.HealthMaxAge)
	s.loads("v2")
	s.serves("v2")
}

// bootCutOff starts the node anew, on the word of its agents alone.
func (s *script) bootCutOff(inPlant ...plan.Version) {
	s.node = New(s.now, self, 1, 2, s.disk)
	s.step()
	for agent := range 2 {
		a := poll.Answer{View: poll.View{Epoch: s.plan.Epoch, Settled: true}, Copied: s.plan.Epoch, OnDisk: inPlant}
		s.hearAt(agent, agent+1, a, nil)
		s.step()
	}
}

func TestAVersionThatHasLoadedAgainIsNotHeldAgainstAtLaterBoots(t *testing.T) {
	s := onV2(t)
	s.crashForGood("v2")
	s.step()
	s.wait(time.Minute)
	s.confirm()
	s.loads("v2")
	s.confirm()
	for range 3 {
		s.bootCutOff()
		s.loads("v2")
		s.serves("v2")
	}
	s.track().Crashed(s.now, "v2")
	s.step()
	s.loads("v1")
	s.wait(2*time.Minute - 1)
	s.confirm()
	s.loading("") // the earlier crash has doubled the rest
	s.wait(1)
	s.loading("v2")
}

func TestAStrikeThatAnEarlierReleaseKeptIsNotHeldAgainstAVersionThatWorks(t *testing.T) {
	s := onV2(t)
	s.disk.Strikes = []Strike{{Release: s.disk.Served, Count: failure, Survived: true}}
	s.bootCutOff()
	s.loading("v2")
}

func TestACutOffNodeReturnsToTheGoodVersionThatItLost(t *testing.T) {
	s := onV2(t)
	s.wait(s.plan.Settings.HealthMaxAge)
	s.track().Lost("v2")
	s.step()
	s.serves("v1")
	s.loads("v2")
	s.serves("v2")

	s.track().Lost("v2")
	s.step()
	s.hearOrder(plan.OperatorRollback)
	s.loading("")
	s.serves("v1")
}

func TestANodeWithNoModelFetchesOneThatItsPlantHas(t *testing.T) {
	s := serving(t, twoSlots)
	s.lacks = []plan.Version{"v1", "v2"}
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Good = []plan.Release{{Version: "v2", Since: p.Epoch}, line.Good[0]}
	})
	s.confirm()
	s.bootCutOff("v1")
	if got := s.orders.Fetch.Version; got != "v1" {
		t.Errorf("it fetches %q", got)
	}
}

func TestARefusedNodeThatIsGivenASecondSlotFallsBack(t *testing.T) {
	s := promotedOnOneSlot(t, 1)
	s.lineMate = &poll.LineMate{}
	s.commit(func(p *plan.Plan, line *plan.Line) { p.Withdrawn, line.Good = []plan.Version{"v2"}, line.Good[1:] })
	s.confirm()
	s.loading("")
	s.commit(func(_ *plan.Plan, line *plan.Line) { line.Nodes = []fleet.Node{{ID: self}, {ID: mate}} })
	s.confirm()
	s.serves("v2")
	s.loads("v1")
	s.serves("v1")
}

func TestOnePowerCutDoesNotReviveAnOldFailure(t *testing.T) {
	s := onV2(t)
	s.disk.Strikes = []Strike{{Release: s.plan.Lines[0].Good[1], Count: failure + 1, Mended: failure}}
	s.boot()
	if m := s.node.LineMate(); len(m.Failed)+len(m.Fatal) > 0 {
		t.Errorf("the node says %+v", m)
	}
}

func TestANodeThatMayNotStopTriesAFallbackThatKilledItOnlyBesideASoundMate(t *testing.T) {
	s := onV2(t)
	s.disk.Strikes = []Strike{{Release: s.plan.Lines[0].Good[1], Count: failure}}
	s.boot()
	s.loads("v2")
	s.lineMate.Version = "v2"
	s.commit(func(p *plan.Plan, line *plan.Line) {
		p.Withdrawn, line.Good, p.Settings.MinServing = []plan.Version{"v2"}, line.Good[1:], 2
	})
	s.confirm()
	s.wait(fallbackRetry)
	s.wait(refuseAfter)
	s.loading("")
	s.reports(health.LineMinimum)
	s.lineMate.Version = "v1"
	s.wait(askLater)
	s.loads("v1")
	s.serves("v1")
}

func TestAShortFaultOfEveryLoadRestsAVersionForOnlyAMinute(t *testing.T) {
	s := onV2(t)
	s.boot()
	for ends := s.now + 30*time.Second; s.now < ends || s.orders.Load.Version != "v1"; s.wait(time.Second / 2) {
		if v := s.orders.Load.Version; v != "" {
			s.failsToLoad(v)
		}
	}
	s.loads("v1")
	s.wait(time.Minute)
	s.loads("v2")
	s.serves("v2")
}

func TestAGoodVersionThatKeepsFailingIsStillTriedEveryFewMinutes(t *testing.T) {
	s := onV2(t)
	s.crashForGood("v2")
	for range 12 {
		s.wait(8 * time.Minute)
		s.failsToLoad("v2")
	}
}
