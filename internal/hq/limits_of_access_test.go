package hq

import (
	"errors"
	"net/http"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func TestACutOffReplicaTakesARevokedTokenUntilAnotherIsWithinReach(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	token, _, err := c.admin.CreateToken(ctx, "leaver", plan.Viewer, "", api.Options{})
	leaver := c.client(must(token, err), 1)
	c.reboot(1)
	c.stop(1)
	must(c.admin.RevokeToken(ctx, "leaver", api.Options{}))
	c.stop(2, 3)
	c.start(1)
	must(c.client(c.token, 1).Status(ctx, "*"))
	if status := must(leaver.Status(ctx, "*")); !status.Stale {
		t.Error("its answer does not say that it may be behind")
	}
	c.start(2)
	c.await("the token is refused", func() bool { return rpc.StatusOf(second(leaver.Status(ctx, "*"))) == http.StatusUnauthorized })
}

func TestThreeReplicasTakeNoChangeAfterOneDeathAndOneRestartUntilTheThirdIsBack(t *testing.T) {
	c := newCluster(t)
	leader, dead, _ := c.leader()
	c.stop(dead, leader)
	c.start(leader)
	_, _, err := c.admin.CreateToken(t.Context(), "reader", plan.Viewer, "", api.Options{})
	if !errors.Is(err, hqclient.ErrUnavailable) && !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Fatalf("a change gave %v", err)
	}
	c.start(dead)
	c.leader()
	must(c.admin.RotatePlanKey(t.Context(), api.Options{Reason: "yearly"}))
}
