// Package ledger is a site agent's account of its plant's parts. It stores the nodes' records, takes labels, joins the
// two, counts them for HQ, watches them for a bad model, and answers traces.
//
// The facts are in logs, of records and of labels, and in a small history. All else is derived from them, and is saved
// now and then together with the positions in the logs that it covers. So a restart replays only the logs' ends, and a
// damaged index is rebuilt. Every agent of a plant keeps a whole ledger of its own, and copies what it lacks from the others.
//
// The rules are in two packages below: join makes parts of verdicts and labels, and coverage says what a trace can vouch for.
// The records' files are archive's.
package ledger

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/index"
	"kestrel/internal/site/ledger/join"
	"kestrel/internal/site/ledger/told"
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
	// Withdrawn returns the versions that the agent knows to be rolled back, by HQ or within the plant.
	Withdrawn func() []plan.Version
	// Orders, if set, returns the stop orders that stand in the plant.
	Orders func() plan.Orders
	// Built, if set, reports whether a node has enrolled, and whether HQ has said which have.
	Built func(fleet.NodeID) (built, known bool)
	// Spares, if set, returns how many spares may have taken each name from another machine, whether or not HQ knows of them.
	Spares func(replaced map[fleet.NodeID]plan.Epoch) map[fleet.NodeID]int
	// Authorize checks that the request's token has one of the roles. Its error goes to rpc.WriteError.
	Authorize func(*http.Request, ...plan.Role) (who string, err error)
	// Decide takes a local decision. It may block, and may be given the same decision again after a restart.
	Decide func(l plan.Local, evidence string)
	// MayCap, if set, is told after each look at the labels in which comparisons each line may cap its marks.
	MayCap func(map[fleet.LineID][]poll.Comparison)
	// Labelled, if set, is told what a part's labels say whenever that changes, and again when they are replayed. It must not wait.
	Labelled func(fleet.LineID, part.Finding)
	// References, if set, is asked about a correction or a second look that fits no record.
	References References
	// OthersCopied, if set, reports whether the agent has copied all else that the other agents keep. It must not wait.
	OthersCopied func() bool
	// Isolated, if set, reports whether the agent hears no other machine of its plant.
	Isolated func() bool
	// Now is the plant's wall clock, by which the nodes' clocks are measured.
	Now func() time.Time
}

