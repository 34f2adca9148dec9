//go:build !race

// The race detector would take minutes over these states, and starve the tests beside them.

package hq

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/rpc"
)

func TestAnEmptyHQCatchesUpFromALargeCopyOfRelease5(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	c.grow(28)
	must(c.admin.Rollback(t.Context(), "v2", "", api.Options{}))
	a.fetchCopy()
	before := c.history()
	c.loseDisks()
	a.reportUntilOpen()
	if after := c.history(); !slices.Equal(before, after[:len(after)-1]) {
		t.Errorf("the history went from %q to %q", before, after)
	}
}

func TestAnAgentOfRelease5IsToldThatACopyIsTooLargeForIt(t *testing.T) {
	c := newFleet(t)
	c.grow(52)
	leader, _, _ := c.leader()
	_, err := rpc.Call[rpc.Copy](t.Context(), c.agent("p01").http, c.addrs[leader-1], rpc.PathCopy, rpc.CopyRequest{})
	c.wantRefusal(err, http.StatusRequestEntityTooLarge, "upgrade the agent")
}

func TestAnEmptyHQCatchesUpFromACopyThatNoMessageCouldHold(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	c.grow(68)
	must(c.admin.Rollback(t.Context(), "v2", "", api.Options{}))
	store, before := a.fetchStoredCopy(1), c.history()
	if a.copy.Snapshot.Size < 64<<20 || a.copy.PieceBytes() > 1<<10 {
		t.Fatalf("the copy has a snapshot of %d bytes, and %d in pieces", a.copy.Snapshot.Size, a.copy.PieceBytes())
	}

	c.loseDisks()
	c.awaitClosed("HQ is empty")
	_, follower, _ := c.leader()
	a.report(nil)
	if sent, _ := a.push(store, follower, 10); sent == 0 {
		t.Fatal("HQ takes no parcel")
	}
	c.awaitClosed("is reading the copy of its log that p01 has")
	a.pushUntil(store, follower, func() bool { return a.last.Epoch > 0 })
	if after := c.history(); !slices.Equal(before, after[:len(after)-1]) {
		t.Errorf("the history went from %q to %q", before, after)
	}

	var backup bytes.Buffer
	c.wipe(2)
	c.start(2)
	c.publish("v1")
	must(c.admin.DeleteModel(t.Context(), "v2", api.Options{}))
	c.await("a backup from the replica that has taken the state from the others", func() bool {
		return c.client(c.token, 2).Backup(t.Context(), &backup, api.BackupQuery{}) == nil
	})
}
