// Package ledger is a site agent's account of its plant's parts. It stores the nodes' records, takes labels, joins the
// two, counts them for HQ, watches them for a bad model, and answers traces.
//
// Two logs hold the facts: records and labels. All else is derived from them, and is saved now and then together with
// the positions in the logs that it covers. So a restart replays only the logs' ends, and a damaged index is rebuilt.
// Every agent of a plant keeps a whole ledger of its own.
package ledger

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	segmentSize = 8 << 20
	tick        = time.Second
	// turnTimeout bounds a request's wait for the disk.
	turnTimeout = 5 * time.Second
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
type Ledger struct {
	Options
	peers           []string
	plan            atomic.Pointer[plan.Plan]
	records, labels *seglog.Log
	counts          *counts
	alarms          *alarms
	evidence        evidence
	// damaged says that the last trace met damage, so that the next can name it at the start.
	damaged atomic.Bool
	// witness is HQ's latest word, and claimed what HQ may be told.
	witness   atomic.Pointer[health.Witness]
	claimed   atomic.Pointer[health.Claim]
	claimNews chan struct{}

	// backlogs lets one large shipment at a time queue for the turn, so that labels and new records wait behind no more.
	backlogs chan struct{}
	// turn is the lock on changing the logs and on the fields below. It is held during I/O, so a waiter can give up.
	turn chan struct{}
	// run is zero while the logs have not been replayed, and so nothing may be added to them.
	run     uint64
	index   *index
	state   state
	unsaved bool
	decoder part.Decoder
	// claiming becomes claimed at the next save.
	claiming health.Claim
	// labelHoles is the damage that the log of labels had when it was last read.
	labelHoles []seglog.Position
	// Ages on clock.Now.
	savedAt, expiredAt time.Duration
}

// Open opens the ledger. It takes requests once Run has replayed its logs.
func Open(o Options) (*Ledger, error) {
	l := &Ledger{
		Options: o, counts: newCounts(), alarms: newAlarms(),
		turn: make(chan struct{}, 1), backlogs: make(chan struct{}, 1), claimNews: make(chan struct{}, 1),
	}
	for i, addr := range o.Agents {
		if i+1 != o.Self.Number() {
			l.peers = append(l.peers, addr)
			l.counts.setBehind(addr, true)
		}
	}
	var err error
	if l.records, err = seglog.Open(filepath.Join(o.Dir, "records"), segmentSize); err != nil {
		return nil, err
	}
	if l.labels, err = seglog.Open(filepath.Join(o.Dir, "labels"), segmentSize); err != nil {
		return nil, err
	}
	if l.index, err = newIndex(filepath.Join(o.Dir, "index")); err != nil {
		return nil, err
	}
	l.turn <- struct{}{} // Run gives it up
	return l, nil
}

// SetPlan notes the agent's newest plan. It never waits for the disk.
func (l *Ledger) SetPlan(p *plan.Plan) {
	l.counts.learn(p)
	l.plan.Store(p)
}

// Mount adds the ledger's calls: /v1/labels, /v1/trace and all under /parts/.
func (l *Ledger) Mount(mux *http.ServeMux) {
	mux.HandleFunc("POST "+part.PathLabels, l.serveLabels)
	mux.HandleFunc("POST "+part.PathTrace, l.serveTrace)
	mux.Handle("POST "+part.PathShip, rpc.Only(rpc.Handle(l.receive), pki.Node))
	mux.Handle("POST "+pathCopy, rpc.Only(rpc.Handle(l.serveCopy), pki.Site))
	mux.Handle("POST "+pathPull, rpc.Only(rpc.Handle(l.servePull), pki.Site))
}

// Tallies returns the running rollouts' counts, fit to leave the plant. It never waits for the disk.
func (l *Ledger) Tallies() []health.Tally {
	p := l.plan.Load()
	if p == nil || l.counts.isBehind() {
		return nil
	}
	return l.evidence.tallies(p)
}

// Counted returns the newest beacon such that all that the node judged before it got that beacon is counted.
// Call it before Tallies, so that the tallies are at least as new.
func (l *Ledger) Counted(node fleet.NodeID) health.Beacon { return l.counts.counted(node) }

// Run does the ledger's background work until ctx ends, and then closes it. A disk fault does not end it:
// the agent has plans to relay, and the other agent can count meanwhile.
func (l *Ledger) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	wg.Go(func() { l.alarms.deliver(ctx, l.Decide) })
	wg.Go(func() { every(ctx, tick, l.check) })
	wg.Go(func() { every(ctx, tick, func() { l.refill(ctx) }) })
	wg.Go(func() { l.scrubLabels(ctx) })
	for _, peer := range l.peers {
		wg.Go(func() { every(ctx, tick, func() { l.pull(ctx, peer) }) })
	}
	for failing := false; ctx.Err() == nil; l.turn <- struct{}{} {
		err := l.maintain(ctx)
		<-l.turn
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("cannot keep the ledger of parts", "error", err)
		}
		failing = err != nil
		clock.Sleep(ctx, tick)
	}
	wg.Wait()
	return l.close()
}

// close needs the turn.
func (l *Ledger) close() error {
	defer func() { <-l.turn }()
	var err error
	if l.run != 0 {
		l.state.Closed = true
		err = l.save()
	}
	if l.run = 0; err != nil {
		slog.Warn("cannot save the ledger's index; the next start replays more", "error", err)
	}
	return errors.Join(l.index.close(), l.records.Close(), l.labels.Close())
}

// every calls work at once and then after each pause, until ctx ends.
func every(ctx context.Context, pause time.Duration, work func()) {
	for work(); clock.Sleep(ctx, pause); {
		work()
	}
}

// withTurn runs change while no other change runs.
func (l *Ledger) withTurn(ctx context.Context, change func() error) error {
	if !l.takeTurn(ctx) {
		return errors.New("this site agent is still starting, or its disk is too slow")
	}
	defer func() { <-l.turn }()
	if l.run == 0 {
		return errors.New("this site agent cannot read its ledger of parts at present")
	}
	return l.stopIfDamaged(change())
}

func (l *Ledger) takeTurn(ctx context.Context) bool {
	select {
	case l.turn <- struct{}{}: // the usual case needs no timer
		return true
	default:
	}
	select {
	case l.turn <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-time.After(turnTimeout):
	}
	return false
}

// stopIfDamaged makes the next call of maintain rebuild a damaged index.
func (l *Ledger) stopIfDamaged(err error) error {
	if errors.Is(err, errDamaged) {
		l.run, l.index.condemned = 0, true
		l.counts.setBehind(replaying, true)
	}
	return err
}

// maintain needs the turn.
func (l *Ledger) maintain(ctx context.Context) error {
	if l.run == 0 {
		if err := l.load(ctx); err != nil {
			return l.stopIfDamaged(err)
		}
		l.run = rand.Uint64() | 1
		l.counts.setBehind(replaying, false)
	}
	l.heed()
	if err := l.expire(); err != nil {
		return l.stopIfDamaged(err)
	}
	// No log has the epochs that bound the gaps so far. After a crash, a new version's trace would name them.
	if l.counts.hasLearned() || l.unsaved && clock.Now()-l.savedAt > saveEvery {
		return l.stopIfDamaged(l.save())
	}
	// Nodes do not sync what an agent has taken, and a power cut may take the whole plant.
	if l.records.Unsynced() {
		return l.records.Sync()
	}
	return nil
}
