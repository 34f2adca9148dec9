package site

import (
	"context"
	"encoding/base64"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/site/spare"
)

const (
	// sparesFile is in the identity folder, so that an old or empty data folder lets no replaced node back in.
	sparesFile   = "spares.json"
	sparesFormat = 1
	// sparesPace is the time between looks at the orders, and the longest that the other agent may take to answer.
	sparesPace = time.Second
)

// spares keeps the orders to replace nodes, and puts them in force.
type spares struct {
	identity *pki.Identity
	// changing is held while the file is written. Readers do not wait for it.
	changing sync.Mutex
	orders   atomic.Pointer[spare.Orders]
}

func openSpares(id *pki.Identity) (*spares, error) {
	var orders spare.Orders
	if err := durable.Load(filepath.Join(id.Dir(), sparesFile), sparesFormat, &orders); errors.Is(err, durable.ErrDamaged) {
		slog.Warn("the list of replaced nodes will be copied from the other agent", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s := &spares{identity: id}
	s.enforce(orders)
	return s, nil
}

func (s *spares) get() spare.Orders { return *s.orders.Load() }

// change saves the edited orders, and then puts them in force.
func (s *spares) change(edit func(spare.Orders) spare.Orders) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	next := edit(s.get())
	if slices.Equal(next, s.get()) {
		return nil
	}
	if err := durable.Save(filepath.Join(s.identity.Dir(), sparesFile), sparesFormat, next); err != nil {
		return err
	}
	s.enforce(next)
	return nil
}

func (s *spares) enforce(orders spare.Orders) {
	for _, o := range orders {
		switch holder, _ := orders.Holder(o.Node); o.Key {
		case "":
		case holder.Key:
			s.identity.Reserve(pki.NodeName(o.Node), o.Key, o.Bar)
		default:
			s.identity.Revoke(o.Key) // an earlier spare, of which HQ may never hear
		}
	}
	s.orders.Store(&orders)
}

func (s *spares) audit() (entries []api.Audit) {
	for _, o := range s.get() {
		entries = append(entries, auditOf(o))
	}
	return entries
}

func auditOf(o spare.Order) api.Audit {
	return api.Audit{Order: api.Order{Kind: api.ReplaceNode, Node: o.Node, Reason: o.Reason}, Time: o.Time, By: o.By}
}

// sparesMessage is what two agents tell each other, in both directions.
type sparesMessage struct {
	Orders spare.Orders `json:"orders,omitempty"`
	// Silence, in an answer, is how long the agent has not heard the Node that the question named.
	Node    fleet.NodeID  `json:"node,omitempty"`
	Silence time.Duration `json:"silence,omitempty"`
}

func (s *site) mountSpares(mux *http.ServeMux) {
	mux.HandleFunc("POST "+api.PathPlantReplace, s.serveReplace)
	mux.Handle("POST "+rpc.PathSpares, rpc.Only(rpc.Handle(s.answerSpares), pki.Site))
}

func (s *site) answerSpares(_ context.Context, _ pki.Name, in sparesMessage) (sparesMessage, error) {
	err := s.spares.change(func(orders spare.Orders) spare.Orders { return orders.With(in.Orders...).Lapsing(s.answers) })
	silence, _ := s.silence(in.Node)
	return sparesMessage{Orders: s.spares.get(), Silence: silence}, err
}

// shareSpares merges this agent's orders with the other's. It returns how long neither has heard the node, and an error
// if that is this agent's word alone.
func (s *site) shareSpares(ctx context.Context, node fleet.NodeID) (silence time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(ctx, sparesPace)
	defer cancel()
	silence, _ = s.silence(node)
	for i, addr := range s.Config.Agents {
		if i+1 == s.Identity.Name.Number() {
			continue
		}
		answer, err := rpc.Call[sparesMessage](ctx, s.LAN, addr, rpc.PathSpares, sparesMessage{Orders: s.spares.get(), Node: node})
		if err == nil {
			silence = min(silence, answer.Silence)
			err = s.spares.change(func(orders spare.Orders) spare.Orders { return orders.With(answer.Orders...) })
		}
		if err != nil {
			return silence, err
		}
	}
	return silence, nil
}

// silence returns how long ago this agent heard the node, or else how long it has been listening.
func (s *site) silence(node fleet.NodeID) (_ time.Duration, heard bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, heard := s.rules.Nodes()[node]
	return clock.Now() - max(last.At, s.booted), heard
}

func (s *site) answers(node fleet.NodeID) bool {
	silence, heard := s.silence(node)
	return heard && silence < spare.Silence
}

// keepSpares closes orders that have lapsed, and tells the other agent and HQ what they lack, until ctx ends.
func (s *site) keepSpares(ctx context.Context) {
	var shared *spare.Orders
	for ok := true; ok; ok = clock.Sleep(ctx, sparesPace) {
		if err := s.spares.change(func(orders spare.Orders) spare.Orders { return orders.Lapsing(s.answers) }); err != nil {
			slog.Error("cannot save the list of replaced nodes", "error", err)
		}
		if now := s.spares.orders.Load(); now != shared {
			if _, err := s.shareSpares(ctx, ""); err == nil {
				shared = now
			}
		}
		s.reportSpares(ctx)
	}
}

// reportSpares asks HQ to ratify the spares that have been admitted. Who gave the order and why stays in the plant.
func (s *site) reportSpares(ctx context.Context) {
	orders := s.spares.get()
	for _, o := range orders {
		if holder, _ := orders.Holder(o.Node); o.Stage != spare.Admitted || o != holder || !s.connected() {
			continue
		}
		_, err := enrol.Call[struct{}](ctx, enrol.UpstreamOf(s.Config, pki.Site), s.link, rpc.PathRatify, reportOf(o, orders))
		if enrol.Refused(err) {
			slog.Error("HQ will not ratify a spare", "node", o.Node, "error", err)
		} else if err != nil {
			return
		}
		o.Stage = spare.Reported
		_ = s.spares.change(func(orders spare.Orders) spare.Orders { return orders.With(o) }) // if this fails, HQ hears it again
	}
}

// reportOf names the spares that the holder has superseded too, or an agent that has missed the holder would report one later.
func reportOf(holder spare.Order, orders spare.Orders) rpc.Spare {
	requestOf := func(o spare.Order) []byte {
		request, _ := base64.StdEncoding.DecodeString(o.Request) // HQ takes no damaged one
		return request
	}
	report := rpc.Spare{Request: requestOf(holder), Token: holder.Token, Bar: holder.Bar}
	for _, o := range orders {
		if o.Node == holder.Node && o.Stage == spare.Admitted && o.Key != holder.Key {
			report.Superseded = append(report.Superseded, requestOf(o))
		}
	}
	return report
}

func (s *site) connected() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, connected := s.rules.Link(clock.Now())
	return connected
}
