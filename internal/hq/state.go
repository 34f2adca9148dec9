package hq

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/serials"
	"kestrel/internal/hq/webhook"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/ui"
)

// maxSettled is how many requests that changed nothing are remembered.
const maxSettled = 2000

// entry is one entry of the log. It has one of the fields from Change on, or none if it is there only to be committed.
type entry struct {
	Format int `json:"format"`
	// Seq and Epoch are those of the state that it was decided against, and the only one that it applies to.
	Seq   uint64     `json:"seq"`
	Epoch plan.Epoch `json:"epoch"`
	// ID is that of the request.
	ID string `json:"id,omitempty"`
	// Opens goes with the Change by which HQ opens.
	Opens *opening `json:"opens,omitempty"`

	// moves are those of a Change that is no rollback. Only its proposer has them.
	moves []api.Move
	// level is that to which the Change raises the fleet, and needs says why, unless it founds or opens HQ.
	level int
	needs rollout.Need

	Change   json.RawMessage `json:"change,omitempty"`
	Settled  *settled        `json:"settled,omitempty"`
	Override *override       `json:"override,omitempty"`
	Feed     *webhook.Update `json:"feed,omitempty"`
	SignOut  *ui.Session     `json:"sign_out,omitempty"`
	BackedUp time.Time       `json:"backed_up,omitzero"`
	Quality  *quality.Update `json:"quality,omitempty"`
	Witness  *health.Witness `json:"witness,omitempty"`
	// LineAlarms has all that stand now in the plants where they have changed.
	LineAlarms rollout.LineAlarms `json:"line_alarms,omitempty"`
	// Serials has the agents whose totals have stopped, or go on again.
	Serials serials.Saved `json:"serials,omitempty"`
	// Copy is a compressed snapshot that a closed HQ takes for its state.
	Copy []byte `json:"copy,omitempty"`
	// Rescue is a forced start. It is no change, and waits in the state until HQ opens.
	Rescue *rollout.RescueStep `json:"rescue,omitempty"`
}

// opening says when HQ last opened.
type opening struct {
	// Term is that of the leader who decided it, and Replicas how many there were.
	Term     uint64 `json:"term"`
	Replicas int    `json:"replicas"`
}

// settled is the answer to a request that changed nothing. It is committed like a change, because copies of the request
// may still be on their way through other replicas, and one that arrived after a later command must not undo that.
type settled struct {
	ID string `json:"id"`
	// Call is the hash of who asked for what.
	Call   plan.Digest `json:"call"`
	Result api.Result  `json:"result,omitzero"`
	// Status and Refusal are set if the request was refused.
	Status  int    `json:"status,omitempty"`
	Refusal string `json:"refusal,omitempty"`
}

// override is how releases 1 to 3 recorded a start by force. Unlike every other entry it is decided where it is applied.
type override struct {
	By     string        `json:"by"`
	Time   time.Time     `json:"time"`
	Reason string        `json:"reason"`
	Ended  rollout.Ended `json:"ended,omitzero"`
}

type snapshot struct {
	Format   int                           `json:"format"`
	State    rollout.Stored[rollout.State] `json:"state"`
	Settled  []*settled                    `json:"settled,omitempty"`
	Feeds    webhook.Feeds                 `json:"feeds,omitempty"`
	SignOuts ui.SignOuts                   `json:"sign_outs,omitempty"`
	BackedUp time.Time                     `json:"backed_up,omitzero"`
	Starts   starts                        `json:"starts,omitempty"`
	Opened   opening                       `json:"opened,omitzero"`
	Entries  uint64                        `json:"entries,omitempty"`
	Serials  serials.Saved                 `json:"serials,omitempty"`
}

// committed is what the log has made so far. It is never modified.
type committed struct {
	*rollout.State
	settled  []*settled
	feeds    webhook.Feeds
	signOuts ui.SignOuts
	// backedUp is when the last whole backup was taken.
	backedUp time.Time
	starts   starts
	serials  serials.Saved
	opened   opening
	// entries counts those that were applied since every replica was upgraded.
	entries uint64
	// epochBegan is when this replica applied the epoch, by its own clock.
	epochBegan time.Duration
	// replaced is closed once there is a newer one.
	replaced chan struct{}
}

func (c *committed) answerTo(id string) *settled {
	if i := slices.IndexFunc(c.settled, func(s *settled) bool { return s.ID == id }); i >= 0 {
		return c.settled[i]
	}
	return nil
}

func (c *committed) position() plan.LogPosition {
	return plan.LogPosition{Head: c.Head(), Entries: c.entries}
}

// machine is the replica.StateMachine.
type machine struct {
	current atomic.Pointer[committed]
	recent  recentEntries
	keepers keepers
	plans   plantPlans
	// broken ends when an entry cannot be read. Going on without it would part this replica from the others.
	broken context.Context
	fail   context.CancelCauseFunc
}

