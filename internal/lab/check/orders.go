package check

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// checkOrders makes sure that HQ decides each rollback that a replica answered with a stop order, and withdraws
// nothing for a revoked token.
func (r *Record) checkOrders(f *Finding) {
	decided, made := 0, r.entriesByReason()
	for _, c := range r.calls {
		if c.Revoked && made[c.ID] != nil {
			f.breach("HQ carried out %s, whose token it had revoked", c.ID)
		}
		if !c.Suspended {
			continue
		}
		undecided := func(v plan.Version) bool {
			return !slices.ContainsFunc(r.history, func(e *api.Entry) bool { return e.IsAbout(v) && (e.Action == api.ActionRollback || isRefusal(e)) })
		}
		// Nothing is promised if every disk with the order is lost.
		losesOrder := func(x Fault) bool {
			return x.Lossy && x.hits("hq") && x.Ended > c.Sent && x.Began < c.Received+r.setup.RollbackLimit
		}
		if !slices.ContainsFunc(c.named(), undecided) {
			decided++
		} else if !slices.ContainsFunc(r.faults, losesOrder) {
			f.breach("%s suspended %s at %s, and HQ never decided it", c.ID, c.Version, stamped(c.Received))
		}
	}
	f.count(decided, "replicas' stop orders decided")
}
