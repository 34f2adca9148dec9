// Package journal keeps a node's records of the parts that it judged, and ships them to every site agent of its plant.
// It also lends its disk to an agent that needs a second copy of some labels, and passes those on in the same way.
//
// Records gather in memory and are sealed into numbered blocks. The disk and each agent follow the blocks at their own
// pace, so that none of them can hold up a verdict or another. A block that none of them got leaves a hole in the numbers.
package journal

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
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
)

const (
	// A gate waits for the records of a line with a candidate. Other records can gather for longer, which saves CPU.
	candidatePace = time.Second
	restPace      = 3 * time.Second
	// idlePace keeps the counts of a node that has a candidate and no parts fresh.
	idlePace = 10 * time.Second
	// pacePerNode slows a wave that has grown far beyond its canaries, so that an agent gets about 40 shipments a second.
	pacePerNode = 25 * time.Millisecond

	segmentSize = 1 << 20
	// diskLimit bounds the records, and the held labels, each.
	diskLimit = 64 << 20
	// maxSegments bounds the boots, since each starts a segment.
	maxSegments = part.MaxBoots / 2
	// tailLimit bounds the blocks in memory that the disk or every agent has. unsavedLimit bounds them all, while the disk is
	// full or frozen.
	tailLimit    = 256 << 10
	unsavedLimit = 8 << 20
	// A node that stops waits stopTimeout for the disk and the agents to take the last block, and stopPatience for any of them.
	stopTimeout  = time.Second
	stopPatience = time.Minute
)

// Options configure a Journal.
type Options struct {
	// Dir is a folder for the journal alone, and Identity the node's identity folder.
	Dir, Identity string
	Node          fleet.NodeID
	// Agents lists every site agent's address, site/1 first.
	Agents []string
	// Client calls the agents with the node's certificate.
	Client *http.Client
	// PlantNodes, if set, returns the addresses of the plant's other nodes, which Client calls too.
	PlantNodes func() []string
	// Now is the wall clock. Nil means time.Now.
	Now func() time.Time
}

// Journal is one node's journal.
type Journal struct {
	node           fleet.NodeID
	boot, previous uint64
	otherDisk      bool
	inIdentity     bool // the identity folder has this boot
	now            func() time.Time
	started        time.Duration
	records        *seglog.Log
	labels         *seglog.Log
	labelsTurn     chan struct{} // a lock on changing labels, which a waiter can give up on
	shippers       []*shipper
	client         *http.Client
	plantNodes     func() []string
	starts         keptStarts
	serials        savedSerials
	totalsSerials  [pki.MaxAgents]atomic.Uint64 // by the agent's number
	plan           atomic.Pointer[plan.Plan]
	onDisk         atomic.Bool // this node's or another's has this boot
	candidate      atomic.Bool
	gather         atomic.Int64  // the time between shipments
	taken          atomic.Uint64 // an agent has the blocks before this one
	written        atomic.Uint64 // and so has the disk
	news           signal        // there is something to seal or ship
	hurry          signal        // the pace has changed
	unwritten      signal

	mu      sync.Mutex // never held during I/O
	awaited map[*awaited]bool
	pending []part.Record
	// pendingStart is the startTime under which the pending records were made.
	pendingStart time.Time
	tail         [][]byte // the newest blocks; the last has the number next-1
	tailSize     int
	next         uint64
	beacons      []health.Beacon
	epoch        plan.Epoch
	withdrawn    int
	serving      bool
	clearing     clearing
	// ceiling is the highest epoch in this boot's blocks.
	ceiling plan.Epoch
	// A beacon alone is news again from beaconDue on.
	beaconDue, beaconPace time.Duration
}

// signal wakes one goroutine, and never blocks the sender.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Open opens the journal.
func Open(o Options) (*Journal, error) {
	j := &Journal{
		node: o.Node, boot: rand.Uint64() | 1, beacons: make([]health.Beacon, len(o.Agents)),
		labelsTurn: make(chan struct{}, 1), news: newSignal(), hurry: newSignal(), unwritten: newSignal(),
		now: o.Now, started: clock.Now(), awaited: map[*awaited]bool{}, client: o.Client, plantNodes: o.PlantNodes,
	}
	if j.now == nil {
		j.now = time.Now
	}
	var err error
	if j.records, err = seglog.Open(filepath.Join(o.Dir, "records"), segmentSize); err != nil {
		return nil, err
	}
	if j.labels, err = seglog.Open(filepath.Join(o.Dir, "labels"), segmentSize); err != nil {
		return nil, err
	}
	if err := j.starts.open(filepath.Join(o.Dir, startsName)); err != nil {
		return nil, err
	}
	j.gather.Store(int64(restPace))
	noted, saved, err := part.NoteStart(o.Identity, j.boot)
	if err != nil {
		return nil, err
	}
	j.inIdentity = saved
	j.previous, j.otherDisk = j.previousBoot(noted)
	for i, addr := range o.Agents {
		j.shippers = append(j.shippers, &shipper{journal: j, agent: i, addr: addr, client: o.Client, due: newSignal(), turn: make(chan struct{}, 1)})
	}
	if err := j.loadSerials(filepath.Join(o.Dir, serialsName)); err != nil {
		return nil, err
	}
	j.seal(false) // block 0 shows that this boot happened, whatever becomes of its records
	return j, nil
}

