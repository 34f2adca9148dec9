package hq

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
	"kestrel/internal/platform/build"
	"kestrel/internal/platform/clock"
)

type watchVersion struct {
	Version plan.Version `path:"version"`
	After   string       `query:"after" doc:"The last answer's Kestrel-Cursor. The call then waits up to a second for news."`
}

type watchScope struct {
	Scope string `query:"scope" default:"*" doc:"*, a plant, a line, a node, or a tag such as product=knuckle."`
	Brief bool   `query:"brief" doc:"Lists only the nodes, lines and deliveries that may need attention. The totals still count all."`
	After string `query:"after" doc:"The last answer's Kestrel-Cursor. The call then waits up to a second for news."`
}

type watched[View any] struct {
	Cursor string `header:"Kestrel-Cursor"`
	Body   View
}

func (r rest) viewCalls() {
	register(r, r.operation("status", "GET /v1/status", access{role: plan.Viewer, stale: true}, "Show rollouts, plants and nodes"), r.status)
	answer(r, r.operation("node", "GET /v1/nodes/{plant}/{line}/{node}", viewing, "Show a node's last failure, latency, disk and processor"), r.nodeDetail)
	answer(r, r.operation("get-fleet", "GET /v1/fleet", viewing, "Give the roster as a fleet file"), r.appliedFleet)
	versionView(r, r.operation("rollout", "GET /v1/rollouts/{version}", viewing, "Show a version's latest rollout"), archive.Archive.Version, (*tracker.Tracker).Rollout)
	versionView(r, r.operation("explain", "GET /v1/rollouts/{version}/explanation", viewing, "Show a rollout's evidence"), archive.Archive.Evidence, (*tracker.Tracker).Explain)
	versionView(r, r.operation("rollback-progress", "GET /v1/rollbacks/{version}", viewing, "Show how far a rollback has come"), archive.Archive.Version, (*tracker.Tracker).Rollback)
	answer(r, r.operation("history", "GET /v1/history", viewing, "List a page of the audit history, oldest first"),
		func(ctx context.Context, in *api.HistoryQuery) ([]*api.Entry, error) {
			page, err := r.archive().Search(ctx, r.machine.state(), *in)
			for i, entry := range page {
				if in.Brief {
					page[i] = new(*entry)
					page[i].Evidence = nil
				}
			}
			return page, err
		})
	answer(r, r.operation("replica", "GET /v1/replica", access{role: anyRole, local: true, stale: true}, "Show this replica's own view"),
		func(context.Context, *struct{}) (api.Replica, error) { return r.ownView(), nil })
}

func versionView[View any](r rest, op huma.Operation, from recalling, view func(*tracker.Tracker, *rollout.State, plan.Version, time.Duration) (View, error)) {
	register(r, op, func(ctx context.Context, in *watchVersion) (*watched[View], error) {
		recall, err := from(r.archive(), ctx, r.machine.state(), in.Version)
		if err != nil {
			return nil, err
		}
		body, cursor, err := look(ctx, r.server, in.After, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (View, error) {
			return view(t, recall.View(state), in.Version, now)
		})
		return &watched[View]{cursor, body}, err
	})
}

func (s *server) status(ctx context.Context, in *watchScope) (*watched[api.Status], error) {
	scope, err := fleet.ParseSelector(in.Scope)
	if err != nil {
		return nil, rollout.BadInput("%w", err)
	}
	view := func(t *tracker.Tracker, state *rollout.State, now time.Duration) (api.FleetView, error) {
		if in.Brief {
			return t.BriefStatus(state, scope, now)
		}
		return t.Status(state, scope, now)
	}
	out := &watched[api.Status]{Body: api.Status{Stale: callerOf(ctx).stale, HQ: s.ownView()}}
	if !out.Body.Stale {
		out.Body.FleetView, out.Cursor, err = look(ctx, s, in.After, view)
		s.explainNewcomers(out.Body.Plants)
		return out, err
	}
	s.mu.Lock()
	silentSince := s.leaderless
	s.mu.Unlock()
	out.Body.HQ.Trouble = s.trouble()
	out.Body.FleetView, err = view(newTracker(silentSince), s.machine.state(), clock.Now())
	return out, err
}

func (s *server) nodeDetail(ctx context.Context, in *struct {
	Plant string `path:"plant"`
	Line  string `path:"line"`
	Node  string `path:"node"`
}) (api.NodeDetail, error) {
	return lookNow(ctx, s, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (api.NodeDetail, error) {
		return t.NodeDetail(state, fleet.NodeID(in.Plant+"/"+in.Line+"/"+in.Node), now)
	})
}

func (s *server) appliedFleet(context.Context, *struct{}) (api.AppliedFleet, error) {
	state := s.machine.state()
	if len(state.Fleet.Plants) == 0 {
		return api.AppliedFleet{}, fmt.Errorf("%w: no fleet file has been applied yet", rollout.ErrRefused)
	}
	s.writingFleet.Lock()
	defer s.writingFleet.Unlock()
	text, err := state.Fleet.Text()
	if err != nil {
		return api.AppliedFleet{}, fmt.Errorf("%w: the fleet cannot be written as a file: %s", rollout.ErrRefused, err.Error())
	}
	return api.AppliedFleet{Epoch: state.Epoch, File: api.File{Name: "fleet.yaml", Text: text}}, nil
}

func (s *server) ownView() api.Replica {
	own, state := s.log.Status(), s.machine.state()
	closed := s.whyClosed()
	return api.Replica{
		Number: own.Number, Leader: own.Leader, Booting: own.Booting, Epoch: state.Epoch, Build: build.Version(),
		Level: build.Level, FleetLevel: state.Level,
		Silent: own.Silent, Closed: closed != "", Trouble: cmp.Or(own.Trouble, closed), Lacks: state.Lacking(s.shelf.store.Has),
		LacksArchive: s.lackingSegments(state),
	}
}

// lookRest is how much longer a watcher rests than its view takes. Reports wait while one is made, and a large fleet always has news.
const lookRest = 4

// look gives a view of the fleet and its cursor. If after is the current cursor, it first waits a while for news.
func look[View any](ctx context.Context, s *server, after string,
	view func(*tracker.Tracker, *rollout.State, time.Duration) (View, error)) (_ View, cursor string, _ error) {
	t, _ := s.leading()
	if t == nil {
		return *new(View), "", errNotLeader
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if rest := lookRest * t.lookTime[reflect.TypeFor[View]()]; after != "" {
		t.mu.Unlock()
		clock.Sleep(ctx, rest)
		t.mu.Lock()
	}
	if now := s.machine.current.Load(); after == t.cursor(now) {
		news := t.news
		t.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-news:
		case <-now.replaced:
		case <-time.After(api.MaxWatch):
		}
		t.mu.Lock()
	}
	if err := ctx.Err(); err != nil {
		return *new(View), "", err
	}
	now, began := s.machine.current.Load(), clock.Now()
	v, err := view(t.tracker, now.State, began)
	t.lookTime[reflect.TypeFor[View]()] = clock.Now() - began
	return v, t.cursor(now), err
}

func (t *tenure) cursor(now *committed) string {
	return fmt.Sprintf("%s.%d.%d", t.name, now.Seq, t.reports)
}

// lookNow is look for a caller that does not watch.
func lookNow[View any](ctx context.Context, s *server, view func(*tracker.Tracker, *rollout.State, time.Duration) (View, error)) (View, error) {
	v, _, err := look(ctx, s, "", view)
	return v, err
}
