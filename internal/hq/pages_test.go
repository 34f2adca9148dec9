package hq

import (
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// browse makes one request of a replica's pages, and returns its status and the cookies that it sets.
func (c *cluster) browse(n int, method, path string, cookies []*http.Cookie) (int, []*http.Cookie) {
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
	return resp.StatusCode, resp.Cookies()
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