// Ledger is one agent's ledger.
type Ledger struct {
	Options
	otherAgents []string
	plan        atomic.Pointer[plan.Plan]
	status      atomic.Pointer[health.Ledger]
	releases    atomic.Pointer[map[plan.Version]Release]
	services    atomic.Pointer[[]health.Tally]
	totals      atomic.Pointer[totals]
	records     *archive.Log
	labels      *seglog.Log
	freshness   *freshness
	evidence    evidence
	alarms      *alarms
	witness     witness
	digests     digests
	// counting is held while labels are counted, so that no decision rests on half of a batch.
	counting sync.Mutex
	// neverCopied is the history's, for readers that do not take the turn.
	neverCopied atomic.Bool
	// published is the cursor of the agent's MQTT client, or nil if that sends no verdicts.
	published atomic.Pointer[seglog.Position]
	// clockChecked says that a node's clock has been read since the agent started.
	clockChecked atomic.Bool
	// Told has the receipts for the totals that have left. The agent gives it HQ's answers.
	Told *told.Receipts
	// recallDamaged brings the next scrub of the recalls forward.
	recallDamaged atomic.Bool
	// sealing lets one goroutine at a time seal and merge.
	sealing sync.Mutex
	// freeBeforeMerge is the room that the disk had before the running merge of files, or zero.
	freeBeforeMerge atomic.Int64
	// backlogs and largeBatches each admit a few at a time.
	backlogs, largeBatches chan struct{}

	// turn is the lock on changing the logs and on the fields below. It is held during I/O, so a waiter can give up.
	turn chan struct{}
	// run is zero while the logs have not been replayed, and so nothing may be added to them.
	run     uint64
	index   *index.Index
	state   state
	history *history
	recalls map[plan.Version]*recall
	decoder part.Decoder
	// interim watches the newest parts while the counts lag, or is nil.
	interim *interim
	// savedTotals is the record on this agent's disk, and copiedTotals the other agent's.
	savedTotals  *totals
	copiedTotals gate.Totals
	// otherSince is when that one was begun, on this agent's steady clock.
	otherSince int64
	// learned is the last plan that the history has taken in.
	learned *plan.Plan
	// live has each node's running boot, and behind how far its clock is behind the agent's.
	live   map[fleet.NodeID]uint64
	behind map[fleet.NodeID]time.Duration
	// readings keeps the starts of those boots exact, and reported has what status says of their clocks.
	readings map[fleet.NodeID]readings
	reported map[fleet.NodeID]reportedClock
	// timeline dates the runs of other machines, and heard has each node's latest. silent has the nodes that did not give
	// their records when a label needed them, and have not done so since.
	timeline join.Timeline
	heard    map[fleet.NodeID]uint64
	silent   map[fleet.NodeID]bool
	// laterStarts has those that a run's latest messages have shown, and that the timeline has not taken.
	laterStarts map[part.Run][]time.Duration
	// deferred has the labels that can be bound once their line's silent nodes have been heard.
	deferred map[fleet.LineID]map[idPeriod]bool
	// clockZero is what the wall clock now makes of clock.Now's zero.
	clockZero time.Time
	// numbered is the last number that this run has given to an entry.
	numbered uint64
	// lostRecords and lostLabels say that the state vouches for some that their log has lost. newHoles has the records' damage.
	lostRecords, lostLabels bool
	newHoles                []seglog.Hole
	// restored has what has been put back into the index since it last forgot anything, and whether that was all of the id.
	restored map[sought]bool
	// expiring is how far the file that is to go next has been read, by the name of its log.
	expiring map[string]progress
	// otherRecounts says that the other agent takes no turn with the totals, although it answers.
	otherRecounts bool
	// recallLosses counts the times that a recall was found to have lost blocks.
	recallLosses int
	// folder is Dir as it was when the ledger was opened, and free measures the room on its disk.
	folder fs.FileInfo
	free   func(dir string) int64
	// countAtOnce is countAtStart, unless a test lowers it.
	countAtOnce int64
	// opened leads to that folder even once a disk has been mounted over it.
	opened *os.Root
	// rebuild has the index built again from the logs, and saveSoon brings the next checkpoint forward.
	rebuild, saveSoon bool
	// Readings of clock.Now.
	openedAt, loadedAt, savedAt, agedAt, ageSavedAt, bindAfter time.Duration
	// roomyAt is the state's Age when the disk last had no need of a warning, or when the agent started.
	roomyAt time.Duration
}

// Open opens the ledger, also on a disk that is full or read-only. It takes requests once Run has replayed its logs.
func Open(o Options) (*Ledger, error) {
	l := &Ledger{
		Options: o, freshness: newFreshness(), alarms: newAlarms(), free: durable.FreeBytes, openedAt: clock.Now(), countAtOnce: countAtStart,
		turn: make(chan struct{}, 1), backlogs: make(chan struct{}, 1), largeBatches: make(chan struct{}, maxLargeBatches),
		recalls: map[plan.Version]*recall{}, live: map[fleet.NodeID]uint64{}, behind: map[fleet.NodeID]time.Duration{}, readings: map[fleet.NodeID]readings{},
		reported: map[fleet.NodeID]reportedClock{},
		timeline: join.Timeline{Began: map[part.Run]time.Duration{}, Ended: map[part.Run]time.Duration{}, Dated: map[part.Run]bool{}, Now: o.Now},
		heard:    map[fleet.NodeID]uint64{}, silent: map[fleet.NodeID]bool{}, deferred: map[fleet.LineID]map[idPeriod]bool{},
		witness: witness{noted: map[uint64]bool{}}, expiring: map[string]progress{}, laterStarts: map[part.Run][]time.Duration{},
	}
	for i, addr := range o.Agents {
		if i+1 != o.Self.Number() {
			l.otherAgents = append(l.otherAgents, addr)
		}
	}
	l.freshness.begin(l.otherAgents)
	l.status.Store(&health.Ledger{Copying: len(l.otherAgents) > 0})
	var err error
	if l.records, err = archive.Open(filepath.Join(o.Dir, recordsName), segmentSize); err != nil {
		return nil, err
	}
	if l.labels, err = seglog.Open(filepath.Join(o.Dir, labelsName), segmentSize); err != nil {
		return nil, err
	}
	if l.index, err = index.New(filepath.Join(o.Dir, indexName)); err != nil {
		return nil, err
	}
	for _, name := range []string{seedName, interimName} {
		_ = os.RemoveAll(filepath.Join(o.Dir, name)) // a read-only disk may keep it
	}
	if err := errors.Join(l.openRecalls(), l.loadHistory(), l.loadTotals()); err != nil {
		return nil, err
	}
	l.state.takeOverEarlierIndex(o.Dir)
	for boot := range l.history.Starts {
		l.timeline.Dated[part.Run(boot)] = true
	}
	l.publishReleases()
	l.neverCopied.Store(l.history.NeverCopied && len(l.otherAgents) > 0)
	l.folder, _ = os.Stat(o.Dir) // checkFolder allows for one that could not be made
	l.opened, _ = os.OpenRoot(o.Dir)
	l.turn <- struct{}{} // Run gives it up
	return l, nil
}

