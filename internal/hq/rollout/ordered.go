package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// notableDelay is more than an ordinary rollback takes from its order to its commit.
const notableDelay = 2 * time.Second

// noteSuspensions puts into the history who had ordered the rollback, and when: without a majority that may be long before
// it is saved, and several people may have done so.
func (d *draft) noteSuspensions(req Request) {
	orders := without(req.Suspensions, func(o plan.Order) bool {
		return !d.fulfils(o.Decision) || o.By == req.By && req.Time.Sub(o.Time) < notableDelay
	})
	for _, o := range slices.SortedFunc(slices.Values(orders), func(a, b plan.Order) int { return a.Time.Compare(b.Time) }) {
		if words := hadOrdered(o.Decision); o.Set == nil || !slices.Contains(d.entry.Details, words) {
			d.detail("%s", words)
		}
		if d.entry.Ordered.IsZero() && o.Time.Before(req.Time) {
			d.entry.Ordered = o.Time.UTC()
		}
	}
}

// hadOrdered has the same words for all orders of a set, so that the history notes them once.
func hadOrdered(o plan.Decision) string {
	what := string(o.Version)
	if o.Set != nil {
		what = "a set of " + prose.Count(o.Set.Size, "version")
	}
	return fmt.Sprintf("%s had ordered the rollback of %s at %s, which suspended it until HQ could save that. Reason: %s",
		o.By, what, o.Time.UTC().Format(time.RFC3339), cmp.Or(o.Reason, "none was given"))
}

// Overtook reports whether the version was withdrawn without the leader knowing of this order, so that the history lacks it.
// Whoever has lost their access writes no history.
func (s *State) Overtook(o plan.Decision) bool {
	if o.Kind != plan.Suspension || !s.fulfils(o) || s.tokenRevoked(o) || s.SessionEnded(o.By, cmp.Or(o.Ending, o.Epoch)) ||
		slices.ContainsFunc(s.Refusals, func(r plan.Refusal) bool { return r.Voids(o) }) {
		return false
	}
	detail := hadOrdered(o)
	for _, e := range slices.Backward(s.History) {
		prompt := e.Action == api.ActionRollback && e.Time.Sub(o.Time) < notableDelay
		asked := e.Request != "" && (e.Request == o.Request || e.Request == o.Asked())
		own := e.By == o.By && (prompt || asked) && (e.Version == o.Version || o.Set != nil && s.concerns(e, o.Version))
		if own || slices.Contains(e.Details, detail) {
			return false
		}
	}
	return true
}

// NoteOrder adds to the history an order that a withdrawal has overtaken.
type NoteOrder struct{ Order plan.Decision }

func (c NoteOrder) decide(d *draft) error { //nolint:unparam // Command needs the result
	if d.Overtook(c.Order) {
		d.say(api.ActionNote, c.Order.Version, "an order to roll back %s reached HQ's leader after that was done", c.Order.Version)
		d.detail("%s", hadOrdered(c.Order))
		d.entry.Ordered = c.Order.Time.UTC()
	}
	return nil
}
