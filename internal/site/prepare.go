package site

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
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
	ctx, cancel := context.WithTimeout(ctx, poll.PrepareHold+poll.Window)
	defer cancel()
	answers := make([]api.PreparedNode, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			answer, err := rpc.Call[api.PreparedNode](ctx, s.LAN, addrs[node.ID], rpc.PathPrepare, p)
			if err != nil || answer.ID != node.ID {
				answer = api.PreparedNode{ID: node.ID, State: api.PrepareSilent}
			}
			answers[i] = answer
		})
	}
	calls.Wait()
	some := func(state api.PrepareState) bool {
		return slices.ContainsFunc(answers, func(n api.PreparedNode) bool { return n.State == state })
	}
	ready := !some(api.PrepareLoading) && !some(api.PrepareRefused)
	if ready && !some(api.PrepareReady) {
		return api.Preparation{}, rpc.Errorf(http.StatusServiceUnavailable, "no node of %s answers this site agent", line.ID)
	}
	return api.Preparation{Ready: ready, Nodes: answers}, nil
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
