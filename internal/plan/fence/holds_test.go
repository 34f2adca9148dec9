package fence

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

const line fleet.LineID = "p01/l01"

var v1, v2, v4 = plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v4", Since: 4, AllowedLoss: 0.25}

// onV4 returns the plan of a line that skipped v3.
func onV4(epoch plan.Epoch, lifted ...plan.HoldRecord) *plan.Plan {
	v3 := plan.Release{Version: "v3", Since: 3, AllowedLoss: 0.5}.At(plan.Passed)
	return &plan.Plan{Plant: "p01", Epoch: epoch, Lifted: lifted, Lines: []plan.Line{{Line: fleet.Line{ID: line}, Good: []plan.Release{v4, v3, v2, v1}}}}
}

func order(h plan.Hold, epoch plan.Epoch) plan.Order {
	return plan.NewOrder(plan.Decision{Local: h.Local(plan.GroundRecall), Epoch: epoch})
}

func TestTheBaselineIsTheNewestEarlierTakenReleaseThatIsNeitherWithdrawnNorHeld(t *testing.T) {
	m := Memory{Plan: onV4(5)}
	want := func(when string, f Fence, r, baseline plan.Release) {
		t.Helper()
		if got, ok := f.Baseline(r); got != baseline || ok != (baseline.Version != "") {
			t.Errorf("%s the baseline of %s is %q, not %q", when, r.Version, got.Version, baseline.Version)
		}
	}
	want("at first", m.Line(line), v4, v2)
	want("at first", m.Line(line), v1, plan.Release{})
	want("on the way back", m.Line(line), plan.Release{Version: "v4", Since: 5}, v2)
	want("after a rollback", m.Line(line, "v2"), v4, v1)
	want("under another name", m.Track(fleet.TrackID{Line: line, Model: "bore"}), v4, plan.Release{})
	m.Obey(order(plan.Hold{Version: "v2", Since: 2, Scope: "p01"}, 5))
	want("under a hold", m.Line(line), v4, v1)
}

func TestALineThatSkippedAReleaseToleratesItsLossToo(t *testing.T) {
	m, v5 := Memory{Plan: onV4(5)}, plan.Release{Version: "v5", Since: 5}
	f := m.Line(line)
	if loss, lag := f.Tolerance(v4); loss != 0.75 || lag != (plan.Lag{Allowance: 0.5, Skips: true}) {
		t.Errorf("v4 may lose %v, with the lag %+v", loss, lag)
	}
	if loss, lag := f.Tolerance(v5); loss != 0 || lag.Skips {
		t.Errorf("v5 may lose %v, with the lag %+v", loss, lag)
	}
	m.Obey(order(plan.Hold{Version: "v4", Since: 4, Scope: "p01"}, 5))
	if _, lag := m.Line(line, "v3").Tolerance(v5); lag.Skips {
		t.Error("a held and a withdrawn release excuse the loss of the one that follows them")
	}
}

func TestAHoldStandsUntilAPlanLiftsItAndDoesNotReturn(t *testing.T) {
	for _, scope := range []fleet.Scope{"p01", "p01/l01"} {
		m, h := Memory{Plan: onV4(5)}, plan.Hold{Version: "v4", Since: 4, Scope: scope}
		m.Obey(order(h, 5))
		m.Take(onV4(6), nil)
		if !m.Line(line).Held(v4) || len(m.Holds()) != 1 || m.Holds()[0].Hold != h {
			t.Errorf("%s: a newer plan leaves the holds %v", scope, m.Holds())
		}
		m.Take(onV4(7, plan.HoldRecord{Hold: h}), nil)
		if m.Obey(order(h, 6)) || m.Line(line).Held(v4) {
			t.Errorf("%s: the hold outlasts its lift", scope)
		}
		h.Round = m.Plan.Round(h)
		if !m.Obey(order(h, 7)) || !m.Line(line).Held(v4) {
			t.Errorf("%s: the lift covers the next hold too", scope)
		}
	}
}

func TestAHoldOfACandidateIsAShadowAndEndsWithItsRollout(t *testing.T) {
	m, running := Memory{Plan: onV4(4)}, onV4(6)
	running.Lines[0].Candidate = &plan.Candidate{Release: plan.Release{Version: "v5", Since: 5}}
	m.Obey(order(plan.Hold{Version: "v5", Since: 5, Scope: "p01"}, 6))
	m.Take(running, nil)
	if c, _ := m.Line(line).Candidate(); !c.Shadow {
		t.Error("an order that came before its plan does not hold the candidate")
	}
	if m.Take(onV4(7), nil); len(m.Orders) > 0 {
		t.Error("the order outlasts the rollout")
	}
}

func TestALateOfferNeedsABaselineUnlessTheLineRunsItsVersion(t *testing.T) {
	for version, want := range map[plan.Version]bool{"v1": true, "v5": false} {
		m := Memory{Plan: onV4(5)}
		m.Plan.Lines[0].Candidate = &plan.Candidate{Release: plan.Release{Version: version, Since: 5}, Late: true}
		stopped := []plan.Version{"v4", "v2"}
		if !want {
			stopped = append(stopped, "v1")
		}
		if _, offered := m.Line(line, stopped...).Candidate(); offered != want {
			t.Errorf("without %v, %s is offered: %t", stopped, version, offered)
		}
	}
}
