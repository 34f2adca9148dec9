package tracker_test

import (
	"io"
	"strings"
	"testing"
)

func TestARollbackNamesANodeThatWasDeclaredOffAndDoesNotWaitForIt(t *testing.T) {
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
	if !r.Done || len(r.TakenOff) != 1 || r.TakenOff[0].Scope != "p01/l01/n2" {
		t.Errorf("the rollback waits for %v, and names %v", r.Waiting, r.TakenOff)
	}
}
