package hq

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestOperatorsDay(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	file := api.File{Name: "rollout.yaml", Text: "version: v2\nwaves: [{on: [p01]}, {on: ['*']}]"}
	if preview := must(c.admin.Preview(ctx, file)); len(preview.Waves) != 2 {
		t.Errorf("preview: %+v", preview)
	}
	grown := api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: strings.Replace(testFleet, "nodes: 2", "nodes: 3", 1)}}
	if diff := must(c.admin.PreviewFleet(ctx, grown)); !diff.Changed || len(must(c.admin.Status(ctx, "*")).Nodes) != 4 {
		t.Errorf("a dry run gave %+v, and must change nothing", diff)
	}
	if !must(c.admin.Start(ctx, file, api.Options{})).Changed || must(c.admin.Start(ctx, file, api.Options{})).Changed {
		t.Error("the first start must change something, and the second nothing")
	}
	for verb, want := range map[hqclient.Verb]api.Phase{hqclient.Pause: api.Paused, hqclient.Resume: api.Running} {
		must(c.admin.Steer(ctx, verb, "v2", api.Options{}))
		if got := must(c.admin.Rollout(ctx, "v2")).State; got != want {
			t.Errorf("after %s the rollout is %s", verb, got)
		}
	}
	must(c.admin.Excuse(ctx, "v2", "p01/l01/n2", api.Options{Reason: "in repair"}))
	if got := must(c.admin.Explain(ctx, "v2")).Excused; !slices.Equal(got, []fleet.Scope{"p01/l01/n2"}) {
		t.Errorf("excused: %v", got)
	}
	if got := must(c.admin.Status(ctx, "p02")); got.Stale || len(got.Nodes) != 2 || got.Nodes[0].State != health.Unknown {
		t.Errorf("status of a silent plant: %+v", got)
	}
	must(c.admin.Rollback(ctx, "v2", "", api.Options{Reason: "misses cracks"}))
	must(c.admin.Republish(ctx, "v2", "v2b", api.Options{Reason: "false alarm"}))
	must(c.admin.DeleteModel(ctx, "v2", api.Options{}))
	_, err := c.admin.DeleteModel(ctx, "v1", api.Options{})
	c.wantRefusal(err, http.StatusConflict, "fallback")
	if m := must(c.admin.Models(ctx)); len(m) != 3 || m[0].GoodOn != 2 || !m[1].Withdrawn || !m[1].Deleted || m[2].From != "v2" {
		t.Errorf("models: %+v", m)
	}

	var paged []string
	for q := (api.HistoryQuery{Limit: 3}); ; {
		page := must(c.admin.History(ctx, q))
		if len(page) == 0 {
			break
		}
		for _, e := range slices.Backward(page) {
			paged, q.Before = slices.Insert(paged, 0, e.Summary), e.Seq
		}
	}
	if all := c.history(); len(all) < 8 || !slices.Equal(paged, all) {
		t.Errorf("paged history %q, whole history %q", paged, all)
	}
	if status, doc := c.raw(1, http.MethodGet, "/v1/openapi.json", "", nil); status != http.StatusOK || !strings.Contains(doc, "/v1/rollbacks/{version}") {
		t.Errorf("OpenAPI document: %d %.200s", status, doc)
	}
}

