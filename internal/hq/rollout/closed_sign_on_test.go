package rollout

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

// A session that begins while HQ is closed cannot name the run that opens next.
func TestALostEndOfSessionsSparesASignOnAtAClosedHQ(t *testing.T) {
	lost, o := parted(t, commit(t, founded(t, grid(1, 1)), Open{Run: 2}))
	lost.later(FirstAdmin, RevokeToken{dana.name})
	made := token("danas", plan.Admin)
	s, _, err := o.Enact(Request{By: dana.name, Login: api.Login{Subject: "u1@provider", Run: 2}, Time: o.now.Add(time.Second), Command: made})
	if err != nil {
		t.Fatal(err)
	}
	_, works := findings(t, s, lost.State)["a list"].Authenticate(made.Hash)
	knownissue.Expect(t, works, "her token works: %t", works)
}
