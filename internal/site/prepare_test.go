package site

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

var liveAndFrozen = []fleet.Node{{ID: "live"}, {ID: "frozen"}}

func TestAskingANodeAgainAnnouncesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		announced, checked := 0, 0
		hub := api.Prepare{Models: []fleet.ModelName{"hub"}}
		askToPrepare(t.Context(), liveAndFrozen, hub, func(ctx context.Context, id fleet.NodeID, p poll.Prepare) (api.PreparedNode, error) {
			if id == "frozen" {
				<-ctx.Done()
				return api.PreparedNode{}, ctx.Err()
			}
			announced += len(p.Models)
			checked += len(p.Check)
			return api.PreparedNode{ID: id, State: api.PrepareReady}, nil
		})
		if announced != 1 || checked != 1 {
			t.Errorf("the live node got %d announcements and %d checks, want one of each", announced, checked)
		}
	})
}

func TestANodeIsCalledReadyOnlyIfItStillIsAfterTheWaitForItsMate(t *testing.T) {
	for loadedFor, want := range map[time.Duration]api.PrepareState{2 * time.Second: api.PrepareLoading, time.Hour: api.PrepareReady} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			answers := askToPrepare(t.Context(), liveAndFrozen, api.Prepare{}, func(ctx context.Context, id fleet.NodeID, _ poll.Prepare) (api.PreparedNode, error) {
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

func TestALineIsNotReadyForANameThatOnlyASilentNodeHad(t *testing.T) {
	hub := []fleet.ModelName{"hub"}
	for name, c := range map[string]struct {
		mate api.PreparedNode
		want api.PrepareState
	}{
		"the mate has it":        {api.PreparedNode{ID: "mate", State: api.PrepareReady}, api.PrepareReady},
		"the mate is dead":       {api.PreparedNode{}, api.PrepareLoading},
		"the mate leaves it too": {api.PreparedNode{ID: "mate", State: api.PrepareReady, OnLineMates: hub}, api.PrepareLoading},
	} {
		nodes := []fleet.Node{{ID: "full"}, {ID: "mate"}}
		answers := askToPrepare(t.Context(), nodes, api.Prepare{Models: hub}, func(_ context.Context, id fleet.NodeID, _ poll.Prepare) (api.PreparedNode, error) {
			if id == "mate" {
				return c.mate, nil
			}
			return api.PreparedNode{ID: id, State: api.PrepareReady, OnLineMates: hub}, nil
		})
		if answers[0].State != c.want {
			t.Errorf("if %s, the answers are %+v", name, answers)
		}
	}
}
