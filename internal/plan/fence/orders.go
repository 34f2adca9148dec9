package fence

import (
	"slices"

	"kestrel/internal/plan"
)

// Obey adds verified stop orders, and reports whether any of them is new and not settled.
func (m *Memory) Obey(orders ...plan.Order) bool {
	before := len(m.Orders)
	m.Orders = slices.Clip(m.Orders)
	for _, o := range orders {
		if !m.Orders.Has(o.ID) && !m.Settles(o.Decision) {
			m.Orders = append(m.Orders, o)
		}
	}
	return len(m.Orders) > before
}

// Settles reports whether the plan in force settles the decision. Nothing else lets a machine drop an order.
func (m *Memory) Settles(d plan.Decision) bool { return m.Plan != nil && m.Plan.Settles(d) }

func (m *Memory) dropSettled() {
	m.Orders = slices.DeleteFunc(slices.Clone(m.Orders), func(o plan.Order) bool { return m.Settles(o.Decision) })
	m.Locals = slices.DeleteFunc(slices.Clone(m.Locals), func(l plan.Local) bool {
		return l.Permission() || m.Settles(plan.Decision{Local: l})
	})
}

// Standing returns the effects of the decisions that bind the machine, each once.
func (m *Memory) Standing() plan.Locals {
	var all plan.Locals
	m.stands(func(l plan.Local) bool {
		if !slices.Contains(all, l) {
			all = append(all, l)
		}
		return false
	})
	return all
}

// stands reports whether a decision that binds the machine matches.
func (m *Memory) stands(match func(plan.Local) bool) bool {
	return hasOrder(m.Orders, func(o *plan.Order) bool { return match(o.Local) }) || m.hasLocal(match)
}

// hasOrder is asked thousands of times in one step of a node with many names, and slices.ContainsFunc would copy each order.
func hasOrder(orders plan.Orders, match func(*plan.Order) bool) bool {
	for i := range orders {
		if match(&orders[i]) {
			return true
		}
	}
	return false
}

func (m *Memory) hasLocal(match func(plan.Local) bool) bool {
	return slices.ContainsFunc(m.Locals, match) || m.Plan != nil && slices.ContainsFunc(m.Plan.Locals, match)
}

// WithdrawnHere reports whether the plant has rolled back the version, or its files, by itself.
func (m *Memory) WithdrawnHere(v plan.Version) bool { return m.withdrawnBy(m.Orders, v) }

func (m *Memory) withdrawnBy(orders plan.Orders, v plan.Version) bool {
	var files plan.Files // no order ends the zero ones
	if len(orders) > 0 && m.Plan != nil {
		files = m.Plan.Files(v)
	}
	ends := func(o *plan.Order) bool {
		return o.Withdraws() && (o.Version == v || o.Files().Ends(files) || m.Plan != nil && m.Plan.Reaches(o.Local, v))
	}
	return hasOrder(orders, ends) || m.hasLocal(func(l plan.Local) bool { return l.Withdraws() && l.Version == v })
}

// Suspended reports whether the line should leave the version because a replica has suspended it. One that would take
// the line's last good version does not count. Orders are weighed as they arrived, so that no later suspension or hold
// brings back what an earlier one has stopped. Their signed times are from different clocks. The orders of one set count
// together or not at all, so that the line never goes from one of its versions to another.
//
// A node asks this of every track's releases at each step, so an order for another track must cost it only a glance.
func (f Fence) Suspended(v plan.Version) bool {
	orders := f.orders()
	if len(orders) == 0 || f.memory.Plan == nil {
		return false
	}
	asked := filedRelease{plan.Release{Version: v}, f.memory.Plan.Files(v)}
	last := len(orders) - 1
	for last >= 0 && !asked.suspendedBy(&orders[last]) {
		last--
	}
	if last < 0 {
		return false
	}
	left := f.filedFallbacks()
	var weighed []*plan.Decision
	for i := range orders[:last+1] {
		together := orders[i : i+1]
		if o := &orders[i].Decision; o.Set != nil {
			if slices.ContainsFunc(weighed, o.InSetWith) {
				continue
			}
			weighed, together = append(weighed, o), orders[i:]
		}
		stopped := func(r filedRelease) bool { return r.suspendedWith(together) }
		rest := without(left, stopped)
		good := func(r filedRelease) bool { return !f.IsFormer(r.Version) && !f.withOrders(orders[:i]).Held(r.Release) }
		if len(rest) == 0 || len(rest) < len(left) && !slices.ContainsFunc(rest, good) && slices.ContainsFunc(left, good) {
			continue
		}
		if stopped(asked) {
			return true
		}
		left = rest
	}
	return false
}

type filedRelease struct {
	plan.Release
	files plan.Files
}

func (r *filedRelease) suspendedBy(o *plan.Order) bool {
	// To fall back to the same files under another name would change nothing.
	return o.Kind == plan.Suspension && (o.Version == r.Version || o.Digest == r.files.Digest && o.Model == r.files.Model)
}

// suspendedWith reports whether the first of the orders suspends the release, or another of its set.
func (r *filedRelease) suspendedWith(orders plan.Orders) bool {
	for i := range orders {
		if r.suspendedBy(&orders[i]) && (i == 0 || orders[i].InSetWith(&orders[0].Decision)) {
			return true
		}
	}
	return false
}

func (f Fence) withOrders(orders plan.Orders) Fence {
	f.memory = new(*f.memory)
	f.memory.Orders = orders
	return f
}

// filedFallbacks returns the releases that the line could serve if no order stood.
func (f Fence) filedFallbacks() (all []filedRelease) {
	for _, r := range f.track.Good {
		if r.Taken() && !f.Withdrawn(r.Version) && !f.Deleted(r) {
			all = append(all, filedRelease{r, f.memory.Plan.Files(r.Version)})
		}
	}
	return all
}
