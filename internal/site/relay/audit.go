package relay

import (
	"cmp"
	"hash/fnv"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

const (
	// AuditLength is how many of the plant's decisions the agents keep. Orders that stand are kept besides.
	AuditLength = 1000
	// reportedDecisions is how many of the latest decisions each report repeats, so that HQ's history gets those that are
	// no orders, or were settled before it heard of them.
	reportedDecisions = 16
)

// key tells audit entries apart. Those of the first release have no epoch, and differ by their time.
func key(d plan.Decision) string {
	if d.Epoch == 0 {
		return string(d.ID()) + d.Time.UTC().String()
	}
	return string(d.ID())
}

func sumOf(audit []plan.Decision) (sum uint64) {
	for _, d := range audit {
		h := fnv.New64a()
		_, _ = h.Write([]byte(key(d))) // it never fails
		sum ^= h.Sum64()
	}
	return sum
}

func audited(audit []plan.Decision, d plan.Decision) bool {
	return slices.ContainsFunc(audit, func(e plan.Decision) bool { return e.Local == d.Local && key(e) == key(d) })
}

// record adds the plant's own decisions to the audit, and reports whether that changed it. Both agents keep the same
// entries in the same order, so their audits converge although each is cut to length.
func (a *Agent) record(decisions ...plan.Decision) bool {
	audit := slices.Clip(a.memory.Audit)
	for _, d := range decisions {
		if d.Kind != plan.Suspension && d.Kind != plan.Remembered && !audited(audit, d) {
			audit = append(audit, d)
		}
	}
	if len(audit) == len(a.memory.Audit) {
		return false
	}
	added := slices.Clone(audit[len(a.memory.Audit):])
	slices.SortFunc(audit, func(x, y plan.Decision) int {
		if order := cmp.Or(cmp.Compare(x.Epoch, y.Epoch), x.Time.Compare(y.Time)); order != 0 {
			return order
		}
		return cmp.Compare(key(x), key(y))
	})
	audit = audit[max(0, len(audit)-AuditLength):]
	sum := sumOf(audit)
	if sum == a.memory.auditSum {
		return false
	}
	a.memory.Audit, a.memory.auditSum = audit, sum
	for _, d := range added {
		a.keepForHQ(d.Local)
	}
	a.changed()
	return true
}

// Audit returns the plant's latest decisions, and the orders that stand.
func (a *Agent) Audit() []plan.Decision {
	audit := slices.Clone(a.memory.Audit)
	for _, o := range a.memory.Orders {
		if o.Kind != plan.Remembered && !audited(audit, o.Decision) {
			audit = append(audit, o.Decision)
		}
	}
	return audit
}

// AuditDisks returns how many agents have saved the decision's entry.
func (a *Agent) AuditDisks(d plan.Decision) (disks int) {
	if audited(a.saved.Memory.Audit, d) {
		disks++
	}
	for _, p := range a.otherAgents {
		if p.said.SavedAuditSum == a.memory.auditSum && audited(a.memory.Audit, d) {
			disks++
		}
	}
	return disks
}

// permits reports whether the plant's operator has given the permission that a node awaits.
func (a *Agent) permits(awaited uint64) bool {
	return awaited != 0 && slices.ContainsFunc(a.memory.Audit, func(d plan.Decision) bool { return slices.Contains(d.Permits, awaited) })
}

// notes returns the entries that a node has for the audit. It can record only what happened to itself, and permits nothing.
func notes(s poll.Statement) []plan.Decision {
	var entries []plan.Decision
	for _, d := range s.Notes[:min(len(s.Notes), reportedDecisions)] {
		if d.Kind == plan.StartNode || d.Kind == plan.WentBack {
			entries = append(entries, plan.Decision{
				Local: plan.Local{Kind: d.Kind, Line: s.Report.ID.Line(), Boot: d.Boot}, Node: s.Report.ID,
				Epoch: d.Epoch, By: d.By[:min(len(d.By), plan.MaxReason)], Time: d.Time, Reason: d.Reason[:min(len(d.Reason), plan.MaxReason)],
			})
		}
	}
	return entries
}

func (a *Agent) noted(s poll.Statement) bool {
	unsaved := func(d plan.Decision) bool { return !audited(a.saved.Memory.Audit, d) }
	return len(s.Notes) > 0 && !slices.ContainsFunc(notes(s), unsaved)
}

// reported returns the decisions that each report repeats. HQ heard of the first release's entries in another form.
func (a *Agent) reported() []plan.Decision {
	latest := slices.Clone(a.memory.Audit[max(0, len(a.memory.Audit)-reportedDecisions):])
	return slices.DeleteFunc(latest, func(d plan.Decision) bool { return d.Epoch == 0 })
}

// effects returns what HQ should know of the plant's decisions.
func (a *Agent) effects() plan.Locals {
	var latest plan.Locals
	for _, d := range a.reported() {
		latest = append(latest, d.Local)
	}
	standing := a.memory.Standing()
	standing = append(standing, standing.Missing(a.memory.Unrecorded)...)
	return append(standing, standing.Missing(latest)...)
}
