package fence

import (
	"slices"

	"kestrel/internal/plan"
)

// Memory is what a node or agent must never forget. Each part of it only grows, and a copy is a snapshot.
type Memory struct {
	// Plan is Signed, opened. Both are nil until the first plan arrives.
	Plan   *plan.Plan   `json:"-"`
	Signed *plan.Signed `json:"plan,omitempty"`
	// Withdrawn lists the versions withdrawn by any plan so far, whatever the newest one omits.
	Withdrawn []plan.Version `json:"withdrawn,omitempty"`
	Locals    plan.Locals    `json:"locals,omitempty"`
}

// Epoch returns the epoch of the plan, or zero.
func (m *Memory) Epoch() plan.Epoch {
	if m.Plan == nil {
		return 0
	}
	return m.Plan.Epoch
}

// Take accepts a verified plan if its epoch is higher, and reports whether it did.
func (m *Memory) Take(p *plan.Plan, signed *plan.Signed) bool {
	if p.Epoch <= m.Epoch() {
		return false
	}
	m.Plan, m.Signed = p, signed
	m.Withdraw(p.Withdrawn)
	return true
}

// Withdraw adds versions that a plan has withdrawn, and reports whether any was new.
func (m *Memory) Withdraw(versions []plan.Version) bool {
	before := len(m.Withdrawn)
	for _, v := range versions {
		if !slices.Contains(m.Withdrawn, v) {
			m.Withdrawn = append(slices.Clip(m.Withdrawn), v)
		}
	}
	return len(m.Withdrawn) > before
}

// Merge adds local decisions, and reports whether any was new.
func (m *Memory) Merge(locals plan.Locals) bool {
	missing := m.Locals.Missing(locals)
	m.Locals = append(slices.Clip(m.Locals), missing...)
	return len(missing) > 0
}
