package hqclient

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// watchRetry is the pause after a watch has found no majority.
const watchRetry = 250 * time.Millisecond

// WatchStatus yields the scope's view now, whenever it may have changed, and at least about once a second.
// An error that matches ErrUnavailable is passing, and the watch goes on. Any other is the last, as is the end of ctx.
func (c *Client) WatchStatus(ctx context.Context, scope fleet.Scope) iter.Seq2[api.Status, error] {
	return watch[api.Status](ctx, c, statusPath(scope)+"&", 100*time.Millisecond)
}

// WatchRollout follows a version's latest rollout, in the way of WatchStatus.
func (c *Client) WatchRollout(ctx context.Context, v plan.Version) iter.Seq2[api.RolloutStatus, error] {
	return watch[api.RolloutStatus](ctx, c, pathOf("rollouts", v)+"?", 20*time.Millisecond)
}

// WatchRollback follows a version's withdrawal, in the way of WatchStatus.
func (c *Client) WatchRollback(ctx context.Context, v plan.Version) iter.Seq2[api.RollbackStatus, error] {
	return watch[api.RollbackStatus](ctx, c, pathOf("rollbacks", v)+"?", 2*time.Millisecond)
}

// watch long-polls a view. gap spaces the calls, since a busy fleet changes all the time.
func watch[View any](ctx context.Context, c *Client, prefix string, gap time.Duration) iter.Seq2[View, error] {
	return func(yield func(View, error) bool) {
		var none View
		for cursor := ""; ; {
			req := request{method: http.MethodGet, path: prefix + "after=" + url.QueryEscape(cursor)}
			if cursor != "" {
				// Otherwise the leader would work out every view once for each replica.
				req.headStart = api.MaxWatch + watchRetry
			}
			answer := c.race(ctx, req)
			view, err := decode[View](answer)
			if ctx.Err() == nil && (!yield(view, err) || err != nil && !errors.Is(err, ErrUnavailable)) {
				return
			}
			pause := gap
			if cursor = answer.header.Get(api.HeaderCursor); cursor == "" {
				pause = watchRetry
			}
			if !clock.Sleep(ctx, pause) {
				yield(none, ctx.Err())
				return
			}
		}
	}
}
