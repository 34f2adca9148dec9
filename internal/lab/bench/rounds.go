package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const why = "benchmark"

// rolloutRound takes one version from publishing through its last wave to its rollback.
func (s *session) rolloutRound(ctx context.Context, n int) {
	v := plan.Version(fmt.Sprintf("round%d", n))
	s.settle(ctx)
	s.do(func() error { return runtime.WriteSim(s.modelDir(v), model(v, 0), s.Size) })
	s.command(ctx, "model publish DIR --version V", s.modelDir(v), v)
	s.command(ctx, "model publish --from V --version W --reason R", v, v+"b", why)
	s.command(ctx, "model delete V", v+"b")
	roster := s.file("whole-fleet.yaml", s.nextFleet())
	s.command(ctx, "fleet apply FILE --initial V --retire SCOPE --dry-run", roster, s.good, "*")
	s.command(ctx, "fleet apply FILE --initial V --retire SCOPE", roster, s.good, "*")
	s.settle(ctx)
	spec := s.file("rollout.yaml", strings.Replace(s.rolloutFile(v, neverPassingGate), "shadow: true}\n  - {", "shadow: true}\n  - {approve: true, ", 1))
	s.command(ctx, "rollout plan FILE", spec)
	s.command(ctx, "rollout start FILE", spec)
	s.settle(ctx)
	s.command(ctx, "rollout pause V", v)
	s.command(ctx, "rollout resume V", v)
	s.command(ctx, "rollout cancel V", v)
	s.settle(ctx)
	s.command(ctx, "rollout start FILE", spec)
	s.command(ctx, "rollout approve V", v)
	for wave := 1; wave <= 2; wave++ {
		s.settle(ctx)
		s.command(ctx, "rollout advance V --reason R", v, why)
		s.do(func() error {
			return s.AwaitFleet(ctx, s.patience(), func(view api.FleetView) error {
				if r := view.Rollouts[0]; r.Wave == wave {
					return fmt.Errorf("%s stays in wave %d: %s", v, wave, r.Reason)
				}
				return nil
			})
		})
	}
	s.command(ctx, "rollout excuse V NODE --reason R", v, s.whole.Plants[2].Lines[0].Nodes[0].ID, why)
	s.settle(ctx)
	s.views(ctx, v)
	s.command(ctx, "rollback V --wait --reason R", v, why)
}

// views times all that only reads, while the version is the candidate of every extra.
func (s *session) views(ctx context.Context, v plan.Version) {
	plant := s.whole.Plants[1]
	for _, name := range []string{
		"version", "status", "status -o json", "history", "history --limit 0", "history --limit 0 -o json",
		"model list", "machine list", "token list", "webhook list", "hq replicas", "web",
	} {
		s.command(ctx, name)
	}
	s.command(ctx, "status PLANT", plant.ID)
	s.command(ctx, "status LINE", plant.Lines[0].ID)
	s.command(ctx, "machine list PLANT", plant.ID)
	s.command(ctx, "history V", s.good)
	s.command(ctx, "rollout explain V", v)
	s.command(ctx, "rollout explain DONE", s.good)
	s.command(ctx, "rollout wait DONE", s.good)
	s.command(ctx, "doctor --config FILE", s.OperatorConfig())

	var browser *http.Client
	var site string
	s.do(func() (err error) {
		browser, site, err = s.signIn(ctx)
		return err
	})
	fill := strings.NewReplacer("/V", "/"+string(v), "PLANT", string(plant.ID))
	for _, path := range []string{
		"/v1/status", "/v1/status?scope=PLANT", "/v1/rollouts/V", "/v1/rollouts/V/explanation", "/v1/history", "/v1/models", "/v1/machines",
		"/v1/tokens", "/v1/openapi.json", "/metrics", "/", "/plants/PLANT", "/rollouts", "/rollouts/V", "/rollbacks", "/rollbacks/V", "/models", "/history",
	} {
		s.time("GET "+path, func() error { return s.fetch(ctx, browser, http.MethodGet, site+fill.Replace(path), nil) })
	}
	if browser != nil {
		browser.CloseIdleConnections()
	}
}

// signIn returns a client that is connected to the leader, and is signed in there.
func (s *session) signIn(ctx context.Context) (browser *http.Client, site string, err error) {
	tlsConfig, err1 := pki.OperatorTLS(s.CA(), pki.HQ)
	jar, err2 := cookiejar.New(nil)
	view, err3 := s.hq.Status(ctx, fleet.Scope(s.whole.Plants[0].ID))
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, "", err
	}
	browser, site = rpc.NewClient(tlsConfig, nil), "https://"+s.operator.Replicas[view.HQ.Number-1]
	browser.Jar, browser.Timeout = jar, time.Minute
	return browser, site, s.fetch(ctx, browser, http.MethodPost, site+"/sign-in", url.Values{"token": {s.operator.Token}, "next": {"/models"}})
}