// SetPlan notes the agent's newest plan. It never waits for the disk.
func (l *Ledger) SetPlan(p *plan.Plan) { l.plan.Store(p) }

func (l *Ledger) currentPlan() (*plan.Plan, error) {
	if p := l.plan.Load(); p != nil {
		return p, nil
	}
	return nil, errors.New("this site agent has no plan yet")
}

// Mount adds the ledger's calls: those for people, and all under /parts/.
func (l *Ledger) Mount(mux *http.ServeMux) {
	mux.HandleFunc("POST "+part.PathLabels, l.unlessIsolated(l.serveLabels))
	mux.HandleFunc("GET "+part.PathQueue, l.unlessIsolated(l.serveQueue))
	mux.HandleFunc("GET "+part.PathRecords, l.unlessIsolated(l.serveFeed))
	mux.HandleFunc("POST "+part.PathTrace, l.serveTrace)
	mux.HandleFunc("POST "+part.PathTune, l.serveTune)
	mux.HandleFunc("POST "+part.PathRelease, l.serveRelease)
	mux.Handle("POST "+part.PathShip, rpc.Only(rpc.Handle(l.receive), pki.Node))
	mux.Handle("POST "+pathCopy, rpc.Only(rpc.Handle(l.serveCopy), pki.Site))
	mux.Handle("POST "+pathLastNumber, rpc.Only(rpc.Handle(l.serveLastNumber), pki.Site))
	mux.Handle("POST "+pathPull, rpc.Only(rpc.Handle(l.servePull), pki.Site))
	mux.Handle("POST "+pathFile, rpc.Only(rpc.Small(http.HandlerFunc(l.serveFile)), pki.Site))
	mux.Handle("POST "+pathSeed, rpc.Only(rpc.Small(http.HandlerFunc(l.serveSeed)), pki.Site))
}

// unlessIsolated sends a lab on to the other agent, if any. One that is cut off would refuse new tokens, lines and classes by its
// old plan, list an old queue, and keep labels that it can neither place rightly nor acknowledge.
func (l *Ledger) unlessIsolated(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if len(l.unrevokedOtherAgents()) > 0 && l.Isolated != nil && l.Isolated() {
			rpc.WriteError(w, errors.New("this site agent hears no other machine of its plant: ask the other agent, or start a node"))
			return
		}
		serve(w, r)
	}
}

// Tallies returns the counts of running rollouts and of versions, fit to leave the plant. It never waits for the disk.
func (l *Ledger) Tallies() []health.Tally {
	p := l.plan.Load()
	if p == nil || l.freshness.isBehind() {
		return nil
	}
	tallies := l.evidence.tallies(l.memory(p), l.totals.Load().Totals)
	if services := l.services.Load(); services != nil {
		tallies = append(tallies, *services...)
	}
	return tallies
}

// Counted returns the newest beacon such that all that the node judged before it got that beacon is counted.
// Call it before Tallies, so that the tallies are at least as new.
func (l *Ledger) Counted(node fleet.NodeID) health.Beacon { return l.freshness.counted(node) }

