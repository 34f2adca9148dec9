package scoring

import (
	"reflect"
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/plant/reference"
)

func TestADoubtHoldsEveryLineUntilThePlanClearsIt(t *testing.T) {
	l := newLine(t)
	l.answer, l.trial.Offered.Cleared = missesEvery(20), true
	l.want(health.ReferencesScoring, "v2")
	l.trial.Offered.Cleared = false
	l.work("n1", inShadow)
	l.want(health.ReferencesDoubt, "v2")
	l.trial.Offered.Wave++
	l.want(health.ReferencesDoubt, "v2")
	l.trial.Offered.Cleared = true
	l.want(health.ReferencesDoubt, "")
}

func TestAnAgentThatMayLackReferencesHoldsTheLineAndSaysWhy(t *testing.T) {
	l := newLine(t)
	l.trial.Set, l.trial.Partial = reference.Set{}, true
	l.want(health.ReferencesScoring, "v2")
	l.now += stallAfter
	if s := l.want(health.ReferencesScoring, "v2"); l.Outgoing(s.Report).Waits != health.ReferencesCopying || s.Report.Rollout != 7 {
		t.Errorf("got %+v", s.Report)
	}
	l.trial.Criteria.MaxRecallDrop = nil
	l.want(health.ReferencesTooFew, "")
}

func TestLostMasterImagesLeaveADoubt(t *testing.T) {
	l := newLine(t)
	l.trial.Set = reference.Set{Lost: 300}
	l.want(health.ReferencesDoubt, "v2")
}

func TestAnImageCountsByTheFilesThatChoseIt(t *testing.T) {
	var none health.ReferenceCounts
	caught := health.ReferenceGroup{Defective: health.Opinions{Both: 1}}
	gained := health.ReferenceGroup{Defective: health.Opinions{OnlyCandidate: 1}}
	for _, tc := range []struct {
		caughtBy, missedBy plan.Version
		want               health.ReferenceCounts
	}{
		{"v1", "", health.ReferenceCounts{Baseline: caught}},
		{"twin-of-v1", "", health.ReferenceCounts{Baseline: caught}},
		{"v0", "v1", health.ReferenceCounts{Earlier: gained}},
		{"cancelled", "", health.ReferenceCounts{Earlier: caught}},
		{"cancelled", "v1", none},
		{"cancelled", "twin-of-v1", none},
		{"v2", "v1", none},
		{"twin-of-v2", "", none},
	} {
		l := newLine(t)
		l.trial.Earlier, l.trial.Models = []plan.Version{"v0"}, map[plan.Version]plan.Model{"twin-of-v1": item("v1").Model, "twin-of-v2": item("v2").Model}
		l.trial.Set.References = []reference.Reference{{Key: "0", Defective: true, Origin: reference.Collected, CaughtBy: tc.caughtBy, MissedBy: tc.missedBy}}
		l.weigh()
		l.work("n1", inShadow)
		if got := l.weigh().Report.Counts; !reflect.DeepEqual(got, tc.want) {
			t.Errorf("caught by %s and missed by %q: %+v", tc.caughtBy, tc.missedBy, got)
		}
	}
}

func TestASavedPartThatIsAddedAgainIsNoMasterImage(t *testing.T) {
	caught := health.ReferenceGroup{Defective: health.Opinions{Both: 1}}
	for caughtBy, want := range map[plan.Version]health.ReferenceCounts{
		"": {Imported: caught}, "v0": {Earlier: caught}, "v1": {Baseline: caught}, "v2": {}, "long-retired": {Earlier: caught},
	} {
		l := newLine(t)
		l.trial.Earlier = []plan.Version{"v0"}
		l.trial.Set.References = []reference.Reference{{Key: "0", Defective: true, Origin: reference.Imported, CaughtBy: caughtBy}}
		l.weigh()
		l.work("n1", inShadow)
		if got := l.weigh().Report.Counts; !reflect.DeepEqual(got, want) {
			t.Errorf("caught by %q: %+v", caughtBy, got)
		}
	}
}

// offering returns the trial of a line with these releases.
func offering(offer plan.Candidate, releases ...plan.Release) Trial {
	p := &plan.Plan{Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{offer.Version: item(offer.Version).Model}}
	node := poll.Statement{Loaded: []plan.Version{offer.Version}}
	for _, r := range releases {
		p.Models[r.Version], node.Loaded = item(r.Version).Model, append(node.Loaded, r.Version)
	}
	p.Lines = []plan.Line{{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}, Good: releases, Candidate: &offer}}
	p.Rollouts = []plan.Rollout{{Release: offer.Release, Criteria: plan.DefaultCriteria()}}
	return TrialOf(&fence.Memory{Plan: p}, fleet.TrackID{Line: "p01/l01"}, []poll.Statement{node})
}

func TestALineScoresALateOfferAgainstItsHead(t *testing.T) {
	for name, tc := range map[string]struct {
		skipped     plan.Release
		cleared     bool
		missesEvery int
		outcome     health.ReferenceOutcome
		held        bool
	}{
		"an equal one":                      {missesEvery: 50, outcome: health.ReferencesPassed},
		"one in doubt":                      {missesEvery: 20, outcome: health.ReferencesDoubt, held: true},
		"one whose doubt was cleared":       {missesEvery: 20, outcome: health.ReferencesDoubt, cleared: true},
		"a worse one":                       {missesEvery: 2, outcome: health.ReferencesLoss, held: true},
		"one after a loss that was allowed": {missesEvery: 10, outcome: health.ReferencesPassed, skipped: plan.Release{AllowedLoss: 0.2}},
	} {
		tc.skipped.Version, tc.skipped.Since = "v2", 2
		l := newLine(t)
		set := l.trial.Set
		offer := plan.Candidate{Release: plan.Release{Version: "v3", Since: 3}, Late: true, Cleared: tc.cleared}
		l.trial, l.answer = offering(offer, tc.skipped.WithTaken(false), plan.Release{Version: "v1", Since: 1}), missesEvery(tc.missesEvery)
		l.trial.Set = set
		if due := l.weigh().Due; !due.OnDisk("v3") || due.Decided || !slices.Equal(due.Unscored, []plan.Version{"v1", "v3"}) {
			t.Fatalf("%s: before any answer: %+v", name, due)
		}
		l.work("n1", reference.Offer{Serving: "v1", Others: []plan.Version{"v3"}})
		if s := l.weigh(); s.Report.Outcome != tc.outcome || s.Due.OnDisk("v3") != tc.held || s.Due.Decided != tc.held {
			t.Errorf("%s: %+v", name, s)
		}
	}
}

func TestALineHasNothingToScoreWhenItsHeadIsRolledOutAgain(t *testing.T) {
	v1, v2, v3 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	again := plan.Candidate{Release: plan.Release{Version: "v2", Since: 4}}
	if got := offering(again, v3.WithTaken(false), v2, v1).Baseline.Version; got != "" {
		t.Errorf("a line that lags on v2 compares it with %s", got)
	}
	if got := offering(again, v3, v2, v1).Baseline.Version; got != "v3" {
		t.Errorf("a line that goes back to v2 compares it with %q", got)
	}
}
