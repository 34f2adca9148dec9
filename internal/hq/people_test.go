package hq

import (
	"net/http"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestARepeatAsksForNothingAnew(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	secret, _, err := c.admin.CreateToken(ctx, "ci", plan.Publisher, "", api.Options{})
	ci, expires := c.client(must(secret, err), 1, 2, 3), time.Now().Add(time.Hour)
	c.token = c.session("ann@example.com", expires)
	ann, bob := c.client(c.token, 1, 2, 3), c.client(c.session("bob@example.com", expires), 1, 2, 3)
	file := api.File{Name: "fleet.yaml", Text: "settings: {two_people: true}\nplants: [{id: p01, lines: [{id: l01, nodes: 2}]}]"}
	must(c.admin.ApplyFleet(ctx, api.FleetRequest{File: file, Retire: []fleet.Scope{fleet.Everything}}))
	must(ci.Start(ctx, api.File{Name: "v2.yaml", Text: "version: v2"}, api.Options{}))
	resume := func() {
		if status, text := c.raw(1, http.MethodPost, "/v1/rollouts/v2/resume", "one key", nil); status != http.StatusOK {
			t.Fatalf("%d: %s", status, text)
		}
	}
	resume()
	must(bob.Steer(ctx, hqclient.Pause, "v2", api.Options{}))
	resume()
	c.wantRefusal(second(bob.Steer(ctx, hqclient.Resume, "v2", api.Options{})), http.StatusConflict, "another person")
	must(ann.Steer(ctx, hqclient.Resume, "v2", api.Options{}))
}
