// Package ledger is a site agent's account of its plant's parts.
package ledger

import (
	"context"
	"net/http"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// Options configure a Ledger.
type Options struct {
	// Dir is a folder for the ledger alone.
	Dir  string
	Self pki.Name
	// Agents lists every site agent's address, site/1 first, this one included.
	Agents []string
	// Client calls the other agents and the nodes with this agent's certificate.
	Client *http.Client
	// NodeAddrs returns the address of the TLS port of each node that the agent has heard from.
	NodeAddrs func() map[fleet.NodeID]string
	// Authorize checks that the request's token has one of the roles. Its error goes to wire.WriteError.
	Authorize func(*http.Request, ...plan.Role) (who string, err error)
	// Decide takes a local decision. It may block, and may be given the same decision again after a restart.
	Decide func(l plan.Local, evidence string)
}

// Ledger is one agent's ledger.
type Ledger struct{}

// Open opens the ledger.
func Open(Options) (*Ledger, error) { return &Ledger{}, nil }

// SetPlan notes the agent's newest plan. It never waits for the disk.
func (l *Ledger) SetPlan(*plan.Plan) {}

// Run does the ledger's background work until ctx ends, and then closes it.
func (l *Ledger) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Mount adds the ledger's calls: /v1/labels, /v1/trace and all under /parts/.
func (l *Ledger) Mount(*http.ServeMux) {}

// Tallies returns the running rollouts' counts, fit to leave the plant. It never waits for the disk.
func (l *Ledger) Tallies() []health.Tally { return nil }

// Counted returns the newest beacon such that all that the node judged before it got that beacon is counted.
// Call it before Tallies, so that the tallies are at least as new.
func (l *Ledger) Counted(fleet.NodeID) health.Beacon { return 0 }
