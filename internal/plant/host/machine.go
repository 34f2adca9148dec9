// Package host holds what a node and a site agent do alike when they start: claim a data folder, load an identity,
// open a port and read back what they remember.
package host

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"

	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

// memoryFormat is the version of the file that holds a machine's memory.
const memoryFormat = 2

// Machine is a started machine of a plant.
type Machine struct {
	Config   config.Machine
	Identity *pki.Identity
	Store    *modelstore.Store
	// Boot is random for each start, and not zero.
	Boot uint64
	// LAN carries calls within the plant, each on a connection of its own. It has no pings, so each needs a time limit.
	LAN       *http.Client
	anonymous *http.Client
	// refused is the machine's own certificate, once it knows that to be revoked.
	refused     atomic.Pointer[x509.Certificate]
	names       *names
	listener    net.Listener
	lock        io.Closer
	memory      durable.Register
	address     atomic.Pointer[string]
	coming      atomic.Pointer[comingModels]
	saveFailing atomic.Bool
	lanCap      atomic.Int64
	lanMeter    modelstore.Meter
}

// Start starts a site agent or node. At the first start it enrols, which waits for HQ.
func Start(ctx context.Context, cfg config.Machine) (*Machine, error) {
	lock, err := durable.Lock(cfg.Data)
	if err != nil {
		return nil, err
	}
	// Boot stays within the integers that any reader of JSON keeps exact.
	m := &Machine{Config: cfg, Boot: 1 + rand.Uint64N(1<<53-1), lock: lock}
	if err := m.open(ctx); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return m, nil
}

func (m *Machine) open(ctx context.Context) error {
	cfg := m.Config
	id, err := enrol.Ensure(ctx, cfg)
	if err != nil {
		return err
	}
	m.Identity, m.memory = id, durable.Register{Path: filepath.Join(cfg.Data, "memory"), Format: memoryFormat}
	if m.names, err = loadNames(filepath.Join(cfg.Data, "names")); err != nil {
		return err
	}
	lan := rpc.NewLANClient(id.PlantTLS(), cfg.LANProxy(), m.names.dial)
	m.LAN = rpc.CallTrusted(id, m.names.learning(lan))
	m.anonymous = rpc.CallTrusted(id, rpc.NewLANClient(id.AnonymousTLS(pki.Site), cfg.LANProxy(), m.names.dial))
	if id.Ended(id.Certificate()) {
		m.refused.Store(id.Certificate())
	}
	if m.Store, err = modelstore.Open(filepath.Join(cfg.Data, "models")); err != nil {
		return err
	}
	if m.listener, err = m.Listen(ctx, cfg.Listen); err != nil {
		return err
	}
	m.findAddress(ctx)
	return nil
}

// Close gives up the port and the data folder.
func (m *Machine) Close() {
	_ = m.listener.Close() // Serve may have closed it
	m.names.close()
	_ = m.lock.Close()
	m.LAN.CloseIdleConnections()
	m.anonymous.CloseIdleConnections()
}

// Serve serves the calls in mux, and the machine's models, and keeps its certificate and address current, until ctx ends.
func (m *Machine) Serve(ctx context.Context, mux *http.ServeMux) error {
	mux.Handle(modelstore.PathPrefix, rpc.Only(m.Store.Handler(m.paceModels), pki.Site, pki.Node))
	if m.Identity.Name.Role == pki.Site {
		mux.Handle("POST "+rpc.PathRevoked, rpc.Small(rpc.Handle(m.answerRevoked)))
	}
	var upkeep sync.WaitGroup
	defer upkeep.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	upkeep.Go(func() { enrol.Keep(ctx, m.Config, m.Identity) })
	upkeep.Go(func() { m.followAddress(ctx) })
	upkeep.Go(func() { m.keepTrustSaved(ctx) })
	return rpc.Serve(ctx, m.listener, m.Identity.ServerTLS(), rpc.ServeTrusted(m.Identity, mux))
}

// CapLAN limits the model bytes that the machine sends. Zero is no limit.
func (m *Machine) CapLAN(rate fleet.BitRate) { m.lanCap.Store(int64(rate)) }

func (m *Machine) paceModels(*http.Request, plan.Digest) []modelstore.Limit {
	return []modelstore.Limit{{Meter: &m.lanMeter, Rate: fleet.BitRate(m.lanCap.Load())}}
}

// OpenPlan verifies a plan for this machine's plant, and puts its revocations in force. It returns nil for no plan.
func (m *Machine) OpenPlan(signed *plan.Signed) (*plan.Plan, error) {
	return m.openWith(m.Identity.OpenPlan, signed)
}

// CheckOrders returns those of the stop orders that are properly signed.
func (m *Machine) CheckOrders(orders plan.Orders) plan.Orders {
	var verified plan.Orders
	for _, o := range orders {
		if err := m.Identity.CheckOrder(o); err != nil {
			slog.Error("refused a stop order", "error", err)
			continue
		}
		verified = append(verified, o)
	}
	return verified
}

func (m *Machine) openWith(open func(*plan.Signed, fleet.PlantID) (*plan.Plan, error), signed *plan.Signed) (*plan.Plan, error) {
	if signed == nil {
		return nil, nil
	}
	p, err := open(signed, m.Identity.Name.Plant())
	if err == nil {
		m.Identity.EndAsIn(p, *signed)
	}
	return p, err
}

// Recall reads the machine's memory into whole, of which core is a part. A damaged file counts as an empty disk,
// which the rules already have to allow for.
func (m *Machine) Recall(whole any, core *fence.Memory) error {
	err := m.memory.Load(whole)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, durable.ErrDamaged):
		slog.Warn("starting without the saved plan", "error", err)
		return nil
	case err != nil:
		return err
	}
	if core.Plan, err = m.openWith(m.Identity.OpenPastPlan, core.Signed); err != nil {
		return fmt.Errorf("%s: %w; if this machine has a new identity, empty its data folder", m.memory.Path, err)
	}
	core.Orders = m.CheckOrders(core.Orders)
	return nil
}

// Remember writes the machine's memory until that works or ctx ends, and reports each outcome.
func (m *Machine) Remember(ctx context.Context, whole any, outcome func(error)) {
	var backoff clock.Backoff
	for first := true; ; first = false {
		err := m.memory.Save(whole)
		m.saveFailing.Store(err != nil)
		outcome(err)
		if err != nil && first {
			slog.Error("cannot save the plan", "error", err)
		}
		if err == nil || !backoff.Wait(ctx) {
			break
		}
	}
}