func newMachine(initial *rollout.State) *machine {
	m := &machine{}
	m.broken, m.fail = context.WithCancelCause(context.Background())
	m.current.Store(&committed{State: initial, replaced: make(chan struct{})})
	return m
}

func (m *machine) state() *rollout.State { return m.current.Load().State }

// watch returns an error as soon as the machine can go no further.
func (m *machine) watch(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-m.broken.Done():
		return context.Cause(m.broken)
	}
}

func (m *machine) publish(next committed) {
	next.replaced = make(chan struct{})
	close(m.current.Swap(&next).replaced)
}

// Apply returns nil, or an error that matches rollout.ErrStale if another entry came first.
func (m *machine) Apply(data []byte) any {
	if err := context.Cause(m.broken); err != nil {
		return err
	}
	now := m.current.Load()
	next, err := now.apply(data)
	if err != nil {
		if !errors.Is(err, rollout.ErrStale) {
			m.fail(fmt.Errorf("apply a log entry: %w", err))
		}
		return err
	}
	if next.Point() != now.Point() {
		next.epochBegan = clock.Now()
	}
	m.recent.add(now, &next, data)
	m.publish(next)
	return nil
}

func (c *committed) apply(data []byte) (committed, error) {
	next := *c
	var e entry
	err := json.Unmarshal(data, &e)
	switch {
	case e.Format > newestFormat:
		err = rollout.ErrNewerFormat
	case err != nil:
	case e.Feed != nil:
		next.feeds, err = c.feeds.Apply(*e.Feed)
	case e.SignOut != nil:
		next.signOuts = c.signOuts.With(*e.SignOut)
	case !e.BackedUp.IsZero():
		next.backedUp = e.BackedUp
	case e.Witness != nil:
		next.starts = c.starts.with(*e.Witness)
	case e.Serials != nil:
		next.serials = c.serials.With(e.Serials)
	case e.LineAlarms != nil:
		next.State = c.WithLineAlarms(e.LineAlarms)
	case e.Quality != nil:
		next.State, err = c.WithQuality(*e.Quality)
	case e.Override != nil:
		o := e.Override
		next.State, _, err = c.Enact(rollout.Request{ID: e.ID, By: o.By, Time: o.Time, Reason: o.Reason, Command: rollout.StoredForcedStart{Ended: o.Ended}})
	case e.Seq != c.Seq || e.Epoch != c.Epoch || c.answerTo(e.ID) != nil:
		err = rollout.ErrStale
	case e.Rescue != nil:
		next.State = c.Rescued(*e.Rescue)
	case e.Copy != nil:
		return c.takeCopy(e.Copy)
	case e.Settled != nil:
		next.settled = append(slices.Clone(c.settled[max(0, len(c.settled)-maxSettled+1):]), e.Settled)
	default:
		var change *rollout.Change
		if change, err = rollout.DecodeChange(e.Change); err == nil {
			next.State, err = c.Apply(change)
		}
	}
	if e.Opens != nil {
		// The log may have lost its last entries, and a leader may have taken later totals.
		next.opened, next.serials = *e.Opens, nil
	}
	if next.Upgraded() {
		next.entries++
	}
	return next, err
}

// Snapshot implements replica.StateMachine.
func (m *machine) Snapshot() func() ([]byte, error) {
	if err := context.Cause(m.broken); err != nil {
		return func() ([]byte, error) { return nil, err }
	}
	return m.current.Load().encode
}

func (c *committed) encode() ([]byte, error) {
	return json.Marshal(snapshot{formatOf(c.State), c.Stored(), c.settled, c.feeds, c.signOuts, c.backedUp, c.starts, c.opened, c.entries, c.serials})
}

func decodeSnapshot(data []byte) (*committed, error) {
	var snap snapshot
	err := json.Unmarshal(data, &snap)
	if snap.Format > newestFormat || snap.State.Format > rollout.Format {
		err = rollout.ErrNewerFormat
	}
	if err != nil {
		return nil, fmt.Errorf("read a snapshot: %w", err)
	}
	state, err := snap.State.Open()
	return &committed{
		State: state, settled: snap.Settled, feeds: snap.Feeds, signOuts: snap.SignOuts, backedUp: snap.BackedUp, starts: snap.Starts,
		opened: snap.Opened, entries: snap.Entries, serials: snap.Serials,
	}, err
}

// Restore implements replica.StateMachine.
func (m *machine) Restore(data []byte) error {
	next, err := decodeSnapshot(data)
	if err != nil {
		return err
	}
	if own := m.state().Cluster; next.Cluster != own {
		return fmt.Errorf("the data is that of cluster %s, and this replica belongs to %s", next.Cluster, own)
	}
	m.recent.clear()
	m.publish(*next)
	return nil
}
