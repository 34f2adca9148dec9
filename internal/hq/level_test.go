package hq

import (
	"errors"
	"strings"
	"testing"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/pki"
	"kestrel/internal/platform/build"
)

func TestALevelNeedsAnAnswerFromEachReplicasOwnCertificate(t *testing.T) {
	c := newFleet(t)
	leader, a, b := c.leader()
	need := rollout.Need{Level: build.Level, What: "the setting"}
	if answers := c.servers[leader].askLevels(t.Context()); answers.lowest() != build.Level || answers.check(need) != nil {
		t.Fatalf("with all replicas up: %+v", answers)
	}
	refused := func(why string) {
		t.Helper()
		answers := c.servers[leader].askLevels(t.Context())
		if err := answers.check(need); answers.lowest() != 0 || !errors.Is(err, rollout.ErrRefused) || !strings.Contains(err.Error(), why) {
			t.Errorf("the level is %d, with %v; want a refusal that says %q", answers.lowest(), err, why)
		}
	}
	c.stop(a)
	refused(c.servers[a].identity.Name.ID + " does not answer")
	c.fronts[a-1].pointAt(c.addrs[b-1])
	c.await("the other replica to answer twice", func() bool {
		return errors.Is(c.servers[leader].askLevels(t.Context())[a-1].err, pki.ErrStranger)
	})
	refused(c.servers[b].identity.Name.ID + " answers at the address of")
}
