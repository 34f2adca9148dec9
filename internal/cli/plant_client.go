package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

const (
	// agentHedge is how long one site agent may stay silent before the next is asked as well.
	agentHedge = 250 * time.Millisecond
	// agentPatience bounds the wait for any agent to begin its answer.
	agentPatience = 30 * time.Second
)

// plantClient calls whichever of a plant's site agents answers. Every call of theirs is safe to repeat.
type plantClient struct {
	agents []string
	token  string
	client *http.Client
}

// inPlant makes the body of a command that talks to a plant's site agents.
func (a *app) inPlant(run func(ctx context.Context, client *plantClient, args []string) error) runE {
	return func(cmd *cobra.Command, args []string) error {
		client, err := a.plant()
		if err != nil {
			return err
		}
		return run(cmd.Context(), client, args)
	}
}

// plant returns a client for the site agents in the operator's configuration.
func (a *app) plant() (*plantClient, error) {
	operator, err := a.operator()
	if err != nil {
		return nil, err
	}
	if len(operator.Agents) == 0 {
		return nil, badInput(errors.New("the configuration lists no agents: plant commands need a plant's file, not HQ's"))
	}
	tlsConfig, err := pki.OperatorTLS(operator.CA, pki.Site)
	if err != nil {
		return nil, badInput(err)
	}
	client := rpc.NewClient(tlsConfig, operator.ProxyURL())
	client.Transport = &ownPlantOnly{RoundTripper: client.Transport}
	return &plantClient{agents: operator.Agents, token: operator.Token, client: client}, nil
}

// call sends in as JSON, unless it is nil, and decodes the answer into out.
func (c *plantClient) call(ctx context.Context, method, path string, in, out any) error {
	_, err := c.callNamed(ctx, method, path, in, out)
	return err
}

// callNamed is call, and also returns the agent that has answered. Two addresses may lead to the same one.
func (c *plantClient) callNamed(ctx context.Context, method, path string, in, out any) (sender pki.Name, err error) {
	var body []byte
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return pki.Name{}, err
		}
	}
	resp, err := c.do(ctx, method, path, body)
	if err != nil {
		return pki.Name{}, err
	}
	defer resp.Body.Close()
	return rpc.Sender(resp), outcomeUnknown(json.NewDecoder(resp.Body).Decode(out))
}

// do returns the first 200 that any agent gives; the caller closes its body. A refusal (4xx) comes back as a
// *rpc.Error. If every agent fails or answers 503, the error says so for each, and the outcome is unknown.
func (c *plantClient) do(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	race, endRace := context.WithTimeout(ctx, agentPatience)
	defer endRace()
	type answer struct {
		resp *http.Response
		err  error
	}
	answers := make(chan answer, len(c.agents))
	var failures []error
	for asked := 0; len(failures) < len(c.agents); {
		var hedge <-chan time.Time
		if asked < len(c.agents) {
			agent := c.agents[asked]
			go func() {
				resp, err := c.ask(ctx, race, agent, method, path, body) //nolint:bodyclose // handed to the caller
				answers <- answer{resp, err}
			}()
			asked++
			hedge = time.After(agentHedge)
		}
		select {
		case <-hedge:
		case got := <-answers:
			if refusal, ok := errors.AsType[*rpc.Error](got.err); ok && refusal.Status < http.StatusInternalServerError {
				return nil, refusal
			}
			if got.err == nil {
				return got.resp, nil
			}
			failures = append(failures, got.err)
		}
	}
	return nil, outcomeUnknown(fmt.Errorf("no site agent completed the request; it is safe to repeat:\n%w", errors.Join(failures...)))
}

// ask calls one agent. The race's end stops the wait for an answer, but not the reading of one that has begun.
func (c *plantClient) ask(ctx, race context.Context, agent, method, path string, body []byte) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer context.AfterFunc(race, func() { cancel(fmt.Errorf("no answer in %s", agentPatience)) })()
	resp, err := rpc.SendAs(ctx, c.client, c.token, method, agent, path, "application/json", body)
	if rpc.StatusOf(err) != 0 { // any other error names the agent already
		return nil, fmt.Errorf("%s: %w", agent, err)
	}
	return resp, err
}
