package rollout

import (
	"slices"

	"kestrel/internal/plan"
)

// ReplicaOrders has the suspensions that one replica has issued or heard of, until its own state settles them
// and needs no note on them. It lasts for one boot of the replica.
type ReplicaOrders struct {
	orders plan.Orders
	saved  []plan.OrderID
}

// NewReplicaOrders returns those of a replica that has just started, and has found these on its disk.
func NewReplicaOrders(onDisk plan.Orders) *ReplicaOrders {
	return &ReplicaOrders{orders: onDisk, saved: onDisk.IDs()}
}

// Issue returns the order that anticipates an authorized request, or nil if there is to be none. answered says that the
// replica has applied HQ's answer to the request. If its disk has lost that answer, the refusal voids the order.
// For a set it issues an order for each version, and returns the first.
func (r *ReplicaOrders) Issue(s *State, req Request, answered bool, sign func(plan.Decision) (plan.Order, error)) (*plan.Order, error) {
	if answered {
		return nil, nil
	}
	standing := r.Standing(s)
	d, ok := s.anticipate(req, standing)
	if !ok {
		return nil, nil
	}
	// A script that repeats the command until it succeeds would otherwise send every node a new order each time.
	repeats := func(o plan.Order) bool {
		return o.Version == d.Version && o.By == d.By && o.Epoch == d.Epoch && asksTheSame(o.Set, d.Set)
	}
	if i := slices.IndexFunc(standing, repeats); i >= 0 {
		return new(standing[i]), nil
	}
	var orders plan.Orders
	for _, d := range suspensionsOf(s, req.Command.(Rollback), d) {
		o, err := sign(d)
		if err != nil {
			return nil, err
		}
		orders = append(orders, o)
	}
	r.Hear(s, orders...)
	return &orders[0], nil
}

func asksTheSame(a, b *plan.OrderSet) bool {
	return a == b || a != nil && b != nil && a.Size == b.Size && a.Asks(b.Versions, b.Meta)
}

// Hear takes verified orders as another replica has ranked them, and reports whether one is new and stands.
func (r *ReplicaOrders) Hear(s *State, orders ...plan.Order) bool {
	return len(plan.Orders(orders).Without(r.orders.IDs())) > 0 && r.HearObeyed(s, orders...)
}

// HearObeyed is Hear for orders in the sequence in which a plant has obeyed them, which overrules the replica's own. Of two
// that together leave a line nothing, the line keeps to the first, so that is the one which HQ must not refuse.
func (r *ReplicaOrders) HearObeyed(s *State, orders ...plan.Order) (news bool) {
	all, place := slices.Clone(r.orders), make(map[plan.OrderID]int, len(r.orders))
	for i := range all {
		place[all[i].ID] = i
	}
	var ranked plan.Orders
	isRanked := map[plan.OrderID]bool{}
	for _, o := range orders {
		if _, known := place[o.ID]; !known {
			place[o.ID], all, news = len(all), append(all, o), news || !s.Settles(o.Decision)
		}
		if !isRanked[o.ID] {
			isRanked[o.ID], ranked = true, append(ranked, all[place[o.ID]])
		}
	}
	for i := range all {
		if isRanked[all[i].ID] {
			all[i], ranked = ranked[0], ranked[1:]
		}
	}
	r.orders = all
	return news
}

// Standing returns the orders that the state does not settle, in the sequence in which HQ is to decide them.
func (r *ReplicaOrders) Standing(s *State) plan.Orders {
	return without(r.orders, func(o plan.Order) bool { return s.Settles(o.Decision) })
}

// Overtaken returns the settled orders that the leader has yet to add to the history.
func (r *ReplicaOrders) Overtaken(s *State) plan.Orders {
	return slices.DeleteFunc(slices.Clone(r.orders), func(o plan.Order) bool { return !s.Overtook(o.Decision) })
}

// Unsaved drops the orders that HQ is done with, and returns the rest to write, unless the disk has just those.
func (r *ReplicaOrders) Unsaved(s *State) (_ plan.Orders, due bool) {
	r.orders = without(r.orders, func(o plan.Order) bool { return s.Settles(o.Decision) && !s.Overtook(o.Decision) })
	return r.orders, !slices.Equal(r.orders.IDs(), r.saved)
}

// Saved reports that the disk has these orders, and no others.
func (r *ReplicaOrders) Saved(orders plan.Orders) { r.saved = orders.IDs() }

// WillBeDecided reports whether the order would outlast a crash of the replica, or has been decided already.
// Exit 3 promises that.
func (r *ReplicaOrders) WillBeDecided(s *State, o plan.Order) bool {
	return slices.Contains(r.saved, o.ID) || s.Settles(o.Decision)
}
