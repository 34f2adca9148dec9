package relay

import (
	"slices"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// offer is a plan from HQ that waits for HQ's word that it is still current.
type offer struct {
	plan   *plan.Plan
	signed *plan.Signed
	// exchanges is how many had begun when it arrived. Only a later one confirms it.
	exchanges uint64
}

// Offer hands over a verified plan that came down the link, where it may have been held while HQ took it back.
//
// A plan that changes the fleet file or adds a token is set aside until HQ confirms it, since the next plan could not
// undo a line that had stopped or records that were deleted. What it withdraws or revokes is gone for ever,
// and so goes at once.
func (a *Agent) Offer(now time.Duration, p *plan.Plan, signed *plan.Signed) {
	switch {
	case p.Epoch <= a.Offered() || !p.Covers(a.memory.Plan.Point()):
	case a.memory.Plan == nil || sameFleet(a.memory.Plan, p) && !addsToken(a.memory.Plan, p):
		a.Take(now, p, signed)
	default:
		a.offer = offer{p, signed, a.link.begun}
		if a.latest == nil || a.latest.Epoch < p.Epoch {
			a.latest = p
		}
		a.urgent++
		a.Withdraw(p.Withdrawn, p.Withdrawals...)
	}
}

// Offered returns the highest epoch that the agent has, in force or set aside.
func (a *Agent) Offered() plan.Epoch {
	if a.offer.plan == nil {
		return a.memory.Epoch()
	}
	return max(a.memory.Epoch(), a.offer.plan.Epoch)
}

// revokeTokens remembers those of the hashes that the plan in force still has.
func (a *Agent) revokeTokens(hashes []plan.Digest) {
	if p := a.ForCallers(); p != nil {
		for _, t := range p.Tokens {
			if slices.Contains(hashes, t.Hash) {
				a.memory.RevokedTokens = append(slices.Clip(a.memory.RevokedTokens), t.Hash)
				a.changes++
			}
		}
	}
}

// ForCallers returns the plan in force, without the tokens that HQ has revoked since. It is nil if there is none.
func (a *Agent) ForCallers() *plan.Plan {
	later := a.latest != nil && a.latest.Epoch > a.memory.Epoch()
	if a.memory.Plan == nil || !later && len(a.memory.RevokedTokens) == 0 {
		return a.memory.Plan
	}
	p := *a.memory.Plan
	p.Tokens = slices.DeleteFunc(slices.Clone(p.Tokens), func(t plan.Token) bool {
		return later && !slices.Contains(a.latest.Tokens, t) || slices.Contains(a.memory.RevokedTokens, t.Hash)
	})
	return &p
}

// settleOffer takes the plan that was set aside if HQ calls it current, and otherwise drops it.
func (a *Agent) settleOffer(now time.Duration, e Exchange, c health.Confirmation) {
	o := a.offer
	if o.plan == nil || e.number <= o.exchanges || now-e.asked >= a.silenceLimit() {
		return
	}
	if a.offer = (offer{}); c.Epoch == o.plan.Epoch {
		a.Take(now, o.plan, o.signed)
	}
}

func sameFleet(a, b *plan.Plan) bool {
	return a.Settings == b.Settings && a.Site.Equal(b.Site) && a.SameRoster(b)
}

func addsToken(old, next *plan.Plan) bool {
	return slices.ContainsFunc(next.Tokens, func(t plan.Token) bool { return !slices.Contains(old.Tokens, t) })
}
