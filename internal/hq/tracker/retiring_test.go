package tracker_test

import (
	"io"
	"strings"
	"testing"
)

func TestARollbackWaitsForARetiredNodeThatAwaitsItsTurn(t *testing.T) {
	retired := strings.Replace(standardFleet, "nodes: 2", "nodes: [n1]", 1)
	s := &script{world: newWorld(), read: func(string) string { return retired }, out: io.Discard}
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	want := func(done bool, lines ...string) {
		t.Helper()
		s.play(t, lines...)
		if r, err := s.tracker.Rollback(s.state, "v2", s.now); err != nil || r.Done != done {
			t.Fatalf("after %q the rollback is %+v: %v", lines, r, err)
		}
	}
	want(false, "hq start v2", "sim run 10s", "sim fault stuck p01/l01/n2", "hq rollback v2", "sim run 3s", "hq apply retired.yaml", "sim run 3s")
	want(false, "sim run 2m")
	want(false, "sim fault cut p01", "sim run 1m")
	want(true, "sim heal cut", "sim heal stuck", "sim run 3s")
}
