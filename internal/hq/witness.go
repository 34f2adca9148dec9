package hq

import (
	"context"
	"log/slog"
	"maps"
	"math"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// starts has the health.Start of each plant.
type starts map[fleet.PlantID]health.Start

// with ignores a witness whose agent has not seen the start that it would replace, and so cannot have missed that.
func (s starts) with(w health.Witness) starts {
	plant := w.Start.Node.Plant()
	if s[plant] != w.Replaces {
		return s
	}
	next := starts{}
	maps.Copy(next, s)
	next[plant] = w.Start
	return next
}

// hearWitness queues what an agent asks HQ to keep, and returns what HQ keeps. The agent asks until it is done.
func (s *server) hearWitness(t *tenure, plant fleet.PlantID, w health.Witness) health.Start {
	now := s.machine.current.Load()
	if node := w.Start.Node; node != "" && node.Plant() == plant && w.Replaces == now.starts[plant] && now.Fleet.Has(fleet.Scope(node)) {
		select {
		case t.witnesses <- w:
		default:
		}
	}
	return now.starts[plant]
}

// saveWitnesses commits them for as long as the tenure lasts. It runs beside the steps, so that no rollback waits for it.
func (s *server) saveWitnesses(ctx context.Context, t *tenure) {
	for {
		select {
		case <-ctx.Done():
			return
		case w := <-t.witnesses:
			bounded, cancel := context.WithTimeout(ctx, api.Patience)
			// A replica of an earlier release passes over an entry with this Seq.
			if err := s.propose(bounded, &entry{Format: logFormat, Seq: math.MaxUint64, Witness: &w}); err != nil {
				slog.Debug("keep a node's start", "node", w.Start.Node, "error", err)
			}
			cancel()
		}
	}
}
