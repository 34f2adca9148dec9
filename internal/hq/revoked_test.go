package hq

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// loseMajorityAfterRevoking revokes the first token, and leaves only replica 1 and an empty replica 2 running. With
// lagging, replica 1's log ends before the revocation, as a leader's may whose disk was slower than the others'.
func loseMajorityAfterRevoking(t *testing.T, lagging bool) *cluster {
	c, ctx, image := newFleet(t), t.Context(), t.TempDir()
	secret, _, err := c.admin.CreateToken(ctx, "next", plan.Admin, "", api.Options{})
	c.admin = c.client(must(secret, err))
	// A replica that has booted holds on its disk all that was committed before.
	reboot := func(whileDown func()) {
		c.stop(1)
		whileDown()
		c.start(1)
		c.leader()
	}
	reboot(func() {})
	reboot(func() { must(0, os.CopyFS(image, os.DirFS(c.data(1)))) })
	must(c.admin.RevokeToken(ctx, "admin", api.Options{}))
	reboot(func() {})

	c.stop(1, 2, 3)
	c.wipe(2)
	if lagging {
		c.wipe(1)
		must(0, os.CopyFS(c.data(1), os.DirFS(image)))
	}
	c.start(1, 2)
	c.await("replica 1 to read its disk", func() bool { return second(c.client(secret, 1).Status(ctx, "*")) == nil })
	return c
}

func TestEmptyReplicaHearsOfARevocationFromAnothersIdentityFolder(t *testing.T) {
	c := loseMajorityAfterRevoking(t, true)
	revoked := c.client(c.token, 2)
	// Replica 1 gets only a second to answer, and a read goes ahead without it.
	c.await("a refusal", func() bool { return second(revoked.Status(t.Context(), "*")) != nil })
	c.wantRefusal(second(revoked.ForceStart(t.Context(), "why")), http.StatusUnauthorized, "revoked")
	must(c.admin.ForceStart(t.Context(), "it burnt out"))
}

func TestRevokedTokenForcesNoStartWhileAReplicaIsSlowToAnswer(t *testing.T) {
	for name, lagging := range map[string]bool{"revoked in the log": false, "revoked only in the identity folder": true} {
		t.Run(name, func(t *testing.T) {
			c := loseMajorityAfterRevoking(t, lagging)
			// Replica 1 misses the question about the token, and is back in time to be counted for the start.
			c.fronts[0].freeze(true)
			time.AfterFunc(stalePatience+revokedPatience+time.Second, func() { c.fronts[0].freeze(false) })
			if status, text := c.raw(2, http.MethodPost, "/v1/force-start?reason=why", "", nil); status == http.StatusOK {
				t.Fatalf("a revoked token started HQ: %s", text)
			}
			c.fronts[0].freeze(false)
			must(c.admin.ForceStart(t.Context(), "it burnt out"))
		})
	}
}

func TestRevokedTokenForcesNoStartIfOnlyASlowReplicasIdentityFolderKnows(t *testing.T) {
	c := loseMajorityAfterRevoking(t, true)
	c.stop(2)
	must(0, os.Remove(filepath.Join(c.dir, "hq2", endedFile)))
	c.start(2)
	c.fronts[0].freeze(true)
	time.AfterFunc(stalePatience+revokedPatience+time.Second, func() { c.fronts[0].freeze(false) })
	if status, text := c.raw(2, http.MethodPost, "/v1/force-start?reason=why", "", nil); status == http.StatusOK {
		t.Fatalf("a revoked token started HQ: %s", text)
	}
	c.fronts[0].freeze(false)
	must(c.admin.ForceStart(t.Context(), "it burnt out"))
}
