package tracker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func shopOnV1(t *testing.T) *shop {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	return h
}

func (h *shop) starts(v plan.Version) *rollout.Rollout {
	h.Helper()
	h.publish(v, "shaft")
	spec, err := rollout.ParseSpec("rollout.yaml", fmt.Appendf(nil, "{version: %s, waves: [{on: p01}]}", v))
	if err != nil {
		h.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	return h.s.Rollouts[v]
}

func (h *shop) promotesUnheard(versions ...plan.Version) {
	h.Helper()
	for _, v := range versions {
		r := h.starts(v)
		h.do(rollout.Judgement{Rollout: r.Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}})
	}
}

// invited is the report of a node that serves the release of the version's latest rollout on HQ's lease.
func (h *shop) invited(v plan.Version) health.Node {
	return health.Node{Default: health.Track{Epoch: h.s.Epoch, Serving: v, Since: h.s.Rollouts[v].Since, Invited: true}}
}

func (h *shop) wantLease(want string, withheld health.Cause) {
	h.Helper()
	c := h.tracker.Exchange(h.s, Arrival{Plant: "p01", Agent: 1}, h.now)
	if got := fmt.Sprint(c.Lease("p01/l01")); got != want || withheld != "" && !slices.Contains(slices.Collect(maps.Values(c.Withheld)), withheld) {
		h.Errorf("the line has HQ's word for %s, want %s; withheld are %v", got, want, c.Withheld)
	}
}

func TestALineTakesOnlyWhatANodeServesOnHQsWord(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3")
	lastResort := h.invited("v3")
	lastResort.Invited = false
	h.reports(lastResort, health.Node{Default: health.Track{Epoch: h.s.Epoch, Serving: "v3", State: health.Pending}})
	h.wantGood("[v1]")
	h.reports(lastResort, h.invited("v2"))
	h.wantGood("[v2 v1]")
	h.reports(lastResort, h.invited("v3"))
	h.wantGood("[v3 v2 v1]")
	if due := h.tracker.releasesDue(h.s, h.now); len(due) > 0 {
		t.Errorf("%+v is still due, and would hold up every wave", due)
	}
}

// reportsBetweenLooks is reports before the tracker's next look for takes is due.
func (h *shop) reportsBetweenLooks(nodes ...health.Node) {
	h.tracker.confirmations.next = h.now + 2*confirmationPace
	h.reports(nodes...)
}

func TestALineTakesWhatItWasHeardToServeThoughTheNextRolloutEndsTheOffer(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	node := h.invited("v2")
	h.reportsBetweenLooks(node)
	h.starts("v3")
	h.wantGood("[v1]")
	node.Invited = false
	h.reports(node)
	h.wantGood("[v2 v1]")
	if due := h.tracker.Takes(h.s, h.now); len(due)+len(h.tracker.pendingTakes[""]) > 0 {
		t.Errorf("%+v is still due, and %v pending", due, h.tracker.pendingTakes)
	}
}

func TestATakeNeedNotWaitForTheNextLook(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	h.reportsBetweenLooks(h.invited("v2"))
	for _, take := range h.tracker.Takes(h.s, h.now) {
		h.do(take.Command)
	}
	h.wantGood("[v2 v1]")
}

func TestAFreezeHoldsAPlantThatHasAMissedVersionsFilesAndHasYetToServeIt(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	ready := health.Node{OnDisk: []plan.Version{"v1", "v2"}, Default: health.Track{Epoch: h.s.Epoch, Serving: "v1", Since: 1}}
	h.reports(ready, ready)
	h.wantLease("[v1 v2]", "")
	h.do(rollout.Freeze{})
	h.wantLease("[]", health.WaitingForUnfreeze)
}

func TestInAFreezeALineFollowsOnlyANodeThatHQInvited(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	h.do(rollout.Freeze{})
	ahead := h.invited("v2")
	ahead.Invited = false // it serves a last resort
	h.reports(health.Node{}, ahead)
	h.wantLease("[]", health.WaitingForUnfreeze)
	h.reports(health.Node{}, h.invited("v2"))
	h.wantLease("[v2]", "")
}

func TestInAFreezeANodeFollowsItsMatesToTheReleaseThatTheLineHasTaken(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	behind, ahead := health.Node{Default: health.Track{Serving: "v1", Since: 1}}, h.invited("v2")
	h.reports(behind, ahead)
	h.do(rollout.Freeze{})
	ahead.Invited = false // it has fallen back to v2, or has changed product and back
	h.reports(behind, ahead)
	h.wantLease("[v2]", "")
	h.reports(behind, behind) // a cut at the promotion has sent both back
	h.wantLease("[]", health.WaitingForUnfreeze)
}

