package site

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

const (
	// readyFor is how old a node's "ready" may be when the agent passes it on.
	readyFor = 100 * time.Millisecond
	// stillReadyTimeout bounds a check, which a node answers at once.
	stillReadyTimeout = time.Second
)

// prepare passes a changeover's announcement to a line's nodes. The agent keeps nothing of it.
func (s *site) prepare(ctx context.Context, _ string, p api.Prepare) (api.Preparation, error) {
	s.mu.Lock()
	plant, line, addrs := s.plan.Plant, s.plan.Line(p.Line), s.rules.Addresses()
	s.mu.Unlock()
	if line == nil {
		return api.Preparation{}, rpc.Errorf(http.StatusBadRequest, "plant %s has no line %.80q", plant, p.Line)
	}
	for i, typed := range p.Models {
		p.Models[i] = line.Meant(typed)
	}
	p.Models = slices.Compact(slices.Sorted(slices.Values(p.Models)))
	nodes := slices.DeleteFunc(slices.Clone(line.Nodes), func(n fleet.Node) bool { return n.Maintenance })
	if err := checkPrepare(line.Line, nodes, p.Models); err != nil {
		return api.Preparation{}, err
	}
	answers := askToPrepare(ctx, nodes, p, func(ctx context.Context, node fleet.NodeID, request poll.Prepare) (api.PreparedNode, error) {
		return rpc.Call[api.PreparedNode](ctx, s.LAN, addrs[node], rpc.PathPrepare, request)
	})
	some := func(state api.PrepareState) bool {
		return slices.ContainsFunc(answers, func(n api.PreparedNode) bool { return n.State == state })
	}
	ready := !some(api.PrepareLoading) && !some(api.PrepareRefused)
	if ready && !some(api.PrepareReady) {
		return api.Preparation{}, rpc.Errorf(http.StatusServiceUnavailable, "no node of %s answers this site agent", line.ID)
	}
	return api.Preparation{Ready: ready, Nodes: answers}, nil
}

// askToPrepare returns each node's answer. While it waits for one node, a later announcement may take another's slot, so it
// asks again those that said "ready" a while ago. That question announces nothing, or it would undo the later announcement.
func askToPrepare(ctx context.Context, nodes []fleet.Node, p api.Prepare,
	ask func(context.Context, fleet.NodeID, poll.Prepare) (api.PreparedNode, error),
) []api.PreparedNode {
	answers, heard := make([]api.PreparedNode, len(nodes)), make([]time.Time, len(nodes))
	var calls sync.WaitGroup
	call := func(i int, request poll.Prepare, timeout time.Duration, otherwise api.PrepareState) {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			answer, err := ask(ctx, nodes[i].ID, request)
			if err != nil || answer.ID != nodes[i].ID {
				answer = api.PreparedNode{ID: nodes[i].ID, State: otherwise}
			}
			answers[i], heard[i] = answer, time.Now()
		})
	}
	for i := range nodes {
		call(i, poll.Prepare{Line: p.Line, Models: p.Models, ID: p.ID}, poll.PrepareWait+poll.Window-stillReadyTimeout, api.PrepareSilent)
	}
	calls.Wait()
	for i := range nodes {
		if answers[i].State == api.PrepareReady && time.Since(heard[i]) > readyFor {
			call(i, poll.Prepare{Line: p.Line, Check: p.Models}, stillReadyTimeout, api.PrepareLoading)
		}
	}
	calls.Wait()
	return answers
}

func checkPrepare(line fleet.Line, nodes []fleet.Node, models []fleet.ModelName) error {
	if len(models) == 0 {
		return rpc.Errorf(http.StatusBadRequest, "name a model to prepare: %s has %s", line.ID, prose.Some(fleet.Spell(line.Names())))
	}
	for _, model := range models {
		if !line.Lists(model) {
			return rpc.Errorf(http.StatusBadRequest, "%s has no model %q: it has %s", line.ID, model, prose.Some(fleet.Spell(line.Names())))
		}
	}
	for _, node := range nodes {
		if node.Budget() < len(models) {
			return rpc.Errorf(http.StatusConflict, "%s has %s, too few for %d models", node.ID, prose.Count(node.Budget(), "slot"), len(models))
		}
	}
	return nil
}