// Run does the ledger's background work until ctx ends, and then closes it. A disk fault does not end it:
// the agent has plans to relay, and the other agent can count meanwhile.
func (l *Ledger) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	wg.Go(func() { l.alarms.deliver(ctx, l.Decide) })
	wg.Go(func() { l.alarms.keepLooking(ctx, l.check) })
	wg.Go(func() { everyTick(ctx, func() { l.refill(ctx) }) })
	wg.Go(func() { everyTick(ctx, func() { l.recount(ctx) }) })
	wg.Go(func() { publishAfterLabels(ctx, l) })
	wg.Go(func() { l.keepSealing(ctx) })
	wg.Go(func() { l.scrub(ctx) })
	wg.Go(func() { everyTick(ctx, func() { l.mendRecalls(ctx) }) })
	for _, other := range l.otherAgents {
		p := &puller{Ledger: l, otherAgent: other}
		wg.Go(func() { everyTick(ctx, func() { p.catchUp(ctx) }) })
	}
	for failing := false; ctx.Err() == nil; {
		err := l.stopIfDamaged(l.maintain(ctx))
		<-l.turn
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("cannot keep the ledger of parts", "error", err)
		}
		failing = err != nil
		clock.Sleep(ctx, tick)
		l.turn <- struct{}{}
	}
	<-l.turn
	wg.Wait()
	l.turn <- struct{}{}
	return l.close()
}

// close needs the turn.
func (l *Ledger) close() error {
	defer func() { <-l.turn }()
	// What is in memory belongs to the folder that was opened, and must not be saved into one that has taken its place.
	inPlace := l.checkFolder() == nil
	if l.run != 0 && inPlace {
		l.age()
		l.followClock()
		l.learn(l.plan.Load())
		if err := l.save(); err != nil {
			slog.Warn("cannot save the ledger's index; the next start replays more", "error", err)
		}
	}
	l.run = 0
	l.dropInterim()
	err := errors.Join(l.index.Close(), l.records.Close(), l.labels.Close())
	for _, hold := range l.recalls {
		err = errors.Join(err, hold.Close())
	}
	if l.opened != nil {
		defer l.opened.Close()
		if !inPlace {
			return l.rescueLabels()
		}
	}
	return err
}

// everyTick calls work at once and then after each tick, until ctx ends.
func everyTick(ctx context.Context, work func()) {
	for work(); clock.Sleep(ctx, tick); {
		work()
	}
}

var errNotLoaded = errors.New("this site agent cannot read its ledger of parts at present")

// withTurn runs change while no other change runs.
func (l *Ledger) withTurn(ctx context.Context, change func() error) error {
	if !l.takeTurn(ctx) {
		return errors.New("this site agent is still starting, or its disk is too slow")
	}
	defer func() { <-l.turn }()
	if l.run == 0 {
		return errNotLoaded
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

// stopIfDamaged makes the next call of maintain rebuild a damaged index, or take stock of damaged records.
func (l *Ledger) stopIfDamaged(err error) error {
	if damaged := errors.Is(err, index.ErrDamaged); damaged || errors.Is(err, errRecordsLost) {
		l.run, l.rebuild = 0, damaged
		l.freshness.setBehind(replaying, true)
	}
	return err
}

// maintain needs the turn.
func (l *Ledger) maintain(ctx context.Context) error {
	if l.run == 0 || l.history.Misdated {
		l.run = 0
		l.dropInterim() // its parts may be misdated too
		if err := l.load(ctx); err != nil {
			return err
		}
		l.run, l.numbered, l.learned, l.loadedAt = rand.Uint64()|1, 0, nil, clock.Now()
		l.noteRun(l.run, 0, l.loadedAt)
		err := errors.Join(l.adoptLabels(), l.bindPending())
		l.freshness.setBehind(replaying, false)
		if err != nil {
			return err
		}
	}
	p, limits := l.plan.Load(), l.limits()
	l.age()
	l.saveAge()
	l.followClock()
	l.learn(p)
	l.heedWitness(p)
	l.noteHoles()
	l.expireSnapshot()
	err := errors.Join(l.bindPending(), l.publishTotals(p), l.expire(limits))
	l.watchInterim(p, limits)
	l.updateStatus(p, limits)
	l.publishServices(p)
	if l.saveSoon || clock.Now()-l.savedAt > saveEvery {
		l.savedAt, l.saveSoon = clock.Now(), false // other saves do not count, since they act on no damage
		return errors.Join(err, l.index.Check(), l.saveOrCondemn())
	}
	// Nodes do not sync what an agent has taken, and a power cut may take the whole plant.
	if l.records.Unsynced() {
		err = errors.Join(err, l.records.Sync())
	}
	return errors.Join(err, l.saveHistory())
}
