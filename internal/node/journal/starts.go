package journal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
)

// A node whose disk takes no write, and that reaches no agent, would leave no sign of its start. It needs another node to
// begin judging, so that one keeps the start for the agents.

// pathStart, between a plant's nodes, takes a part.Start and answers once that is on disk.
const pathStart = PathPrefix + "v1/start"

const (
	startsName   = "starts.json"
	startsFormat = 1
	// announcePause lets a sound disk take the first block.
	announcePause   = 250 * time.Millisecond
	announceTimeout = time.Second
)

// announce tells the other nodes of this start, until some disk has it.
func (j *Journal) announce(ctx context.Context) {
	for pause := announcePause; j.plantNodes != nil && clock.Sleep(ctx, pause) && !j.onDisk.Load() && j.taken.Load() == 0; pause = time.Second {
		round, cancel := context.WithTimeout(ctx, announceTimeout)
		var calls sync.WaitGroup
		for _, addr := range j.plantNodes() {
			calls.Go(func() { j.announceTo(round, addr) })
		}
		calls.Wait()
		cancel()
	}
}

func (j *Journal) announceTo(ctx context.Context, addr string) {
	if _, err := rpc.Call[struct{}](ctx, j.client, addr, pathStart, part.Start{Boot: j.boot, Previous: j.previous}); err == nil {
		j.onDisk.Store(true)
	}
}

// LeaveStartWithNode comes before the node takes an answer of that one's, which may let it judge.
func (j *Journal) LeaveStartWithNode(ctx context.Context, addr string) {
	j.leaveStart(ctx, func(ctx context.Context) { j.announceTo(ctx, addr) })
}

// LeaveStartWithAgent is the same for the agent with that index.
func (j *Journal) LeaveStartWithAgent(ctx context.Context, agent int) {
	j.leaveStart(ctx, func(ctx context.Context) { _ = j.shippers[agent].ship(ctx, j.cut(false)) }) // its shipper tries again
}

// leaveStart gives up in the end, or a plant whose disks have all failed would judge nothing.
func (j *Journal) leaveStart(ctx context.Context, send func(context.Context)) {
	j.mu.Lock()
	serving := j.serving
	j.mu.Unlock()
	if serving || j.inIdentity || j.onDisk.Load() || j.taken.Load() > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	send(ctx)
}

func (j *Journal) keepStart(ctx context.Context, from pki.Name, start part.Start) (struct{}, error) {
	start.Node = fleet.NodeID(from.ID)
	defer j.news.raise()
	j.starts.change(func(owed []owedStart) []owedStart {
		for agent := range j.shippers {
			if o := (owedStart{start, agent}); !slices.Contains(owed, o) {
				owed = append(owed, o)
			}
		}
		return owed[max(0, len(owed)-part.MaxBoots):]
	})
	return struct{}{}, j.starts.save(ctx)
}

// owedStart is another node's start, which the agent with that index has yet to save.
type owedStart struct {
	part.Start
	Agent int `json:"agent"`
}

// keptStarts holds them.
type keptStarts struct {
	path string
	// turn is a lock on the file, which a waiter can give up on.
	turn    chan struct{}
	unsaved atomic.Bool

	mu   sync.Mutex // never held during I/O
	owed []owedStart
}

func (k *keptStarts) open(path string) error {
	k.path, k.turn = path, make(chan struct{}, 1)
	if err := durable.Load(path, startsFormat, &k.owed); errors.Is(err, durable.ErrNewerFormat) {
		return err
	}
	return nil // a damaged file must not stop the line
}

func (k *keptStarts) change(edit func([]owedStart) []owedStart) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.owed = edit(slices.Clone(k.owed))
	k.unsaved.Store(true)
}

func (k *keptStarts) all() []owedStart {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.owed
}

func (k *keptStarts) save(ctx context.Context) error {
	select {
	case k.turn <- struct{}{}:
		defer func() { <-k.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	k.unsaved.Store(false)
	err := durable.Save(k.path, startsFormat, k.all())
	if err != nil {
		k.unsaved.Store(true)
	}
	return err
}

func (k *keptStarts) owedTo(agent int) (starts []part.Start) {
	for _, o := range k.all() {
		if o.Agent == agent {
			starts = append(starts, o.Start)
		}
	}
	return starts
}

// settle leaves the file to the journal's writer, so that no shipment waits for the disk.
func (k *keptStarts) settle(agent int, saved []part.Start) {
	k.change(func(owed []owedStart) []owedStart {
		return slices.DeleteFunc(owed, func(o owedStart) bool { return o.Agent == agent && slices.Contains(saved, o.Start) })
	})
}
