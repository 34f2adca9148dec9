package hq

import (
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// browse makes one request of a replica's pages, and returns its status and the cookies that it sets.
func (c *cluster) browse(n int, method, path string, cookies []*http.Cookie) (int, []*http.Cookie) {
	status, set, _ := c.readPage(n, method, path, cookies)
	return status, set
}

// readPage is browse, and returns the page too.
func (c *cluster) readPage(n int, method, path string, cookies []*http.Cookie) (int, []*http.Cookie, string) {
	client := rpc.NewBulkClient(must(pki.OperatorTLS(filepath.Join(c.dir, pki.CAFile), pki.HQ)), nil)
	defer client.CloseIdleConnections()
	form := strings.NewReader(url.Values{"token": {c.token}}.Encode())
	req := must(http.NewRequestWithContext(c.Context(), method, "https://"+c.addrs[n-1]+path, form))
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for _, cookie := range cookies {
		req.AddCookie(cookie)
	}
	resp, err := client.Transport.RoundTrip(req)
	if err != nil {
		c.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode, resp.Cookies(), string(must(io.ReadAll(resp.Body)))
}

func TestSigningOutEndsEveryCopyOfThatSession(t *testing.T) {
	c := newFleet(t)
	backup := c.backup()
	leader, follower, away := c.leader()
	_, copied := c.browse(follower, http.MethodPost, "/sign-in", nil)
	_, other := c.browse(follower, http.MethodPost, "/sign-in", nil)
	c.stop(away)
	c.browse(follower, http.MethodPost, "/sign-out", copied)
	check := func(when string) {
		c.leader()
		for n := 1; n <= 3; n++ {
			ended, _ := c.browse(n, http.MethodGet, "/models", copied)
			kept, _ := c.browse(n, http.MethodGet, "/models", other)
			if ended != http.StatusUnauthorized || kept != http.StatusOK {
				t.Errorf("%s, hq/%d answers the copy with %d and another session with %d", when, n, ended, kept)
			}
		}
	}
	c.start(away)
	check("after the sign-out")
	must(c.restore(backup, true))
	check("after a restore")

	c.stop(leader, away)
	if status, cookies := c.browse(follower, http.MethodPost, "/sign-out", other); status != http.StatusServiceUnavailable || len(cookies) != 1 || cookies[0].Value != "" {
		t.Errorf("a sign-out that HQ could not save gave %d and %v", status, cookies)
	}
}

func TestThePageThatLiftsTheFleetsHoldSaysWhichHoldsStay(t *testing.T) {
	c := newFleet(t)
	c.startRollout()
	leader, _, _ := c.leader()
	s := c.servers[leader]
	commits := func(command rollout.Command) bool {
		_, err := s.commit(t.Context(), proposal{Request: rollout.Request{By: api.ByGate, Command: command}})
		return err == nil
	}
	r := s.machine.state().Rollouts["v2"].Release
	c.await("both holds", func() bool {
		return commits(rollout.Heard{Plant: "p01", Local: plan.Hold{Version: "v2", Since: r.Since, Scope: "p01"}.Local(plan.GroundSurge)}) &&
			commits(rollout.HoldFleet{Release: r, Ground: plan.GroundRecall, Seq: s.machine.state().Seq})
	})
	_, session := c.browse(leader, http.MethodPost, "/sign-in", nil)
	if _, _, page := c.readPage(leader, http.MethodGet, "/rollouts/v2/lift?scope=*", session); !strings.Contains(page, "Held everywhere") || !strings.Contains(page, "v2 stays held on p01") {
		t.Errorf("the page says:\n%s", page)
	}
}
