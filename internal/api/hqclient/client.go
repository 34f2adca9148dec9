// Package hqclient calls HQ's REST API, and finds a working replica by itself.
package hqclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// Client calls HQ. It is safe for concurrent use, and every call is bounded even if its context is not.
type Client struct {
	replicas    []string
	token, ca   string
	calls, bulk *http.Client
	// favourite is the index of the replica that answered last.
	favourite atomic.Int32
}

// NewClient returns a client for the replicas in the configuration.
func NewClient(operator config.Operator) (*Client, error) {
	if len(operator.Replicas) == 0 {
		return nil, errors.New("the configuration lists no HQ replicas")
	}
	tlsConfig, err := pki.OperatorTLS(operator.CA, pki.HQ)
	if err != nil {
		return nil, err
	}
	return &Client{
		replicas: operator.Replicas, token: operator.Token, ca: operator.CA,
		calls: rpc.NewCommandClient(tlsConfig, operator.ProxyURL()), bulk: rpc.NewBulkClient(tlsConfig, operator.ProxyURL()),
	}, nil
}

// Close closes the client's idle connections.
func (c *Client) Close() {
	c.calls.CloseIdleConnections()
	c.bulk.CloseIdleConnections()
}

// Status returns the view of a scope. Without a majority it still answers, with Stale set.
func (c *Client) Status(ctx context.Context, scope fleet.Scope) (api.Status, error) {
	return get[api.Status](ctx, c, statusPath(scope))
}

// BriefStatus is Status for a caller that reads the totals, and the rows of only what may need attention.
func (c *Client) BriefStatus(ctx context.Context, scope fleet.Scope) (api.Status, error) {
	return get[api.Status](ctx, c, statusPath(scope)+"&brief=true")
}

// History returns a page of the audit history, oldest first.
func (c *Client) History(ctx context.Context, q api.HistoryQuery) ([]*api.Entry, error) {
	query := url.Values{"version": {string(q.Version)}, "before": {strconv.FormatUint(q.Before, 10)}}
	if q.Search != "" {
		query.Set("search", q.Search)
	}
	if q.Brief {
		query.Set("brief", "true")
	}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return get[[]*api.Entry](ctx, c, "/v1/history?"+query.Encode())
}

// Models returns every version ever published, oldest first.
func (c *Client) Models(ctx context.Context) ([]api.Model, error) {
	return get[[]api.Model](ctx, c, "/v1/models")
}

// Republish gives the bytes of from a new name. It needs a reason.
func (c *Client) Republish(ctx context.Context, from, v plan.Version, o api.Options) (api.Result, error) {
	return c.changeOnceCopied(ctx, http.MethodPost, pathOf("models", v)+"/republish", api.RepublishRequest{Options: o, From: from})
}

// DeleteModel frees the bytes of a version that no line can need.
func (c *Client) DeleteModel(ctx context.Context, v plan.Version, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodDelete, pathOf("models", v), o)
}

// ApplyFleet replaces the roster. The result's details are the differences.
func (c *Client) ApplyFleet(ctx context.Context, req api.FleetRequest) (api.Result, error) {
	return c.change(ctx, http.MethodPut, "/v1/fleet", req)
}

// PreviewFleet returns what ApplyFleet would, and changes nothing.
func (c *Client) PreviewFleet(ctx context.Context, req api.FleetRequest) (api.Result, error) {
	return call[api.Result](ctx, c, request{method: http.MethodPost, path: "/v1/previews/fleet"}, req)
}

// Preview says what starting the rollout would do.
func (c *Client) Preview(ctx context.Context, file api.File) (api.Preview, error) {
	return call[api.Preview](ctx, c, request{method: http.MethodPost, path: "/v1/previews/rollout"}, api.StartRequest{File: file})
}

// Start starts a rollout.
func (c *Client) Start(ctx context.Context, file api.File, o api.Options) (api.Result, error) {
	return c.StartAs(ctx, api.StartRequest{Options: o, File: file})
}

// StartAs is Start with the whole request.
func (c *Client) StartAs(ctx context.Context, req api.StartRequest) (api.Result, error) {
	return c.change(ctx, http.MethodPost, "/v1/rollouts", req)
}

// Verb is a rollout command that takes only a version.
type Verb string

// The verbs. Advance needs a reason.
const (
	Pause   Verb = "pause"
	Resume  Verb = "resume"
	Approve Verb = "approve"
	Cancel  Verb = "cancel"
	Advance Verb = "advance"
)

// Steer applies the verb to a version's rollout.
func (c *Client) Steer(ctx context.Context, verb Verb, v plan.Version, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, pathOf("rollouts", v)+"/"+string(verb), o)
}

// AdvanceAs waives a wave's gate, with all of its options.
func (c *Client) AdvanceAs(ctx context.Context, v plan.Version, req api.AdvanceRequest) (api.Result, error) {
	return c.change(ctx, http.MethodPost, pathOf("rollouts", v)+"/"+string(Advance), req)
}

// Skip takes the lines in a scope out of a rollout. It needs a reason.
func (c *Client) Skip(ctx context.Context, v plan.Version, scope fleet.Scope, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, pathOf("rollouts", v)+"/skip", api.SkipRequest{Options: o, Scope: scope})
}

