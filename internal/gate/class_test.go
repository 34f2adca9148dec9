package gate

import (
	"strings"
	"testing"

	"kestrel/internal/health"
)

// Wrong labels on the 900 saved false rejects could explain every lost crack, and only second looks can tell.
func TestAClassThatSeemsLostKeepsTheWaveWaitingWithoutSecondLooks(t *testing.T) {
	better := health.Counts{Both: cellOf(900, 900, 900), OnlyIncumbent: cellOf(916, 916, 16), OnlyCandidate: cellOf(110, 110, 100), Neither: cellOf(100000, 0, 0)}
	d := with(canary(better), withClass(1, 0, 16)).decide()
	if d.Outcome != Wait || !strings.Contains(d.Reason, `"crack"`) || !strings.Contains(d.Reason, "second looks") {
		t.Errorf("no crack is caught: %s, since %s", d.Outcome, d.Reason)
	}
	if d := with(canary(better), withClass(1, 100, 16)).decide(); d.Outcome != Advance {
		t.Errorf("most cracks are caught: %s, since %s", d.Outcome, d.Reason)
	}
}
