package site

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/host"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// orderTimeout is how long an order waits for its second disk.
	orderTimeout = 10 * time.Second
	// auditTimeout is how much longer it waits for its audit entry to reach the agents' disks.
	auditTimeout = time.Second
	maxReason    = 2000
)

// authorize checks a request's token against the plan, and returns the token's name.
func (s *site) authorize(r *http.Request, roles ...plan.Role) (string, error) {
	return host.Authorize(s.settledPlan(r.Context()), r, roles...)
}

// settledPlan waits out the start of an agent, whose disk may list a token that has since been revoked.
func (s *site) settledPlan(ctx context.Context) (p *plan.Plan) {
	_ = s.await(ctx, func(now time.Duration) time.Duration { // a caller that has gone gets no plan
		if !s.rules.Current() && now < s.rules.Settles() {
			return s.rules.Settles()
		}
		p = s.rules.ForCallers()
		return now
	})
	return p
}

func (s *site) currentPlan() *plan.Plan {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.plan
}

func (s *site) serveOrder(w http.ResponseWriter, r *http.Request) {
	who, err := s.authorize(r, plan.PlantOperator)
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.Handle(func(ctx context.Context, _ pki.Name, o api.Order) (api.Receipt, error) { return s.order(ctx, who, o) }).ServeHTTP(w, r)
}

// order carries out an operator's decision, and returns once two disks hold it.
func (s *site) order(ctx context.Context, who string, o api.Order) (api.Receipt, error) {
	if strings.TrimSpace(o.Reason) == "" || len(o.Reason) > maxReason {
		return api.Receipt{}, rpc.Errorf(http.StatusBadRequest, "give a reason of at most %d bytes, for the audit log", maxReason)
	}
	s.mu.Lock()
	locals, err := s.interpret(o)
	s.mu.Unlock()
	if err != nil {
		return api.Receipt{}, err
	}
	entry := api.Audit{Order: o, Time: time.Now().UTC(), By: who}
	s.decide(entry, locals...)

	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	err = s.await(ctx, func(now time.Duration) time.Duration {
		if slices.ContainsFunc(locals, func(l plan.Local) bool { return !s.rules.OnTwoDisks(l) }) {
			return now + orderTimeout
		}
		return now
	})
	if err != nil {
		return api.Receipt{}, rpc.Errorf(http.StatusServiceUnavailable, "the order is in force, but no second machine has saved it yet; send it again")
	}
	return api.Receipt{Audit: entry, AuditDisks: s.awaitAudit(ctx, o), Held: s.leftWithNothing(o)}, nil
}

// awaitAudit gives the agents a moment to save an order's audit entry, and returns how many have.
func (s *site) awaitAudit(ctx context.Context, o api.Order) (disks int) {
	deadline := clock.Now() + auditTimeout
	_ = s.await(ctx, func(now time.Duration) time.Duration { // the count is true however the wait ends
		if disks = s.audit.disks(o); disks >= len(s.Config.Agents) {
			return now
		}
		return deadline
	})
	return disks
}

// leftWithNothing returns the lines on which a rollback has withdrawn the last good version.
func (s *site) leftWithNothing(o api.Order) (lines []fleet.LineID) {
	if o.Kind != plan.OperatorRollback {
		return nil
	}
	withdrawn := s.status().Withdrawn
	for _, line := range s.currentPlan().Lines {
		had := slices.ContainsFunc(line.Good, func(r plan.Release) bool { return r.Version == o.Version })
		if had && !slices.ContainsFunc(line.Good, func(r plan.Release) bool { return !slices.Contains(withdrawn, r.Version) }) {
			lines = append(lines, line.ID)
		}
	}
	return lines
}

// decide puts local decisions in force, and audits them unless they were in force already.
func (s *site) decide(entry api.Audit, locals ...plan.Local) {
	var fresh bool
	s.update(func(time.Duration) {
		fresh = len(s.rules.Memory().Locals.Missing(locals)) > 0
		s.rules.Decide(locals...)
		if fresh {
			s.audit.add(entry)
		}
	})
	if fresh {
		// The reason stays in the audit log: it may name parts, and logs are often collected outside the plant.
		slog.Warn("local decision", "kind", entry.Kind, "version", entry.Version, "line", entry.Line, "node", entry.Node, "by", entry.By)
	}
}

func (s *site) decideByCounts(l plan.Local, evidence string) {
	order := api.Order{Kind: l.Kind, Version: l.Version, Line: l.Line, Reason: evidence}
	s.decide(api.Audit{Order: order, Time: time.Now().UTC(), By: s.Identity.Name.ID, Rollout: l.Rollout, Wave: l.Wave}, l)
}

// interpret turns an order into decisions. It needs s.mu.
func (s *site) interpret(o api.Order) ([]plan.Local, error) {
	switch o.Kind {
	case plan.OperatorRollback:
		if _, listed := s.plan.Models[o.Version]; !listed && !slices.Contains(s.rules.Memory().Withdrawn, o.Version) {
			return nil, rpc.Errorf(http.StatusBadRequest, "plant %s has no version %.80q", s.plan.Plant, o.Version)
		}
		return []plan.Local{{Kind: o.Kind, Version: o.Version}}, nil
	case plan.AllowStop:
		return s.allowStop(o.Line)
	case plan.StartNode:
		return s.startNode(o.Node)
	default:
		return nil, rpc.Errorf(http.StatusBadRequest, "%.80q is not an order that an operator can give", o.Kind)
	}
}

// allowStop covers only the versions that the line is refused to leave now, so that it does not outlast its cause.
func (s *site) allowStop(line fleet.LineID) ([]plan.Local, error) {
	if s.plan.Line(line) == nil {
		return nil, rpc.Errorf(http.StatusBadRequest, "plant %s has no line %.80q", s.plan.Plant, line)
	}
	var locals []plan.Local
	for _, l := range s.rules.Memory().Locals {
		if l.Kind == plan.AllowStop && l.Line == line {
			locals = append(locals, l)
		}
	}
	var declined plan.Version
	earlier := len(locals)
	for id, heard := range s.rules.Nodes() {
		switch r := heard.Report; {
		case id.Line() != line || r.State != health.Refused || r.Serving == "":
		case r.Cause == health.LineTooSmall:
			// Leave to stop would do nothing now, and would stop the line unannounced at some later promotion or rollback.
			declined = r.About
		default:
			locals = append(locals, plan.Local{Kind: plan.AllowStop, Line: line, Version: r.Serving})
		}
	}
	if declined != "" && len(locals) == earlier {
		return nil, rpc.Errorf(http.StatusConflict,
			"%s is too small to try %s, and stopping would not change that: add a node, or give this order once %[2]s is promoted", line, declined)
	}
	if len(locals) == 0 {
		return nil, rpc.Errorf(http.StatusConflict, "no node of %s has refused a swap, so the line need not stop", line)
	}
	return locals, nil
}

// startNode covers only the node's present boot.
func (s *site) startNode(id fleet.NodeID) ([]plan.Local, error) {
	memory := s.rules.Memory()
	if _, listed := memory.Line(id.Line()).Node(id); !listed {
		return nil, rpc.Errorf(http.StatusBadRequest, "plant %s has no node %.80q", s.plan.Plant, id)
	}
	report := s.rules.Nodes()[id].Report
	start := plan.Local{Kind: plan.StartNode, Boot: report.Boot}
	if report.Cause != health.CatchingUp && !slices.Contains(memory.Locals, start) {
		return nil, rpc.Errorf(http.StatusConflict, "%s is not waiting at %s to be started", id, s.Identity.Name)
	}
	return []plan.Local{start}, nil
}
