package rollout

import (
	"testing"

	"kestrel/internal/gate"
	"kestrel/internal/platform/knownissue"
)

// The line may have begun to serve v2 a moment ago, and marks its verdicts while the plan neither offers nor lists that as taken.
func TestTheNextRolloutLeavesALateOfferUntilTheLineHasReported(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), publish("v3"), startOn(t, "v2", "p1"))
	j := judgement(s, "v2", gate.Advance)
	j.Taken = nil
	line := commit(t, s, j, startOn(t, "v3", "p1")).Plan("p1").Lines[0]
	knownissue.Expect(t, line.Candidate.Version == "v2" || line.Good[0].Version == "v2", "the line has %s, and is offered %s", line.Good[0].Version, line.Candidate.Version)
}
