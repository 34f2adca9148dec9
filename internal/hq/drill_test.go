package hq

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// spare starts a machine with a copy of hq/1's identity, at an address of its own. Its file lists the given replicas,
// or else only itself.
func (c *cluster) spare(replicas ...string) *cluster {
	f := newFront(c.T)
	own := []string{f.listener.Addr().String()}
	s := &cluster{T: c.T, dir: c.TempDir(), addrs: replicas, fronts: []*front{f}, stops: make([]func(), 1), token: c.token}
	if len(replicas) == 0 {
		s.addrs = own
	}
	must(0, os.CopyFS(filepath.Join(s.dir, "hq1"), os.DirFS(filepath.Join(c.dir, "hq1"))))
	must(0, os.Remove(filepath.Join(s.dir, "hq1", sizeFile))) // as in a copy that release 3 wrote
	must(0, os.Link(filepath.Join(c.dir, pki.CAFile), filepath.Join(s.dir, pki.CAFile)))
	s.start(1)
	c.Cleanup(func() { s.stop(1) })
	s.addrs = own
	s.admin = s.client(s.token)
	return s
}

func TestARestoreOnASpareLeavesProductionAlone(t *testing.T) {
	for name, realOneRuns := range map[string]bool{"the real hq/1 runs": true, "it is down": false} {
		t.Run(name, func(t *testing.T) {
			c := newFleet(t)
			backup := c.backup()
			c.startRollout()
			if !realOneRuns {
				c.stop(1)
			}
			before, spare := c.history(), c.spare(c.addrs...)
			if realOneRuns {
				c.await("the spare to say why it waits", func() bool {
					return strings.Contains(spare.admin.Replicas(t.Context())[0].Trouble, "another process is hq/1")
				})
			}
			if _, err := spare.restore(backup, true); err == nil {
				t.Error("the spare restored the backup")
			}
			if _, err := spare.admin.ForceStart(t.Context(), "a test"); err == nil {
				t.Error("the spare forced a start")
			}
			if after := c.history(); !slices.Equal(before, after) {
				t.Errorf("production's history went from %q to %q", before, after)
			}
		})
	}
}

func TestARestoredHQSendsNoWebhookUntilAPlantReachesIt(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	var events atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { events.Add(1) }))
	t.Cleanup(receiver.Close)
	_, _, err := c.admin.AddWebhook(ctx, "chat", receiver.URL, api.Options{})
	must(0, err)
	c.enrolAgent()
	backup, spare := c.backup(), c.spare()
	c.stop(1, 2, 3)
	events.Store(0)
	c.await("the restore", func() bool { return second(spare.restore(backup, false)) == nil })
	if _, err := spare.admin.Rollback(ctx, "v2", "", api.Options{}); !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Errorf("the rollback gave %v", err)
	}
	if n := events.Load(); n > 0 {
		t.Fatalf("the receiver got %d events from a copy of HQ", n)
	}
	spare.agent("p01").reportUntilOpen()
	c.await("the rollback's event", func() bool { return events.Load() > 0 })
}

func TestADrillGivesPlantsNothing(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	backup := c.backup()
	drill := func(on *cluster) error {
		return second(on.admin.Restore(ctx, bytes.NewReader(backup), api.RestoreQuery{Reason: "a test", Drill: true, Replace: true}))
	}
	c.wantRefusal(drill(c), http.StatusConflict, "empty HQ of its own")

	ownCluster := c.spare()
	ownCluster.wipe(1)
	ownCluster.dir = t.TempDir()
	ownCluster.token = must(Init(ownCluster.dir, ownCluster.addrs))
	ownCluster.admin = ownCluster.client(ownCluster.token)
	ownCluster.start(1)
	for _, spare := range []*cluster{c.spare(), ownCluster} {
		c.await("the drill's restore", func() bool { return drill(spare) == nil })
		must(spare.admin.Rollback(ctx, "v2", "", api.Options{}))
		if got := must(spare.admin.Status(ctx, "*")); got.Totals.Nodes != 4 {
			t.Errorf("the drill has %d nodes", got.Totals.Nodes)
		}
		a := spare.agent("p01")
		poll, cancel := context.WithTimeout(ctx, time.Second)
		_ = a.poll(poll, 1) // it is held until it ends
		cancel()
		_, err := rpc.Call[health.Confirmation](ctx, a.http, spare.addrs[0], rpc.PathExchange, rpc.Exchange{})
		if a.signed != nil || err == nil || !strings.Contains(err.Error(), "drill") {
			t.Errorf("the plant got the plan %+v, and the answer %v", a.plan, err)
		}
	}
}

func TestAReplicaOnANewHostRenewsItsCertificate(t *testing.T) {
	c := newCluster(t)
	c.stop(1, 2, 3)
	_, port, _ := net.SplitHostPort(c.addrs[2])
	c.addrs[2] = "localhost:" + port
	c.start(1, 2, 3)
	c.leader()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(c.dir, pki.CAFile))))
	conn, err := (&tls.Dialer{Config: &tls.Config{RootCAs: roots}}).DialContext(t.Context(), "tcp", c.addrs[2])
	if err != nil {
		t.Fatalf("an ordinary client refuses the replica: %v", err)
	}
	_ = conn.Close()
}
