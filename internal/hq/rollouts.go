package hq

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
)

var rollingBack = access{role: plan.Operator, changes: true, suspends: true}

func (r rest) rolloutCalls() {
	fleetCall := func(op huma.Operation, decide func(context.Context, proposal) (api.Result, error)) {
		answer(r, op, func(ctx context.Context, in *struct{ Body api.FleetRequest }) (api.Result, error) {
			file, err := fleet.Parse(in.Body.File.Name, []byte(in.Body.File.Text))
			if err != nil {
				return api.Result{}, err
			}
			var warnings []string
			var tooOld error
			command, err := lookNow(ctx, r.server, func(t *tracker.Tracker, s *rollout.State, now time.Duration) (rollout.ApplyFleet, error) {
				c := rollout.ApplyFleet{File: file, Initial: in.Body.Initial, Initials: in.Body.Initials, Retire: in.Body.Retire, ShortenRetention: in.Body.ShortenRetention}
				c.Idle, c.Serving = t.Activity(s, now)
				c.InUse = t.InUse(s, now)
				warnings, tooOld = t.CannotRunInitial(s, c), t.TooOldForInitial(s, c)
				return c, nil
			})
			if err != nil {
				return api.Result{}, err
			}
			p := propose(ctx, &in.Body.Options, command)
			p.veto = cmp.Or(tooOld, r.checkGiven(ctx, p, append(slices.Clip(command.Initials), command.Initial)...))
			result, err := decide(ctx, p)
			result.Details = slices.Concat(result.Details, warnings)
			return result, err
		})
	}
	fleetCall(r.operation("apply-fleet", "PUT /v1/fleet", operating, "Replace the roster"), r.commit)
	fleetCall(r.operation("preview-fleet", "POST /v1/previews/fleet", viewing, "Say what replacing the roster would do"),
		func(_ context.Context, p proposal) (api.Result, error) {
			result, err := r.preview(p)
			return result, cmp.Or(err, p.veto)
		})

	answer(r, r.operation("preview-rollout", "POST /v1/previews/rollout", viewing, "Say what starting a rollout would do"), r.previewRollout)
	answer(r, r.operation("start", "POST /v1/rollouts", publishing, "Start a rollout"), r.start)
	steer := func(verb hqclient.Verb, summary string, command func(plan.Version) rollout.Command) {
		answer(r, r.operation(string(verb), "POST /v1/rollouts/{version}/"+string(verb), operating, summary),
			func(ctx context.Context, in *onVersion[*api.Options]) (api.Result, error) {
				return r.commit(ctx, propose(ctx, in.Body, command(in.Version)))
			})
	}
	steer(hqclient.Pause, "Keep a rollout from advancing", func(v plan.Version) rollout.Command { return rollout.Pause{Version: v} })
	answer(r, r.operation("resume", "POST /v1/rollouts/{version}/resume", operating, "Undo a pause"),
		func(ctx context.Context, in *onVersion[*api.ResumeRequest]) (api.Result, error) {
			body := cmp.Or(in.Body, &api.ResumeRequest{})
			return r.commit(ctx, propose(ctx, &body.Options, rollout.Resume{Version: in.Version, Seen: body.Seen}))
		})
	steer(hqclient.Approve, "Let the next wave begin", func(v plan.Version) rollout.Command { return rollout.Approve{Version: v} })
	steer(hqclient.Cancel, "End a rollout without withdrawing its version", func(v plan.Version) rollout.Command { return rollout.Cancel{Version: v} })
	answer(r, r.operation("advance", "POST /v1/rollouts/{version}/advance", operating, "Waive the current wave's soak, evidence and present holds"),
		func(ctx context.Context, in *onVersion[*api.AdvanceRequest]) (api.Result, error) {
			body := cmp.Or(in.Body, &api.AdvanceRequest{})
			command, err := lookNow(ctx, r.server, func(t *tracker.Tracker, s *rollout.State, _ time.Duration) (rollout.Advance, error) {
				return t.Waiver(s, in.Version, body.Seen), nil
			})
			if err != nil {
				return api.Result{}, err
			}
			return r.commit(ctx, propose(ctx, &body.Options, command))
		})
	answer(r, r.operation("excuse", "POST /v1/rollouts/{version}/excuse", operating, "Free nodes from being required"),
		func(ctx context.Context, in *onVersion[api.ExcuseRequest]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.Excuse{Version: in.Version, Scope: in.Body.Scope}))
		})
	answer(r, r.operation("skip", "POST /v1/rollouts/{version}/skip", operating, "Take lines out of a rollout"),
		func(ctx context.Context, in *onVersion[api.SkipRequest]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.Skip{Version: in.Version, Scope: in.Body.Scope}))
		})
	answer(r, r.operation("lift", "POST /v1/rollouts/{version}/lift", operating, "Let a held version serve again"),
		func(ctx context.Context, in *onVersion[api.LiftRequest]) (api.Result, error) {
			return r.commit(ctx, propose(ctx, &in.Body.Options, rollout.Lift{Version: in.Version, Scope: in.Body.Scope, Seen: in.Body.Seen}))
		})
	answer(r, r.operation("rollback", "PUT /v1/rollbacks/{version}", rollingBack, "Withdraw a version for ever"),
		func(ctx context.Context, in *onVersion[*api.RollbackRequest]) (api.Result, error) {
			body := cmp.Or(in.Body, &api.RollbackRequest{})
			command := rollbackOf(in.Version, body)
			if anticipate := callerOf(ctx).anticipate; anticipate != nil {
				anticipate(propose(ctx, &body.Options, command).Request)
				return api.Result{}, nil
			}
			if command.To != "" {
				// A failure here must not hold up the rollback, and a repeat moves the lines that it has missed.
				command.Stuck, _ = lookNow(ctx, r.server, func(t *tracker.Tracker, s *rollout.State, now time.Duration) ([]fleet.LineID, error) {
					return t.Stuck(s, in.Version, now), nil
				})
			}
			p := propose(ctx, &body.Options, command)
			if lost := r.checkGiven(ctx, p, command.To); lost != nil {
				p.veto = fmt.Errorf("nothing was rolled back. %w. To stop %s now, roll it back without --to", lost, in.Version)
			}
			result, err := r.rollBack(ctx, p)
			if err != nil || command.To == "" {
				return result, err
			}
			// The rollback is saved, so it has succeeded even if this replica no longer leads.
			warnings, _ := lookNow(ctx, r.server, func(t *tracker.Tracker, s *rollout.State, _ time.Duration) ([]string, error) {
				return t.CannotRunTo(s, command.To), nil
			})
			result.Details = slices.Concat(result.Details, warnings)
			return result, nil
		})
	r.rollbackSetCalls()
}