func TestAfterALiftALineMustTakeItsReleaseAgain(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	behind, before := health.Node{Default: health.Track{Serving: "v1", Since: 1}}, h.invited("v2")
	h.reports(before, before)
	h.do(rollout.HoldFleet{Release: h.s.Rollouts["v2"].Release, Ground: plan.GroundRecall, Seq: h.s.Seq})
	h.do(rollout.Freeze{})
	h.do(rollout.Lift{Version: "v2", Scope: fleet.Everything})
	awaits := func(when string, want bool) {
		t.Helper()
		if r := h.s.Plan("p01").Lines[0].Good[0]; r.AwaitsTake() != want {
			t.Errorf("%s, the plan has %+v", when, r)
		}
	}
	h.reports(behind, before)
	awaits("while a node has yet to hear of the hold", true)
	stayed := h.invited("v2")
	stayed.Invited = false
	h.reports(behind, stayed)
	h.wantLease("[]", health.WaitingForUnfreeze)
	h.reports(stayed, stayed)
	h.wantLease("[v2]", "")
	h.reports(stayed, h.invited("v2"))
	awaits("once a node serves it on HQ's word", false)
}

func TestALineThatNeverLeftTheOlderVersionBeginsNoWayBackInAFreeze(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	h.starts("v1")
	h.do(rollout.Freeze{})
	stayed := health.Node{Default: health.Track{Epoch: h.s.Epoch, Serving: "v1", Since: 1, Invited: true}}
	h.reports(stayed, stayed)
	h.wantLease("[]", health.WaitingForUnfreeze)
}

func TestTheWordNamesThePauseThatWithholdsIt(t *testing.T) {
	h := shopOnV1(t)
	h.starts("v2")
	h.do(rollout.Pause{Version: "v2"})
	h.wantLease("[v1]", health.WaitingForResume)
}

func TestALineWithoutAHeadGetsNoWord(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	h.do(rollout.Rollback{Version: "v1"})
	h.wantLease("[]", "")
	status, err := h.tracker.Status(h.s, fleet.Everything, h.now)
	if held := status.NoGoodVersion; err != nil || len(held) != 1 || !strings.Contains(held[0].Reason, "kestrel rollback v1 --to") {
		t.Errorf("status holds %+v", held)
	}
}

func TestAPromotionKeepsTheVersionOfANodeThatANewLeaderHasNotHeard(t *testing.T) {
	h := shopOnV1(t)
	for _, v := range []plan.Version{"v2", "v3", "v4", "v5"} {
		h.promotesUnheard(v)
		h.tracker = New([32]byte{v[1]}, h.now)
		h.reports(h.invited(v))
	}
	h.wantGood("[v5 v4 v3 v2 v1]")
}

func TestALineWithANodeThatIsOffKeepsTheVersionThatItTookBetweenPromotions(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3", "v4", "v5", "v6", "v7")
	h.reports(h.invited("v7"))
	h.promotesUnheard("v8", "v9", "w1")
	h.wantGood("[v7 v1]")
}

func TestALineIsStuckWhereItsHeadFails(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2")
	h.reports(h.invited("v2"))
	if stuck := h.tracker.Stuck(h.s, "v2", h.now); len(stuck) != 0 {
		t.Errorf("with v1 to fall back to, the stuck lines are %v", stuck)
	}
	waiting := health.Node{Default: health.Track{Serving: "v1", State: health.Pending, Cause: health.NoCopy, FailedOn: "v2"}}
	h.reports(waiting, waiting)
	if stuck := h.tracker.Stuck(h.s, "v1", h.now); len(stuck) != 1 {
		t.Errorf("the stuck lines are %v", stuck)
	}
}

func TestALineOfRelease3IsConvertedByWhatItsNodesRun(t *testing.T) {
	for want, nodes := range map[string][]health.Node{
		"[v3 v2 v1]": {{Default: health.Track{Serving: "v1"}}, {Default: health.Track{Serving: "v3"}}},
		"[v2 v1]":    {{Default: health.Track{Serving: "v4", Second: "v2"}, OnDisk: []plan.Version{"v2", "v3"}}, {Default: health.Track{Serving: "v1"}}},
		"[v1]":       {{Default: health.Track{Serving: "v1"}}, {}},
	} {
		h := shopOnV1(t)
		for _, v := range []plan.Version{"v2", "v3"} {
			h.promotesUnheard(v)
			h.reports(h.invited(v))
		}
		h.starts("v4")
		stored := *h.s
		stored.Recorded, stored.Runs.Current = nil, 1
		h.s, h.tracker = &stored, New([32]byte{1}, h.now)
		h.reports(nodes[0])
		if h.s.Recorded["p01/l01"] {
			t.Error("the line is converted before its second node could be heard")
		}
		h.reports(nodes...)
		h.wantGood(want)
	}
}

func TestANodeThatRefusesAnEarlierRollbackConfirmsALaterOne(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3")
	refusing := health.Node{OnDisk: []plan.Version{"v1"}, Default: health.Track{Epoch: h.s.Epoch, Serving: "v1", Cause: health.LineMinimum, About: "v1"}}
	h.do(rollout.Rollback{Version: "v1"})
	h.do(rollout.Rollback{Version: "v3"})
	refusing.Withdrawn = []plan.Version{"v1", "v3"}
	for range 2 {
		h.reports(refusing, health.Node{Withdrawn: refusing.Withdrawn, Default: health.Track{Epoch: h.s.Epoch, Serving: "v2"}})
	}
	r, err := h.tracker.Rollback(h.s, "v3", h.now)
	if err != nil {
		t.Fatal(err)
	}
	if !r.Done {
		t.Errorf("the rollback waits for %v", r.Waiting)
	}
}
