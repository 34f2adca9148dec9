package hq

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// rescuePatience bounds a restore's last step, and a start by force.
const rescuePatience = 30 * time.Second

type forceQuery struct {
	Reason string `query:"reason" doc:"Why, for the audit history."`
}

func (r rest) recoveryCalls() {
	backup := r.operation("backup", "GET /v1/backup", access{role: plan.Backup, local: true}, "Stream HQ's state, history and models")
	backup.Responses = map[string]*huma.Response{"200": {Description: "A tar archive.", Content: map[string]*huma.MediaType{"application/x-tar": {}}}}
	register(r, backup, r.backup)
	answer(r, r.operation("backup-saved", "POST /v1/backup/saved", access{role: plan.Backup}, "Say that a backup is on disk, if it was asked for with "+api.HeaderConfirms),
		func(ctx context.Context, _ *struct{}) (struct{}, error) {
			return struct{}{}, r.noteBackup(ctx, time.Now().UTC())
		})

	rescuing := access{role: plan.Admin, local: true, stale: true}
	restore := r.operation("restore", "PUT /v1/backup", rescuing, "Make a backup HQ's state")
	restore.RequestBody = octetStream("What GET /v1/backup gave.")
	answer(r, restore, r.restore)
	answer(r, r.operation("force-start", "POST /v1/force-start", rescuing, "Start without the replicas that HQ waits for"), r.forceStart)
}

func (s *server) backup(ctx context.Context, in *api.BackupQuery) (*huma.StreamResponse, error) {
	now, began := s.machine.current.Load(), time.Now().UTC()
	state := now.feeds.Mark(now.State)
	if err := checkWorthSaving(in, state); err != nil {
		return nil, err
	}
	if lacking := s.lacking(state); len(lacking) > 0 {
		return nil, fmt.Errorf("this replica has yet to copy %s from the others; if none has them, publish or delete them", prose.Some(lacking))
	}
	return &huma.StreamResponse{Body: func(out huma.Context) {
		out.SetHeader("Content-Type", "application/x-tar")
		if err := writeBackup(ctx, s.whileAuthorized(ctx, plan.Backup, out.BodyWriter()), state, now.starts, s.shelf.store); err != nil {
			slog.Error("backup failed", "error", err)
			// The status has been sent. This breaks the stream, so that no client takes it for whole.
			panic(http.ErrAbortHandler)
		}
		if out.Header(api.HeaderConfirms) != "" {
			return
		}
		if err := s.noteBackup(ctx, began); err != nil {
			slog.Warn("cannot record the time of a backup", "error", err)
		}
	}}, nil
}

// checkWorthSaving keeps a nightly job from putting what is left of a damaged HQ in the place of a good backup.
func checkWorthSaving(in *api.BackupQuery, state *rollout.State) error {
	switch {
	case state.Blank():
		return rpc.Errorf(http.StatusConflict, "HQ is empty, so there is nothing to back up: if it has lost its disks, run 'kestrel hq restore'")
	case state.Drill():
		return rpc.Errorf(http.StatusConflict, "this HQ was restored for a drill: back up the real one")
	case in.Replaces != "" && !continues(state, in.Replaces):
		return rpc.Errorf(http.StatusConflict, "the backup that would be replaced has changes that HQ lacks: restore it, or move it away")
	}
	return nil
}

// noteBackup commits the time of a backup for the metric. It is no change to the fleet, so the history omits it.
func (s *server) noteBackup(ctx context.Context, taken time.Time) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), api.Patience)
	defer cancel()
	// A replica of release 1 passes over an entry with this Seq.
	return s.propose(ctx, &entry{Format: logFormat, Seq: math.MaxUint64, BackedUp: taken})
}

func checkReason(reason string) error {
	if strings.TrimSpace(reason) == "" || len(reason) > rollout.MaxReason {
		return rollout.BadInput("this needs a reason of at most %d bytes for the audit history: give --reason", rollout.MaxReason)
	}
	return nil
}

