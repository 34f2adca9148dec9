//go:build !race

// The race detector would take minutes over these states, and starve the tests beside them.

package hq

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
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

// publishMany adds versions whose notes alone are more than an entry can hold.
func (c *cluster) publishMany() (count int) {
	const batches, each = 4, 600
	notes := map[string]string{"notes": strings.Repeat("sixteen letters ", 1000)}
	for batch := range batches {
		c.await("HQ to grow", func() bool {
			leader, _, _ := c.leader()
			now, models := c.servers[leader].machine.current.Load(), map[plan.Version]api.ModelRecord{}
			for i := range each {
				m := now.Models["v2"]
				m.Version, m.Metadata, m.Deleted = plan.Version(fmt.Sprint("old", batch*each+i)), notes, true
				models[m.Version] = m
			}
			change := rollout.Change{After: now.Seq, Patches: []rollout.Patch{{Models: models}}}
			return c.servers[leader].propose(c.Context(), &entry{Seq: now.Seq, Epoch: now.Epoch, Change: must(change.Encode())}) == nil
		})
	}
	return batches * each
}

func TestHQOpensAfterARestoreThatKeepsMoreThanAnEntryHolds(t *testing.T) {
	for _, forced := range []bool{false, true} {
		t.Run(fmt.Sprint("forced=", forced), func(t *testing.T) {
			c, ctx := newFleet(t), t.Context()
			a := c.enrolAgent()
			putBack := c.image()
			a.reportUntilOpen()
			c.publish("v3")
			backup := c.backup()
			putBack()
			a.reportUntilOpen()
			count := c.publishMany()
			must(c.admin.Rollback(ctx, "v2", "", api.Options{}))

			must(c.restore(backup, true))
			if forced {
				must(c.admin.ForceStart(ctx, "the plant is cut off"))
			} else {
				a.reportUntilOpen()
			}
			c.await("the replaced history's notes", func() bool {
				found, _ := c.admin.History(ctx, api.HistoryQuery{Search: "in another history: rolled back v2", Limit: 1})
				return len(found) > 0
			})
			c.publish("v4")
			leader, _, _ := c.leader()
			if s := c.servers[leader].machine.state(); len(s.Models) != count+4 || !s.IsWithdrawn("v2") || s.Rescue != nil {
				t.Errorf("HQ has %d versions of %d, and has withdrawn %v", len(s.Models), count+4, s.Withdrawn)
			}
		})
	}
}