// Lift ends a version's holds within a scope. It needs a reason.
func (c *Client) Lift(ctx context.Context, v plan.Version, scope fleet.Scope, o api.Options) (api.Result, error) {
	return c.LiftAs(ctx, v, api.LiftRequest{Options: o, Scope: scope})
}

// LiftAs is Lift with all of its options.
func (c *Client) LiftAs(ctx context.Context, v plan.Version, req api.LiftRequest) (api.Result, error) {
	return c.change(ctx, http.MethodPost, pathOf("rollouts", v)+"/lift", req)
}

// Excuse frees the nodes in a scope from being required. It needs a reason.
func (c *Client) Excuse(ctx context.Context, v plan.Version, scope fleet.Scope, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodPost, pathOf("rollouts", v)+"/excuse", api.ExcuseRequest{Options: o, Scope: scope})
}

// Rollout returns the view of a version's latest rollout.
func (c *Client) Rollout(ctx context.Context, v plan.Version) (api.RolloutStatus, error) {
	return get[api.RolloutStatus](ctx, c, pathOf("rollouts", v))
}

// Explain returns the evidence on a version's latest rollout.
func (c *Client) Explain(ctx context.Context, v plan.Version) (api.Explanation, error) {
	return get[api.Explanation](ctx, c, pathOf("rollouts", v)+"/explanation")
}

// Rollback withdraws a version for ever. to may be empty. WatchRollback follows its progress.
func (c *Client) Rollback(ctx context.Context, v, to plan.Version, o api.Options) (api.Result, error) {
	return c.RollbackAs(ctx, v, api.RollbackRequest{Options: o, To: to})
}

// RollbackAs is Rollback with all that a request can say.
func (c *Client) RollbackAs(ctx context.Context, v plan.Version, req api.RollbackRequest) (api.Result, error) {
	return c.change(ctx, http.MethodPut, pathOf("rollbacks", v), req)
}

// CreateToken makes a token and returns its secret, which HQ cannot show again. plant is for the roles of a plant.
func (c *Client) CreateToken(ctx context.Context, name string, role plan.Role, plant fleet.PlantID, o api.Options) (secret string, _ api.Result, _ error) {
	secret = pki.NewToken()
	result, err := c.change(ctx, http.MethodPut, pathOf("tokens", name), api.TokenRequest{Options: o, Role: role, Plant: plant, Hash: pki.HashToken(secret)})
	return secret, result, err
}

// Tokens returns every token by name, revoked ones too.
func (c *Client) Tokens(ctx context.Context) ([]api.Token, error) {
	return get[[]api.Token](ctx, c, "/v1/tokens")
}

// RevokeToken ends a token.
func (c *Client) RevokeToken(ctx context.Context, name string, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodDelete, pathOf("tokens", name), o)
}

// Replicas asks each replica for its own view, in the order of the configuration. One that gives none has only Number and Trouble.
func (c *Client) Replicas(ctx context.Context) []api.Replica {
	views, senders := make([]api.Replica, len(c.replicas)), make([]pki.Name, len(c.replicas))
	var askers sync.WaitGroup
	for i := range views {
		askers.Go(func() {
			ctx, cancel := rpc.WithPatience(ctx, api.MaxWatch)
			defer cancel()
			answer := c.send(ctx, i, "", request{method: http.MethodGet, path: pathReplica})
			view, err := decode[api.Replica](answer)
			if err != nil {
				view = api.Replica{Number: i + 1, Trouble: err.Error()}
			}
			views[i], senders[i] = view, answer.sender
		})
	}
	askers.Wait()
	// A replica that two addresses lead to must not pass for two. It keeps the place of its own number, or else its first.
	for i, view := range views {
		own := slices.IndexFunc(senders, func(sender pki.Name) bool { return sender == senders[i] })
		if n := view.Number; n >= 1 && n <= len(senders) && senders[n-1] == senders[i] {
			own = n - 1
		}
		if senders[i].ID != "" && own != i {
			views[i] = api.Replica{Number: i + 1, Trouble: fmt.Sprintf("%s leads to %s: correct that address", c.replicas[i], senders[i].ID)}
		}
	}
	return views
}

const pathReplica = "/v1/replica"

func pathOf[T ~string](collection string, name T) string {
	return "/v1/" + collection + "/" + url.PathEscape(string(name))
}

func statusPath(scope fleet.Scope) string {
	return "/v1/status?scope=" + url.QueryEscape(string(scope))
}

func (c *Client) change(ctx context.Context, method, path string, in any) (api.Result, error) {
	return call[api.Result](ctx, c, request{method: method, path: path, changes: true}, in)
}

func get[Out any](ctx context.Context, c *Client, path string) (Out, error) {
	return decode[Out](c.race(ctx, request{method: http.MethodGet, path: path}))
}

func call[Out any](ctx context.Context, c *Client, req request, in any) (out Out, err error) {
	if req.body, err = json.Marshal(in); err != nil {
		return out, err
	}
	return decode[Out](c.race(ctx, req))
}

func decode[Out any](a attempt) (out Out, err error) {
	if a.err != nil {
		return out, a.err
	}
	if err := json.Unmarshal(a.body, &out); err != nil {
		return out, fmt.Errorf("read HQ's answer: %w", err)
	}
	return out, nil
}
