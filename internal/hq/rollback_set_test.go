package hq

import (
	"net/http"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

func (c *cluster) wantPage(n int, method, path string, session []*http.Cookie, status int, words ...string) {
	c.Helper()
	got, _, page := c.readPage(n, method, path, session)
	for _, want := range append(words, "") {
		if got != status || !strings.Contains(page, want) {
			c.Fatalf("%s %s gives %d, want %d and %q:\n%s", method, path, got, status, want, page)
		}
	}
}

func TestTheControlRoomRollsBackASet(t *testing.T) {
	c := newFleet(t)
	c.publish("v3")
	_, n, _ := c.leader()
	_, session := c.browse(n, http.MethodPost, "/sign-in", nil)
	const set = "/rollback-set?versions=v2+v3"
	c.wantPage(n, http.MethodGet, "/rollbacks", session, http.StatusOK, `href="/rollback-set"`)
	c.wantPage(n, http.MethodGet, "/rollback-set", session, http.StatusOK, "Roll back which versions?")
	c.wantPage(n, http.MethodGet, "/rollback-set?meta=backbone", session, http.StatusBadRequest, "KEY=VALUE")
	c.wantPage(n, http.MethodGet, "/rollback-set?meta=backbone%3D%3Cb%3E", session, http.StatusBadRequest, "published with backbone=&lt;b&gt;")
	c.wantPage(n, http.MethodGet, set+",v1", session, http.StatusOK, `name="without-fallback"`)
	c.wantPage(n, http.MethodGet, set, session, http.StatusOK, "Roll back 2 versions everywhere?")
	c.wantPage(n, http.MethodPost, set, session, http.StatusSeeOther)
	c.awaitHistory("rolled back v2, v3")
	c.await("the page to show the progress", func() bool {
		_, _, page := c.readPage(n, http.MethodGet, set, session)
		return strings.Contains(page, "Out of service: 2 versions")
	})
}

func TestTheControlRoomSuspendsASetWithoutAMajority(t *testing.T) {
	c := newFleet(t)
	c.publish("v3")
	n, a, b := c.leader()
	_, session := c.browse(n, http.MethodPost, "/sign-in", nil)
	c.stop(a, b)
	const set = "/rollback-set?versions=v2+v3"
	c.wantPage(n, http.MethodGet, set, session, http.StatusOK, "Nothing can say now which lines run them")
	c.wantPage(n, http.MethodPost, set, session, http.StatusSeeOther)
	c.wantPage(n, http.MethodGet, set, session, http.StatusOK, "The rollback of 2 versions is ordered, but not saved")
	c.start(a, b)
	c.leader()
	c.awaitHistory("rolled back v2, v3")
}

func TestARefusedSetLeavesNoOrderAndWithdrawsNothing(t *testing.T) {
	c := newFleet(t)
	leader, _, _ := c.leader()
	for status, versions := range map[int][]plan.Version{http.StatusConflict: {"v1", "v2"}, http.StatusBadRequest: nil} {
		_, err := c.admin.RollbackSet(t.Context(), api.RollbackSetRequest{RollbackSet: api.RollbackSet{Versions: versions}})
		c.wantRefusal(err, status, "")
	}
	if orders := c.agent("p01").orders(leader); len(orders) > 0 || must(c.admin.Model(t.Context(), "v2")).Withdrawn {
		t.Errorf("v2 is withdrawn, or has the orders %+v", orders)
	}
}
