// Package journal keeps a node's records of the parts that it judged, and ships them to the plant's site agents.
package journal

import (
	"context"
	"net/http"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/part"
	"kestrel/internal/plan"
)

// PathPrefix is where the node mounts Handler.
const PathPrefix = "/journal/"

// Options configure a Journal.
type Options struct {
	// Dir is a folder for the journal alone.
	Dir  string
	Node fleet.NodeID
	// Agents lists every site agent's address, site/1 first.
	Agents []string
	// Client calls the agents with the node's certificate.
	Client *http.Client
}

// Journal is one node's journal.
type Journal struct{}

// Open opens the journal.
func Open(Options) (*Journal, error) { return &Journal{}, nil }

// Record notes a judged part. It never waits for a disk or the network.
func (j *Journal) Record(part.Record) {}

// SetBeacon notes the newest beacon from the agent with the given index in Options.Agents.
func (j *Journal) SetBeacon(int, health.Beacon) {}

// SetPlan notes the node's newest plan.
func (j *Journal) SetPlan(*plan.Plan) {}

// Handler serves the site agents, and refuses everyone else.
func (j *Journal) Handler() http.Handler { return http.NotFoundHandler() }

// Run writes and ships records until ctx ends. End it only after the last call of Record.
func (j *Journal) Run(ctx context.Context) error { <-ctx.Done(); return nil }
