// Package site is the role that stands between HQ and a plant's nodes. It is a thin loop around the rules in package
// relay. A plant runs two agents, and each does the whole job.
package site

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/metrics"
	"kestrel/internal/modelstore"
	"kestrel/internal/modelstore/cache"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/host"
	"kestrel/internal/plant/nodelog"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/systemd"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
	"kestrel/internal/site/announce"
	"kestrel/internal/site/backup"
	"kestrel/internal/site/ledger"
	"kestrel/internal/site/mappings"
	"kestrel/internal/site/mqtt"
	"kestrel/internal/site/references"
	"kestrel/internal/site/relay"
	"kestrel/internal/site/watcher"
	"kestrel/internal/site/web"
)

type site struct {
	*host.Machine
	// link carries messages to HQ, and bulkLink model bytes. Reports repeat themselves, so they go compressed.
	link, bulkLink *http.Client
	booted         time.Duration
	ledger         *ledger.Ledger
	references     *references.Library
	mappings       *mappings.Service
	watcher        *watcher.Watcher
	disk           diskProbe
	scores         scores
	spares         *spares
	hqTime         hqTime
	logCopy        *logCopy
	cache          cache.Cache
	// endingsWanted says that HQ's last answer has asked for the lists of revocations.
	endingsWanted atomic.Bool
	leaderOrders  leaderOrders
	announcements announce.Lists
	// mqtt is nil in a plant without a broker.
	mqtt *mqtt.Publisher

	// mu is never held across I/O.
	mu     sync.Mutex
	rules  *relay.Agent
	plan   *plan.Plan
	pusher pusher
	// updated is the time of the last event.
	updated time.Duration
	// leader is the index of the replica that answered the last exchange.
	leader int
	// silenceAtBoot is for how long HQ had been silent when the agent booted, until HQ answers.
	silenceAtBoot time.Duration

	news, urgent, save watch.Value[uint64]
	offered, complete  watch.Value[plan.Epoch]
	admitting          watch.Value[bool]
	// cutOff is the time of HQ's last answer, or zero while it answers.
	cutOff watch.Value[time.Time]
}

// Run runs a site agent until ctx ends.
func Run(ctx context.Context, cfg config.Machine) error {
	m, err := host.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer m.Close()
	s, err := newSite(m)
	if err != nil {
		return err
	}
	slog.Info("site agent started", "id", m.Identity.Name.ID, "listen", cfg.Listen)

	group, ctx := errgroup.WithContext(ctx)
	routes := s.routes()
	keepPages := s.mountPages(routes)
	group.Go(func() error { return s.Serve(ctx, routes) })
	group.Go(func() error { return s.ledger.Run(ctx) })
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { systemd.Attend(ctx, &s.mu) })
	workers.Go(func() { s.cache.Run(ctx) })
	workers.Go(func() { s.save.Follow(ctx, s.remember) })
	workers.Go(func() { s.exchange(ctx) })
	workers.Go(func() { s.complete.Follow(ctx, s.exchangeOutOfTurn) })
	workers.Go(func() { s.admitting.Follow(ctx, s.measureLag) })
	workers.Go(func() { s.keepCopy(ctx) })
	workers.Go(func() { s.showCopy(ctx) })
	workers.Go(func() { s.deliverFinalTotals(ctx) })
	workers.Go(func() { keepPages(ctx) })
	workers.Go(func() { s.references.Run(ctx) })
	workers.Go(func() { s.mappings.Run(ctx) })
	workers.Go(func() { s.watcher.Run(ctx) })
	workers.Go(func() { s.runMQTT(ctx) })
	workers.Go(func() { s.disk.run(ctx, cfg.Data) })
	workers.Go(func() { s.keepWeighing(ctx) })
	workers.Go(func() { s.keepSheets(ctx) })
	workers.Go(func() { s.keepSpares(ctx) })
	workers.Go(func() { s.hqTime.keepSaved(ctx, cfg.Data) })
	workers.Go(func() { s.keepAnswerDated(ctx, cfg.Data) })
	workers.Go(func() { s.keepCutOffSaved(ctx, cfg.Data) })
	for _, replica := range cfg.Replicas {
		workers.Go(func() { s.pollPlans(ctx, replica) })
	}
	for i := range cfg.Agents {
		if i+1 != m.Identity.Name.Number() {
			workers.Go(func() { s.pollOtherAgent(ctx, i+1) })
			workers.Go(func() { s.copySheets(ctx, cfg.Agents[i]) })
		}
	}
	return group.Wait()
}

