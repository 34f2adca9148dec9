package fence

import (
	"slices"

	"kestrel/internal/plan"
)

// WithdrawnHere reports whether the plant has rolled the version back by itself.
func (m *Memory) WithdrawnHere(v plan.Version) bool { return m.Locals.Withdrawn(v) }

// Suspended reports whether the line should leave the version because a replica has suspended it. Suspensions are
// weighed together: if they would leave the line no good version, none of them counts.
func (f Fence) Suspended(v plan.Version) bool {
	suspends := func(v plan.Version) bool {
		return slices.ContainsFunc(f.memory.Locals, func(l plan.Local) bool { return l.Kind == plan.Suspension && l.Version == v })
	}
	escapes := func(r plan.Release) bool { return !suspends(r.Version) && !f.Withdrawn(r.Version) }
	return suspends(v) && slices.ContainsFunc(f.line.Good, escapes)
}

func (f Fence) tripped(c plan.Candidate) bool {
	return slices.ContainsFunc(f.memory.Locals, func(l plan.Local) bool { return l.Trips(f.line.ID, c.Since, c.Wave) })
}

// MayStop reports whether the plant's operator has allowed the line to stop in order to leave the version.
func (f Fence) MayStop(v plan.Version) bool {
	return slices.Contains(f.memory.Locals, plan.Local{Kind: plan.AllowStop, Line: f.line.ID, Version: v})
}
