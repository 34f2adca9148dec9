package gate

import (
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// images counts references of one kind into a test, by who rejects them.
func images(t *ReferenceTest, r Reference, both, onlyBaseline, onlyCandidate int64) {
	r.Candidate, r.Baseline = Reject, Reject
	t.Count(r, both)
	r.Candidate = Pass
	t.Count(r, onlyBaseline)
	r.Candidate, r.Baseline = Reject, Pass
	t.Count(r, onlyCandidate)
}

func TestReferenceOutcomes(t *testing.T) {
	master := Reference{Origin: Imported, Defective: true}
	earlier, own := Reference{Origin: CaughtEarlier, Defective: true}, Reference{Origin: CaughtByBaseline, Defective: true}
	for name, tc := range map[string]struct {
		fill func(*ReferenceTest)
		want health.ReferenceOutcome
	}{
		"no images":                    {func(*ReferenceTest) {}, health.ReferencesTooFew},
		"a few images":                 {func(r *ReferenceTest) { images(r, master, 28, 2, 0) }, health.ReferencesTooFew},
		"misses two of twelve masters": {func(r *ReferenceTest) { images(r, master, 10, 2, 0) }, health.ReferencesTooFew},
		"misses nine of twelve":        {func(r *ReferenceTest) { images(r, master, 3, 9, 0) }, health.ReferencesDoubt},
		"misses all of three":          {func(r *ReferenceTest) { images(r, master, 0, 3, 0) }, health.ReferencesDoubt},
		"misses all of twelve":         {func(r *ReferenceTest) { images(r, master, 0, 12, 0) }, health.ReferencesDoubt},
		"a tenth is unreadable": {func(r *ReferenceTest) {
			images(r, master, 1800, 0, 0)
			r.Unreadable = 200
		}, health.ReferencesPassed},
		"more is unreadable": {func(r *ReferenceTest) {
			images(r, master, 1799, 0, 0)
			r.Unreadable = 201
		}, health.ReferencesDoubt},
		"an equal model": {func(r *ReferenceTest) { images(r, master, 1440, 30, 30) }, health.ReferencesPassed},
		"only the whole set passes": {func(r *ReferenceTest) {
			images(r, master, 1440, 30, 30)
			r.Count(master, 1)
		}, health.ReferencesScoring},
		"recall 0.95": {func(r *ReferenceTest) { images(r, master, 1880, 80, 20) }, health.ReferencesDoubt},
		"recall 0.90, before the set is scored": {func(r *ReferenceTest) {
			images(r, master, 620, 63, 7)
			r.Count(master, 800)
		}, health.ReferencesLoss},
		"the baseline's catches prove no small loss": {func(r *ReferenceTest) { images(r, own, 1880, 120, 0) }, health.ReferencesTooFew},
		"the baseline's catches show a gross loss":   {func(r *ReferenceTest) { images(r, own, 1600, 400, 0) }, health.ReferencesDoubt},
		"the baseline's catches can pass":            {func(r *ReferenceTest) { images(r, own, 1980, 20, 0) }, health.ReferencesPassed},
		"the candidate's catches count for nothing": {func(r *ReferenceTest) {
			images(r, Reference{Origin: CaughtByCandidate, Defective: true}, 0, 0, 2000)
		}, health.ReferencesTooFew},
		"fewer false rejects among wrongly labelled images": {func(r *ReferenceTest) {
			r.FalseRejects = 1600
			images(r, earlier, 1500, 250, 80)
			images(r, Reference{Origin: CaughtEarlier}, 60, 190, 60)
		}, health.ReferencesTooFew},
		"the same counts where false rejects are rare": {func(r *ReferenceTest) {
			r.FalseRejects = 50
			images(r, earlier, 1500, 250, 80)
			images(r, Reference{Origin: CaughtEarlier}, 60, 190, 60)
		}, health.ReferencesDoubt},
		"earlier catches that the baseline all shares are like its own": {func(r *ReferenceTest) { images(r, earlier, 336, 30, 0) }, health.ReferencesTooFew},
		"the same beside a few master images": {func(r *ReferenceTest) {
			images(r, earlier, 336, 30, 0)
			images(r, master, 40, 4, 4)
		}, health.ReferencesTooFew},
		"they do not hide a doubt on master images": {func(r *ReferenceTest) {
			images(r, earlier, 366, 0, 0)
			images(r, master, 100, 18, 0)
		}, health.ReferencesDoubt},
		"earlier catches that it nearly all shares only hold the line": {func(r *ReferenceTest) { images(r, earlier, 1820, 160, 18) }, health.ReferencesDoubt},
		"earlier catches show a gross loss":                            {func(r *ReferenceTest) { images(r, earlier, 1600, 400, 0) }, health.ReferencesDoubt},
		"earlier catches that suggest a gross loss hold the line":      {func(r *ReferenceTest) { images(r, earlier, 73, 27, 0) }, health.ReferencesDoubt},
		"master images do not drown that": {func(r *ReferenceTest) {
			images(r, earlier, 100, 100, 0)
			images(r, master, 1440, 30, 30)
		}, health.ReferencesDoubt},
		"nor do they pass a smaller loss": {func(r *ReferenceTest) {
			images(r, earlier, 1820, 160, 18)
			images(r, master, 1440, 30, 30)
		}, health.ReferencesDoubt},
		"blind to a class among earlier catches": {func(r *ReferenceTest) {
			images(r, earlier, 1700, 0, 0)
			images(r, Reference{Origin: CaughtEarlier, Defective: true, Class: "crack"}, 0, 40, 0)
		}, health.ReferencesDoubt},
		"a hard class among earlier catches only holds the line": {func(r *ReferenceTest) {
			images(r, earlier, 1700, 0, 0)
			images(r, Reference{Origin: CaughtEarlier, Defective: true, Class: "crack"}, 180, 120, 0)
		}, health.ReferencesDoubt},
		"a marginal model on a fresh set": {func(r *ReferenceTest) { images(r, master, 1925, 50, 20) }, health.ReferencesPassed},
		"a marginal model on a worn set": {func(r *ReferenceTest) {
			r.Uses = 52
			images(r, master, 1925, 50, 20)
		}, health.ReferencesTooFew},
		"odds of 400 to 1 on an ample set": {func(r *ReferenceTest) { images(r, master, 1500, 53, 20) }, health.ReferencesDoubt},
		"the same on a smaller one":        {func(r *ReferenceTest) { images(r, master, 1200, 53, 20) }, health.ReferencesTooFew},
		"better, but blind to a class": {func(r *ReferenceTest) {
			images(r, master, 1750, 15, 120)
			images(r, Reference{Origin: Imported, Defective: true, Class: "crack"}, 0, 93, 0)
		}, health.ReferencesLoss},
		"a candidate that fails on two of nine images": {func(r *ReferenceTest) {
			images(r, master, 7, 0, 0)
			r.Count(Reference{Origin: Imported, Defective: true, Baseline: Reject, Failed: true}, 2)
		}, health.ReferencesTooFew},
		"a candidate that fails on all of three": {func(r *ReferenceTest) {
			r.Count(Reference{Origin: Imported, Defective: true, Baseline: Reject, Failed: true}, 3)
		}, health.ReferencesDoubt},
		"a candidate that fails on many images": {func(r *ReferenceTest) {
			images(r, master, 1000, 10, 10)
			r.Count(Reference{Origin: Imported, Defective: true, Baseline: Reject, Failed: true}, 500)
		}, health.ReferencesDoubt},
	} {
		var test ReferenceTest
		tc.fill(&test)
		if got := test.Judge(plan.DefaultCriteria()); got != tc.want {
			t.Errorf("%s: got %s, want %s", name, got, tc.want)
		}
	}
}

// This is a stated limit. A worse model gives these counts, and so does an equal one if the baseline shares most of its misses
// with the version that caught the images.
func TestEarlierCatchesThatShareTheBaselinesMissesAreADoubt(t *testing.T) {
	var test ReferenceTest
	images(&test, Reference{Origin: CaughtEarlier, Defective: true}, 752, 63, 8)
	if got := test.Judge(plan.DefaultCriteria()); got != health.ReferencesDoubt {
		t.Errorf("the outcome is %s", got)
	}
}

// Both versions miss a fifth of the defects, independently.
func TestAWeakBaselinesCatchesWithdrawNoEqualModel(t *testing.T) {
	var test ReferenceTest
	images(&test, Reference{Origin: CaughtByBaseline, Defective: true}, 1600, 400, 0)
	got := test.Judge(plan.DefaultCriteria())
	if got != health.ReferencesDoubt {
		t.Errorf("the outcome is %s, and not one that live labels can end", got)
	}
}

// The doubt names the class, so that only its own labels can end it.
func TestALossOfUnderHalfOfACollectedClassHoldsThatClass(t *testing.T) {
	var test ReferenceTest
	images(&test, Reference{Origin: CaughtEarlier, Defective: true}, 1600, 20, 20)
	images(&test, Reference{Origin: CaughtEarlier, Defective: true, Class: "crack"}, 170, 125, 5)
	if got := test.Judge(plan.DefaultCriteria()); got != health.ReferencesDoubt || test.Class != "crack" {
		t.Errorf("the outcome is %s, for the class %q", got, test.Class)
	}
}

// The same counts are a doubt if an earlier version caught the images.
func TestALikelyGrossLossOnTheBaselinesOwnCatchesHoldsTheLine(t *testing.T) {
	var test ReferenceTest
	images(&test, Reference{Origin: CaughtByBaseline, Defective: true}, 73, 27, 0)
	got := test.Judge(plan.DefaultCriteria())
	if got != health.ReferencesDoubt {
		t.Errorf("the outcome is %s", got)
	}
}
