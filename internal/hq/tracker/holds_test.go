package tracker

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestNoLineWaitsForAgentsOfRelease3ToClearIt(t *testing.T) {
	for want, agent := range []health.Agent{{Copy: &plan.LogPosition{}}, {}} {
		h := shopOnV1(t)
		r := h.starts("v2")
		h.do(rollout.Judgement{Rollout: r.Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance, Untried: []fleet.LineID{"p01/l01"}}})
		if due := h.tracker.liftsDue(h.s, h.now); len(due) > 0 {
			t.Fatalf("%+v is due while the plant is unheard", due)
		}
		for range 2 {
			agent.Beacon = h.tracker.Exchange(h.s, Arrival{Plant: "p01", Agent: 1, Report: health.Report{Agent: agent}}, h.now).Beacon
		}
		if due := h.tracker.liftsDue(h.s, h.now); len(due) != want {
			t.Errorf("with the agent %+v, %+v is due", agent, due)
		}
	}
}