func newSite(m *host.Machine) (*site, error) {
	cfg, name := m.Config, m.Identity.Name
	if err := checkRestoredCluster(cfg.Data, m.Identity.Cluster()); err != nil {
		return nil, err
	}
	var memory relay.Memory
	if err := m.Recall(&memory, &memory.Memory); err != nil {
		return nil, err
	}
	m.Identity.End(plan.Revocations{Tokens: plan.SetOf(memory.RevokedTokens...)})
	s := &site{
		Machine: m, booted: clock.Now(),
		link:     rpc.NewAgentClient(m.Identity.ClientTLS(pki.HQ), cfg.HQProxy()),
		bulkLink: rpc.NewFarClient(m.Identity.ClientTLS(pki.HQ), cfg.HQProxy()),
	}
	s.announcements.Agent = m.Identity.Name.ID
	s.pusher.nodes.Reversed = name.Number() > 1
	var err error
	if len(memory.Audit) == 0 {
		if memory.Audit, err = loadEarlierAudit(filepath.Join(cfg.Data, "audit")); err != nil {
			return nil, err
		}
	}
	if err := web.CheckFiles(m.Identity); err != nil {
		return nil, err
	}
	if s.spares, err = openSpares(m.Identity); err != nil {
		return nil, err
	}
	s.mappings, err = mappings.Open(mappings.Options{
		Data: cfg.Data, Agents: s.agents(), LAN: m.LAN, Authorize: s.authorize, Plan: s.currentPlan,
	})
	if err != nil {
		return nil, err
	}
	if s.logCopy, err = loadCopy(cfg.Data); err != nil {
		return nil, err
	}
	s.loadSheets()
	if err := s.loadTimes(cfg.Data); err != nil {
		return nil, err
	}
	s.references, err = references.Open(references.Options{
		Dir: filepath.Join(cfg.Data, referencesName), Agents: cfg.Agents, Number: name.Number(), Client: m.LAN,
		NodeAddrs: s.nodeAddrs, Authorize: s.authorize, Room: m.Room,
	})
	if err != nil {
		return nil, err
	}
	if err := s.openWatcher(); err != nil {
		return nil, err
	}
	s.ledger, err = ledger.Open(ledger.Options{
		Dir: filepath.Join(cfg.Data, ledgerName), Self: name, Agents: cfg.Agents, Client: m.LAN,
		NodeAddrs: s.nodeAddrs, Authorize: s.authorize, Decide: s.decideByCounts, Withdrawn: s.withdrawn, Now: time.Now,
		Labelled: s.labelled, MayCap: s.mayCap, References: s.references, OthersCopied: s.references.Copied,
		Orders: s.orders, Built: s.built, Spares: s.spares.count, Isolated: s.isolated,
	})
	if err != nil {
		return nil, err
	}
	if err := s.openMQTT(); err != nil {
		return nil, err
	}
	// The time to be shown newer plans starts only now, because nobody could reach the agent while its ledger opened.
	s.rules = relay.New(clock.Now(), name.Number(), len(cfg.Agents), m.Boot, memory)
	s.cache = cache.Cache{
		Store: m.Store, Sources: s.sources, Changed: s.tick,
		Progress: func(f health.Fetch) { s.update(func(time.Duration) { s.rules.Fetching(f) }) },
	}
	s.tick()
	return s, nil
}

func (s *site) routes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("POST "+rpc.PathPoll, rpc.Only(http.HandlerFunc(s.servePolls), pki.Node))
	mux.Handle("POST "+rpc.PathOtherAgent, rpc.Only(rpc.Handle(s.answerOtherAgent), pki.Site))
	mux.Handle("POST "+rpc.PathAgents, rpc.Small(rpc.Handle(s.agentNames)))
	mux.Handle("GET "+api.PathPlantStatus, rpc.AdmitRead(s.authorize, s.serveStatus, plan.PlantViewer))
	mux.Handle("POST "+api.PathPlantOrder, rpc.AdmitCall(s.authorize, s.order, plan.PlantOperator))
	mux.Handle("POST "+api.PathPlantPrepare, rpc.AdmitCall(s.authorize, s.prepare, plan.PlantOperator))
	mux.Handle("GET "+nodelog.Path, rpc.AdmitRead(s.authorize, s.serveLog, plan.PlantOperator))
	s.mountSpares(mux)
	rpc.MountEnrol(mux, s.relayEnrolment)
	s.ledger.Mount(mux)
	mux.HandleFunc("GET "+part.PathLabels, s.ledger.ServeLabelsOf)
	mux.HandleFunc("GET "+backup.Path, s.serveBackup)
	s.references.Mount(mux)
	s.watcher.Mount(mux)
	s.mappings.Mount(mux)
	mux.HandleFunc("GET "+pathOpenAPI, serveOpenAPI)
	s.mountScoring(mux)
	s.MountMetrics(mux, s.settledPlan, func(o metrics.Out) { o.Site(s.status()) })
	return mux
}

