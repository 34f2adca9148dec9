package site

import (
	"context"
	"encoding/base64"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/spare"
)

// replace opens an order for a spare, once the node has proved to be silent.
func (s *site) replace(ctx context.Context, who string, in api.ReplaceRequest) (api.Replacement, error) {
	if strings.TrimSpace(in.Reason) == "" || len(in.Reason) > plan.MaxReason {
		return api.Replacement{}, rpc.Errorf(http.StatusBadRequest, "give a reason of at most %d bytes, for the audit log", plan.MaxReason)
	}
	p := s.currentPlan()
	if line := p.Line(in.Node.Line()); line == nil || !slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return n.ID == in.Node }) {
		return api.Replacement{}, rpc.Errorf(http.StatusBadRequest, "plant %s has no node %.80q", p.Plant, in.Node)
	}
	silent, err := s.awaitSilence(ctx, in.Node)
	if err != nil {
		return api.Replacement{}, err
	}
	if !silent {
		if holder, replaced := s.spares.get().Last(in.Node, func(o spare.Order) bool { return o.Key != "" }); replaced && repeats(holder, who, in) {
			return api.Replacement{Audit: auditOf(holder), Done: true}, nil
		}
		return api.Replacement{}, rpc.Errorf(http.StatusConflict, "%s answers, so nothing was changed: if it is to be replaced, switch it off first", in.Node)
	}
	if !s.connected() && !slices.ContainsFunc(s.currentPlan().Joins, func(j plan.Join) bool { return s.admits(j, in.Node) }) {
		return api.Replacement{}, rpc.Errorf(http.StatusConflict, "plant %s is cut off, and knows no join token that a spare could show: "+
			"an admin at HQ makes one with 'kestrel token create NAME --role join-node --plant %[1]s --expires 720h'", p.Plant)
	}
	order := spare.Order{Node: in.Node, By: who, Time: time.Now().UTC(), Reason: in.Reason}
	if err := s.spares.change(func(b spare.Book) spare.Book { return b.Opening(order) }); err != nil {
		return api.Replacement{}, err
	}
	slog.Warn("local decision", "kind", api.ReplaceNode, "node", in.Node, "by", who)
	_, _ = s.shareSpares(ctx, "") // one agent is enough, and the other hears of it when it is back
	if open, waits := s.spares.get().Waiting(in.Node); waits {
		order = open
	}
	return api.Replacement{Audit: auditOf(order)}, nil
}

// repeatWithin is for how long the same command counts as a repeat of an order, and not as the next replacement.
const repeatWithin = 10 * time.Minute

func repeats(o spare.Order, who string, in api.ReplaceRequest) bool {
	return o.By == who && o.Reason == in.Reason && time.Since(o.Time).Abs() < repeatWithin
}

// awaitSilence waits until the node has been silent for long enough, or is heard again.
func (s *site) awaitSilence(ctx context.Context, node fleet.NodeID) (silent bool, _ error) {
	const look = 100 * time.Millisecond
	for began := clock.Now(); ; {
		waited := clock.Now() - began
		silence, _ := s.shareSpares(ctx, node) // a dead agent must not keep a line stopped
		if silence >= spare.Silence || silence < waited {
			return silence >= spare.Silence, nil
		}
		if !clock.Sleep(ctx, look) {
			return false, ctx.Err()
		}
	}
}

// admitSpare gives a provisional certificate to a machine that an order lets in, and reports whether there was one.
func (s *site) admitSpare(ctx context.Context, e rpc.Enrolment) (_ pki.Grant, admitted bool, _ error) {
	claim, err := s.Identity.Examine(e.Application)
	if err != nil || claim.Name.Role != pki.Node || len(e.Held) > 0 || s.Identity.IsRevoked(claim.Key) {
		return pki.Grant{}, false, nil //nolint:nilerr // HQ decides on all others
	}
	node, token := fleet.NodeID(claim.Name.ID), pki.HashToken(e.Token)
	if _, waits := s.spares.get().Waiting(node); waits && s.mayJoin(ctx, node, token) {
		if e.Trial {
			return pki.Grant{}, true, nil
		}
		_, _ = s.shareSpares(ctx, "") // the other agent may have admitted a spare, or heard the node
		machine := spare.Spare{Key: claim.Key, Token: token, Request: base64.StdEncoding.EncodeToString(e.Request), Bar: s.Identity.BarOn(claim.Name)}
		machine.Sponsor = s.Identity.KeyID()
		admit := func(b spare.Book) spare.Book { return b.Lapsing(s.answers).Admitting(node, machine) }
		if err := s.spares.change(admit); err != nil {
			return pki.Grant{}, true, err
		}
		_, _ = s.shareSpares(ctx, "")
	}
	// A spare that has missed the answer asks again with the same key.
	holder, admitted := s.spares.get().Last(node, func(o spare.Order) bool { return o.Key == claim.Key })
	if !admitted || s.Identity.IsRevoked(claim.Key) {
		return pki.Grant{}, false, nil
	}
	claim.Bar, claim.Admission.Token = holder.Bar, holder.Token
	slog.Info("admitted a spare", "node", node, "key", claim.Key)
	grant, err := s.Identity.Sponsor(claim)
	return grant, true, err
}

// mayJoin reports whether the plan lists the join token, and it is in force for the node's name.
func (s *site) mayJoin(ctx context.Context, node fleet.NodeID, token plan.Digest) bool {
	p := s.settledPlan(ctx)
	return p != nil && slices.ContainsFunc(p.Joins, func(j plan.Join) bool { return j.Hash == token && s.admits(j, node) })
}

func (s *site) admits(j plan.Join, node fleet.NodeID) bool {
	return s.inForce(j) && s.MayJoin(node, j.Hash)
}

func (s *site) inForce(j plan.Join) bool {
	now, _ := s.hqTime.now()
	return now.Before(j.Expires)
}
