package site

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
)

func TestANodeIsCalledReadyOnlyIfItStillIsAfterTheWaitForItsMate(t *testing.T) {
	for loadedFor, want := range map[time.Duration]api.PrepareState{2 * time.Second: api.PrepareLoading, time.Hour: api.PrepareReady} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			answers := askToPrepare(t.Context(), []fleet.Node{{ID: "live"}, {ID: "frozen"}}, func(ctx context.Context, id fleet.NodeID) (api.PreparedNode, error) {
				if id == "frozen" || time.Since(began) > loadedFor {
					<-ctx.Done()
				}
				return api.PreparedNode{ID: id, State: api.PrepareReady}, ctx.Err()
			})
			if took := time.Since(began); answers[0].State != want || answers[1].State != api.PrepareSilent || took > 8*time.Second {
				t.Errorf("with a model that stays for %s, the answers after %s are %+v", loadedFor, took, answers)
			}
		})
	}
}
