package tracker_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/knownissue"
)

func TestARollbackWaitsForANodeThatWasWronglyDeclaredOff(t *testing.T) {
	repair := strings.Replace(standardFleet, "nodes: 2", "nodes: [n1, {id: n2, maintenance: true}]", 1)
	s := &script{world: newWorld(), read: func(string) string { return repair }, out: io.Discard}
	err := s.found()
	for _, line := range []string{"hq start v2", "sim run 10s", "sim fault silent p01/l01/n2", "sim run 30s", "hq apply repair.yaml", "hq rollback v2", "sim run 10s"} {
		if args := strings.Fields(line); err == nil {
			err = map[string]func(words) error{"hq": s.hq, "sim": s.sim}[args[0]](args[1:])
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if serving := s.plants["p01"].nodes["p01/l01/n2"].Serving; serving != "v2" {
		t.Fatalf("the silent node serves %q", serving)
	}
	r, err := s.tracker.Rollback(s.state, "v2", s.now)
	if err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, !r.Done, "the rollback is done, and only names %v", r.TakenOff)
}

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
	knownissue.Expect(t, len(denied()) == 0, "it says that %v judged no part", denied())
}