// previousBoot returns the boot before this one, or zero. noted is what the identity folder says. If the journal has
// that boot, it is at least as new, and knows best. Each boot has segments of its own.
func (j *Journal) previousBoot(noted uint64) (boot uint64, otherDisk bool) {
	var last uint64
	for _, segment := range slices.Backward(j.records.Segments()) {
		boot := j.bootOf(segment)
		last = cmp.Or(last, boot)
		if boot != 0 && (boot == noted || noted == 0) {
			return last, false
		}
	}
	return noted, noted != 0
}

// bootOf returns zero for a segment that cannot be read, or that came with the disk image of another node.
func (j *Journal) bootOf(segment seglog.Segment) uint64 {
	for entry, err := range j.records.ReadSegment(segment) {
		if err != nil {
			return 0
		}
		if h, err := part.DecodeHeader(entry.Data); err == nil && h.Node == j.node {
			return h.Boot
		}
	}
	return 0
}

// SetBeacon notes the newest beacon from the agent with the given index in Options.Agents.
func (j *Journal) SetBeacon(agent int, b health.Beacon) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if now := clock.Now(); j.beacons[agent] != b && j.candidate.Load() && now >= j.beaconDue {
		j.beaconDue = now + j.beaconPace
		j.news.raise()
	}
	j.beacons[agent] = b
}

// SetPlan notes the plan that the node now obeys.
func (j *Journal) SetPlan(p *plan.Plan) {
	j.plan.Store(p)
	line := p.Line(j.node.Line())
	candidate := line != nil && hasCandidate(line)
	j.gather.Store(int64(paceUnder(p, candidate)))
	if !j.candidate.Swap(candidate) && candidate {
		j.news.raise()
		j.hurry.raise()
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.epoch == 0 || len(p.Withdrawn)+len(p.Locals) != j.withdrawn || p.Former[j.node] > j.epoch {
		j.news.raise() // so that the agents can tell which versions a gap may hide
	}
	j.epoch, j.withdrawn = p.Epoch, len(p.Withdrawn)+len(p.Locals)
	j.clearing.plan = p
	j.clearLater()
	j.beaconDue, j.beaconPace = 0, min(idlePace, p.Settings.HealthMaxAge/8)
}

// Serving notes that the node has been allowed to judge. So its plan is no older than any that it has stamped before.
func (j *Journal) Serving() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.serving = true
	j.news.raise()
}

func hasCandidate(line *plan.Line) bool {
	return slices.ContainsFunc(line.AllTracks(), func(t plan.Track) bool { return t.Candidate != nil })
}

func paceUnder(p *plan.Plan, candidate bool) time.Duration {
	if !candidate {
		return restPace
	}
	var crowded time.Duration
	for _, line := range p.Lines {
		if hasCandidate(&line) {
			crowded += pacePerNode * time.Duration(len(line.Nodes))
		}
	}
	return max(candidatePace, min(crowded, restPace, p.Settings.HealthMaxAge/8))
}

// seal turns the pending records into a block. The caller holds mu.
func (j *Journal) seal(last bool) {
	if len(j.pending) == 0 {
		j.pendingStart = j.startTime()
	}
	h := part.Header{Node: j.node, Boot: j.boot, Seq: j.next, Last: last, Uptime: j.uptime(), Cleared: j.clearing.epoch, Bounded: true}
	j.clearing.owed = false
	h.Sealed = j.pendingStart.Add(h.Uptime)
	if j.next == 0 {
		h.Previous, h.OtherDisk = j.previous, j.otherDisk
	}
	lowest, highest := part.Epochs(j.pending)
	if floor := j.sealedEpoch(); floor < lowest {
		h.Floor = floor
	}
	if j.ceiling > highest {
		h.Ceiling = j.ceiling
	}
	j.ceiling = max(j.ceiling, highest)
	block := part.EncodeBlock(h, j.pending)
	j.pending = j.pending[:0]
	j.next++
	j.tail = append(j.tail, block)
	j.tailSize += cap(block)
	for len(j.tail) > 1 && (j.tailSize > unsavedLimit || j.tailSize > tailLimit && j.isSaved(j.next-uint64(len(j.tail)))) {
		j.tailSize -= cap(j.tail[0])
		j.tail = j.tail[1:]
	}
	j.unwritten.raise()
}

