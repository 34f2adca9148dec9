package tracker_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
)

func TestANewLeadersEvidenceDeniesNoPartsOfAPlantThatStaysCutOff(t *testing.T) {
	s := &script{world: newWorld(), out: io.Discard}
	s.read = func(string) string { return "version: v2\nwaves: [{on: '*'}]\ngate: {min_soak: 1h}" }
	denied := func() (lines []fleet.LineID) {
		if e := s.tracker.LatestEvidence("v2"); e != nil {
			for _, b := range e.Bases {
				if strings.Contains(b.Words, "judged no part") {
					lines = append(lines, b.Lines...)
				}
			}
		}
		return lines
	}
	if err := errors.Join(s.found(), s.hq(words{"start", "v2.yaml"}), s.run(time.Minute), s.sim(words{"fault", "cut", "p03"}), s.run(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if s.tracker.LatestEvidence("v2") == nil || len(denied()) > 0 {
		t.Fatalf("the first leader has %+v", s.tracker.LatestEvidence("v2"))
	}
	s.failOver()
	if err := s.run(time.Minute); err != nil {
		t.Fatal(err)
	}
	e := s.tracker.LatestEvidence("v2")
	if len(denied()) > 0 || !slices.ContainsFunc(e.Bases, func(b gate.Basis) bool { return strings.Contains(b.Words, "have not reached") }) {
		t.Errorf("the lines are %+v", e.Bases)
	}
	for _, f := range e.Strata {
		if strings.Contains(f.Lacks, "has not judged") {
			t.Errorf("%s %s", f.Scope, f.Lacks)
		}
	}
}
