// Package hq is one replica of the control plane: a thin loop that feeds operators' requests and plants' reports to the
// rules in packages rollout and status, commits what they decide, and hands out the plans and models that follow.
package hq

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"kestrel/internal/config"
	"kestrel/internal/hq/past"
	"kestrel/internal/hq/replica"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/signon"
	"kestrel/internal/hq/trust"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/systemd"
	"kestrel/internal/platform/wire"
	"kestrel/internal/rpc"
)

// server is one running replica.
type server struct {
	identity    *pki.Identity
	authority   *pki.Authority
	endings     *endings
	suspensions *suspensions
	// signOn is nil without an identity provider.
	signOn *signon.Provider
	// number is this replica's place in replicas, counting from 1.
	number   int
	replicas []string
	// peers calls the other replicas.
	peers *http.Client
	// bulk carries models and snapshots between them.
	bulk *http.Client
	// founded is the state that the cluster began with.
	founded *rollout.State
	// knownNew says that the data folder had the mark of MarkNew.
	knownNew bool
	machine  *machine
	log      *replica.Replica
	shelf    *shelf
	// turn is held by the one request that is being decided and committed.
	turn chan struct{}
	// signers has a place for each core, so that plans are signed in the order of their polls.
	signers chan struct{}
	// starting is held from a new rollout's count of free slots until it is committed, so that no two count on the same one.
	starting clock.Mutex
	// writingFleet admits one call for the fleet file at a time, since checking its text takes as much memory as applying it.
	writingFleet sync.Mutex
	// applicants has the machines that wait to be enrolled.
	applicants chan waiting
	renewals   renewals
	copies     singleflight.Group
	sealer     *sealer
	segments   segmentCopies
	// reading admits one plant's copy at a time, since each takes as much memory as the state.
	reading clock.Mutex
	// stopping is closed when the replica begins to stop.
	stopping <-chan struct{}
	// generation is that of this set of replicas. superseded hears of a later one.
	generation uint64
	superseded chan struct{}
	// sized says that the identity folder has the number of replicas.
	sized  atomic.Bool
	bodies bodies

	mu     sync.Mutex
	tenure *tenure
	// leaderless is when this replica last knew of a leader, or else when it started.
	leaderless time.Duration
}