func (s *session) fetch(ctx context.Context, client *http.Client, method, address string, form url.Values) error {
	_, err := s.load(ctx, client, method, address, form, http.Header{})
	return err
}

func (s *session) load(ctx context.Context, client *http.Client, method, address string, form url.Values, header http.Header) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(form.Encode()))
	if err != nil {
		return nil, err
	}
	req.Header = header
	req.Header.Set("Authorization", "Bearer "+s.operator.Token)
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	resp, err := rpc.Send(client, req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

func (s *session) adminRound(ctx context.Context, n int) {
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer receiver.Close()
	name := fmt.Sprintf("round%d", n)
	s.settle(ctx)
	s.command(ctx, "token create NAME --role viewer", name)
	s.command(ctx, "token revoke NAME", name)
	s.command(ctx, "webhook add NAME URL", name, receiver.URL)
	s.command(ctx, "webhook test NAME", name)
	s.command(ctx, "webhook remove NAME", name)
	nodes := s.whole.Plants[2].Lines[0].Nodes
	s.command(ctx, "machine revoke NODE --reason R", nodes[n%len(nodes)].ID, why)
	s.settle(ctx)
	s.command(ctx, "hq rotate-key --reason R", why)
}

func (s *session) plantRound(ctx context.Context) {
	plant := s.whole.Plants[0]
	cfg := s.PlantConfig(plant.ID)
	var labels strings.Builder
	labels.WriteString("part,line,defective\n")
	for part := range 1000 {
		fmt.Fprintf(&labels, "audit-%d,%s,false\n", part, plant.Lines[0].ID)
	}
	s.settle(ctx)
	s.command(ctx, "plant status --nodes --config FILE", cfg)
	s.command(ctx, "plant labels THOUSAND --config FILE", s.file("labels.csv", labels.String()), cfg)
	s.command(ctx, "plant trace V --config FILE", lab.FirstVersion, cfg)
}

// rollbacksBehindSnapshots sends rollbacks from the moment that a change of the fleet is acknowledged. Those are the
// log's largest entries, so in a large fleet every few of them bring a snapshot, and the worst time shows its cost.
func (s *session) rollbacksBehindSnapshots(ctx context.Context) {
	const changes, each, gap = 8, 6, 80 * time.Millisecond
	for change := range changes {
		var versions []plan.Version
		for n := range each {
			versions = append(versions, plan.Version(fmt.Sprintf("behind%d-%d", change, n)))
			s.do(func() error { return s.publish(ctx, versions[n], 0, s.Size) })
		}
		s.settle(ctx)
		s.do(func() error { return s.changeFleet(ctx) })
		for _, v := range versions {
			s.time("PUT /v1/rollbacks/V, just behind a fleet change", func() error {
				_, err := s.hq.Rollback(ctx, v, "", api.Options{Reason: why})
				return err
			})
			clock.Sleep(ctx, gap)
		}
	}
}

// recovery times a restart, a backup, a change without a majority, and a restore onto empty disks.
func (s *session) recovery(ctx context.Context) {
	backup := filepath.Join(s.dir, "backup.tar")
	s.settle(ctx)
	s.command(ctx, "hq backup FILE", backup)
	s.do(func() error {
		info, err := os.Stat(backup)
		if err == nil {
			s.BackupMB = float64(info.Size()) / 1e6
		}
		return err
	})
	for _, replica := range []string{"hq/1", "hq/2", "hq/3"} {
		s.do(func() error { return s.Kill(ctx, replica) })
		s.time("a replica's start, until it takes part", func() error { return errors.Join(s.Start(ctx, replica), s.AwaitReplicas(ctx)) })
	}
	s.do(func() error { return s.Kill(ctx, "hq/1", "hq/2") })
	clock.Sleep(ctx, api.Patience/2)
	// A plain rollback would suspend the version, and the restored HQ would then withdraw it.
	s.time("rollback V --expect-epoch N, refused 5 s after the majority was lost", func() error {
		if _, err := s.hq.Rollback(ctx, s.good, "", api.Options{Expect: new(plan.Epoch)}); !errors.Is(err, hqclient.ErrUnavailable) {
			return errors.Join(errors.New("HQ did not say that it has no majority"), err)
		}
		return nil
	})
	s.do(func() error { return s.Wipe(ctx, "hq") })
	s.do(func() error { return errors.Join(s.Start(ctx, "hq"), s.AwaitReplicas(ctx)) })
	s.command(ctx, "hq restore FILE --reason R", backup, why)
	s.time("after the restore, until every node is current", func() error { return s.AwaitWhole(ctx) })
}
