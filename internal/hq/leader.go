package hq

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/serials"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/hq/webhook"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// stepInterval is the longest between two looks at the gates, and stepGap the shortest.
	stepInterval = 250 * time.Millisecond
	stepGap      = 10 * time.Millisecond
)

var (
	errNotLeader = errors.New("this replica is not the leader")
	errDrill     = errors.New("this HQ was restored for a drill, and serves no plant")
)

// tenure is one spell of leadership, with all that the plants have reported during it.
type tenure struct {
	// ended is closed when the spell is over.
	ended <-chan struct{}
	name  string
	term  uint64
	began time.Duration
	// urgent asks for a step at once, and misses for one as soon as the leader can afford it.
	urgent, misses chan struct{}
	witnesses      chan health.Witness
	webhooks       webhook.Dispatcher
	// called says that some agent has reported.
	called atomic.Bool
	// savingQuality is held from working out an update of the plants' totals until it is committed. No rollback waits for it.
	savingQuality clock.Mutex

	mu      sync.Mutex
	tracker *tracker.Tracker
	roll    *catchup.Roll
	serials serials.Heard
	rush    rush
	// waiting says what a closed HQ waits for.
	waiting string
	// borrowers has those who wait for an agent's copy of the log.
	borrowers map[catchup.Agent]chan rpc.Copy
	// endings has what agents have shown the closed HQ to be revoked, and listsShown names those lists.
	endings    []rollout.Relearn
	listsShown map[plan.ListID]bool
	// keysTold says, of each plant that has called the open HQ, whether an agent has reported its keys since the opening.
	keysTold map[fleet.PlantID]bool
	// reports counts those that brought news. news is closed by the next.
	reports uint64
	news    chan struct{}
	// lookTime has how long the last view of each type took to make.
	lookTime map[reflect.Type]time.Duration
}

func newTracker(since time.Duration) *tracker.Tracker {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // it never fails
	t := tracker.New(seed, since)
	t.SetWall(time.Now(), clock.Now())
	return t
}

// leading returns the current tenure, or nil if this replica does not lead, and a channel that is closed when that changes.
func (s *server) leading() (*tenure, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	leadership, changed := s.log.Leader()
	switch {
	case !leadership.Self:
		s.tenure = nil
	case s.tenure == nil || s.tenure.ended != changed:
		s.tenure = &tenure{
			ended: changed, name: rand.Text()[:8], term: leadership.Term, began: clock.Now(), witnesses: make(chan health.Witness, 16),
			urgent: make(chan struct{}, 1), misses: make(chan struct{}, 1),
			tracker: newTracker(clock.Now()), news: make(chan struct{}), roll: catchup.NewRoll(), serials: serials.Heard{}, borrowers: map[catchup.Agent]chan rpc.Copy{},
			listsShown: map[plan.ListID]bool{}, keysTold: map[fleet.PlantID]bool{}, lookTime: map[reflect.Type]time.Duration{},
		}
	}
	return s.tenure, changed
}

// lead makes HQ's own decisions whenever this replica leads.
func (s *server) lead(ctx context.Context) error {
	for ctx.Err() == nil {
		known, _ := s.log.Leader()
		t, changed := s.leading()
		spell, cancel := clock.Until(ctx, changed)
		var helpers sync.WaitGroup
		if t != nil {
			helpers.Go(func() { s.saveCommits(spell) })
			helpers.Go(func() { s.dispatch(spell, t) })
			helpers.Go(func() { s.saveQuality(spell, t) })
			helpers.Go(func() { s.saveWitnesses(spell, t) })
			helpers.Go(func() { s.saveLineAlarms(spell, t) })
			helpers.Go(func() { s.saveSerials(spell, t) })
		}
		for t != nil && spell.Err() == nil {
			s.step(spell, t)
		}
		<-spell.Done()
		helpers.Wait()
		cancel()
		if known.Leader != 0 {
			s.mu.Lock()
			s.leaderless = clock.Now()
			s.mu.Unlock()
		}
	}
	return nil
}

// saveCommits tells the disks at once of each new epoch, for HQ's own decisions have no caller who waits for that.
func (s *server) saveCommits(ctx context.Context) {
	var saved plan.Epoch
	for s.awaitState(ctx, func(now *committed) bool { return now.Epoch != saved }) == nil {
		saved = s.machine.state().Epoch
		if s.log.SaveCommit(ctx) != nil {
			return // the next leader's first entry does the same
		}
	}
}

// step commits what is due, and waits until more may be.
func (s *server) step(ctx context.Context, t *tenure) {
	// A leader learns late that it has lost its followers. What it proposed meanwhile would be committed whenever they
	// return, on reports of any age.
	if s.majority(ctx, api.Patience) != nil {
		clock.Sleep(ctx, stepGap)
		return
	}
	if now := s.machine.current.Load(); s.closed(now) {
		s.openIfDue(ctx, t, now)
		t.rest(ctx, now, 0)
		return
	}
	var now *committed
	var took time.Duration
	decide := func() []rollout.Request {
		t.mu.Lock()
		defer t.mu.Unlock()
		now = s.machine.current.Load()
		t.tracker.SetWall(time.Now(), clock.Now())
		began := clock.Now()
		defer func() { took = clock.Now() - began }()
		return t.tracker.Step(now.State, began)
	}
	write := func() error {
		bounded, cancel := context.WithTimeout(ctx, api.Patience)
		defer cancel()
		return s.commitNothing(bounded)
	}
	for _, req := range dueAfterWrite(decide, write) {
		if loss, proven := req.Command.(rollout.ProvenLoss); proven {
			s.saveProof(ctx, loss.Version)
		}
		bounded, cancel := context.WithTimeout(ctx, api.Patience)
		if _, err := s.commit(bounded, proposal{Request: req}); err != nil {
			logUnsaved(req, err)
		}
		cancel()
	}
	t.rest(ctx, now, took)
}

// rest waits until more may be due. A large fleet always has new misses, so those wait for some times what the last step took.
func (t *tenure) rest(ctx context.Context, now *committed, took time.Duration) {
	const restPerStep = 8
	clock.Sleep(ctx, stepGap)
	var misses <-chan struct{}
	for rested, over := time.After(restPerStep*took-stepGap), time.After(stepInterval); ; {
		select {
		case <-rested:
			misses = t.misses
			continue
		case <-ctx.Done():
		case <-now.replaced:
		case <-t.urgent:
		case <-misses:
		case <-over:
		}
		return
	}
}

// dueAfterWrite returns what is due. A barrier needs no disk, and an entry waits in the log for as long as a majority's disks
// hang. So a wave passes only by a decision that is taken just after they have written something.
func dueAfterWrite(decide func() []rollout.Request, write func() error) []rollout.Request {
	passesWave := func(req rollout.Request) bool {
		j, ok := req.Command.(rollout.Judgement)
		return ok && j.Decision.Outcome == gate.Advance
	}
	due := decide()
	i := slices.IndexFunc(due, passesWave)
	if i < 0 {
		return due
	}
	if err := write(); err != nil {
		logUnsaved(due[i], err)
		return slices.DeleteFunc(due, passesWave)
	}
	return decide()
}

func logUnsaved(req rollout.Request, err error) {
	// A refusal only means that another change came first. Anything else may be holding up a rollback.
	level := slog.LevelWarn
	if rpc.StatusOf(err) == http.StatusConflict {
		level = slog.LevelDebug
	}
	slog.Log(context.Background(), level, "a decision of HQ's own was not saved; it is taken again if it is still due", "command", fmt.Sprintf("%T", req.Command), "error", err)
}

// nudge wakes the reader of a channel that has room for one.
func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
