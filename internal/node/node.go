package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/metrics"
	"kestrel/internal/modelstore"
	"kestrel/internal/modelstore/cache"
	"kestrel/internal/node/images"
	"kestrel/internal/node/journal"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/host"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/nodelog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/systemd"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
)

type node struct {
	*host.Machine
	id        fleet.NodeID
	journal   *journal.Journal
	images    *images.Store
	cache     cache.Cache
	counters  *metrics.Node
	survey    *runtime.Survey
	regions   *regions
	ownScores *ownScores
	vitals    vitals
	// background owns the goroutines that finish a second opinion, warn line mates or close a model.
	background sync.WaitGroup

	// mu is never held across I/O, because every verdict takes it.
	mu     sync.Mutex
	rules  *swap.Node
	orders swap.Orders
	// plan has the settings that apply, and obeyed is the plan that every track has in force.
	plan, obeyed *plan.Plan
	slots        map[plan.Version]*slot
	// closing holds a channel for each model that is on its way out of memory.
	closing []chan struct{}
	// settled is signalled when a part lets go of its models.
	settled sync.Cond
	streams map[fleet.ModelName]*stream
	// secondBytes is what the frames of all second opinions in progress hold.
	secondBytes    int
	watches        map[fleet.ModelName]*linewatch.Counter
	scoring        scoring
	timer          *time.Timer
	lineMateScores lineMateScores
	slowFallbacks  map[fleet.ModelName]bool
	misnamed       misnamed
	// awake is when the node last ran, and thawing says that it holds its verdicts back after a freeze.
	awake   time.Duration
	thawing watch.Value[bool]
	// announced has the versions that the log last said the node serves.
	announced map[fleet.ModelName]plan.Version
	origin    origin

	statement, save, ask, hail, loaded watch.Value[uint64]
	load                               watch.Value[swap.Load]
	servingChanged                     watch.Value[uint64]
	lineMates                          watch.Value[*lineRoster]
	limitsToSave                       watch.Value[*savedLimits]
	scoresToSave                       watch.Value[*lineMateScores]
	unscored, dispensable, parks       watch.Value[bool]
}

// Run runs a node until ctx ends.
func Run(ctx context.Context, cfg config.Machine) error { return RunUntilFreeToStop(ctx, ctx, cfg) }

// RunUntilFreeToStop is Run, and also ends once told has ended and the node's line can spare it, or needs no node.
func RunUntilFreeToStop(ctx, told context.Context, cfg config.Machine) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// A node that is still starting serves nothing, and need not ask.
	started := context.AfterFunc(told, stop)
	m, err := host.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer m.Close()
	n, err := newNode(m)
	if err != nil {
		return err
	}
	camera, err := m.Listen(ctx, cfg.Camera)
	if err != nil {
		return err
	}
	slog.Info("node started", "id", n.id, "camera", cfg.Camera)
	started()

	// The journal outlives the rest, so that it gets the last verdict.
	journalCtx, stopJournal := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.journal.Run(journalCtx) })
	group.Go(func() error {
		defer stop()
		n.awaitTurnToStop(ctx, told)
		return nil
	})
	group.Go(func() error {
		defer stopJournal()
		return n.run(ctx, camera)
	})
	return group.Wait()
}

func newNode(m *host.Machine) (*node, error) {
	if err := checkFormats(m.Config.Data, m.Config.Identity); err != nil {
		return nil, err
	}
	var memory swap.Memory
	if err := m.Recall(&memory, &memory.Memory); err != nil {
		return nil, err
	}
	n := &node{
		Machine: m, id: fleet.NodeID(m.Identity.Name.ID), lineMateScores: recallScores(m.Config.Identity),
		slots: map[plan.Version]*slot{}, streams: map[fleet.ModelName]*stream{}, counters: metrics.NewNode(), survey: runtime.NewSurvey(),
	}
	n.settled.L = &n.mu
	n.images = images.New(filepath.Join(m.Config.Data, "held"), m.Room)
	n.regions = openRegions(filepath.Join(m.Config.Data, regionsFile))
	n.ownScores = openOwnScores(m.Config.Identity, n.lists)
	n.scoring.settled = make(chan struct{}, 1)
	err := n.origin.recall(homeOf(m.Identity.KeyID(), m.Config.Identity))
	if err != nil {
		return nil, err
	}
	n.journal, err = journal.Open(journal.Options{
		Dir: filepath.Join(m.Config.Data, "journal"), Identity: m.Config.Identity, Node: n.id, Agents: m.Config.Agents, Client: m.LAN,
		PlantNodes: n.plantNodeAddresses,
	})
	if err != nil {
		return nil, err
	}
	n.rules = swap.New(clock.Now(), n.id, m.Boot, len(m.Config.Agents), memory)
	n.cache = cache.Cache{
		Store: m.Store, Sources: n.sources, Changed: n.tick,
		ProgressEvery: 250 * time.Millisecond, // each report takes the lock that verdicts need
		Progress:      func(f health.Fetch) { n.update(func(time.Duration) { n.rules.Fetching(f) }) },
	}
	n.timer = time.AfterFunc(swap.Never, n.lookForFreeze)
	n.tick()
	return n, nil
}

