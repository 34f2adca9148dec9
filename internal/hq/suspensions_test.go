package hq

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
)

func (c *cluster) awaitHistory(text string) {
	c.await("the history to say "+text, func() bool {
		return slices.ContainsFunc(c.history(), func(line string) bool { return strings.Contains(line, text) })
	})
}

func TestAnOrderOutlivesItsReplicasRestartAndIsDecided(t *testing.T) {
	c := newFleet(t)
	leader, a, b := c.leader()
	c.stop(a, b)
	_, err := c.client(c.token).Rollback(t.Context(), "v2", "", api.Options{})
	if !errors.Is(err, hqclient.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "v2 is suspended") {
		t.Fatalf("rollback: %v", err)
	}
	c.stop(leader)
	c.start(1, 2, 3)
	c.leader()
	c.awaitHistory("rolled back v2")
}

func TestABootingReplicaIssuesNoOrder(t *testing.T) {
	c := newFleet(t)
	c.stop(1, 2, 3)
	c.start(1)
	if _, err := c.client(c.token).Rollback(t.Context(), "v2", "", api.Options{}); !errors.Is(err, hqclient.ErrUnavailable) {
		t.Fatalf("rollback: %v", err)
	}
}

func TestARefusalRaisesTheEpochOnlyIfAReplicaMayHaveIssuedAnOrder(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	epochAfterRefusal := func() plan.Epoch {
		_, err := c.client(c.token).Rollback(ctx, "v1", "", api.Options{})
		c.wantRefusal(err, http.StatusConflict, "nothing was rolled back")
		return must(c.admin.Status(ctx, "*")).Epoch
	}
	before := must(c.admin.Status(ctx, "*")).Epoch
	if after := epochAfterRefusal(); after != before {
		t.Errorf("with every replica's word, the epoch went from %d to %d", before, after)
	}
	_, a, _ := c.leader()
	c.stop(a)
	if after := epochAfterRefusal(); after != before+1 {
		t.Errorf("with a replica silent, the epoch went from %d to %d", before, after)
	}
	c.start(a)
	c.leader()
	if after := epochAfterRefusal(); after != before+2 {
		t.Errorf("with a replica that may have lost an order in its restart, the epoch went from %d to %d", before+1, after)
	}
}
