package site

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// orderTimeout is how long an order waits for its second disk.
	orderTimeout = 10 * time.Second
	// auditTimeout is how much longer it waits for its audit entry to reach the agents' disks.
	auditTimeout = time.Second
)

// authorize checks a request's token against the plan, and returns the token's name.
func (s *site) authorize(r *http.Request, roles ...plan.Role) (string, error) {
	return s.Authorize(s.settledPlan(r.Context()), r, roles...)
}

// settledPlan waits out the start of an agent, whose disk may list a token that has since been revoked.
func (s *site) settledPlan(ctx context.Context) (p *plan.Plan) {
	_ = s.await(ctx, func(now time.Duration) time.Duration { // a caller that has gone gets no plan
		if !s.rules.Current() && now < s.rules.Settles() {
			return s.rules.Settles()
		}
		p = s.plan
		return now
	})
	return p
}

func (s *site) currentPlan() *plan.Plan {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.plan
}

// order carries out an operator's decision. For a rollback it returns once two disks hold the stop order.
func (s *site) order(ctx context.Context, who string, o api.Order) (api.Receipt, error) {
	if strings.TrimSpace(o.Reason) == "" || len(o.Reason) > plan.MaxReason {
		return api.Receipt{}, rpc.Errorf(http.StatusBadRequest, "give a reason of at most %d bytes, for the audit log", plan.MaxReason)
	}
	var receipt api.Receipt
	s.mu.Lock()
	decisions, err := s.interpret(o, &receipt)
	s.mu.Unlock()
	if err != nil {
		return api.Receipt{}, err
	}
	for i := range decisions {
		decisions[i].By, decisions[i].Reason = who, o.Reason
	}
	decisions = s.decide(decisions...)
	receipt.Audit = auditEntry(decisions[0])
	if len(o.Versions) > 0 {
		receipt.Version, receipt.Versions = "", o.Versions
	}

	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	err = s.await(ctx, func(now time.Duration) time.Duration {
		if slices.ContainsFunc(decisions, func(d plan.Decision) bool { return !d.Permission() && !s.rules.Safe(d) }) {
			return now + orderTimeout
		}
		return now
	})
	if err != nil && s.isolated() {
		return api.Receipt{}, rpc.Errorf(http.StatusServiceUnavailable, "no node has the order: this site agent hears no other machine of its plant, "+
			"and passes the order on once it does. Give it to the other agent, or send it again")
	}
	if err != nil {
		return api.Receipt{}, rpc.Errorf(http.StatusServiceUnavailable, "the order is in force, but two disks have yet to save it; send it again, and if this lasts, see to the plant's disks")
	}
	receipt.AuditDisks = s.awaitAudit(ctx, decisions[0])
	if o.Kind == plan.OperatorRollback {
		receipt.SameWeights = s.sameWeights(versionsOf(o))
	}
	return receipt, nil
}

// sameWeights returns the versions in the plant's cache that share the weights of one of these, and are not withdrawn.
func (s *site) sameWeights(versions []plan.Version) (others []plan.Version) {
	s.mu.Lock()
	models, variants, memory := s.plan.Models, s.plan.Variants, s.rules.Memory()
	s.mu.Unlock()
	weights := func(v plan.Version) (all []plan.Digest) {
		for _, variant := range variants[v] {
			all = append(all, variant.Weights)
		}
		if files, err := s.Store.Scanned(models[v].Digest); err == nil {
			all = append(all, files.Weights())
		}
		return all
	}
	own := map[plan.Digest]bool{}
	for _, v := range versions {
		for _, digest := range weights(v) {
			own[digest] = true
		}
	}
	delete(own, plan.Digest{})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(models)), func(other plan.Version) bool {
		return len(own) == 0 || memory.WithdrawnHere(other) || slices.Contains(memory.Withdrawn, other) ||
			!slices.ContainsFunc(weights(other), func(digest plan.Digest) bool { return own[digest] })
	})
}

// awaitAudit gives the agents a moment to save a decision's audit entry, and returns how many have.
func (s *site) awaitAudit(ctx context.Context, d plan.Decision) (disks int) {
	deadline := clock.Now() + auditTimeout
	_ = s.await(ctx, func(now time.Duration) time.Duration { // the count is true however the wait ends
		if disks = s.rules.AuditDisks(d); disks >= len(s.Config.Agents) {
			return now
		}
		return deadline
	})
	return disks
}

// decide puts decisions in force together, so that no node hears of only some, and returns them as the audit has them.
func (s *site) decide(decisions ...plan.Decision) (recorded []plan.Decision) {
	var fresh []plan.Decision
	now := time.Now().UTC()
	s.update(func(time.Duration) {
		for _, d := range decisions {
			d.Time = now
			d, isFresh := s.rules.Decide(d)
			if recorded = append(recorded, d); isFresh {
				fresh = append(fresh, d)
			}
		}
	})
	for _, d := range fresh {
		// The reason stays in the audit log: it may name parts, and logs are often collected outside the plant.
		slog.Warn("local decision", "kind", d.Kind, "version", d.Version, "line", d.Line, "node", d.Node, "by", d.By)
	}
	return recorded
}

