// Package replica keeps one log on 1, 3 or 5 machines and applies it to a state machine on each. It is Raft, with one
// addition: a replica never trusts its own disk. On every boot it takes a log from its peers before it votes (rule.go).
//
// It assumes that one process at a time answers at each replica's address.
package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/platform/boltfile"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// PathPrefix is where Handler must be mounted (without stripping it).
const PathPrefix = "/replica/"

// diskRetry is the pause before another try at a disk that has failed.
const diskRetry = time.Second

// diskOverdue is how long a write may take before the disk counts as failing.
const diskOverdue = 10 * time.Second

// MaxEntry is the size of the largest entry.
const MaxEntry = 32 << 20

// MaxSnapshot is the size of the largest state that the log's file can hold. Whatever carries a state must take as much.
const MaxSnapshot = 1<<31 - 1

var (
	// ErrNotApplied means that nothing was changed, and nothing will be.
	ErrNotApplied = errors.New("nothing was changed")
	// ErrUnknown means that the change may have been made, or may yet be.
	ErrUnknown = errors.New("the outcome is unknown")
	// ErrNoMajority means that no majority confirmed a read in time.
	ErrNoMajority = errors.New("no majority of HQ's replicas answered")
)

// StateMachine is what the log drives. Its methods are called one at a time; it does its own locking against its readers.
// From Open on it holds what the local disk had, which is stale and may go back at a Restore. Only a Barrier makes it current.
type StateMachine interface {
	// Apply applies a committed entry, alike on every replica. The result goes to the local Propose that waits for it.
	// An entry can be committed more than once, also after its Propose has returned.
	Apply(entry []byte) (result any)
	// Snapshot fixes the whole state at once. encode gives it later, beside further calls. Open takes one of the initial state.
	Snapshot() (encode func() ([]byte, error))
	// Restore replaces the whole state with one that a Snapshot encoded.
	Restore(snapshot []byte) error
}

// Options configure a replica.
type Options struct {
	// Dir is a folder for this package alone.
	Dir string
	// Identity says which replica this is.
	Identity *pki.Identity
	// Replicas lists every replica's address, hq/1 first.
	Replicas []string
	// Proxy is an HTTP proxy for calls to the other replicas, or nil.
	Proxy   *url.URL
	Machine StateMachine
	// Generation is this replica's own. Admit, which may be nil, is given the set of each caller that takes part, and can refuse it.
	Generation uint64
	Admit      func(Set) error
}

// Replica is one member of the cluster.
type Replica struct {
	self       int
	addrs      []string
	machine    StateMachine
	client     *http.Client
	disk       *disk
	tuning     tuning
	generation uint64
	admit      func(Set) error
	// nonce tells this process from every other that has had its number.
	nonce uint64
	// genesis is the log with which a cluster is founded.
	genesis image

	// mu guards the fields below, and all of the session.
	mu sync.Mutex
	// session is nil while the replica boots. It then reports the log in held.
	session *session
	held    image
	damaged bool
	// vetted says that held is safe to vote with: the boot rule gave it, or this process has run on it.
	vetted bool
	// aside is the suffix under which the next write of a whole log keeps the present file.
	aside string
	// diskFailure is set from a failed write until the log has been written anew.
	diskFailure error
	// overdue counts the writes that have been under way for diskOverdue.
	overdue atomic.Int32
	// waiting is the outcome of the last survey during a boot.
	waiting verdict
	// newest is the highest history in which this process has run Raft.
	newest uint64
	// invited is the start of a new history that an override has sent. interrupt makes Run look at it.
	invited   invitation
	interrupt context.CancelCauseFunc
	// pausedBy is the override that last paused this replica.
	pausedBy    uint64
	pausedUntil time.Time
	// peerNonces holds the nonce with which each peer last called.
	peerNonces map[int]uint64
	// generations has what each replica of the list last gave as its own.
	generations []uint64
	// serial counts tickets.
	serial     uint64
	leadership Leadership
	changed    chan struct{}
}

// tuning holds the limits that tests and benchmarks vary.
type tuning struct {
	// electionTicks is how long a follower bears its leader's silence.
	electionTicks int
	// snapshotEntries is how many entries may follow a snapshot before the next is taken.
	snapshotEntries int
	// trialTicks is how long a new history may go without a leader before it gives way to an older one that works.
	trialTicks int
	// pause is how long a replica stays paused after an override's last call. So one that dies half-way stops HQ only for
	// that long, and one that was frozen cannot wake up and undo what the cluster has done since.
	pause time.Duration
}

// errNewHistory ends a boot or a session without ending Run.
var errNewHistory = errors.New("the cluster has moved to another history")

// errTooFew ends a replica that would otherwise be a second HQ, with a majority of its own.
var errTooFew = errors.New("`replicas` lists only this replica, which would be a second HQ: " +
	"to join the others, list them all and empty its data folder; to replace them, stop them")

