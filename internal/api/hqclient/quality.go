package hqclient

import (
	"context"
	"net/url"
	"strconv"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// Quality returns recall and false rejects over time.
func (c *Client) Quality(ctx context.Context, q api.QualityQuery) ([]api.Quality, error) {
	query := url.Values{
		"version": {string(q.Version)}, "plant": {string(q.Plant)}, "every": {q.Every}, "model": {q.Model},
		"by_plant": {strconv.FormatBool(q.ByPlant)}, "by_class": {strconv.FormatBool(q.ByClass)},
	}
	return get[[]api.Quality](ctx, c, "/v1/quality?"+query.Encode())
}

// Report returns the report on a version that was rolled back.
func (c *Client) Report(ctx context.Context, v plan.Version) (api.Report, error) {
	return get[api.Report](ctx, c, pathOf("rollbacks", v)+"/report")
}

// ReleaseReport returns the report on a version that passed its rollout.
func (c *Client) ReleaseReport(ctx context.Context, v plan.Version) (api.ReleaseReport, error) {
	return get[api.ReleaseReport](ctx, c, pathOf("rollouts", v)+"/report")
}
