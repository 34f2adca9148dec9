package sim

import (
	"cmp"
	"container/heap"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// world is one schedule. Everything in it follows from the seed.
type world struct {
	*rand.Rand
	now    time.Duration
	queue  events
	serial uint64
	// mixed gives two versions in three variants, and has the operators retag nodes.
	mixed bool
	// log, if set, gets the trace, and digest sums it up.
	log    func(format string, args ...any)
	digest uint64
	breach string

	settings fleet.Settings
	hq       *hq
	replicas []*replica
	plants   []*plant
	// stormy is set while messages are lost, repeated and held up.
	stormy bool
	// delayed has the messages that a cut will deliver when it heals.
	delayed []func()
	seen    map[string]int
	// shop is set in a scenario of TestLines, and widens once that has begun a rollback which may need a wider cap.
	shop   *shop
	widens bool
	// cell is set where a line has several model names.
	cell *cell
	// history is set in a schedule of TestReleases.
	history *history
	// steering is set in a schedule of TestSteering.
	steering *steering
	// requests lists the rollbacks that were sent to replicas.
	requests []*rollbackRequest
}

type plant struct {
	id     fleet.PlantID
	agents []*agent
	nodes  []*node
	// cutUp and cutDown are the two directions of the link.
	cutUp, cutDown bool
	// delay is what the link adds each way, and noPlans says that it loses every plan.
	delay   time.Duration
	noPlans bool
	// packing is the last plan that HQ has made for it in sections.
	packing *rollout.Packing
	// sheltered keeps faults away from the plant's LAN and machines until then.
	sheltered time.Duration
	// fuse cuts the power and the link at the moment when a node next receives a plan.
	fuse bool
	// stampFuse does so when a node next stamps a new epoch, and gives that node an old disk.
	stampFuse bool
	// acknowledged lists the local decisions that an agent has reported as safe.
	acknowledged []plan.Decision
	keyring
}

// process is what HQ, agents and nodes have in common.
type process struct {
	w     *world
	name  string
	plant *plant
	up    bool
	boots int
	// offset makes each boot's clock unlike any other.
	offset      time.Duration
	pausedUntil time.Duration
	// offUntil keeps the machine from being switched on by the end of an earlier fault.
	offUntil time.Duration
	// side says which processes of the plant this one can reach.
	side int
}

func (p *process) clock() time.Duration { return p.w.now + p.offset }

func (p *process) powerOn() {
	p.up, p.offset, p.pausedUntil = true, p.w.between(0, 100*time.Hour)-p.w.now, 0
	p.boots++
}

// after runs do in this boot of the process, once it is not paused.
func (p *process) after(d time.Duration, do func()) { p.w.after(d, p.within(do)) }

func (p *process) within(do func()) func() {
	boot := p.boots
	var run func()
	run = func() {
		switch {
		case !p.up || p.boots != boot:
		case p.pausedUntil > p.w.now:
			p.w.after(p.pausedUntil-p.w.now+p.w.between(0, time.Millisecond), run)
		default:
			do()
		}
	}
	return run
}

// reaches reports whether a message would get through now.
func (p *process) reaches(to *process) bool {
	switch {
	case p.plant == nil:
		return !to.plant.cutDown
	case to.plant == nil:
		return !p.plant.cutUp
	}
	return p.side == to.side
}

// send delivers a message to whichever boot of the receiver is running when it arrives.
func (p *process) send(to *process, deliver func()) {
	w := p.w
	arrive := func() { to.within(deliver)() }
	rough := w.stormy && (p.plant == nil || to.plant == nil || p.plant.sheltered < w.now)
	switch {
	case !p.reaches(to):
		if w.chance(0.3) && len(w.delayed) < 200 {
			w.delayed = append(w.delayed, arrive)
		}
	case rough && w.chance(0.02):
	case rough && w.chance(0.02):
		w.after(w.between(0, 12*time.Second), arrive)
	case rough && w.chance(0.02):
		w.after(w.between(0, time.Minute), arrive)
		fallthrough
	default:
		w.after(p.delayTo(to)+w.between(time.Millisecond, 30*time.Millisecond), arrive)
	}
}

func (p *process) delayTo(to *process) time.Duration {
	if p.plant == to.plant {
		return 0
	}
	return cmp.Or(p.plant, to.plant).delay
}

// replyTo returns the way to answer this boot of the caller.
func (p *process) replyTo(caller *process) func(deliver func()) {
	boot := caller.boots
	return func(deliver func()) {
		p.send(caller, func() {
			if caller.boots == boot {
				deliver()
			}
		})
	}
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.queue, event{at: w.now + max(d, 0), serial: w.serial, do: do})
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for w.breach == "" && len(w.queue) > 0 && w.queue[0].at <= end {
		e := heap.Pop(&w.queue).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Int64N(int64(hi-lo)+1))
}

func pick[T any](w *world, from []T) T { return from[w.IntN(len(from))] }

func (w *world) trace(format string, args ...any) {
	line := fmt.Sprintf("%10.3f ", w.now.Seconds()) + fmt.Sprintf(format, args...)
	h := fnv.New64a()
	fmt.Fprint(h, w.digest, line)
	w.digest = h.Sum64()
	if w.log != nil {
		w.log("%s", line)
	}
}

func (w *world) fail(format string, args ...any) {
	if w.breach == "" {
		w.breach = fmt.Sprintf(format, args...)
		w.trace("BREACH: %s", w.breach)
	}
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