// Open reads the disk and loads its stale state into the machine.
func Open(o Options) (*Replica, error) {
	size, name := len(o.Replicas), o.Identity.Name
	switch {
	case size != 1 && size != 3 && size != 5:
		return nil, fmt.Errorf("HQ needs 1, 3 or 5 replicas, and %d are listed", size)
	case len(slices.Compact(slices.Sorted(slices.Values(o.Replicas)))) != size:
		return nil, fmt.Errorf("the list of replicas %v has an address twice", o.Replicas)
	case name.Role != pki.HQ || name.Number() < 1 || name.Number() > size:
		return nil, fmt.Errorf("the certificate is for %s, which is not one of the %d replicas listed", name, size)
	}
	initial, err := o.Machine.Snapshot()()
	if err != nil {
		return nil, fmt.Errorf("take a snapshot of the initial state: %w", err)
	}
	r := &Replica{
		self: name.Number(), addrs: o.Replicas, machine: o.Machine, generation: o.Generation, admit: o.Admit,
		// This client gives each call a connection of its own, so giving up on a call also drops a dead connection.
		client: rpc.NewBulkClient(o.Identity.ClientTLS(pki.HQ), o.Proxy),
		disk:   &disk{dir: o.Dir, size: size, guard: boltfile.Guard},
		tuning: tuning{electionTicks: 30, snapshotEntries: 1024, trialTicks: 1500, pause: 15 * time.Second},
		nonce:  rand.Uint64(), genesis: founding(initial),
		interrupt: func(error) {}, peerNonces: map[int]uint64{}, changed: make(chan struct{}),
	}
	r.generations = make([]uint64, size)
	r.generations[r.self-1] = o.Generation
	r.held, err = r.disk.read()
	if errors.Is(err, errDamaged) {
		slog.Error("this replica's log is unusable; it will take another replica's", "error", err)
		r.damaged = true
	} else if err != nil {
		return nil, err
	}
	// The machine gets what the disk knows to be committed, so that it can answer while the replica waits.
	if err := r.held.replay(r.machine, r.held.Commit); err != nil {
		return nil, fmt.Errorf("load %s: %w", r.disk.path(), err)
	}
	return r, nil
}

// Run takes part in the cluster until ctx ends (nil), the log has an entry that cannot be applied, or its list proves too short.
func (r *Replica) Run(ctx context.Context) error {
	defer r.client.CloseIdleConnections()
	for {
		err := r.live(ctx)
		select {
		case <-ctx.Done():
			return nil
		default:
		}
		if errors.Is(err, errDisk) {
			r.noteDisk(err)
			clock.Sleep(ctx, diskRetry)
		} else if !errors.Is(err, errNewHistory) {
			return err
		}
	}
}

// live gets a log that is safe to vote with, and runs Raft on it until something interrupts.
func (r *Replica) live(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.mu.Lock()
	invited := r.invited
	if invited.Log.History.Number > r.newest { // or else it has voted in that history since it was invited
		r.take(invited.Log)
	}
	r.invited, r.interrupt, r.waiting = invitation{}, cancel, verdict{}
	vetted := r.vetted
	r.mu.Unlock()

	if !vetted && !r.boot(ctx) {
		return context.Cause(ctx)
	}
	log := r.held // only this goroutine changes it
	for !r.noteDisk(r.writing(func() error { return r.disk.replace(log, r.aside) })) {
		if !clock.Sleep(ctx, diskRetry) {
			return context.Cause(ctx)
		}
	}
	defer r.disk.close()
	s, err := newSession(r, log, cancel)
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.session, r.held, r.damaged, r.aside, r.newest = s, image{}, false, "", max(r.newest, log.History.Number)
	r.takePause(pause{ID: invited.Pause})
	r.mu.Unlock()

	s.run(ctx)
	return context.Cause(ctx)
}

// take makes a log the one that the replica will vote with. It is reported from now on, however long the disk needs for it,
// or the others could meanwhile start from a shorter one. It needs the lock.
func (r *Replica) take(log image) {
	if r.damaged {
		r.aside = ".damaged"
	} else if r.held.contradicts(log) {
		r.aside = ".replaced"
	}
	r.held, r.vetted = log, true
}

// leave ends the session's part in the cluster. It does not wait for a write, which may hang.
func (r *Replica) leave(s *session, cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.session, r.held, r.vetted = nil, s.image(), errors.Is(cause, errDisk)
	if r.vetted {
		// This process has forgotten no promise, so it needs no boot. It drops the entries that it has not acknowledged,
		// or one that no disk took would be committed whenever there is room again, however old its grounds are by then.
		base := r.held.Snapshot.Last.Index
		r.held.Entries = r.held.Entries[:min(max(s.synced, s.commit, base), r.held.last().Index)-base]
	}
	r.announce(Leadership{})
	close(s.ended)
}

// writing runs a write, and turns its failure, or damage that it meets in the file, into errDisk.
func (r *Replica) writing(write func() error) error {
	late := time.AfterFunc(diskOverdue, func() { r.overdue.Add(1) })
	err := r.disk.guard(write)
	if !late.Stop() {
		r.overdue.Add(-1)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDisk, err)
	}
	return nil
}

// noteDisk keeps the outcome of a write for Status, and reports whether it succeeded.
func (r *Replica) noteDisk(err error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && r.diskFailure == nil {
		slog.Error("this replica takes no part until its disk takes writes again", "error", err)
	}
	r.diskFailure = err
	return err == nil
}

func (r *Replica) size() int { return len(r.addrs) }

// peers returns the other replicas' numbers.
func (r *Replica) peers() []int {
	var peers []int
	for n := 1; n <= r.size(); n++ {
		if n != r.self {
			peers = append(peers, n)
		}
	}
	return peers
}
