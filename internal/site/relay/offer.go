package relay

import (
	"slices"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// offer is a plan from HQ that waits for HQ's lease that it is still current.
type offer struct {
	plan   *plan.Plan
	signed *plan.Signed
	terms  plan.Digest
	// exchanges is how many had begun when a plan first brought those terms. Only a later one confirms it.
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
	case a.memory.Plan == nil || sameFleet(a.memory.Plan, p) && !addsToken(a.memory.Plan, p) && !a.misleadsOldNode(p):
		a.Take(now, p, signed)
	default:
		next := offer{p, signed, p.Terms(), a.link.begun}
		if next.terms == a.offer.terms {
			next.exchanges = a.offer.exchanges
		}
		a.offer = next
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

// Revoked reports that the agent has taken a list of revocations, which the held polls are to pass on.
func (a *Agent) Revoked(tokens map[plan.Digest]bool) {
	a.revokeTokens(tokens)
	a.news++
}

// revokeTokens remembers those of the tokens that the plan in force still lists.
func (a *Agent) revokeTokens(tokens map[plan.Digest]bool) {
	if a.memory.Plan == nil {
		return
	}
	for _, t := range a.memory.Plan.Tokens {
		if tokens[t.Hash] && !slices.Contains(a.memory.RevokedTokens, t.Hash) {
			a.memory.RevokedTokens = append(slices.Clip(a.memory.RevokedTokens), t.Hash)
			a.changes++
		}
	}
}

// Hurried returns a poll that is due at once, if there is such a list to pass on or ask for.
func (h WaitingPoll) Hurried(due bool) WaitingPoll {
	if due {
		h.waiting = h.arrived - poll.MaxPollWait
	}
	return h
}

// settleOffer takes the plan that was set aside if HQ calls it or its terms current, and otherwise drops it. On a slow
// link, a busy HQ has always moved on to another epoch.
func (a *Agent) settleOffer(now time.Duration, e Exchange, c health.Confirmation) {
	o := a.offer
	if o.plan == nil || e.number <= o.exchanges || now-e.asked >= a.silenceLimit() {
		return
	}
	if a.offer = (offer{}); c.Epoch == o.plan.Epoch || c.Terms == o.terms && !a.misleadsOldNode(o.plan) {
		a.Take(now, o.plan, o.signed)
	}
}

func sameFleet(a, b *plan.Plan) bool {
	return a.Settings == b.Settings && a.Site.Equal(b.Site) && a.SameRoster(b)
}

func addsToken(old, next *plan.Plan) bool {
	return slices.ContainsFunc(next.Joins, func(j plan.Join) bool { return !slices.ContainsFunc(old.Joins, j.Same) }) ||
		slices.ContainsFunc(next.Tokens, func(t plan.Token) bool { return !slices.Contains(old.Tokens, t) })
}

// Tenure returns a number that changes with HQ's leader.
func (a *Agent) Tenure() uint64 { return a.link.last.Tenure }

// ShownEpoch returns the epoch for a status. A revocation counts as heard only once it is saved.
func (a *Agent) ShownEpoch() plan.Epoch {
	if sameTrust(a.saved.Memory.Plan, a.memory.Plan) {
		return a.memory.Epoch()
	}
	return a.saved.Memory.Epoch()
}

// sameTrust reports whether two plans let in the same tokens and machines. Either may be nil.
func sameTrust(a, b *plan.Plan) bool {
	return a == b || a != nil && b != nil && !addsToken(a, b) && !addsToken(b, a) && slices.Equal(a.Revoked, b.Revoked) && a.Key == b.Key
}