// update hands an event to the rules, and wakes whoever it concerns.
func (s *site) update(event func(now time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := clock.Now()
	s.rules.Idled(s.updated, now)
	s.updated = now
	event(now)
	if err := s.rules.Sign(s.Identity.SignOrder); err != nil {
		slog.Error("cannot sign a stop order", "error", err)
	}
	s.pusher.push(now, s.rules.Memory().Orders)
	s.rules.SetDiskLow(s.ledger.Status().DiskLow)
	s.cache.Want(s.rules.TakeStock(s.Store.Has))
	s.save.Set(s.rules.Changes())
	news, urgent := s.rules.News()
	s.news.Set(news)
	s.urgent.Set(urgent)
	s.admitting.Set(s.rules.Admitting())
	s.offered.Set(s.rules.Offered())
	s.complete.Set(s.rules.Complete())
	if p := s.rules.Memory().Plan; p != s.plan {
		s.plan = p
		s.ledger.SetPlan(p)
		s.references.SetPlan(p)
		s.watcher.SetPlan(p)
		s.announcements.SetPlan(p)
		s.CapLAN(p.Site.LANCap)
	}
}

func (s *site) tick() { s.update(func(time.Duration) {}) }

// await calls check, under the lock, whenever there is news or the time that it last returned has come.
// It ends when that time is not in the future.
func (s *site) await(ctx context.Context, check func(now time.Duration) (due time.Duration)) error {
	look := func() (wait time.Duration, current context.Context) {
		s.mu.Lock()
		defer s.mu.Unlock() // the server survives a handler's panic, so the lock must too
		_, current = s.news.Get()
		now := clock.Now()
		return check(now) - now, current
	}
	for {
		wait, current := look()
		if wait <= 0 {
			return nil
		}
		timer := time.NewTimer(wait)
		select {
		case <-timer.C:
		case <-current.Done():
		case <-ctx.Done():
		}
		timer.Stop()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// take accepts a plan that another machine of the plant shows.
func (s *site) take(signed *plan.Signed) error { return s.open(signed, s.rules.Take) }

// open verifies a plan, and hands it to the rules.
func (s *site) open(signed *plan.Signed, accept func(time.Duration, *plan.Plan, *plan.Signed)) error {
	p, err := s.OpenPlan(signed)
	if errors.Is(err, pki.ErrRetiredKey) {
		return nil // whoever shows it is behind, and needs an answer
	}
	if p != nil {
		s.update(func(now time.Duration) { accept(now, p, signed) })
	}
	return err
}

func (s *site) remember(ctx context.Context, seq uint64) {
	if seq == 0 {
		return
	}
	s.mu.Lock()
	save := s.rules.Unsaved()
	s.mu.Unlock()
	s.Remember(ctx, save.Memory, func(err error) {
		if err == nil {
			s.update(func(time.Duration) { s.rules.Saved(save) })
		}
	})
}

func (s *site) sources() []modelstore.Source {
	var from relay.Sources
	var leader int
	var roundTrip time.Duration
	s.update(func(now time.Duration) { from, leader, roundTrip = s.rules.Sources(now), s.leader, s.rules.RoundTrip() })
	var sources []modelstore.Source
	var rate fleet.BitRate
	if p := s.currentPlan(); p != nil {
		rate = p.LinkRate
	}
	for _, number := range from.Agents {
		sources = append(sources, modelstore.Source{Addr: s.Config.Agents[number-1], Client: s.LAN, Expected: !from.HQ})
	}
	for _, addr := range from.Nodes {
		sources = append(sources, modelstore.Source{Addr: addr, Client: s.LAN})
	}
	if replicas := s.Config.Replicas; from.HQ {
		// The leader is the one replica that is known to be up.
		for i := range replicas {
			sources = append(sources, modelstore.Source{Addr: replicas[(leader+i)%len(replicas)], Client: s.bulkLink, Far: true, RoundTrip: roundTrip, Rate: rate, Rank: from.Rank})
		}
	}
	return sources
}
