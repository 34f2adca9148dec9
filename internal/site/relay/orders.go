package relay

import (
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// settledKept is how many settled orders an agent still recognizes, so that it need not ask nodes to prove them.
const settledKept = 64

// Decide takes a decision of the plant's operator or counts, and returns it as recorded. A stop order that stands
// already is not issued again: the earlier decision is returned, and fresh is false. Call Sign next.
func (a *Agent) Decide(d plan.Decision) (recorded plan.Decision, fresh bool) {
	if i := slices.IndexFunc(a.memory.Orders, func(o plan.Order) bool { return o.Local == d.Local }); i >= 0 {
		return a.memory.Orders[i].Decision, false
	}
	d.Local, d.Epoch = a.memory.Plan.Informed(d.Local), a.memory.Epoch()
	if files, known := a.Files(d.Version); known && (d.Withdraws() || d.Kind == plan.Held) {
		d = d.Stopping(files)
	}
	if d.Permission() || d.Kind == plan.RepeatedRollback {
		return d, a.record(d)
	}
	// Counts that arrive after the fleet's rollback say nothing that its plan has not settled, and end no later name.
	if a.memory.Settles(d) || d.OwnRollback() && a.memory.Plan != nil && slices.Contains(a.memory.Plan.Withdrawn, d.Version) {
		return d, false
	}
	a.unsigned = append(a.unsigned, d)
	return d, true
}

// Sign turns the decisions that wait for it into stop orders. Those that it fails to sign wait for the next call.
func (a *Agent) Sign(sign func(plan.Decision) (plan.Order, error)) error {
	var signed plan.Orders
	defer func() { a.Obey(signed...) }()
	for len(a.unsigned) > 0 {
		o, err := sign(a.unsigned[0])
		if err != nil {
			return err
		}
		a.unsigned = a.unsigned[1:]
		if o.Kind == plan.Remembered && a.memory.Settles(o.Decision) {
			a.forStrays = append(a.forStrays, o)
			a.orderChanges++
			a.news++
		}
		signed = append(signed, o)
	}
	// The first release's decisions were queued at the boot, and are orders now.
	a.memory.Locals = nil
	return nil
}

// Obey takes verified stop orders, from whichever machine passes them on.
func (a *Agent) Obey(orders ...plan.Order) {
	var obeyed []plan.Decision
	defer func() { a.record(obeyed...) }() // once, since it sorts the audit
	for _, o := range orders {
		if a.memory.Obey(o) {
			a.orderChanges++
			a.changed()
			obeyed = append(obeyed, o.Decision)
		} else if !a.Knows(o.ID) {
			a.noteSettled(plan.Orders{o})
			a.keepForHQ(o.Local)
		}
	}
}

// Knows reports whether the agent holds the order, or has lately found it settled.
func (a *Agent) Knows(id plan.OrderID) bool {
	return a.memory.Orders.Has(id) || slices.Contains(a.settled, id)
}

func (a *Agent) noteSettled(orders plan.Orders) {
	a.settled = append(a.settled, orders.IDs()...)
	a.settled = a.settled[max(0, len(a.settled)-settledKept):]
}

// Withdraw adds what HQ has withdrawn outside the plan in force: in another plan that it signed, or by a replica's own word.
func (a *Agent) Withdraw(versions []plan.Version, files ...plan.Files) {
	if a.memory.Withdraw(versions, files...) {
		a.recallWithdrawals()
		a.changed()
	}
}

// recallWithdrawals tells the whole plant, and through it HQ, of a withdrawal that the plan in force lacks.
func (a *Agent) recallWithdrawals() {
	a.recallForStrays()
	for _, v := range a.memory.Withdrawn {
		if a.lists(v) {
			a.Decide(plan.Decision{Local: plan.Local{Kind: plan.Remembered, Version: v}})
		}
	}
}

// nameTwins repeats the plant's rollbacks for each version that a new plan brings with their files. An HQ that has lost
// the version which the plant named goes by names.
func (a *Agent) nameTwins() {
	p := a.memory.Plan
	for _, o := range a.memory.Orders {
		for _, v := range sortedKeys(p.Models) {
			if o.Withdraws() && o.Files().Ends(p.Files(v)) && !a.memory.Standing().Withdrawn(v) {
				o.Version = v
				a.Decide(o.Decision)
			}
		}
	}
}

// reviveRollbacks issues again each rollback that an earlier plan has settled, if this one brings its files back before HQ
// has heard of it.
func (a *Agent) reviveRollbacks() {
	for _, d := range a.reported() {
		if d.OwnRollback() && !a.memory.Settles(d) && !a.memory.Orders.Has(d.ID()) && slices.Contains(a.memory.Plan.Withdrawn, d.Version) {
			a.unsigned = append(a.unsigned, d)
		}
	}
}

func (a *Agent) lists(v plan.Version) bool {
	if a.memory.Plan == nil {
		return false
	}
	_, listed := a.memory.Plan.Models[v]
	return listed
}

// Prove takes the verified plan that a node has sent as proof of its statement.
func (a *Agent) Prove(s poll.Statement, p *plan.Plan, signed *plan.Signed) {
	a.Withdraw(p.Withdrawn, p.Withdrawals...)
	if a.stray(s) {
		a.strayPlans[s.Place] = signed
	}
}

// wantsProof reports whether the node claims that a version is stopped, and the agent does not know that.
// A plan from another history may have ended anything.
func (a *Agent) wantsProof(s poll.Statement) bool {
	if a.stray(s) && a.strayPlans[s.Place] == nil {
		return true
	}
	unknownOrder := func(id plan.OrderID) bool { return !a.Knows(id) }
	unknownWithdrawal := func(v plan.Version) bool { return a.lists(v) && !slices.Contains(a.memory.Withdrawn, v) }
	return slices.ContainsFunc(s.Orders, unknownOrder) || slices.ContainsFunc(s.Withdrawn, unknownWithdrawal)
}

// Safe reports whether a stop order would survive the loss of any one disk, or no longer needs to.
func (a *Agent) Safe(d plan.Decision) bool {
	id, disks := d.ID(), 0
	count := func(saved []plan.OrderID) {
		if slices.Contains(saved, id) {
			disks++
		}
	}
	count(a.saved.Memory.Orders.IDs())
	for _, p := range a.otherAgents {
		count(p.said.SavedOrders)
	}
	for _, n := range a.nodes {
		if disks >= 2 {
			break
		}
		count(n.said.SavedOrders)
	}
	return disks >= 2 || a.memory.Settles(d)
}

// awaitsDisks reports whether an operator may be waiting for one of the orders to be Safe.
func (a *Agent) awaitsDisks(ids []plan.OrderID) bool {
	return slices.ContainsFunc(a.memory.Orders, func(o plan.Order) bool {
		return o.Kind == plan.OperatorRollback && slices.Contains(ids, o.ID) && !a.Safe(o.Decision)
	})
}
