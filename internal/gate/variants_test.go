package gate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plan"
)

var bothVariants = []plan.VariantName{"arm", "x86"}

func isMixed(r *Release) {
	r.Variants = bothVariants
	eachLine(func(line *LineTerms) { line.Mixed, line.Testable = bothVariants, bothVariants })(r)
}

func TestALinesLabelsSpeakOnlyForTheVariantsThatHaveJudgedItsParts(t *testing.T) {
	for name, c := range map[string]struct {
		arm    []lot
		passed []plan.VariantName
	}{
		"both are sound":      {soundNode, bothVariants},
		"one has had no part": {[]lot{}, []plan.VariantName{"x86"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := mixedSite{newSite(1)}
			s.run(36, onMachines(c.arm, Machine{Variant: "arm"}))
			covered := len(c.passed) == len(bothVariants)
			if found := s.Variants(s.release(isMixed), time.Time{}); !slices.Equal(found.Passed, c.passed) || (len(found.Covered) > 0) != covered {
				t.Errorf("the plant finds %+v", found)
			}
			untried := func(r *Release) {
				r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundUntried, Began: 7}}
			}
			if lifts := s.verdict(isMixed, untried).Lifts; (len(lifts) > 0) != covered {
				t.Errorf("the plant lifts %v", lifts)
			}
			noBaseline := eachLine(func(line *LineTerms) { line.Testable = nil })
			if found := s.Variants(s.release(isMixed, noBaseline), time.Time{}); len(found.Passed) > 0 {
				t.Errorf("beside a baseline that has not passed, the plant finds %+v", found)
			}
		})
	}
}

func TestAWaveWaitsForEachVariant(t *testing.T) {
	if d := canary(sound).decide(); d.Outcome != Advance {
		t.Fatalf("without variants the gate says %+v", d)
	}
	for want, change := range map[string]func(*rollout){
		"the variant arm":      func(r *rollout) { r.VariantsAwaited = "the variant arm needs labels" },
		"each of its variants": eachLineOf("p01", func(line *Line) { line.OwesVariants = true }),
	} {
		if d := with(canary(sound), change).decide(); d.Outcome == Advance || !strings.Contains(d.Reason, want) {
			t.Errorf("the gate says %v, %q, want a wait for %s", d.Outcome, d.Reason, want)
		}
	}
}
