package replica

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// inviteLimit bounds the time from an override's survey to its last invitation, so that an override that was frozen
// half-way cannot wake up and undo what the cluster has done since.
const inviteLimit = 15 * time.Second

// Force starts a waiting cluster from the best log among the replicas that answer, which must be a majority (empty disks count).
// Acknowledged entries may be lost, so every replica applies the caller's entry before any later one: it should audit
// the override and treat it as a restore. The error is ErrNotApplied or ErrUnknown.
func (r *Replica) Force(ctx context.Context, entry []byte) error {
	return r.override(ctx, entry, func(ctx context.Context, reports []report) (image, error) {
		source, err := forcedSource(r.size(), reports)
		if err != nil || source.Number == 0 {
			return r.genesis, err
		}
		return r.fetch(ctx, source, false)
	})
}

// Seed replaces the whole cluster's state with the snapshot followed by the entry, whether it is waiting or working.
// A majority must answer; the rest drop what they hold when they return. The caller must have checked that Restore
// accepts the snapshot. The error is ErrNotApplied or ErrUnknown.
func (r *Replica) Seed(ctx context.Context, snapshot, entry []byte) error {
	return r.override(ctx, entry, func(context.Context, []report) (image, error) { return founding(snapshot), nil })
}

// override begins a new history, with the log that base returns followed by the first entry.
func (r *Replica) override(ctx context.Context, first []byte, base func(context.Context, []report) (image, error)) error {
	inviteCtx, cancel := context.WithTimeout(ctx, inviteLimit)
	defer cancel()
	reports, _ := r.survey(inviteCtx, silenceLimit)
	log, err := base(inviteCtx, reports)
	if err == nil {
		log.History, err = nextHistory(r.size(), r.self, reports, log.Term, uint64(time.Now().UnixMilli()))
	}
	if err == nil {
		err = inviteCtx.Err()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotApplied, err)
	}
	log.Term = log.History.Term
	log.Entries = append(slices.Clip(log.Entries), entry{log.Term, envelop(kindEntry, ticket{}, first)})
	r.invite(inviteCtx, reports, log)

	// An entry that commits in the new history shows that a majority has moved to it.
	for ctx.Err() == nil {
		s, _, err := r.commit(ctx, kindMark, nil)
		if err == nil && s.history == log.History {
			return nil
		}
		if err == nil {
			return fmt.Errorf("%w: the cluster went on without this override; see its status", ErrUnknown)
		}
	}
	return fmt.Errorf("%w: %s", ErrUnknown, r.Status().Trouble)
}

func (r *Replica) invite(ctx context.Context, guests []report, log image) {
	var calls sync.WaitGroup
	for _, guest := range guests {
		calls.Go(func() {
			var err error
			if in := (invitation{guest.Nonce, log}); guest.Number == r.self {
				_, err = r.serveInvitation(ctx, r.self, in)
			} else {
				_, err = call[bool](ctx, r, guest.Number, invitePath, in, transferSilenceLimit)
			}
			if err != nil {
				slog.Warn("a replica did not take the override", "replica", names(guest.Number), "error", err)
			}
		})
	}
	calls.Wait()
}