func (s *site) decideByCounts(l plan.Local, evidence string) {
	versions := []plan.Version{l.Version}
	if p := s.currentPlan(); p != nil && l.Withdraws() {
		versions = append(versions, p.Twins(l.Version)...)
	}
	for _, l.Version = range versions {
		s.decide(plan.Decision{Local: l, By: s.Identity.Name.ID, Reason: evidence})
	}
}

// interpret turns an order into decisions, and says in the receipt what else they do. It needs s.mu.
func (s *site) interpret(o api.Order, receipt *api.Receipt) ([]plan.Decision, error) {
	switch o.Kind {
	case plan.OperatorRollback:
		return s.rollBack(o, receipt)
	case plan.AllowStop:
		return s.allowStop(o.Line, o.Version)
	case plan.StartNode:
		return s.startNode(o.Node)
	default:
		return nil, rpc.Errorf(http.StatusBadRequest, "%.80q is not an order that an operator can give", o.Kind)
	}
}

// allowStop covers only the departures that the line's nodes wait for now, so that it does not outlast its cause.
// leaving, unless empty, is the version that the operator saw a node refuse to leave.
func (s *site) allowStop(id fleet.LineID, leaving plan.Version) ([]plan.Decision, error) {
	line := s.plan.Line(id)
	if line == nil {
		return nil, rpc.Errorf(http.StatusBadRequest, "plant %s has no line %.80q", s.plan.Plant, id)
	}
	d := plan.Decision{Local: plan.Local{Kind: plan.AllowStop, Line: id}}
	var declined, other plan.Version
	awaited := map[fleet.ModelName][]uint64{}
	for _, listed := range line.Nodes {
		heard, _ := s.rules.Node(listed.ID)
		r := heard.Report.Track(heard.Departs)
		switch {
		case r.Serving == "":
			continue
		case r.Cause == health.LineTooSmall:
			declined = r.About
		case leaving != "" && r.Serving != leaving && r.State == health.Refused:
			other = r.Serving
			continue
		case r.State == health.Refused:
			d.Version, d.Boot = r.Serving, heard.Awaits
		}
		if heard.Awaits != 0 {
			awaited[heard.Departs] = append(awaited[heard.Departs], heard.Awaits)
		}
	}
	if d.Version != "" {
		d.Permits = awaited[s.plan.Models[d.Version].Name]
		return []plan.Decision{d}, nil
	}
	if other != "" {
		return nil, rpc.Errorf(http.StatusConflict, "%s now waits to leave %s, and not %.80s; look at the line again", id, other, leaving)
	}
	if earlier, ok := s.justGiven(func(e plan.Decision) bool { return e.Kind == plan.AllowStop && e.Line == id }); ok && declined == "" {
		return []plan.Decision{earlier}, nil
	}
	if declined != "" {
		return nil, rpc.Errorf(http.StatusConflict,
			"%s is too small to try %s, and stopping would not change that: add a node, or give this order once %[2]s is promoted", id, declined)
	}
	return nil, rpc.Errorf(http.StatusConflict, "no node of %s has refused a swap, so the line need not stop", id)
}

// startNode covers only the node's present boot.
func (s *site) startNode(id fleet.NodeID) ([]plan.Decision, error) {
	memory := s.rules.Memory()
	if _, listed := memory.Line(id.Line()).Node(id); !listed {
		return nil, rpc.Errorf(http.StatusBadRequest, "plant %s has no node %.80q", s.plan.Plant, id)
	}
	heard, _ := s.rules.Node(id)
	report := heard.Report
	start := plan.Local{Kind: plan.StartNode, Line: id.Line(), Boot: report.Boot}
	if earlier, ok := s.justGiven(func(e plan.Decision) bool { return e.Local == start }); ok {
		return []plan.Decision{earlier}, nil
	}
	if report.Cause != health.CatchingUp && !report.Impaired(health.UnconfirmedPlan) {
		return nil, rpc.Errorf(http.StatusConflict, "%s is not waiting at %s to be started", id, s.Identity.Name)
	}
	return []plan.Decision{{Local: start, Node: id, Permits: []uint64{report.Boot}}}, nil
}

// justGiven finds a permission given under the plan in force, so that sending an order again gets the same receipt.
func (s *site) justGiven(match func(plan.Decision) bool) (plan.Decision, bool) {
	for _, d := range slices.Backward(s.rules.Audit()) {
		if d.Epoch == s.plan.Epoch && match(d) {
			return d, true
		}
	}
	return plan.Decision{}, false
}

// orders returns the stop orders that stand.
func (s *site) orders() plan.Orders {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.rules.Memory().Orders)
}
