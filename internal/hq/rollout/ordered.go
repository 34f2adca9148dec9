package rollout

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/plan"
)

// notableDelay is more than an ordinary rollback takes from its order to its commit.
const notableDelay = 2 * time.Second

// noteSuspensions puts into the history who had ordered the rollback, and when: without a majority that may be long before
// it is saved, and several people may have done so.
func (d *draft) noteSuspensions(req Request) {
	orders := without(req.Suspensions, func(o plan.Order) bool {
		return !d.IsWithdrawn(o.Version) || o.By == req.By && req.Time.Sub(o.Time) < notableDelay
	})
	for _, o := range slices.SortedFunc(slices.Values(orders), func(a, b plan.Order) int { return a.Time.Compare(b.Time) }) {
		d.detail("%s had ordered the rollback of %s at %s, which suspended it until HQ could save that. Reason: %s",
			o.By, o.Version, o.Time.UTC().Format(time.RFC3339), cmp.Or(o.Reason, "none was given"))
		if d.entry.Ordered.IsZero() && o.Time.Before(req.Time) {
			d.entry.Ordered = o.Time.UTC()
		}
	}
}