// Run runs a replica until ctx ends. checkModel says why no node could load a model's folder. It is passed in because
// the runtimes know of parts, and HQ may import nothing that does.
func Run(ctx context.Context, cfg config.Machine, checkModel ModelChecker) error {
	listener, err := wire.Listen(cfg.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	lock, err := durable.Lock(cfg.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := open(cfg)
	if err != nil {
		return err
	}
	return s.serve(ctx, cfg, checkModel, listener)
}

func (s *server) serve(ctx context.Context, cfg config.Machine, checkModel ModelChecker, listener net.Listener) error {
	s.shelf.checkModel = checkModel
	s.renewOwnCertificate()
	s.refuseEnded()
	defer s.peers.CloseIdleConnections()
	slog.Info("HQ replica started", "id", s.identity.Name.ID, "listen", listener.Addr().String(), "epoch", s.machine.state().Epoch)

	group, ctx := errgroup.WithContext(ctx)
	s.stopping = ctx.Done()
	for _, run := range []func(context.Context) error{
		s.log.Run, s.machine.watch, s.lead, s.settleOrders, s.saveOrders, s.shelf.repair, s.scrub, s.sweep, s.sealer.given.Run, s.sealer.shown.Run,
		s.enrol, s.renew, s.keepTrust, s.renewSelf, s.awaitSuccessor, s.keepArchiving,
	} {
		group.Go(func() error { return run(ctx) })
	}
	group.Go(func() error {
		systemd.Attend(ctx, &s.mu)
		return nil
	})
	handler := s.handler(cfg.Data)
	if cfg.Pages != nil {
		group.Go(func() error { return serveCompanyPort(ctx, *cfg.Pages, handler) })
	}
	group.Go(func() error {
		return rpc.Serve(ctx, listener, s.identity.ServerTLS(), rpc.ServeTrunks(rpc.ServeTrusted(s.identity, handler)))
	})
	err := group.Wait()
	if errors.Is(err, errSuperseded) {
		err = errors.Join(err, generation{Number: s.generation, Superseded: true}.save(s.identity.Dir()))
	}
	return err
}

func open(cfg config.Machine) (*server, error) {
	if err := pki.MendTrust(cfg.Identity); err != nil {
		return nil, err
	}
	identity, err := enrol.Load(cfg)
	if errors.Is(err, pki.ErrNotEnrolled) {
		return nil, fmt.Errorf("%w: copy there the folder that 'kestrel hq init' made for %s", err, cfg.Name)
	} else if err != nil {
		return nil, err
	}
	number := identity.Name.Number()
	if identity.Name.Role != pki.HQ || number < 1 || number > len(cfg.Replicas) {
		return nil, fmt.Errorf("%s is the identity of %s, which is not one of the %d replicas in the configuration", cfg.Identity, identity.Name, len(cfg.Replicas))
	}
	folder, err := loadFolder(cfg.Identity, len(cfg.Replicas))
	if err != nil {
		return nil, err
	}
	endings, err := loadEndings(filepath.Join(cfg.Identity, endedFile))
	if errors.Is(err, durable.ErrDamaged) {
		slog.Warn("this replica takes no token until it has its list of revocations back", "error", err)
	} else if err != nil {
		return nil, err
	}
	suspensions, err := loadSuspensions(filepath.Join(cfg.Data, "orders"))
	if err != nil {
		return nil, err
	}
	models, err := modelstore.Open(filepath.Join(cfg.Data, "models"))
	if err != nil {
		return nil, err
	}
	sealer, err := openSealer(folder.authority, filepath.Join(cfg.Data, "snapshots"))
	if err != nil {
		return nil, err
	}
	founded := rollout.New(identity.Cluster(), folder.firstToken)
	s := &server{
		identity: identity, authority: folder.authority, generation: folder.generation,
		endings: endings, suspensions: suspensions, number: number, replicas: cfg.Replicas,
		peers: rpc.NewLinkClient(identity.ClientTLS(pki.HQ), cfg.HQProxy()), bulk: rpc.NewFarClient(identity.ClientTLS(pki.HQ), cfg.HQProxy()),
		founded: founded, knownNew: takeNewMark(cfg.Data), machine: newMachine(founded), sealer: sealer, signers: make(chan struct{}, runtime.GOMAXPROCS(0)),
		turn: make(chan struct{}, 1), superseded: make(chan struct{}, 1), applicants: make(chan waiting, trust.MaxApplicants), leaderless: clock.Now(),
	}
	s.sized.Store(folder.size != 0)
	if cfg.SignOn != nil {
		s.signOn = signon.New(*cfg.SignOn, s.authority.SessionKey(), s.lastEnding, s.run)
	}
	var sources []modelstore.Source
	for i := 1; i < len(cfg.Replicas); i++ {
		sources = append(sources, modelstore.Source{Addr: cfg.Replicas[(number-1+i)%len(cfg.Replicas)], Client: s.bulk, Far: true})
	}
	s.shelf = newShelf(models, sources, func() []plan.Model {
		state := s.machine.state()
		return append(state.KeepUnordered(), past.Files(state.Past.Segments)...)
	})
	s.shelf.origin = func(files plan.Digest) (plan.Digest, plan.VariantName) {
		return rollout.VariantOrigin(s.machine.state(), files)
	}
	s.log, err = replica.Open(replica.Options{
		Dir: filepath.Join(cfg.Data, "log"), Identity: identity, Replicas: cfg.Replicas, Proxy: cfg.HQProxy(), Machine: s.machine,
		Generation: s.generation, Admit: s.hearGeneration,
	})
	return s, err
}

func (s *server) handler(data string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(replica.PathPrefix, s.log.Handler())
	mux.Handle(modelstore.PathPrefix, rpc.Only(s.askingPeers(rpc.PreferBBR(s.storeHandler())), pki.HQ, pki.Site))
	mux.Handle("POST "+rpc.PathPlan, rpc.Only(rpc.Handle(s.servePlan), pki.Site))
	mux.Handle("POST "+rpc.PathExchange, rpc.Only(keepCertificate(rpc.Handle(s.serveExchange)), pki.Site))
	mux.Handle("POST "+rpc.PathFinalTotals, rpc.Only(keepCertificate(rpc.Handle(s.serveFinalTotals)), pki.Site))
	mux.Handle("POST "+pathFinalTotals, rpc.Only(rpc.Handle(s.commitFinalTotals), pki.HQ))
	mux.Handle("POST "+rpc.PathCopy, rpc.Only(rpc.Handle(s.serveCopy), pki.Site))
	mux.Handle("POST "+rpc.PathShowCopy, rpc.Only(keepCertificate(rpc.HandleUpTo(maxShownCopy, s.serveShowCopy)), pki.Site))
	mux.Handle("POST "+rpc.PathShowSnapshot, rpc.Only(keepCertificate(rpc.Handle(s.serveShowSnapshot)), pki.Site))
	mux.Handle("POST "+pathShown, rpc.Only(rpc.HandleUpTo(maxShownCopy, s.serveShown), pki.HQ))
	mux.Handle("POST "+pathShownParcel, rpc.Only(rpc.Handle(s.serveShownParcel), pki.HQ))
	mux.Handle("POST "+rpc.PathSegments, rpc.Only(keepCertificate(rpc.Handle(s.serveSegments)), pki.Site))
	mux.Handle("POST "+rpc.PathGiveSegment, rpc.Only(keepCertificate(rpc.Handle(s.serveGiveSegment)), pki.Site))
	mux.Handle("POST "+pathSegments, rpc.Only(rpc.Handle(s.serveSegmentsCall), pki.HQ))
	mux.Handle("POST "+pathSegmentParcel, rpc.Only(rpc.Handle(s.serveSegmentParcel), pki.HQ))
	mux.Handle("POST "+pathBorrow, rpc.Only(rpc.Handle(s.serveBorrow), pki.HQ))
	mux.Handle("POST "+pathWaiting, rpc.Only(rpc.Handle(s.serveWaiting), pki.HQ))
	mux.Handle("POST "+pathWitness, rpc.Only(rpc.Handle(s.serveWitness), pki.HQ))
	mux.Handle("POST "+pathRelayed, rpc.Only(rpc.Handle(s.serveRelayed), pki.HQ))
	mux.Handle("POST "+pathKeep, rpc.Only(rpc.Handle(s.serveKeep), pki.HQ))
	mux.Handle("POST "+pathOrders, rpc.Only(rpc.Handle(s.serveOrders), pki.HQ))
	mux.Handle("POST "+pathEnded, rpc.Only(rpc.Handle(s.serveEnded), pki.HQ))
	mux.Handle("POST "+pathEndings, rpc.Only(rpc.Handle(s.serveEndings), pki.HQ))
	mux.Handle("POST "+pathLevel, rpc.Only(rpc.Handle(s.serveLevel), pki.HQ))
	mux.Handle("POST "+pathRevoked, rpc.Only(rpc.Handle(s.serveRevoked), pki.HQ))
	mux.Handle("POST "+rpc.PathRatify, rpc.Only(rpc.Handle(s.serveRatify), pki.Site))
	rpc.MountEnrol(mux, s.serveEnrol)
	s.mountAPI(mux)
	s.mountPages(mux)
	s.mountMetrics(mux, data)
	return mux
}
