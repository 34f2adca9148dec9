package hqclient

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// RollbackSet withdraws several versions for ever, as one change.
func (c *Client) RollbackSet(ctx context.Context, req api.RollbackSetRequest) (api.RollbackSetResult, error) {
	return call[api.RollbackSetResult](ctx, c, request{method: http.MethodPost, path: "/v1/rollbacks", changes: true}, req)
}

// PreviewRollbackSet says what that would do.
func (c *Client) PreviewRollbackSet(ctx context.Context, set api.RollbackSet) (api.RollbackPreview, error) {
	return call[api.RollbackPreview](ctx, c, request{method: http.MethodPost, path: "/v1/previews/rollbacks"}, set)
}

// RollbacksProgress returns how far the withdrawal of each version has come.
func (c *Client) RollbacksProgress(ctx context.Context, versions []plan.Version) (all []api.RollbackStatus, _ error) {
	for some := range slices.Chunk(versions, api.MaxRollbacksAsked) {
		progress, err := get[[]api.RollbackStatus](ctx, c, progressPath(some))
		if err != nil {
			return nil, err
		}
		all = append(all, progress...)
	}
	return all, nil
}

// WatchRollbacks follows the withdrawals of up to api.MaxRollbacksAsked versions, in the way of WatchStatus.
func (c *Client) WatchRollbacks(ctx context.Context, versions []plan.Version) iter.Seq2[[]api.RollbackStatus, error] {
	return watch[[]api.RollbackStatus](ctx, c, progressPath(versions)+"&", 20*time.Millisecond)
}

func progressPath(versions []plan.Version) string {
	names := make([]string, len(versions))
	for i, v := range versions {
		names[i] = url.QueryEscape(string(v))
	}
	return "/v1/rollbacks?versions=" + strings.Join(names, ",")
}
