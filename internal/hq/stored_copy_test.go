package hq

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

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

func TestARestoreOnAFollowerBorrowsAStoredCopy(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	putBack := c.image()
	a.reportUntilOpen()
	c.grow(2)
	c.startRollout()
	store := a.fetchStoredCopy(1)
	putBack()
	must(c.admin.ForceStart(t.Context(), "the plant is cut off"))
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