func checkReplace(in *api.RestoreQuery, c caller, current, backup *rollout.State) error {
	switch empty := !c.stale && current.Blank(); { // without a majority, other replicas may hold what this one does not
	case in.Drill && !current.Drill() && (!empty || current.Seq > 0):
		return rpc.Errorf(http.StatusConflict, "a drill needs an empty HQ of its own, which no plant has reached: see 'A drill' in docs/hq.md")
	case !in.Drill && !in.Replace && !empty:
		return rpc.Errorf(http.StatusConflict, "HQ may hold changes that the backup of epoch %d lacks: give --replace to discard them", backup.Epoch)
	}
	return nil
}

func (s *server) restore(ctx context.Context, in *api.RestoreQuery) (api.Result, error) {
	c := callerOf(ctx)
	if err := checkReason(in.Reason); err != nil {
		return api.Result{}, err
	}
	archive := tar.NewReader(c.stream)
	label, backup, err := readBackupState(archive)
	if err != nil {
		return api.Result{}, err
	}
	if own := s.identity.Cluster(); label.Cluster != own && !in.Drill {
		return api.Result{}, rollout.BadInput("the backup is of cluster %.80q, and this is %s: the replicas need the identity folders of that cluster", label.Cluster, own)
	}
	if err := checkReplace(in, c, s.machine.state(), backup); err != nil {
		return api.Result{}, err
	}
	kept, err := storeBackupRest(ctx, archive, label, backup, s.shelf)
	if err != nil {
		return api.Result{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, rescuePatience)
	defer cancel()
	past := newMachine(s.founded)
	var result api.Result
	err = s.log.Seed(ctx, past, func() (snapshot, last []byte, err error) {
		// An upload can take hours, in which HQ may have taken changes or revoked the token.
		current := past.state()
		_, err = s.authorizeWithPeers(current, c.request, plan.Admin)
		if err := cmp.Or(err, checkReplace(in, c, current, backup)); err != nil {
			return nil, nil, err
		}
		var state *rollout.State
		restore := rollout.Restore{Drill: in.Drill, Ended: s.endings.known.Load().Ended}
		replaced := past.current.Load()
		state, result, err = backup.RestoreOver(replaced.feeds.Mark(current), restore, rollout.Request{By: c.name, Time: time.Now(), Reason: in.Reason})
		if err != nil {
			return nil, nil, err
		}
		if snapshot, err = (&committed{State: state, signOuts: replaced.signOuts, backedUp: label.Time, starts: kept.over(replaced.starts, state.Epoch)}).encode(); err != nil {
			return nil, nil, err
		}
		slog.Warn("restoring HQ from a backup", "by", c.name, "backup_epoch", backup.Epoch, "replaced_epoch", current.Epoch)
		// The snapshot has the whole restore, so the entry that must follow it only settles the request.
		last, err = json.Marshal(entry{Format: logFormat, Seq: state.Seq, Epoch: state.Epoch, ID: c.id, Settled: &settled{ID: c.id, Result: result}})
		return snapshot, last, err
	})
	return result, err
}

func (s *server) forceStart(ctx context.Context, in *forceQuery) (api.Result, error) {
	c := callerOf(ctx)
	if err := checkReason(in.Reason); err != nil {
		return api.Result{}, err
	}
	if !c.stale {
		return api.Result{}, rpc.Errorf(http.StatusConflict, "HQ has a majority, so there is nothing to force")
	}
	// The id is not the caller's, since a repeated one would leave the override out of the history.
	id := rand.Text()
	ctx, cancel := context.WithTimeout(ctx, rescuePatience)
	defer cancel()
	past := newMachine(s.founded)
	err := s.log.Force(ctx, past, func() ([]byte, error) {
		// The replica with the best log may have been too slow to say, when the call was admitted, that the token is revoked.
		// If its disk lagged, only its identity folder knows.
		if _, err := s.authorizeWithPeers(past.state(), c.request, plan.Admin); err != nil {
			return nil, err
		}
		slog.Warn("starting HQ by force", "by", c.name, "reason", in.Reason)
		return json.Marshal(entry{Format: logFormat, ID: id, Override: &override{By: c.name, Time: time.Now(), Reason: in.Reason, Ended: s.endings.known.Load().Ended}})
	})
	if err != nil {
		return api.Result{}, err
	}
	err = s.log.Barrier(ctx)
	e := s.machine.state().MadeBy(id)
	if e == nil {
		return api.Result{}, rpc.Errorf(http.StatusGatewayTimeout, "the replicas were told to start, but this one has not seen them do it: %v", err)
	}
	return e.Result(), nil
}
