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

func TestAnEpochThatHQHasLostWithAllItsDisksAndPlantsIsToldByItsMark(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	putDataBack, putIdentitiesBack := c.copyFolders(c.data), c.copyFolders(c.identity)
	rotate := func(o api.Options) (api.Options, error) {
		o.Reason = "yearly"
		_, err := c.admin.RotatePlanKey(ctx, o)
		status := must(c.admin.Status(ctx, "*"))
		return api.Options{Expect: &status.Epoch, ExpectMark: status.Mark}, err
	}
	lost := must(rotate(api.Options{}))
	c.stop(1, 2, 3)
	putDataBack()
	putIdentitiesBack()
	c.start(1, 2, 3)
	c.leader()
	again := must(rotate(api.Options{}))
	c.wantRefusal(second(rotate(api.Options{Expect: again.Expect, ExpectMark: lost.ExpectMark})), http.StatusConflict, "has the mark")
	must(rotate(again))
}
