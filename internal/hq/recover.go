package hq

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

type forceQuery struct {
	Reason string `query:"reason" doc:"Why, for the audit history."`
}

type onPlant struct {
	Plant fleet.PlantID `path:"plant"`
	Body  api.RejoinRequest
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
	restore.RequestBody = octetStream("What GET /v1/backup gave. It is left out with from_plant.")
	restore.RequestBody.Required = false
	answer(r, restore, r.restore)
	answer(r, r.operation("force-start", "POST /v1/force-start", rescuing, "Start without the replicas or plants that HQ waits for"), r.forceStart)

	rejoin := func(op huma.Operation, decide func(context.Context, proposal) (api.Result, error)) {
		answer(r, op, func(ctx context.Context, in *onPlant) (api.Result, error) {
			command := rollout.Rejoin{Retire: in.Body.Retire, ShortenRetention: in.Body.ShortenRetention}
			var stocked []plan.Version
			var err error
			command.Divergence, err = lookNow(ctx, r.server, func(t *tracker.Tracker, s *rollout.State, _ time.Duration) (rollout.Divergence, error) {
				stocked = t.Stocked(in.Plant)
				return t.Divergence(s, in.Plant), nil
			})
			if err != nil {
				return api.Result{}, err
			}
			p := propose(ctx, &in.Body.Options, command)
			p.veto = r.checkRejoin(ctx, command.Plan, stocked)
			return decide(ctx, p)
		})
	}
	rejoin(r.operation("rejoin", "POST /v1/plants/{plant}/rejoin", administering, "Move a plant that has diverged to HQ's plan"), r.commit)
	rejoin(r.operation("preview-rejoin", "POST /v1/previews/plants/{plant}/rejoin", viewing, "Say what that would change in the plant"),
		func(_ context.Context, p proposal) (api.Result, error) {
			p.Reason = cmp.Or(p.Reason, "yet to be typed")
			result, err := r.preview(p)
			return result, cmp.Or(err, p.veto)
		})
}

func (s *server) backup(ctx context.Context, in *api.BackupQuery) (*huma.StreamResponse, error) {
	now, began := s.machine.current.Load(), time.Now().UTC()
	state := now.feeds.Mark(now.State)
	if err := checkWorthSaving(in, state); err != nil {
		return nil, err
	}
	if n := s.lackingSegments(state); n > 0 {
		return nil, fmt.Errorf("this replica has yet to copy %s of the archive from the others or the plants: try again in a minute, or restore a backup", prose.Count(n, "part"))
	}
	if lacking := state.Lacking(s.shelf.store.Has); len(lacking) > 0 {
		return nil, fmt.Errorf("this replica has yet to copy %s from the others; if none has them, publish or delete them", prose.Some(lacking))
	}
	return &huma.StreamResponse{Body: func(out huma.Context) {
		out.SetHeader("Content-Type", "application/x-tar")
		if err := s.writeBackup(ctx, s.whileAuthorized(ctx, plan.Backup, out.BodyWriter()), state, now.starts); err != nil {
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
	return s.propose(ctx, &entry{BackedUp: taken})
}
