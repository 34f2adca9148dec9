package site

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// readyFor is how old a node's "ready" may be when the agent passes it on.
	readyFor = 100 * time.Millisecond
	// stillReadyTimeout bounds a check, which a node answers at once.
	stillReadyTimeout = time.Second
)

// prepare takes a changeover's announcement over the API, and passes it on.
func (s *site) prepare(ctx context.Context, _ string, p api.Prepare) (api.Preparation, error) {
	p, err := s.announcements.NoteCall(clock.Now(), p)
	if err != nil {
		return api.Preparation{}, err
	}
	result, err := s.passOn(ctx, p)
	if result.Ready || slices.ContainsFunc(result.Nodes, func(n api.PreparedNode) bool { return n.State == api.PrepareRefused }) {
		s.announcements.Answered(p)
	}
	return result, err
}

// passOn asks a line's nodes after an announcement that has been noted.
func (s *site) passOn(ctx context.Context, p api.Prepare) (api.Preparation, error) {
	nodes, err := s.announcements.Nodes(clock.Now(), p)
	if err != nil {
		return api.Preparation{}, err
	}
	addrs := s.nodeAddrs()
	answers := askToPrepare(ctx, nodes, p, func(ctx context.Context, id fleet.NodeID, request poll.Prepare) (api.PreparedNode, error) {
		// A question goes first. Ages that waited in a socket, through a cut or a freeze, would make old announcements look new.
		answer, err := rpc.Call[api.PreparedNode](ctx, s.LAN, addrs[id], rpc.PathPrepare, poll.Prepare{Line: p.Line, Check: p.Models})
		if err != nil || len(request.Check) > 0 {
			return answer, err
		}
		node := nodes[slices.IndexFunc(nodes, func(n fleet.Node) bool { return n.ID == id })]
		return rpc.Call[api.PreparedNode](ctx, s.LAN, addrs[id], rpc.PathPrepare, s.announcements.Request(clock.Now(), p, node))
	})
	some := func(state api.PrepareState) bool {
		return slices.ContainsFunc(answers, func(n api.PreparedNode) bool { return n.State == state })
	}
	ready := !some(api.PrepareLoading) && !some(api.PrepareRefused)
	if ready && !some(api.PrepareReady) {
		return api.Preparation{}, rpc.Errorf(http.StatusServiceUnavailable, "no node of %s answers this site agent", p.Line)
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
	checkLineMates(answers)
	return answers
}

// checkLineMates takes back the "ready" of a node that leaves a name to its line mates, if each of those is silent or leaves it
// too. The node goes by what they said some seconds ago.
func checkLineMates(answers []api.PreparedNode) {
	for i, n := range answers {
		for _, model := range n.OnLineMates {
			keeps := func(mate api.PreparedNode) bool {
				return mate.State != api.PrepareSilent && !slices.Contains(mate.OnLineMates, model)
			}
			if n.State == api.PrepareReady && !slices.ContainsFunc(answers, keeps) {
				answers[i].State, answers[i].Reason = api.PrepareLoading, fmt.Sprintf("no node that answers has %s loaded", model)
			}
		}
	}
}