// isSaved reports whether the disk or every agent has the block with that number.
func (j *Journal) isSaved(seq uint64) bool {
	return j.written.Load() > seq || j.everyAgent(func(s *shipper) bool { return s.taken.Load() > seq })
}

// cut is the journal at one moment.
type cut struct {
	// blocks are those in memory, numbered from first.
	blocks [][]byte
	first  uint64
	// The node got these before the moment.
	beacons []health.Beacon
	epoch   plan.Epoch
}

func (c cut) end() uint64 { return c.first + uint64(len(c.blocks)) }

// from returns the blocks in memory whose number is at least seq.
func (c cut) from(seq uint64) [][]byte { return c.blocks[min(max(seq, c.first), c.end())-c.first:] }

// cut returns the blocks in memory, first sealing the pending records if asked to.
func (j *Journal) cut(seal bool) cut {
	j.mu.Lock()
	defer j.mu.Unlock()
	if seal && (len(j.pending) > 0 || j.clearing.owed) {
		j.seal(false)
	}
	return cut{blocks: j.tail, first: j.next - uint64(len(j.tail)), beacons: slices.Clone(j.beacons), epoch: j.sealedEpoch()}
}

// Run writes and ships records until ctx ends. End it only after the last call of Record.
func (j *Journal) Run(ctx context.Context) error {
	// saved is told by the disk and by each agent whether it has taken the last block.
	stop, saved := make(chan struct{}), make(chan bool, 1+len(j.shippers))
	writing, written := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		saved <- j.write(stop)
		written()
	}()
	var wg sync.WaitGroup
	for _, s := range j.shippers {
		wg.Go(func() { s.follow(ctx) })
	}
	wg.Go(func() { j.announce(ctx) })
	j.pace(ctx)
	wg.Wait()

	j.mu.Lock()
	j.seal(true)
	j.mu.Unlock()
	close(stop)
	last, cancel := context.WithCancel(context.WithoutCancel(ctx))
	for _, s := range j.shippers {
		wg.Go(func() { saved <- s.shipLast(last, writing) }) // an agent that misses this gets it after the next start
	}
	awaitSaved(saved)
	cancel()
	wg.Wait()
	return nil
}

// awaitSaved waits for as many answers as the channel holds. It gives up in the end, since a write to a frozen disk cannot be
// interrupted.
func awaitSaved(saved <-chan bool) {
	soon, limit := time.After(stopTimeout), time.After(stopPatience)
	for range cap(saved) {
		select {
		case ok := <-saved:
			if ok {
				limit = soon
			}
		case <-limit:
			return
		}
	}
}

// pace lets news gather, and then has it sealed and shipped.
func (j *Journal) pace(ctx context.Context) {
	for ctx.Err() == nil {
		c := j.cut(true)
		for _, s := range j.shippers {
			s.latest.Store(&c)
			s.due.raise()
		}
		select {
		case <-ctx.Done():
		case <-j.news:
		}
		// Each node keeps a beat of its own, or a plan would bring a whole plant's shipments into step.
		pause := time.Duration(j.gather.Load())
		pause -= (clock.Now() + time.Duration(j.boot>>2)) % pause
		select {
		case <-ctx.Done():
		case <-j.hurry:
		case <-time.After(pause):
		}
	}
}

// write copies blocks to the disk. It syncs a boot's first and last, and the others only while no agent keeps up:
// an agent syncs those of all its nodes at once. It reports whether the disk has the last one.
func (j *Journal) write(stop <-chan struct{}) bool {
	var next uint64
	failing := false
	for stopping := false; !stopping; {
		select {
		case <-stop:
			stopping = true
		case <-j.unwritten:
		}
		c := j.cut(false)
		err := j.records.Trim(diskLimit, maxSegments)
		if err == nil {
			err = j.records.Append(c.from(next)...)
		}
		if err == nil {
			if next == 0 || j.taken.Load() < next {
				err = j.records.Sync()
			}
			next = c.end()
			j.written.Store(next)
		}
		if err == nil {
			j.onDisk.Store(true)
		}
		j.saveSerials(false)
		if j.starts.unsaved.Load() {
			_ = j.starts.save(context.Background()) // failing that, the next start tells the agents again
		}
		if err != nil && !failing {
			slog.Warn("cannot write the part journal; records go to the site agents from memory", "error", err)
		}
		failing = err != nil
	}
	if err := j.records.Close(); err != nil {
		slog.Warn("close the part journal", "error", err)
		return false
	}
	j.saveSerials(true)
	return !failing
}
