package hq

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// grow adds to HQ's state what no compression makes smaller than the megabytes.
func (c *cluster) grow(megabytes int) {
	noise := make([]byte, 1<<20*megabytes/4)
	for range 4 {
		must(rand.Read(noise))
		answer := &settled{ID: rand.Text(), Status: http.StatusConflict, Refusal: base64.StdEncoding.EncodeToString(noise)}
		c.await("HQ to grow", func() bool {
			leader, _, _ := c.leader()
			now := c.servers[leader].machine.current.Load()
			return now.answerTo(answer.ID) != nil ||
				c.servers[leader].propose(c.Context(), &entry{Seq: now.Seq, Epoch: now.Epoch, ID: answer.ID, Settled: answer}) == nil
		})
	}
}

// fetchStoredCopy gets a whole copy from the replica, and returns the store that has its snapshot.
func (a *agent) fetchStoredCopy(n int) *modelstore.Store {
	must(0, a.servers[n].log.Barrier(a.Context()))
	a.copy = must(rpc.Call[rpc.Copy](a.Context(), a.http, a.addrs[n-1], rpc.PathCopy, rpc.CopyRequest{Fetches: true}))
	store, bulk := must(modelstore.Open(a.TempDir())), rpc.NewFarClient(a.identity.ClientTLS(pki.HQ), nil)
	defer bulk.CloseIdleConnections()
	must(0, store.Fetch(a.Context(), a.copy.Snapshot, modelstore.FetchOptions{Sources: func() []modelstore.Source {
		return []modelstore.Source{{Addr: a.addrs[n-1], Client: bulk}}
	}}))
	return store
}

// push sends at most so many parcels of the snapshot through the replica, and returns how many bytes they had.
func (a *agent) push(store *modelstore.Store, n, parcels int) (sent int, _ error) {
	err := store.Push(a.copy.Snapshot, func(p rpc.Parcel) (rpc.Lack, error) {
		if parcels--; parcels < 0 {
			return rpc.Lack{}, errors.New("the link is cut")
		}
		for _, data := range p.Chunks {
			sent += len(data)
		}
		part := rpc.SnapshotParcel{At: a.copy.At, Snapshot: a.copy.Snapshot, Seal: a.copy.Pieces[0], Parcel: p}
		return rpc.Call[rpc.Lack](a.Context(), a.http, a.addrs[n-1], rpc.PathShowSnapshot, part)
	})
	return sent, err
}

// pushUntil reports, and pushes the snapshot through the replica whenever HQ wants the copy.
func (a *agent) pushUntil(store *modelstore.Store, n int, done func() bool) {
	a.await("HQ to take the copy", func() bool {
		if a.report(nil); a.last.WantCopy {
			_, _ = a.push(store, n, 1<<20) // HQ asks again
		}
		return done()
	})
}

func TestARestoreOnAFollowerBorrowsAStoredCopy(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	putBack := c.image()
	a.reportUntilOpen()
	c.grow(2)
	c.startRollout()
	store := a.fetchStoredCopy(1)
	putBack()
	c.awaitClosed("waits for p01")
	must(c.admin.ForceStart(t.Context(), "the plant is cut off"))
	// HQ refuses to restore from a plant that has not called, unless its leader is new.
	a.await("HQ to hear of the copy", func() bool { a.report(nil); return a.last.WantCopy })
	_, follower, _ := c.leader()
	restored := make(chan error, 1)
	go func() {
		restored <- second(c.client(c.token, follower).Restore(t.Context(), nil, api.RestoreQuery{FromPlant: "p01", Replace: true, Reason: "why"}))
	}()
	a.pushUntil(store, follower, func() bool { return len(restored) > 0 })
	must(0, <-restored)
	a.reportUntilOpen()
	must(c.admin.Rollout(t.Context(), "v2"))
}

func TestHQStoresNoSnapshotThatItHasNotSealed(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	c.grow(2)
	store := a.fetchStoredCopy(1)
	a.copy.Snapshot = must(store.Put(t.Context(), "snapshot", []byte("anything")))
	_, err := a.push(store, 1, 10)
	c.wantRefusal(err, http.StatusUnprocessableEntity, "damaged")
}

// A copy is read outside the log, so HQ may have opened, and acknowledged changes, by the time that it is installed.
func TestAnOpenHQInstallsNoCopy(t *testing.T) {
	c := newFleet(t)
	leader, _, _ := c.leader()
	earlier := c.servers[leader].machine.current.Load()
	must(c.admin.Rollback(t.Context(), "v2", "", api.Options{}))
	before := c.history()
	must(0, c.servers[leader].installCopy(t.Context(), earlier))
	must(0, c.servers[leader].installOpening(t.Context(), earlier, rollout.Open{Run: newRun()}.Request(earlier.State)))
	if after := c.history(); !slices.Equal(before, after) {
		t.Errorf("the history went from %q to %q", before, after)
	}
}

func TestAnOpenHQAsksForACopyUntilItHasAllOfItsNotes(t *testing.T) {
	const changes = 2500
	c := newFleet(t)
	a := c.enrolAgent()
	putBack := c.image()
	a.reportUntilOpen()
	c.await("a long history", func() bool {
		leader, _, _ := c.leader()
		now := c.servers[leader].machine.current.Load()
		var entries []*api.Entry
		for i := range uint64(changes) {
			entries = append(entries, &api.Entry{
				Seq: now.Seq + 1 + i, Epoch: now.Epoch, Action: api.ActionNote, Summary: fmt.Sprint("lost ", i), Reason: strings.Repeat("why ", 500),
			})
		}
		change := rollout.Change{After: now.Seq, Epoch: now.Epoch, Entry: entries[0], Notes: entries[1:]}
		return c.servers[leader].propose(t.Context(), &entry{Seq: now.Seq, Epoch: now.Epoch, Change: must(change.Encode())}) == nil
	})
	a.fetchCopy()
	putBack()
	c.awaitClosed("waits for p01")
	must(c.admin.ForceStart(t.Context(), "the plant is cut off"))
	count := func(prefix string) int {
		leader, _, _ := c.leader()
		history := slices.Clone(c.servers[leader].machine.state().History)
		return len(slices.DeleteFunc(history, func(e *api.Entry) bool { return !strings.HasPrefix(e.Summary, prefix) }))
	}
	c.await("every note", func() bool {
		a.report(nil)
		return count("in another history: lost ") == changes && !a.last.WantCopy
	})
	if got := count("took the rollbacks"); got != 2 {
		t.Errorf("it took %d changes", got)
	}
}
