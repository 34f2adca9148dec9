package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

// A disk image carries a node's key. A copy that starts while the original is cut off looks to others like a restart,
// so the copy has to notice by itself that its key has been in use elsewhere.

const (
	homeFile   = "home.json"
	homeFormat = 1
	// everyEpoch is a copy's epoch until it has caught up. Any reader of JSON keeps it exact.
	everyEpoch = plan.Epoch(1<<53 - 1)
)

// home is where a key is in use.
type home struct {
	Key    plan.KeyID `json:"key"`
	Folder string     `json:"folder"`
	// Cards has the addresses of the machine's network cards.
	Cards []string `json:"cards,omitempty"`
	// CopiedAt is the epoch at which the key arrived from another home, or zero.
	CopiedAt plan.Epoch `json:"copied_at,omitempty"`
}

// differs reports whether the two are different places. A machine may gain or lose a card.
func (h home) differs(other home) bool {
	shared := slices.ContainsFunc(h.Cards, func(card string) bool { return slices.Contains(other.Cards, card) })
	return h.Folder != other.Folder || len(h.Cards) > 0 && len(other.Cards) > 0 && !shared
}

// origin knows whether the node's key has come from another machine, and when.
type origin struct {
	here     home
	copiedAt atomic.Uint64
}

// recall compares this place with the one that the identity folder remembers.
func (o *origin) recall(here home) error {
	o.here = here
	var last home
	err := durable.Load(filepath.Join(here.Folder, homeFile), homeFormat, &last)
	switch {
	case errors.Is(err, durable.ErrNewerFormat):
		return err
	case err != nil || last.Key != here.Key:
		o.settle(0)
	case last.differs(here):
		slog.Warn("this node's key was last used on another machine or in another folder, so it cannot confirm a rollback of today's versions: " +
			"revoke it, and enrol it anew")
		o.copiedAt.Store(uint64(everyEpoch))
	default:
		o.settle(last.CopiedAt)
	}
	return nil
}

// settle makes this place the key's home.
func (o *origin) settle(copiedAt plan.Epoch) {
	o.here.CopiedAt = copiedAt
	o.copiedAt.Store(uint64(copiedAt))
	if err := durable.Save(filepath.Join(o.here.Folder, homeFile), homeFormat, o.here); err != nil {
		slog.Warn("cannot note this machine in the identity folder, so a copy of it may go unnoticed", "error", err)
	}
}

func (o *origin) epoch() plan.Epoch { return plan.Epoch(o.copiedAt.Load()) }

// settleCopy dates a copy by the first epoch that it stamps. The machine that it came from can have no later version.
func (n *node) settleCopy(ctx context.Context) {
	for n.origin.epoch() == everyEpoch && clock.Sleep(ctx, 250*time.Millisecond) {
		if epoch := n.current().Epoch(); epoch != 0 {
			n.origin.settle(epoch)
		}
	}
}

func homeOf(key plan.KeyID, folder string) home {
	h := home{Key: key, Folder: folder}
	if absolute, err := filepath.Abs(folder); err == nil {
		h.Folder = absolute
	}
	cards, _ := net.Interfaces() // without them, the folder alone decides
	for _, card := range cards {
		// Bridges and the like have no device, and a new address at each start.
		if _, err := os.Stat(filepath.Join("/sys/class/net", card.Name, "device")); err == nil && len(card.HardwareAddr) > 0 {
			h.Cards = append(h.Cards, card.HardwareAddr.String())
		}
	}
	return h
}
