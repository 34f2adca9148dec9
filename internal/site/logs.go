package site

import (
	"context"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/nodelog"
	"kestrel/internal/rpc"
)

// logTimeout bounds the wait for a node that is frozen or cut off.
const logTimeout = 10 * time.Second

// serveLog passes a node's log on. The agent keeps nothing of it.
func (s *site) serveLog(r *http.Request) (log nodelog.Log, _ error) {
	id := fleet.NodeID(r.URL.Query().Get("node"))
	addr, heard := s.nodeAddrs()[id]
	if !heard {
		status := http.StatusBadRequest
		if line := s.currentPlan().Line(id.Line()); line != nil && slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return n.ID == id }) {
			status = http.StatusServiceUnavailable // the other agent may have heard it
		}
		return log, rpc.Errorf(status, "this site agent has heard no node %.80q", id)
	}
	ctx, cancel := context.WithTimeout(r.Context(), logTimeout)
	defer cancel()
	log, err := rpc.Call[nodelog.Log](ctx, s.LAN, addr, nodelog.PathOnNode, nodelog.Query{Node: id})
	if err != nil {
		return log, rpc.Errorf(http.StatusServiceUnavailable, "%s does not answer: %v", id, err)
	}
	return log, nil
}