func TestBadInputChangesNothing(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	before := c.history()
	_, follower, _ := c.leader()
	for _, bad := range []struct {
		call, body string
		status     int
		words      string
	}{
		{"PUT /v1/fleet", `{"file": {"name": "f.yaml", "text": "plants:\n  - id: p01\n    lnes: []"}}`, 400, "f.yaml:3"},
		{"PUT /v1/fleet", `{"file": `, 400, "unexpected end"},
		{"PUT /v1/fleet", `{"file": {"name": "f", "text": "` + strings.Repeat("x", api.MaxBody) + `"}}`, 413, "limit of 16 MiB"},
		{"POST /v1/rollouts", `{"file": {"name": "r.yaml", "text": "version: v2\nwaves: [{on: [p99]}]"}}`, 400, "p99"},
		{"POST /v1/rollouts/v9/pause", ``, 400, "v9"},
		{"PUT /v1/rollbacks/v2", `{"too": "v1"}`, 422, "too"},
		{"PUT /v1/rollbacks/v2", `{"expect_epoch": 99}`, 409, "not 99"},
		{"PUT /v1/rollbacks/v2", `{"expect_epoch": -1}`, 422, "expect_epoch"},
		{"PUT /v1/tokens/x", `{"role": "viewer", "hash": "zz"}`, 422, "digest"},
		{"POST /v1/uploads", `not a model`, 400, "manifest"},
		{"GET /v1/status?scope=p99", ``, 400, "p99"},
		{"GET /v1/status?scop=p01", ``, 422, "scop"},
		{"GET /v1/history?limit=1001", ``, 422, "1000"},
		{"GET /v1/nothing", ``, 404, "openapi"},
		{"POST /v1/force-start?reason=why", ``, 409, "has a majority"},
		{"PUT /v1/backup?reason=why&replace=true", `not a backup`, 400, "backup"},
	} {
		method, path, _ := strings.Cut(bad.call, " ")
		status, text := c.raw(follower, method, path, "", strings.NewReader(bad.body))
		if status != bad.status || !strings.HasPrefix(text, `{"error":`) || !strings.Contains(text, bad.words) {
			t.Errorf("%s gave %d %.300s, want %d and %q", bad.call, status, text, bad.status, bad.words)
		}
	}
	_, err := c.admin.PublishAs(ctx, "v1", c.model("other"), api.PublishRequest{}, func(int64) { t.Error("a refused name was uploaded") })
	c.wantRefusal(err, http.StatusBadRequest, "other files")
	if after := c.history(); !slices.Equal(before, after) {
		t.Errorf("history went from %q to %q", before, after)
	}
}

func TestRoles(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	create := func(role plan.Role, plant fleet.PlantID) *hqclient.Client {
		secret, _, err := c.admin.CreateToken(ctx, "a-"+string(role), role, plant, api.Options{})
		return c.client(must(secret, err))
	}
	clients := []*hqclient.Client{create(plan.PlantOperator, "p01"), create(plan.Viewer, ""), create(plan.Operator, ""), create(plan.Admin, "")}
	for name, call := range map[string]struct {
		least int
		try   func(*hqclient.Client) error
	}{
		"status": {1, func(a *hqclient.Client) error { return second(a.Status(ctx, "*")) }},
		"publish": {2, func(a *hqclient.Client) error {
			return second(a.PublishAs(ctx, "v3", c.model("v3"), api.PublishRequest{}, nil))
		}},
		"rollback": {2, func(a *hqclient.Client) error { return second(a.Rollback(ctx, "v2", "", api.Options{})) }},
		"tokens":   {3, func(a *hqclient.Client) error { return second(a.Tokens(ctx)) }},
		"revoke":   {3, func(a *hqclient.Client) error { return second(a.RevokeToken(ctx, "admin", api.Options{})) }},
		"backup":   {3, func(a *hqclient.Client) error { return a.Backup(ctx, io.Discard, api.BackupQuery{}) }},
		"force":    {4, func(a *hqclient.Client) error { return second(a.ForceStart(ctx, "why")) }},
		"restore": {4, func(a *hqclient.Client) error {
			return second(a.Restore(ctx, strings.NewReader(""), api.RestoreQuery{}))
		}},
	} {
		for rank, client := range clients {
			switch {
			case rank < min(call.least, 3):
				c.wantRefusal(call.try(client), http.StatusForbidden, "needs the role")
			case rank >= call.least:
				if err := call.try(client); err != nil {
					t.Errorf("%s at rank %d: %v", name, rank, err)
				}
			}
		}
	}
	for n := 1; n <= 3; n++ {
		c.wantRefusal(second(c.client(c.token, n).Status(ctx, "*")), http.StatusUnauthorized, "revoked")
	}
	c.wantRefusal(second(c.client("").Status(ctx, "*")), http.StatusUnauthorized, "missing")
}

func second[T any](_ T, err error) error { return err }

