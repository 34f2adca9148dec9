package hq

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// starts has what HQ keeps for each plant.
type starts map[fleet.PlantID]health.Witnessed

// with ignores a witness whose agent has not seen the starts that it would replace, and so cannot have missed those.
func (s starts) with(w health.Witness) starts {
	var plant fleet.PlantID
	for node := range w.Starts {
		plant = node.Plant()
	}
	if s[plant].Sum() != w.Seen {
		return s
	}
	next := starts{}
	maps.Copy(next, s)
	latest := maps.Collect(maps.All(s[plant].Latest))
	maps.Copy(latest, w.Starts)
	next[plant] = health.Witnessed{Latest: latest, Missed: w.Missed}
	return next
}

// over returns a backup's starts together with those of the state that it replaces at the epoch. Either may be the later,
// so the backup's others count as missed, until an agent finds them in its records.
func (s starts) over(replaced starts, epoch plan.Epoch) starts {
	both := starts{}
	maps.Copy(both, replaced)
	for plant, backup := range s {
		kept := health.Witnessed{Latest: maps.Collect(maps.All(backup.Latest)), Missed: slices.Clone(replaced[plant].Missed)}
		maps.Copy(kept.Latest, replaced[plant].Latest)
		others := slices.Clone(backup.Missed)
		for _, node := range slices.Sorted(maps.Keys(backup.Latest)) {
			if start := backup.Latest[node]; start != kept.Latest[node] {
				others = append(others, health.MissedStart{Start: start, Node: node, By: epoch})
			}
		}
		for _, m := range others {
			if !slices.ContainsFunc(kept.Missed, func(k health.MissedStart) bool { return k.Start == m.Start }) {
				kept.Missed = append(kept.Missed, m)
			}
		}
		both[plant] = kept
	}
	return both
}

// hearWitness returns what HQ keeps, if the agent has not seen that, and else queues what the agent asks it to keep.
// The agent asks until it is done.
func (s *server) hearWitness(t *tenure, plant fleet.PlantID, w health.Witness) *health.Witnessed {
	now := s.machine.current.Load()
	if kept := now.starts[plant]; w.Seen != kept.Sum() {
		return &kept
	}
	w.Missed = slices.DeleteFunc(slices.Clone(w.Missed), func(m health.MissedStart) bool { return m.Node.Plant() != plant })
	w.Starts = maps.Clone(w.Starts)
	maps.DeleteFunc(w.Starts, func(node fleet.NodeID, _ health.Start) bool {
		return node.Plant() != plant || !now.Fleet.Has(fleet.Scope(node))
	})
	if len(w.Starts) > 0 {
		select {
		case t.witnesses <- w:
		default:
		}
	}
	return nil
}

// saveWitnesses commits them for as long as the tenure lasts. It runs beside the steps, so that no rollback waits for it.
func (s *server) saveWitnesses(ctx context.Context, t *tenure) {
	for {
		select {
		case <-ctx.Done():
			return
		case w := <-t.witnesses:
			bounded, cancel := context.WithTimeout(ctx, api.Patience)
			if err := s.propose(bounded, &entry{Witness: &w}); err != nil {
				slog.Debug("keep the nodes' starts", "error", err)
			}
			cancel()
		}
	}
}