func (n *node) run(ctx context.Context, camera net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("POST "+rpc.PathLineMate, rpc.Only(rpc.Small(rpc.Handle(n.answerLineMate)), pki.Node))
	mux.Handle("POST "+rpc.PathPlantNode, rpc.Only(rpc.Handle(n.answerPlantNode), pki.Node))
	mux.Handle("POST "+rpc.PathStart, rpc.Only(rpc.Handle(n.serveStart), pki.Node))
	mux.Handle("POST "+rpc.PathPrepare, rpc.Only(rpc.Small(rpc.Handle(n.servePrepare)), pki.Site))
	mux.Handle("POST "+rpc.PathHazard, rpc.Only(rpc.Small(rpc.Handle(n.hearHazard)), pki.Node))
	mux.Handle("POST "+rpc.PathSampleScores, rpc.Only(rpc.Small(rpc.Handle(n.serveSampleScores)), pki.Node))
	mux.Handle("POST "+rpc.PathFrameSizes, rpc.Only(rpc.Small(rpc.Handle(n.frameSizes().serve)), pki.Node))
	mux.Handle("POST "+nodelog.PathOnNode, rpc.Only(rpc.Small(rpc.Handle(n.serveLog)), pki.Site))
	mux.Handle(journal.PathPrefix, n.journal.Handler())
	n.images.Mount(mux)
	images.MountMarks(mux, filepath.Join(n.Config.Data, marksFile))
	n.mountTrials(mux)
	n.mountPassedParts(mux)
	n.MountMetrics(mux, n.settledPlan, n.report)

	guidance := n.recallLimits()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.Serve(ctx, mux) })
	group.Go(func() error { return rpc.ServeOpen(ctx, camera, n.afterThaw(n.stationsPort())) })
	var workers sync.WaitGroup
	workers.Go(func() { systemd.Attend(ctx, &n.mu) })
	workers.Go(func() { n.cache.Run(ctx) })
	workers.Go(func() { n.save.Follow(ctx, n.remember) })
	workers.Go(func() { n.load.Follow(ctx, n.loadModel) })
	workers.Go(func() { n.ask.Follow(ctx, n.askLineMates) })
	workers.Go(func() { n.loaded.Follow(ctx, n.compareWithLineMates) })
	workers.Go(func() { n.hailPlantNodes(ctx) })
	workers.Go(func() { n.unscored.Follow(ctx, n.scoreReferences) })
	workers.Go(func() { n.parks.Follow(ctx, n.measureDisk) })
	workers.Go(func() { n.images.Run(ctx) })
	workers.Go(func() { n.sendCounts(ctx, guidance) })
	workers.Go(func() { n.limitsToSave.Follow(ctx, n.saveLimits) })
	workers.Go(func() {
		n.scoresToSave.Follow(ctx, func(ctx context.Context, scores *lineMateScores) { saveScores(ctx, n.Config.Identity, scores) })
	})
	workers.Go(func() { n.servingChanged.Follow(ctx, n.protectServing) })
	workers.Go(func() { n.ownScores.run(ctx) })
	workers.Go(func() { n.watchFallbacks(ctx) })
	workers.Go(func() { n.watchStart(ctx) })
	workers.Go(func() { n.settleCopy(ctx) })
	workers.Go(func() { n.survey.Run(ctx) })
	workers.Go(func() { n.measureVitals(ctx) })
	workers.Go(func() { n.regions.run(ctx) })
	workers.Go(func() { n.frameSizes().run(ctx) })
	for agent := range n.Config.Agents {
		workers.Go(func() { n.pollAgent(ctx, agent) })
	}
	err := group.Wait()
	workers.Wait()
	n.shutDown()
	return err
}

// update hands an event to the rules, and passes their new orders on.
func (n *node) update(event func(now time.Duration)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := clock.Now()
	event(now)
	n.step(now)
}

func (n *node) tick() { n.update(func(time.Duration) {}) }

func (n *node) step(now time.Duration) {
	if n.slots == nil {
		return // shut down
	}
	if d, wentBack := n.rules.WentBack(time.Now()); wentBack {
		slog.Error("this node has gone back in time", "reason", d.Reason)
	}
	n.orders = n.stepRules(now)
	n.stayAwake(now)
	n.unloadAllBut(n.orders.Loaded)
	n.noteServing()
	n.noteLineMates()
	n.statement.Set(n.orders.Seq)
	n.save.Set(n.orders.Save.Seq)
	n.load.Set(n.orders.Load)
	n.ask.Set(n.orders.Ask.Nonce)
	n.hail.Set(n.orders.Hail.Round)
	n.dispensable.Set(n.orders.Quit)
	n.unscored.Set(len(n.rules.ToScore()) > 0)
	n.cache.Want(n.orders.Fetch, n.orders.Keep)
	if p := n.rules.Plan(); p != n.obeyed {
		n.obeyed = p
		n.journal.SetPlan(p)
	}
	if p := n.rules.SettingsPlan(); p != n.plan {
		n.plan = p
		n.images.SetPlan(p)
		n.CapLAN(p.Site.LANCap)
	}
	line, _ := n.rules.Line()
	n.parks.Set(line.Parks())
	n.announce()
}

func (n *node) current() swap.Orders {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.orders
}

func (n *node) remember(ctx context.Context, seq uint64) {
	if seq == 0 {
		return
	}
	save := n.current().Save
	n.Remember(ctx, save.Memory, func(err error) { n.update(func(time.Duration) { n.rules.Saved(save, err) }) })
}

func (n *node) sources() []modelstore.Source {
	n.mu.Lock()
	defer n.mu.Unlock()
	var sources []modelstore.Source
	for _, addr := range n.rules.Feeders(n.orders.Fetch.Version) {
		sources = append(sources, modelstore.Source{Addr: addr, Client: n.LAN, Expected: true})
	}
	for _, agent := range n.rules.Sources() {
		sources = append(sources, modelstore.Source{Addr: n.Config.Agents[agent], Client: n.LAN, Expected: true})
	}
	return sources
}

func (n *node) shutDown() {
	n.mu.Lock()
	n.timer.Stop()
	n.thawing.Set(false)
	n.unloadAllBut(nil)
	n.slots, n.orders = nil, swap.Orders{Wake: swap.Never}
	n.mu.Unlock()
	n.background.Wait()
}
