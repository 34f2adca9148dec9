package host

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
)

// savePatience is the longest that an answer waits for a revocation to reach the disk, in case that has failed.
const savePatience = 2 * time.Second

// TellRevocations returns what to say to a machine that has last said theirs. That is nil if it has said nothing.
func (m *Machine) TellRevocations(theirs *poll.Revocations) *poll.Revocations {
	own := &poll.Revocations{}
	for _, list := range m.Identity.Lists() {
		own.Known = append(own.Known, list.ID)
		if theirs != nil && !slices.Contains(theirs.Known, list.ID) {
			own.Lists = append(own.Lists, list.Signed)
		}
	}
	return own
}

// HearRevocations puts in force the lists that another machine shows. said may be nil.
func (m *Machine) HearRevocations(said *poll.Revocations) (shown bool) {
	if said == nil {
		return false
	}
	for _, list := range said.Lists {
		if err := m.Identity.TakeList(list); err != nil {
			slog.Error("refused a list of revocations", "error", err)
		}
	}
	return len(said.Lists) > 0
}

// keepTrustSaved writes each revocation that the machine learns of, by whichever way, until ctx ends.
func (m *Machine) keepTrustSaved(ctx context.Context) {
	m.Identity.Unsaved.Follow(ctx, func(ctx context.Context, unsaved bool) {
		var backoff clock.Backoff
		for failing := false; unsaved && ctx.Err() == nil; {
			err := m.Identity.SaveTrust()
			if err != nil && !failing {
				slog.Error("cannot save plan keys and revocations in the identity folder", "error", err)
			}
			failing = err != nil
			if failing {
				backoff.Wait(ctx)
			}
			unsaved, _ = m.Identity.Unsaved.Get()
		}
	})
	_ = m.Identity.SaveTrust() // for what came as the machine was told to stop
}

// awaitTrustSaved holds back an answer from which a person would conclude that a revocation is safe here.
func (m *Machine) awaitTrustSaved(ctx context.Context) {
	if unsaved, current := m.Identity.Unsaved.Get(); unsaved {
		select {
		case <-current.Done():
		case <-ctx.Done():
		case <-time.After(savePatience):
		}
	}
}

// MayJoin reports whether no revocation keeps the join token from giving a machine the node's name.
func (m *Machine) MayJoin(node fleet.NodeID, token plan.Digest) bool {
	revoked := m.Identity.Revocations()
	return !revoked.Tokens[token] && !revoked.Spent.For(node)[token]
}
