package site

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/prose"
)

// earlierAuditFormat is that of the file in which the first release kept the audit, apart from the agent's memory.
const earlierAuditFormat = 1

// auditEntry returns a decision as the plant's people see it.
func auditEntry(d plan.Decision) api.Audit {
	order := api.Order{Kind: d.Kind, Version: d.Version, Line: d.Line, Node: d.Node, Reason: d.Reason}
	if d.Kind == plan.RepeatedRollback {
		order.Kind = plan.OperatorRollback // it is the order that was given
	}
	return api.Audit{Order: order, Time: d.Time, By: d.By, Rollout: d.Rollout, Wave: d.Wave}
}

// audit returns the plant's decisions by time. It needs s.mu.
func (s *site) audit() []api.Audit {
	entries := append(s.spares.audit(), s.acceptances()...)
	for _, d := range s.rules.Audit() {
		entries = append(entries, auditEntry(d))
	}
	for v, r := range s.ledger.Releases() {
		entries = append(entries, api.Audit{Order: api.Order{Kind: api.ReleaseRecords, Version: v}, Time: r.Time, By: r.By})
	}
	for name, edits := range s.references.Edits() {
		for _, e := range edits {
			for _, count := range []struct {
				kind plan.LocalKind
				n    int
			}{{api.AddReferences, e.Added}, {api.ChangeReferences, e.Changed}, {api.RemoveReferences, e.Removed}} {
				if count.n > 0 {
					order := api.Order{Kind: count.kind, Line: fleet.LineID(string(s.plan.Plant) + "/" + name), Reason: prose.Count(count.n, "image")}
					entries = append(entries, api.Audit{Order: order, Time: e.Time, By: e.By})
				}
			}
		}
	}
	for _, e := range s.mappings.Edits() {
		order := api.Order{Kind: api.SaveMapping, Reason: fmt.Sprintf("%.200s, read as %.200s", e.Header, e.Mapping)}
		if e.Forgets() {
			order = api.Order{Kind: api.ForgetMapping, Reason: fmt.Sprintf("%.200s", e.Header)}
		}
		entries = append(entries, api.Audit{Order: order, Time: e.Time, By: e.By})
	}
	slices.SortStableFunc(entries, func(a, b api.Audit) int { return a.Time.Compare(b.Time) })
	return entries
}

// loadEarlierAudit reads the first release's audit, if there is one.
func loadEarlierAudit(path string) ([]plan.Decision, error) {
	var entries []api.Audit
	err := durable.Load(path, earlierAuditFormat, &entries)
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the audit log will be copied from the other agent", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var decisions []plan.Decision
	for _, e := range entries {
		decisions = append(decisions, plan.Decision{
			Local: plan.Local{Kind: e.Kind, Version: e.Version, Line: e.Line, Rollout: e.Rollout, Wave: e.Wave},
			Node:  e.Node, By: e.By, Time: e.Time, Reason: e.Reason,
		})
	}
	return decisions, nil
}
