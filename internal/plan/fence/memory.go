package fence

import (
	"maps"
	"slices"

	"kestrel/internal/plan"
)

// Memory is what a node or agent must never forget. No part of it is changed in place, so a copy is a snapshot.
type Memory struct {
	// Plan is Signed, opened. Both are nil until the first plan arrives.
	Plan   *plan.Plan   `json:"-"`
	Signed *plan.Signed `json:"plan,omitempty"`
	// Withdrawn lists the versions withdrawn by any plan so far, whatever the newest one omits.
	Withdrawn []plan.Version `json:"withdrawn,omitempty"`
	// Withdrawals has their files. Each version of the plan that has such files is in Withdrawn too.
	Withdrawals plan.Withdrawals `json:"withdrawals,omitempty"`
	// Earlier is the last plan that withdrew a version which the one in force omits, as after a restore of HQ.
	Earlier *plan.Signed `json:"earlier,omitempty"`
	// Orders has the stop orders that the plan has not settled.
	Orders plan.Orders `json:"orders,omitempty"`
	// Locals has the decisions that the first release stored or sent, without signatures. They bind only this machine.
	Locals plan.Locals `json:"locals,omitempty"`
}

// Epoch returns the epoch of the plan, or zero.
func (m *Memory) Epoch() plan.Epoch {
	if m.Plan == nil {
		return 0
	}
	return m.Plan.Epoch
}

// Take accepts a verified plan if it follows the one that the machine has, and reports whether it did.
func (m *Memory) Take(p *plan.Plan, signed *plan.Signed) bool {
	if !p.Follows(m.Plan.Point()) {
		return false
	}
	omitted := func(v plan.Version) bool { return !slices.Contains(p.Withdrawn, v) }
	if !slices.ContainsFunc(m.Withdrawn, omitted) {
		m.Earlier = nil
	} else if m.Plan != nil && slices.ContainsFunc(m.Plan.Withdrawn, omitted) {
		m.Earlier = m.Signed
	}
	m.Plan, m.Signed = p, signed
	m.Withdraw(p.Withdrawn, p.Withdrawals...)
	m.dropSettled()
	return true
}

// Withdraw adds versions and files that HQ has withdrawn, and reports whether any was new.
func (m *Memory) Withdraw(versions []plan.Version, files ...plan.Files) bool {
	before := *m
	m.Withdrawals = m.Withdrawals.With(files...)
	if m.Plan != nil {
		standing := func(v plan.Version) bool { return !m.Withdrawals.End(m.Plan.Files(v)) }
		versions = slices.Concat(versions, slices.DeleteFunc(slices.Sorted(maps.Keys(m.Plan.Models)), standing))
	}
	for _, v := range versions {
		if !slices.Contains(m.Withdrawn, v) {
			m.Withdrawn = append(slices.Clip(m.Withdrawn), v)
		}
	}
	return len(m.Withdrawn) > len(before.Withdrawn) || !slices.Equal(m.Withdrawals, before.Withdrawals)
}
