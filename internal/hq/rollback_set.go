package hq

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// rollbackSetCalls adds the calls for several versions that go back as one change.
func (r rest) rollbackSetCalls() {
	answer(r, r.operation("rollback-set", "POST /v1/rollbacks", rollingBack, "Withdraw several versions for ever, as one change"), r.rollBackSet)
	answer(r, r.operation("preview-rollback-set", "POST /v1/previews/rollbacks", viewing, "Say what withdrawing several versions would do"),
		func(ctx context.Context, in *struct{ Body api.RollbackSet }) (api.RollbackPreview, error) {
			command, err := setOf(in.Body)
			if err != nil {
				return api.RollbackPreview{}, err
			}
			old, unread := r.archive().PublishedWith(ctx, r.machine.state(), command.Meta)
			all := rollout.Rollback{Versions: slices.Concat(command.Versions, old), Meta: command.Meta}
			preview, err := lookAhead(ctx, r.server, all, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (api.RollbackPreview, error) {
				return t.PreviewRollbackSet(state, command, now)
			})
			preview.Details = append(preview.Details, archiveLeftOut(unread)...)
			return preview, err
		})
	register(r, r.operation("rollback-set-progress", "GET /v1/rollbacks", viewing, "Show how far several rollbacks have come"), r.setProgress)
}

func setOf(set api.RollbackSet) (rollout.Rollback, error) {
	command := rollout.Rollback{Versions: set.Versions, Meta: set.Meta, WithoutFallback: set.WithoutFallback}
	if !command.IsSet() {
		return command, rollout.BadInput("name some versions, or the metadata that they were published with")
	}
	return command, nil
}

func (s *server) rollBackSet(ctx context.Context, in *struct{ Body api.RollbackSetRequest }) (out api.RollbackSetResult, _ error) {
	command, err := setOf(in.Body.RollbackSet)
	if err != nil {
		return out, err
	}
	p := propose(ctx, &in.Body.Options, command)
	if anticipate := callerOf(ctx).anticipate; anticipate != nil {
		anticipate(p.Request)
		return out, nil
	}
	var unread error
	out.Result, err = s.rollBack(ctx, p)
	// The versions in the state do not wait for a lost archive. Replicas have suspended them already.
	if rest := rollout.WithoutArchived(s.machine.state(), command); errors.Is(err, archive.ErrUnavailable) && rest.IsSet() {
		unread, p.ID, p.Command = err, pki.HashToken("rest of "+p.ID).String(), rest
		out.Result, err = s.rollBack(ctx, p)
	}
	if err != nil {
		return out, err
	}
	unread = cmp.Or(unread, s.rollBackArchived(ctx, p, command.Meta, &out.Result))
	out.Details = append(out.Details, archiveLeftOut(unread)...)
	// The metadata may by now select a version that was published after the rollback.
	state := s.machine.state()
	for _, v := range command.Members(state) {
		if state.IsWithdrawn(v) {
			out.Versions = append(out.Versions, v)
		}
	}
	return out, nil
}

// archivedAtOnce is how many versions one change takes out of the archive, since other rollbacks wait for it.
const archivedAtOnce = 100

// rollBackArchived withdraws the archive's versions with the metadata, and adds that to the result. No line can serve them, so
// they follow the rest of their set, which then waits for no disk.
func (s *server) rollBackArchived(ctx context.Context, p proposal, meta map[string]string, result *api.Result) error {
	old, err := s.archive().PublishedWith(ctx, s.machine.state(), meta)
	if err != nil {
		return err
	}
	p.ID, p.Expect, p.ExpectMark = "", nil, 0
	for some := range slices.Chunk(old, archivedAtOnce) {
		p.Command = rollout.Rollback{Versions: some}
		done, err := s.commit(ctx, p)
		if err != nil {
			return err
		}
		result.Epoch, result.Changed, result.Details = done.Epoch, true, append(result.Details, "from the archive, also "+done.Summary)
	}
	return nil
}

func archiveLeftOut(why error) []string {
	if why == nil {
		return nil
	}
	return []string{fmt.Sprintf("old versions in the archive may be left out, so repeat this rollback later (%v)", why)}
}

func (s *server) setProgress(ctx context.Context, in *struct {
	Versions []plan.Version `query:"versions" required:"true" maxItems:"100" doc:"Versions that are rolled back, with commas between them."`
	After    string         `query:"after" doc:"The last answer's Kestrel-Cursor. The call then waits up to a second for news."`
}) (*watched[[]api.RollbackStatus], error) {
	body, cursor, err := look(ctx, s, in.After, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (all []api.RollbackStatus, _ error) {
		for _, v := range in.Versions {
			progress, err := t.Rollback(state, v, now)
			if err != nil {
				return nil, err
			}
			all = append(all, progress)
		}
		return all, nil
	})
	return &watched[[]api.RollbackStatus]{cursor, body}, err
}
