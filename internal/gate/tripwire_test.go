package gate

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// partAt returns a line's part. One in 50 is a defect. Of each 50 defects the incumbent misses one, and the candidate
// misses so many others.
func partAt(position, misses int64) Observation {
	p := Observation{Line: "p01/l01", Wave: 1, At: time.Unix(0, 0).Add(time.Duration(position) * partTime), Candidate: Pass, Incumbent: Pass}
	if position%50 != 0 {
		return p
	}
	turn := position / 50 * 7 % 50
	p.Candidate, p.Incumbent = OpinionOf(turn >= misses), OpinionOf(turn != 49)
	return p
}

func TestTripwireIsQuietForLongAndThenQuick(t *testing.T) {
	for name, tc := range map[string]struct {
		candidate Opinion
		within    int64
		want      plan.Ground
	}{"passes everything": {Pass, 1500, plan.GroundPassesRejects}, "rejects everything": {Reject, 30, plan.GroundExtraRejects}} {
		t.Run(name, func(t *testing.T) {
			const sound = 500000
			var w Tripwire
			for at := range sound + tc.within {
				p := partAt(at, 1)
				if at >= sound {
					p.Candidate = tc.candidate
				}
				if w.Judge(&p, 1); len(w.Trips) > 0 {
					if d := w.Trips[0].Doubt; at < sound || d.Line != p.Line || d.Ground != tc.want {
						t.Errorf("at part %d: %+v", at, d)
					}
					return
				}
			}
			t.Errorf("no alarm within %d parts", tc.within)
		})
	}
}

func TestATripInShadowTakesTheLineOutOfServiceOnceItServes(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	for range 60 {
		l.Update(Observation{}, l.placed(Observation{Candidate: Pass, Incumbent: Reject, Shadow: true}))
	}
	if alarms := l.Check(plan.DefaultCriteria(), 1); len(alarms) > 0 || len(l.Tripwire.Trips) == 0 {
		t.Fatalf("in shadow: %+v", alarms)
	}
	if l.quiet(1); len(l.Check(plan.DefaultCriteria(), 1)) != 1 {
		t.Error("the line serves on")
	}
}

func TestOnlyLabelsOnLaterPartsClearATrip(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.work(20, 1, 1)
	l.add(60, 100, with(droppedReject, func(o *Observation) { o.Label = Unlabelled }))
	cleared := func() bool {
		all := doubts(l.Watch)
		return len(all) > 0 && !slices.ContainsFunc(all, func(d health.Doubt) bool { return !d.Cleared })
	}
	if len(l.Tripwire.Trips) == 0 || cleared() {
		t.Fatalf("got the doubts %+v", doubts(l.Watch))
	}
	if l.add(100, 100, droppedReject); !cleared() {
		t.Errorf("after labels on later parts: %+v", doubts(l.Watch))
	}
	if l.add(30, 400, lostDefect); cleared() {
		t.Error("lost defects have not brought it back")
	}
}

func TestAClearedTripStaysSoUntilTheDisagreementGrows(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	// work has the candidate pass so many in ten of the incumbent's rejects.
	work := func(dropped int, label Label) []*Alarm {
		for range 40 {
			l.add(dropped, 100, with(droppedReject, func(o *Observation) { o.Label = label }))
			l.add(10-dropped, 100, with(jointReject, func(o *Observation) { o.Label = label }))
		}
		doubts(l.Watch)
		return l.Check(plan.DefaultCriteria(), l.next.Wave)
	}
	if len(work(4, Unlabelled)) != 1 {
		t.Fatal("no trip")
	}
	if l.next.Wave++; len(work(4, Unlabelled)) != 1 {
		t.Error("a trip that no label has cleared lets the line serve in the next wave")
	}
	work(4, Good)
	if l.next.Wave++; len(work(4, Unlabelled)) != 0 || !doubts(l.Watch)[0].Cleared {
		t.Errorf("the same disagreement needs new labels: %+v", doubts(l.Watch))
	}
	if len(work(10, Unlabelled)) != 1 || doubts(l.Watch)[0].Cleared {
		t.Errorf("old labels clear a version that has gone blind: %+v", doubts(l.Watch))
	}
}

// The parts after the trip are few when labels clear it, so they must not drag its limit along as the version gets worse.
func TestAClearedTripGoesOffAgainHoweverSoonOrSlowlyTheVersionGoesBlind(t *testing.T) {
	for name, roundsAtEach := range map[string]int{"at once": 0, "slowly": 20} {
		l := newLine(&Watch{}, "p01/l01")
		work := func(rounds, dropped int, label Label) {
			for range rounds {
				l.add(dropped, 100, with(droppedReject, func(o *Observation) { o.Label = label }))
				l.add(10-dropped, 100, with(jointReject, func(o *Observation) { o.Label = label }))
			}
		}
		cleared := func() bool { return doubts(l.Watch)[0].Cleared }
		for len(l.Tripwire.Trips) == 0 {
			work(1, 5, Unlabelled)
		}
		if work(16, 5, Good); !cleared() {
			t.Fatalf("%s: labels have not cleared %+v", name, doubts(l.Watch))
		}
		for dropped := 6; dropped < 10; dropped++ {
			work(roundsAtEach, dropped, Unlabelled)
		}
		if work(40, 10, Unlabelled); cleared() || len(l.Check(plan.DefaultCriteria(), 1)) != 1 {
			t.Errorf("%s: the version passes every part, and serves on", name)
		}
	}
}
