package gate

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// queueing returns the canaries' wave of a rollout in which p02 and p03 have run in shadow with the given counts.
func queueing(p02, p03 health.Counts) rollout {
	canaries := []Stratum{{Scope: "p01"}}
	r := rollout{Input: Input{
		Version: "v2", Criteria: plan.DefaultCriteria(), Wave: 3, Queue: []fleet.PlantID{"p02", "p03"}, Admit: 1,
		Waves: []Wave{{Shadow: true, Probe: true}, {Shadow: true, Strata: canaries}, {Strata: canaries}, {}, {}},
	}}
	r = r.count(2, lines{"p01/l01": sound, "p02/l01": p02, "p03/l01": p03}).count(3, lines{"p01/l01": unlabelled})
	for i := range r.Lines {
		r.Lines[i].Queued = r.Lines[i].ID != "p01/l01"
		r.Lines[i].Shadow = r.Lines[i].Queued
	}
	return r
}

func TestTheNextWaveTakesAPlantThatHasPassed(t *testing.T) {
	trippedInShadow := func(r *rollout) {
		r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p02/l01"}, Ground: plan.GroundPassesRejects}}
	}
	onReferences := func(r *rollout) {
		r.References = map[fleet.LineID]health.References{"p02/l01": {Outcome: health.ReferencesPassed}}
	}
	inDoubt := func(r *rollout) {
		r.References = map[fleet.LineID]health.References{"p02/l01": {Outcome: health.ReferencesDoubt}}
	}
	passing := func(rejects int64) health.Counts {
		return health.Counts{Both: cellOf(500-rejects, 0, 0), OnlyIncumbent: cellOf(rejects, 0, 0), Neither: cellOf(100000, 0, 0)}
	}
	for name, tc := range map[string]struct {
		rollout
		next  fleet.PlantID
		waits string
	}{
		"in the waves' order":               {queueing(sound, sound), "p02", ""},
		"before one that has not":           {queueing(unlabelled, sound), "p03", ""},
		"or waits for the nearest":          {queueing(unlabelled, compared(30, 0, 0)), "p03", "p03 needs about"},
		"references stand in for no labels": {with(queueing(unlabelled, unlabelled), onReferences), "p02", "p02 has no labels"},
		"a hold of an earlier wave stands":  {with(queueing(passing(150), sound), trippedInShadow), "p03", ""},
		"a doubt outlasts a stratum's pass": {with(queueing(compared(2000, 60, 20), sound), inDoubt), "p03", ""},
		"references lift no hold":           {with(queueing(passing(150), sound), trippedInShadow, onReferences), "p03", ""},
	} {
		d := tc.decide()
		if !slices.Equal(d.Evidence.Next, []fleet.PlantID{tc.next}) || (d.Outcome == Advance) != (tc.waits == "") || !strings.Contains(d.Reason, tc.waits) {
			t.Errorf("%s: %v with %v next: %s", name, d.Outcome, d.Evidence.Next, d.Reason)
		}
	}
}

func TestUnreadableReferencesRaiseAnAlert(t *testing.T) {
	r := canary(sound)
	r.References = map[fleet.LineID]health.References{"p01/l01": {Outcome: health.ReferencesTooFew, Counts: health.ReferenceCounts{Unreadable: 1500}}}
	if alerts := r.decide().Evidence.Alerts; len(alerts) != 1 || !strings.Contains(alerts[0], "1500 reference images of p01/l01") {
		t.Errorf("got the alerts %q", alerts)
	}
}

func TestOnlyAClassesOwnLabelsEndADoubtOfReferencesAboutIt(t *testing.T) {
	for name, tc := range map[string]struct {
		doubt  health.References
		cracks int64
		want   Outcome
	}{
		"of all defects":         {health.References{}, 0, Advance},
		"of a class":             {health.References{OfClass: true, Class: "crack"}, 0, Wait},
		"of a class with labels": {health.References{OfClass: true, Class: "crack"}, 50, Advance},
		"of an unlisted class":   {health.References{OfClass: true}, 50, Wait},
	} {
		r := canary(sound)
		r.tallies[0].Class("crack").Both.Defective = tc.cracks
		tc.doubt.Outcome = health.ReferencesDoubt
		r.References = map[fleet.LineID]health.References{"p01/l01": tc.doubt}
		if d := r.decide(); d.Outcome != tc.want {
			t.Errorf("%s: %v, since %s", name, d.Outcome, d.Reason)
		}
	}
}

func TestOnlyALineThatNoWaveRequiresTakesTheVersionLate(t *testing.T) {
	optional := eachLineOf("p02/l02", func(l *Line) { l.Optional, l.Shadow = true, true })
	for name, tc := range map[string]struct {
		changes []func(*rollout)
		late    bool
	}{
		"optional":        {[]func(*rollout){optional}, true},
		"required":        {nil, false},
		"serving already": {[]func(*rollout){optional, eachLineOf("p02", func(l *Line) { l.Shadow = false })}, false},
	} {
		d := with(lastWave(lines{"p01/l01": sound, "p02/l01": sound, "p02/l02": unlabelled}), tc.changes...).decide()
		if (d.Outcome == Advance) != tc.late || slices.Equal(d.Untried, []fleet.LineID{"p02/l02"}) != tc.late {
			t.Errorf("%s: %v with %v untried, since %s", name, d.Outcome, d.Untried, d.Reason)
		}
	}
}

func TestADoubtOnTheOldVersionsOwnCatchesGivesTheirNumber(t *testing.T) {
	counts := health.ReferenceCounts{Baseline: health.ReferenceGroup{Defective: health.Opinions{Both: 84, OnlyBaseline: 316}}}
	if got := doubtOnReferences(&counts); !strings.Contains(got, "misses 316 reference defects") {
		t.Error(got)
	}
}
