package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/rpc"
)

// This file chooses between a plant's agents. One that is cut off from its plant still answers, from a plan that may be old.

// isolatedHedge is how long the others are awaited after an agent has refused, or has said that it hears nobody.
const isolatedHedge = 3 * time.Second

// only returns a client for one of the agents.
func (c *plantClient) only(agent string) *plantClient {
	return &plantClient{agents: []string{agent}, token: c.token, client: c.client}
}

func (c *plantClient) putFirst(agent string) {
	i := slices.Index(c.agents, agent)
	c.agents = slices.Concat(c.agents[i:], c.agents[:i])
}

// status asks all agents, and returns the view of the one that knows most, which it puts first in the client's list.
func (c *plantClient) status(ctx context.Context) (api.SiteStatus, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		agent  string
		status api.SiteStatus
		err    error
	}
	answers := make(chan answer, len(c.agents))
	for _, agent := range c.agents {
		one := c.only(agent)
		go func() {
			got := answer{agent: agent}
			got.err = one.call(ctx, http.MethodGet, api.PathPlantStatus, nil, &got.status)
			answers <- got
		}()
	}
	var views []answer
	var failures []error
	var enough <-chan time.Time
	for waiting := true; waiting && len(views)+len(failures) < len(c.agents); {
		select {
		case <-enough:
			waiting = false
		case got := <-answers:
			switch {
			case isRevoked(got.err):
				return api.SiteStatus{}, got.err
			case got.err == nil && !got.status.Isolated:
				enough = time.After(agentHedge)
			case enough == nil && (got.err == nil || rpc.IsRefusal(got.err)):
				enough = time.After(isolatedHedge)
			}
			if got.err == nil {
				views = append(views, got)
			} else {
				failures = append(failures, got.err)
			}
		}
	}
	if i := slices.IndexFunc(failures, rpc.IsRefusal); len(views) == 0 && i >= 0 {
		return api.SiteStatus{}, failures[i]
	} else if len(views) == 0 {
		return api.SiteStatus{}, errors.Join(failures...)
	}
	best := slices.MaxFunc(views, func(a, b answer) int {
		heardByA, heardByB := nodesHeard(a.status), nodesHeard(b.status)
		return cmp.Or(
			// An agent that hears no node can pass no order on, however new its plan is.
			cmp.Compare(min(1, heardByA), min(1, heardByB)),
			cmp.Compare(a.status.Epoch, b.status.Epoch),
			cmp.Compare(heardByA, heardByB),
			cmp.Compare(slices.Index(c.agents, b.agent), slices.Index(c.agents, a.agent)),
		)
	})
	c.putFirst(best.agent)
	// HQ shows both agents' other warnings, but hears nothing of the plant's broker.
	for _, other := range views {
		for _, w := range other.status.Warnings {
			if other.agent != best.agent && w.Kind == api.WarningMQTT {
				best.status.Warnings = append(best.status.Warnings, w)
			}
		}
	}
	return best.status, nil
}

func nodesHeard(s api.SiteStatus) (n int) {
	for _, node := range s.Nodes {
		if node.State != health.Unknown {
			n++
		}
	}
	return n
}

// isRevoked reports whether an agent knows that the token is revoked. That is for ever, so an agent that takes it is behind.
func isRevoked(err error) bool {
	refusal, ok := errors.AsType[*rpc.Error](err)
	return ok && refusal.Message == api.TokenRevoked
}

// checkToken fails if an agent knows that the token is revoked, and puts the one that knows most first. It leaves any other
// failure to the call that follows, which may need neither the status nor its role.
func (c *plantClient) checkToken(ctx context.Context) error {
	if _, err := c.status(ctx); isRevoked(err) {
		return err
	}
	return nil
}

// order gives a decision to the agent that knows most. Its refusal is final, or a stale agent could take what a sound one has refused.
func (c *plantClient) order(ctx context.Context, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	if _, err := c.status(ctx); err != nil {
		return err
	}
	return c.postInTurn(ctx, agentPatience, path, "application/json", body, out)
}

// postInTurn asks the next agent only once the one before has failed, and leaves the one that answers first in the list.
// One that has failed may have acted all the same, so the next one's refusal leaves the outcome unknown.
func (c *plantClient) postInTurn(ctx context.Context, patience time.Duration, path, contentType string, body []byte, out any) error {
	var failures []error
	full := 0
	for _, agent := range c.agents {
		err := c.post(ctx, patience, agent, path, contentType, body, out)
		if err == nil || rpc.IsRefusal(err) && len(failures) == 0 {
			c.putFirst(agent)
			return err
		}
		// The status is left behind, since it would decide the command's.
		failures = append(failures, fmt.Errorf("%s: %s", agent, err.Error()))
		if rpc.StatusOf(err) == http.StatusInsufficientStorage {
			full++
		}
	}
	if full == len(failures) {
		return errors.Join(failures...)
	}
	return outcomeUnknown(fmt.Errorf("no site agent completed the request; it is safe to repeat:\n%w", errors.Join(failures...)))
}

func (c *plantClient) post(ctx context.Context, patience time.Duration, agent, path, contentType string, body []byte, out any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	resp, err := rpc.SendAs(ctx, c.client, c.token, http.MethodPost, agent, path, contentType, body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return json.NewDecoder(resp.Body).Decode(out)
}
