package hq

import (
	"context"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/signon"
	"kestrel/internal/hq/tracker"
	hqweb "kestrel/internal/hq/web"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// mountPages adds the control room, which is one more client of the API on the same mux.
func (s *server) mountPages(mux *http.ServeMux) {
	others := slices.Delete(slices.Clone(s.replicas), s.number-1, s.number)
	own := hqweb.Replica{
		Status:      s.ownStatus,
		Models:      func() []api.Model { return listModels(s.machine.state()) },
		Suspensions: s.ownSuspensions,
		Ended:       func(v plan.Version) string { return s.machine.state().EndedFile(v) },
		CanReplace:  func(v plan.Version) func(plan.Version) bool { return s.machine.state().CanReplace(v) },
		Freeze:      func() *api.Freeze { return s.machine.state().Frozen() },
		Reaches:     s.reaches,
		Preview: func(by, token string, command rollout.Command) (api.Result, error) {
			return s.preview(proposal{Request: rollout.Request{By: by, Login: s.loginOf(token), Reason: "yet to be typed", Command: command}})
		},
	}
	room := hqweb.Mount(mux, s.authority.SessionKey(), s, own, s.identity.Name.ID, others, noSuchCall)
	if s.signOn != nil {
		room.OfferSignOn(s.signOn.Pages(room.Enter))
	}
	mux.Handle("POST "+api.PathSignOn, rpc.Small(rpc.Handle(s.signOn.BeginDevice)))
	mux.Handle("POST "+api.PathSignOnWait, rpc.Small(rpc.Handle(s.signOn.FinishDevice)))
}

func noSuchCall(w http.ResponseWriter, r *http.Request) {
	rpc.WriteError(w, rpc.Errorf(http.StatusNotFound, "HQ has no call %.20s %.200q: see %s.json", r.Method, r.URL.Path, pathOpenAPI))
}

// ownStatus is the Status of web.Replica. The visitor's token has just been checked, with a majority behind it.
func (s *server) ownStatus(ctx context.Context) (api.Status, bool) {
	view, err := lookNow(ctx, s, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (api.FleetView, error) {
		return t.Summary(state, now), nil
	})
	s.explainNewcomers(view.Plants)
	return api.Status{FleetView: view, HQ: s.ownView()}, err == nil
}

// reaches is the Reaches of web.Replica.
func (s *server) reaches(v plan.Version, scope fleet.Scope) bool {
	if targets := s.machine.state().Targets[v]; targets != nil {
		for line := range targets.Lines {
			if scope.Covers(string(line)) || fleet.Scope(line).Covers(string(scope)) {
				return true
			}
		}
	}
	return false
}

// ownSuspensions is the Suspensions of web.Replica.
func (s *server) ownSuspensions() (all []hqweb.Suspension) {
	state := s.machine.state()
	for _, order := range s.suspensions.standing(state) {
		obeying, refusing, missed := s.suspensions.reach(state, order)
		// An order that is void in some plant, or on no disk, has only the answer to its form, which says why.
		if len(refusing) == 0 && s.suspensions.willBeDecided(state, order) {
			all = append(all, hqweb.Suspension{Decision: order.Decision, Obeying: obeying, Missed: missed})
		}
	}
	return all
}

// SignOuts implements web.SignOutStore.
func (s *server) SignOuts() ui.SignOuts { return s.ended().SignOuts }

// signOnOf names a sign-on among the browsers' sessions.
func signOnOf(p signon.Person) ui.Session {
	return ui.Session{Name: "the sign-on of " + p.Name, Expires: p.Expires.UnixNano()}
}

// SignOut implements web.SignOutStore.
func (s *server) SignOut(ctx context.Context, session ui.Session) error {
	if err := s.propose(ctx, &entry{SignOut: &session}); err != nil {
		return err
	}
	return s.log.SaveCommit(ctx)
}

// pageCalls adds the calls that the control room needs beyond the command line's.
func (r rest) pageCalls() {
	answer(r, r.operation("sign-out", "DELETE /v1/session", viewing, "End the sign-on that makes this call"),
		func(ctx context.Context, _ *struct{}) (struct{}, error) {
			person, _ := r.signOn.Open(pki.BearerToken(callerOf(ctx).request.Header))
			if person.Name == "" {
				return struct{}{}, rollout.BadInput("this is a token, and no sign-on: revoke it instead")
			}
			return struct{}{}, r.SignOut(ctx, signOnOf(person))
		})
	answer(r, r.operation("caller", "GET /v1/caller", access{role: plan.Viewer, local: true, stale: true}, "Say whose token this is"),
		func(ctx context.Context, _ *struct{}) (api.Caller, error) {
			c, state := callerOf(ctx), r.machine.state()
			out := api.Caller{Name: c.name, Role: r.roleOf(ctx), Epoch: state.Epoch, Seq: state.Seq}
			if c.stale {
				out.NoMajority, out.Closed = r.trouble(), r.whyClosed() != ""
			}
			return out, nil
		})
	answer(r, r.operation("preview-rollback", "POST /v1/previews/rollbacks/{version}", viewing, "Say what withdrawing a version would do"),
		func(ctx context.Context, in *struct {
			Version plan.Version `path:"version"`
			To      plan.Version `query:"to" doc:"The version to return to. The details then say what each line would serve."`
		}) (api.RollbackPreview, error) {
			command := rollout.Rollback{Version: in.Version, To: in.To}
			return lookAhead(ctx, r.server, command, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (api.RollbackPreview, error) {
				return t.PreviewRollback(state, in.Version, in.To, now)
			})
		})
}
