package tracker

import (
	"fmt"
	"testing"

	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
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

func TestALineThatIsUnheardAtEveryPromotionKeepsTheVersionThatItTookBetweenThem(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3", "v4", "v5", "v6", "v7")
	h.serves("v7", "v7")
	h.promotesUnheard("v8", "v9", "w1", "w2", "w3", "w4", "w5", "w6")
	h.wantGood("[w6 w5 w4 w1 v9 v8 v7 v6 v5]")
}

func TestALineLosesGoodVersionsBetweenPromotionsOnlyIfItHasManyAndNoNodeMayNeedThem(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3", "v4", "v5", "v6")
	h.serves("v6", "v6")
	h.wantGood("[v6 v5 v4 v3 v2 v1]")
	h.promotesUnheard("v7")
	h.serves("v7", "")
	h.wantGood("[v7 v6 v5 v4 v3 v2 v1]")
	h.serves("v7", "v3")
	h.wantGood("[v7 v6 v5 v4 v3 v2]")
}

func TestALineKeepsEveryVersionThatItHasYetToTryBetweenPromotions(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3", "v4", "v5", "v6", "v7", "v8", "v9")
	h.serves("v3", "v3")
	h.wantGood("[v9 v8 v7 v6 v5 v4 v3 v2]")
	h.serves("v9", "v9")
	h.wantGood("[v9 v8 v7]")
}

func TestAListThatItsNodesNeedInFullGivesNoChore(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3", "v4", "v5", "v6", "v7")
	h.reports(health.Node{Serving: "v4", Holds: []plan.Version{"v2", "v3", "v4"}}, health.Node{Serving: "v1"})
	h.wantGood("[v7 v6 v5 v4 v3 v2 v1]")
	if due := h.tracker.trimsDue(h.s, h.now); len(due) > 0 {
		t.Errorf("%+v is due, and would hold up every wave", due)
	}
}

func TestAPromotionKeepsTheVersionsOfANodeThatIsLoading(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3")
	r := h.starts("v4")
	h.reports(health.Node{Serving: "v4"}, health.Node{Holds: []plan.Version{"v1", "v4"}})
	h.do(rollout.Judgement{Rollout: r.Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Pins: h.tracker.pins(h.s, r, h.now)})
	h.wantGood("[v4 v3 v2 v1]")
}

func TestAPromotionKeepsTheVersionOfANodeThatANewLeaderHasNotHeard(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3")
	r := h.starts("v4")
	h.serves("v4", "v1")
	h.tracker = New([32]byte{1}, h.now)
	h.serves("v4")
	h.do(rollout.Judgement{Rollout: r.Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Pins: h.tracker.pins(h.s, r, h.now)})
	good := h.s.Fallbacks("p01/l01")
	knownissue.Expect(t, good[len(good)-1].Version == "v1", "the line has the good versions %v", good)
}

func TestALineWithANodeThatIsOffKeepsTheVersionThatItTookBetweenPromotions(t *testing.T) {
	h := shopOnV1(t)
	h.serves("v1", "v1")
	h.promotesUnheard("v2", "v3", "v4", "v5", "v6", "v7")
	h.serves("v7")
	h.promotesUnheard("v8", "v9", "w1")
	good := h.s.Fallbacks("p01/l01")
	knownissue.Expect(t, good[plan.NewestGood].Version == "v7", "the line has the good versions %v", good)
}

func TestALaggingLineOnACandidateKeepsTheVersionThatItRanBefore(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3")
	r := h.starts("v4")
	// Neither v2 nor v3 loads on the nodes, which have v3 on their disks to try again.
	lagging := health.Node{Serving: "v4", Holds: []plan.Version{"v1", "v3", "v4"}}
	h.reports(lagging, lagging)
	h.do(rollout.Judgement{Rollout: r.Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Pins: h.tracker.pins(h.s, r, h.now)})
	h.wantGood("[v4 v3 v2 v1]")
}

func TestAPromotionKeepsEveryVersionThatAHeardLineHasYetToTry(t *testing.T) {
	h := shopOnV1(t)
	h.promotesUnheard("v2", "v3", "v4")
	r := h.starts("v5")
	h.serves("v1", "v1")
	h.do(rollout.Judgement{Rollout: r.Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}, Pins: h.tracker.pins(h.s, r, h.now)})
	good := h.s.Fallbacks("p01/l01")
	knownissue.Expect(t, good[plan.NewestGood].Version == "v2", "the line has the good versions %v", good)
}