func rollbackOf(v plan.Version, req *api.RollbackRequest) rollout.Rollback {
	return rollout.Rollback{Version: v, To: req.To, WithoutFallback: req.WithoutFallback}
}

func (s *server) readSpec(ctx context.Context, file api.File) (rollout.Spec, error) {
	spec, err := rollout.ParseSpec(file.Name, []byte(file.Text))
	spec.ByPublisher = s.roleOf(ctx) == plan.Publisher
	return spec, err
}

func (s *server) previewRollout(ctx context.Context, in *struct{ Body api.StartRequest }) (api.Preview, error) {
	spec, err := s.readSpec(ctx, in.Body.File)
	if err != nil {
		return api.Preview{}, err
	}
	return lookAhead(ctx, s, rollout.Start{Spec: spec}, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (api.Preview, error) {
		spec.Running = t.Running(state, spec.Version, now)
		preview, err := t.Preview(state, spec, now)
		unmet := t.Unmet(state, spec)
		preview.Warnings = append(preview.Warnings, unmet.Warnings...)
		return preview, cmp.Or(err, unmet.Refusal)
	})
}

func (s *server) start(ctx context.Context, in *struct{ Body api.StartRequest }) (api.Result, error) {
	spec, err := s.readSpec(ctx, in.Body.File)
	if err != nil {
		return api.Result{}, err
	}
	spec.Emergency = in.Body.Emergency
	lost := s.checkFiles(ctx, spec.Version)
	s.starting.Lock()
	defer s.starting.Unlock()
	unmet, err := lookNow(ctx, s, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (tracker.Unmet, error) {
		spec.Running = t.Running(state, spec.Version, now)
		return t.Unmet(state, spec), nil
	})
	if err != nil {
		return api.Result{}, err
	}
	p := propose(ctx, &in.Body.Options, rollout.Start{Spec: spec})
	p.veto = unmet.Refusal
	// A repeat of a file changes nothing, and so needs no model.
	if lost != nil {
		if would, _ := s.preview(p); would.Changed {
			p.veto = lost
		}
	}
	result, err := s.commit(ctx, p)
	result.Details = slices.Concat(result.Details, unmet.Warnings)
	if err != nil || result.Changed {
		return result, err
	}
	lacking, err := lookNow(ctx, s, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (tracker.Unmet, error) {
		return t.Lacking(state, spec.Version, now), nil
	})
	result.Details = slices.Concat(result.Details, lacking.Warnings)
	return result, cmp.Or(err, lacking.Refusal)
}
