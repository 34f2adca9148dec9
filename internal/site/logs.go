package site

import (
	"context"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/nodelog"
	"kestrel/internal/rpc"
)

// logTimeout bounds the wait for a node that is frozen or cut off.
const logTimeout = 10 * time.Second

// serveLog passes a node's log on. The agent keeps nothing of it.
func (s *site) serveLog(w http.ResponseWriter, r *http.Request) {
	if _, err := s.authorize(r, plan.PlantOperator); err != nil {
		rpc.WriteError(w, err)
		return
	}
	id := fleet.NodeID(r.URL.Query().Get("node"))
	addr, heard := s.nodeAddrs()[id]
	if !heard {
		status := http.StatusBadRequest
		if line := s.currentPlan().Line(id.Line()); line != nil && slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return n.ID == id }) {
			status = http.StatusServiceUnavailable // the other agent may have heard it
		}
		rpc.WriteError(w, rpc.Errorf(status, "this site agent has heard no node %.80q", id))
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), logTimeout)
	defer cancel()
	log, err := rpc.Call[nodelog.Log](ctx, s.LAN, addr, nodelog.PathOnNode, nodelog.Query{Node: id})
	switch {
	case rpc.StatusOf(err) == http.StatusNotFound:
		rpc.WriteError(w, rpc.Errorf(http.StatusConflict, "%s runs an earlier release, so its log is only on its own machine", id))
	case err != nil:
		rpc.WriteError(w, rpc.Errorf(http.StatusServiceUnavailable, "%s does not answer: %v", id, err))
	default:
		rpc.WriteJSON(w, http.StatusOK, log)
	}
}
