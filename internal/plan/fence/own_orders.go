package fence

import (
	"slices"

	"kestrel/internal/plan"
)

// ownOrders has those of all that can bear on one track. A node asks about each track hundreds of times a step, and one
// rollback of a set may bring thousands of orders for other model names.
type ownOrders struct{ own, all plan.Orders }

// orders returns those that the track's rules must weigh, in their sequence.
func (f Fence) orders() plan.Orders {
	all := f.memory.Orders
	if n := f.narrowed; n != nil && len(all) == len(n.all) && &all[0] == &n.all[0] {
		return n.own
	}
	return all
}

// narrow returns nil if it can leave out no order.
func (f Fence) narrow() *ownOrders {
	all, t := f.memory.Orders, &f.track
	if len(all) < 2 || len(t.Good) == 0 {
		return nil
	}
	// After a restore, an order may know one of these names under another model name.
	names := []plan.Version{t.Prefetch}
	for _, r := range t.Releases() {
		names = append(names, r.Version)
	}
	if t.Candidate != nil {
		names = append(names, t.Candidate.Version)
	}
	n := &ownOrders{all: all}
	for i := range all {
		o := &all[i]
		foreign := o.Model != t.Model && o.Digest != plan.Digest{} && (o.Kind == plan.Suspension || o.Withdraws()) && !slices.Contains(names, o.Version)
		// A set is weighed in the place of its first order.
		if mayBeginSet := o.Set != nil && (i == 0 || !o.InSetWith(&all[i-1].Decision)); mayBeginSet || !foreign {
			n.own = append(n.own, *o)
		}
	}
	return n
}