func TestLateCopiesOfARequestChangeNothing(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	type call struct{ path, id, answer string }
	var calls []call
	send := func(n int, path, id string) string {
		return fmt.Sprintln(c.raw(n, http.MethodPost, path, id, nil))
	}
	first := func(path, id string) { calls = append(calls, call{path, id, send(1, path, id)}) }
	first("/v1/rollouts/v2/cancel", "refused")
	c.startRollout()
	first("/v1/rollouts/v2/resume", "nothing to do")
	first("/v1/rollouts/v2/pause", "paused")
	first("/v1/rollouts/v2/resume", "resumed")
	must(c.admin.Steer(ctx, hqclient.Pause, "v2", api.Options{}))
	before := c.history()

	leader, a, b := c.leader()
	c.stop(leader)
	for _, late := range calls {
		for _, n := range []int{a, b} {
			if got := send(n, late.path, late.id); got != late.answer {
				t.Errorf("request %q got %s at first, and then %s", late.id, late.answer, got)
			}
		}
		if got := send(a, "/v1/rollouts/v2/approve", late.id); !strings.Contains(got, "another request") {
			t.Errorf("another request with the id %q got %s", late.id, got)
		}
	}
	if after := c.history(); !slices.Equal(before, after) {
		t.Errorf("history went from %q to %q", before, after)
	}

	c.start(leader)
	c.leader()
	_, _, err := c.admin.CreateToken(ctx, "next", plan.Admin, "", api.Options{})
	must(0, err)
	for n := 1; n <= 3; n++ {
		if status, text := c.raw(n, http.MethodDelete, "/v1/tokens/admin", "self", nil); status != http.StatusOK {
			t.Errorf("copy %d of a token's revocation of itself got %d %s", n, status, text)
		}
	}
	if status, _ := c.raw(1, http.MethodGet, "/v1/tokens", "self", nil); status != http.StatusUnauthorized {
		t.Errorf("the revoked token got %d", status)
	}
}

func TestALaggingReplicaNeverShowsOldStateAsCurrent(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	c.startRollout()
	for _, verb := range []hqclient.Verb{hqclient.Pause, hqclient.Resume, hqclient.Pause, hqclient.Resume} {
		leader, lagging, _ := c.leader()
		c.fronts[lagging-1].freeze(true)
		changed := must(c.client(c.token, leader).Steer(ctx, verb, "v2", api.Options{}))
		c.fronts[lagging-1].freeze(false)
		if got := must(c.client(c.token, lagging).Status(ctx, "*")); !got.Stale && got.Epoch < changed.Epoch {
			t.Errorf("hq/%d shows epoch %d after %d was acknowledged", lagging, got.Epoch, changed.Epoch)
		}
	}
}

func TestRollbackOutlivesTheLeader(t *testing.T) {
	for name, fail := range map[string]func(c *cluster, leader int){
		"killed": func(c *cluster, leader int) { c.stop(leader) },
		"frozen": func(c *cluster, leader int) {
			c.fronts[leader-1].freeze(true)
			c.stop(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFleet(t)
			c.startRollout()
			leader, _, _ := c.leader()
			fail(c, leader)
			if result := must(c.admin.Rollback(t.Context(), "v2", "", api.Options{})); !result.Changed {
				t.Errorf("got %+v", result)
			}
			if history := c.history(); strings.Count(strings.Join(history, "\n"), "rolled back v2") != 1 {
				t.Errorf("history: %q", history)
			}
		})
	}
}

func TestWithoutAMajority(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	epoch := must(c.admin.Status(ctx, "*")).Epoch
	leader, a, b := c.leader()
	c.stop(a, b)

	got := must(c.admin.Status(ctx, "*"))
	if !got.Stale || got.Epoch != epoch || got.Totals.Unknown != 4 || got.HQ.Number != leader || !strings.Contains(got.HQ.Trouble, fmt.Sprint("hq/", a)) {
		t.Errorf("status: stale %v, from %+v, at epoch %d with %+v", got.Stale, got.HQ, got.Epoch, got.Totals)
	}
	c.wantRefusal(second(c.client("kst_wrong").Status(ctx, "*")), http.StatusUnauthorized, "unknown")
	// A new client has no connection on which a dead replica could have received the request.
	if _, err := c.client(c.token).Rollback(ctx, "v2", "v1", api.Options{}); !errors.Is(err, hqclient.ErrUnavailable) {
		t.Errorf("rollback: %v", err)
	}
	c.fronts[leader-1].freeze(true)
	cut, cancel := context.WithTimeout(ctx, api.MaxWatch)
	defer cancel()
	if _, err := c.admin.Steer(cut, hqclient.Pause, "v9", api.Options{}); !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Errorf("a request that a frozen replica may have: %v", err)
	}
	c.fronts[leader-1].freeze(false)

	c.start(a, b)
	c.leader()
	if got := must(c.admin.Status(ctx, "*")); got.Stale || got.Epoch != epoch {
		t.Errorf("status once the majority is back: %+v", got)
	}
	c.stop(1, 2, 3)
	if _, err := c.client(c.token).Status(ctx, "*"); !errors.Is(err, hqclient.ErrUnavailable) || !strings.Contains(err.Error(), c.addrs[2]) {
		t.Errorf("status with nothing running: %v", err)
	}
}
