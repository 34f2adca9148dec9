package replica

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// settleLimit is how long an override waits to hear that a majority has moved, beyond what a large state adds.
const settleLimit = 30 * time.Second

// pause keeps a replica's log still for an override: it hears no peer, proposes nothing and starts no election.
// A replica takes an invitation only within the pause in which it reported. A new history needs a majority of those,
// so whatever the old one commits, however late, is in the best log that was reported.
type pause struct {
	// ID names the override.
	ID  uint64
	For time.Duration
}

// paused also covers the time from taking an invitation to leaving the old history. It needs the lock, as does takePause.
func (r *Replica) paused() bool { return r.invited.Pause != 0 || time.Now().Before(r.pausedUntil) }

// takePause lets a later override take the pause over. Only the one that has it can end it.
func (r *Replica) takePause(p pause) {
	if p.For > 0 || p.ID == r.pausedBy {
		r.pausedBy, r.pausedUntil = p.ID, time.Now().Add(p.For)
	}
}

// Force starts a waiting cluster from the best log among the replicas that answer, which must be a majority (empty disks count).
// It applies that log to past, a spare machine, and next may then refuse. Acknowledged entries may be lost, so every replica
// applies the entry that next returns before any later one: it should audit the override and treat it as a restore.
// The error is ErrNotApplied or ErrUnknown.
func (r *Replica) Force(ctx context.Context, past StateMachine, next func() (entry []byte, err error)) error {
	return r.override(ctx, func(ctx context.Context, reports []report) (image, []byte, error) {
		log := r.genesis
		source, err := forcedSource(r.size(), reports)
		if err == nil && source.Number != 0 {
			log, err = r.fetch(ctx, source, false)
		}
		if err == nil {
			err = log.replay(past, log.last().Index)
		}
		if err != nil {
			return image{}, nil, err
		}
		entry, err := next()
		return log, entry, err
	})
}

// Seed replaces the whole cluster's state, whether it is waiting or working. A majority must answer; the rest drop what
// they hold when they return. It applies the best of their logs to past, a spare machine, which then has every entry that
// was or will be acknowledged, unless disks were lost. next returns the new state, as a snapshot that Restore accepts, and
// an entry to follow it. The error is ErrNotApplied or ErrUnknown.
func (r *Replica) Seed(ctx context.Context, past StateMachine, next func() (snapshot, entry []byte, err error)) error {
	return r.override(ctx, func(ctx context.Context, reports []report) (image, []byte, error) {
		if holders := inForce(r.size(), reports); len(holders) > 0 {
			log, err := r.fetch(ctx, best(holders), false)
			if err == nil {
				// A disk learns late that an entry is committed, so all of them count.
				err = log.replay(past, log.last().Index)
			}
			if err != nil {
				return image{}, nil, err
			}
		}
		snapshot, entry, err := next()
		return founding(snapshot), entry, err
	})
}

// override begins a new history, with the log that base returns followed by its first entry.
func (r *Replica) override(ctx context.Context, base func(context.Context, []report) (log image, first []byte, err error)) error {
	id, began := rand.Uint64()|1, time.Now()
	reports := r.pauseMajority(ctx, id)
	stopProlonging := r.keepPaused(ctx, id, reports)
	log, first, err := base(ctx, reports)
	if err == nil {
		log.History, err = nextHistory(r.size(), r.self, reports, log.Term, uint64(time.Now().UnixMilli()))
	}
	if err == nil {
		err = ctx.Err()
	}
	if err == nil {
		_, err = r.serveProlong(ctx, r.self, pause{id, r.tuning.pause}) // this process may have been frozen meanwhile
	}
	if err != nil {
		stopProlonging()
		r.survey(context.WithoutCancel(ctx), silenceLimit, pause{ID: id})
		return fmt.Errorf("%w: %w", ErrNotApplied, err)
	}
	log.Term = log.History.Term
	log.Entries = append(slices.Clip(log.Entries), entry{log.Term, envelop(kindEntry, ticket{}, first)})
	r.invite(ctx, reports, invitation{id, log})
	stopProlonging()

	// The replicas write and read the state, which takes about as long as it took to prepare.
	ctx, cancel := context.WithTimeout(ctx, settleLimit+2*time.Since(began))
	defer cancel()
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

// pauseMajority pauses the replicas, and returns their reports. While too few answer and some are silent, which on a busy
// machine may only mean slow, it asks again, for up to half of a pause.
func (r *Replica) pauseMajority(ctx context.Context, id uint64) []report {
	for began := time.Now(); ; {
		asked := time.Now()
		reports, _ := r.survey(ctx, silenceLimit, pause{id, r.tuning.pause})
		// A replica whose call back timed out refuses, and that too may only mean slow.
		someSilent := time.Since(asked) >= callBackLimit
		if len(reports) >= majority(r.size()) || !someSilent || time.Since(began) > r.tuning.pause/2 {
			return reports
		}
	}
}

func (r *Replica) invite(ctx context.Context, guests []report, in invitation) {
	var calls sync.WaitGroup
	for _, guest := range guests {
		calls.Go(func() {
			var err error
			if guest.Number == r.self {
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
