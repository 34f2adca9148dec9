// Package machine holds what a node and a site agent do alike when they start: claim a data folder, load an identity,
// open a port and read back what they remember.
package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"

	"kestrel/internal/clock"
	"kestrel/internal/config"
	"kestrel/internal/durable"
	"kestrel/internal/fence"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/store"
	"kestrel/internal/wire"
)

// memoryFormat is the version of the file that holds a machine's memory.
const memoryFormat = 1

// Machine is a started machine of a plant.
type Machine struct {
	Config   config.Machine
	Identity *pki.Identity
	Store    *store.Store
	// Boot is random for each start, and not zero.
	Boot uint64
	// LAN carries messages within the plant, and BulkLAN model bytes.
	LAN, BulkLAN *http.Client
	listener     net.Listener
	lock         io.Closer
}

// Start starts a machine whose certificate must have the role.
func Start(cfg config.Machine, role pki.Role) (*Machine, error) {
	id, err := pki.Load(cfg.Identity)
	if err != nil {
		return nil, err
	}
	if id.Name.Role != role {
		return nil, fmt.Errorf("%s holds the identity of %s, whose role is %s, not %s", cfg.Identity, id.Name, id.Name.Role, role)
	}
	if len(cfg.Agents) == 0 {
		return nil, errors.New("the configuration lists no `agents`: give the address of each of the plant's site agents")
	}
	// Boot stays within the integers that any reader of JSON keeps exact.
	m := &Machine{Config: cfg, Identity: id, Boot: 1 + rand.Uint64N(1<<53-1)}
	m.LAN = wire.NewClient(id.ClientTLS(pki.Site, pki.Node), cfg.LANProxy())
	m.BulkLAN = wire.NewBulkClient(id.ClientTLS(pki.Site, pki.Node), cfg.LANProxy())
	if m.lock, err = durable.Lock(cfg.Data); err != nil {
		return nil, err
	}
	if m.Store, err = store.Open(filepath.Join(cfg.Data, "models")); err == nil {
		m.listener, err = net.Listen("tcp", cfg.Listen)
	}
	if err != nil {
		return nil, errors.Join(err, m.lock.Close())
	}
	return m, nil
}

// Close gives up the port and the data folder.
func (m *Machine) Close() {
	_ = m.listener.Close() // Serve may have closed it
	_ = m.lock.Close()
	m.LAN.CloseIdleConnections()
	m.BulkLAN.CloseIdleConnections()
}

// Serve serves the calls in mux, and the machine's models, until ctx ends.
func (m *Machine) Serve(ctx context.Context, mux *http.ServeMux) error {
	mux.Handle(store.PathPrefix, wire.Only(m.Store.Handler(), pki.Site, pki.Node))
	return wire.Serve(ctx, m.listener, m.Identity.ServerTLS(), mux)
}

// OpenPlan verifies a plan for this machine's plant. It returns nil for no plan.
func (m *Machine) OpenPlan(signed *plan.Signed) (*plan.Plan, error) {
	if signed == nil {
		return nil, nil
	}
	return m.Identity.OpenPlan(signed, m.Identity.Name.Plant())
}

// Recall reads the machine's memory into whole, of which core is a part. A damaged file counts as an empty disk,
// which the rules already have to allow for.
func (m *Machine) Recall(whole any, core *fence.Memory) error {
	err := durable.Load(m.memoryPath(), memoryFormat, whole)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, durable.ErrDamaged):
		slog.Warn("starting without the saved plan", "error", err)
		return nil
	case err != nil:
		return err
	}
	if core.Plan, err = m.OpenPlan(core.Signed); err != nil {
		return fmt.Errorf("%s: %w; if this machine has a new identity, empty its data folder", m.memoryPath(), err)
	}
	return nil
}

// Remember writes the machine's memory until that works or ctx ends, and reports each outcome.
func (m *Machine) Remember(ctx context.Context, whole any, outcome func(error)) {
	var backoff clock.Backoff
	for first := true; ; first = false {
		err := durable.Save(m.memoryPath(), memoryFormat, whole)
		outcome(err)
		if err != nil && first {
			slog.Error("cannot save the plan", "error", err)
		}
		if err == nil || !backoff.Wait(ctx) {
			return
		}
	}
}

func (m *Machine) memoryPath() string { return filepath.Join(m.Config.Data, "memory") }
