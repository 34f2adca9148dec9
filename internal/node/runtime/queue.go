package runtime

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrel/internal/node/runtime/supervisor"
	"kestrel/oip"
)

const (
	// maxBacklog is the most work that may be ahead of a part: half of what a station waits for. With all of that, an
	// overloaded model would finish each part just after its station had left, and the line would judge none.
	maxBacklog = time.Second
	// loadWindow is the time over which the load is measured. It is shorter than maxBacklog, so that a tray of parts, or
	// those that a pause has held up, no longer count once they have kept the model busy for that long.
	loadWindow = maxBacklog * 3 / 4
	// fullLoad is the share of its capacity at which a model no longer catches up.
	fullLoad = 0.95
	// overloadSlack is the share of its spare time that a part may wait under overload. The queue is then always as long as
	// it may be, so with all of it, any small delay at the node or the station would make the verdicts late.
	overloadSlack = 0.6
	// fewTurns is how many turns it takes to tell a model's speed from that of single frames.
	fewTurns = 8
	// manyTurns is how many it takes to tell it within a few percent.
	manyTurns = 256
	// turnNoise is what a busy machine may add to any turn.
	turnNoise = 20 * time.Millisecond
)

var (
	// ErrBusy refuses a part because too many are waiting. The model is fine.
	ErrBusy = fmt.Errorf("%w; try another node of the line", oip.ErrBusy)
	// ErrMidPart comes with ErrCrashed for the one part that the model was working on, and so may have died of.
	ErrMidPart = supervisor.ErrMidPart
)

type dueKey struct{}

// WithDue returns a context under which Judge knows when its result is wanted. Without that, no part counts as late.
func WithDue(ctx context.Context, due time.Time) context.Context {
	return context.WithValue(ctx, dueKey{}, due)
}

func dueOf(ctx context.Context) time.Time {
	if due, ok := ctx.Value(dueKey{}).(time.Time); ok {
		return due
	}
	return time.Now().Add(24 * time.Hour)
}

// queue lets as many parts be worked on at once as it has room for. Those that can still be in time go first, so that
// one delay does not make every later part late too.
//
// A late verdict beats none, so the others wait for a gap. Only under overload, when none will come, are they refused, and
// then at once, while a line mate can still be in time. It counts work and not time, so behind one slow frame, or a pause
// of the machine, parts are late and not lost. See journal/overload.md.
type queue struct {
	room int

	mu sync.Mutex
	// usual is a moving average of the time that a turn takes.
	usual time.Duration
	// working and waiting are in their order of arrival.
	working, waiting []*ticket
	// arrivals are those of the last loadWindow, with the refused ones.
	arrivals []time.Time
	// finished has the turns that ended within loadWindow of the last one, and at least the last fewTurns.
	finished []finishedTurn
	// times has what the last manyTurns took.
	times []time.Duration
	// busyFor is the usual work done since there was last room to spare.
	busyFor    time.Duration
	overloaded bool
}

type finishedTurn struct {
	ended time.Time
	took  time.Duration
}

// ticket is one part's place in a queue.
type ticket struct {
	queue *queue
	// turn gets nil when the part may begin, or ErrBusy.
	turn chan error
	due  time.Time
	// The rest needs the queue's mu. readyAt is when the part is expected to ask for its turn, and asked says that it has.
	readyAt, began time.Time
	asked, late    bool
	// waited is the usual work that has begun since it came.
	waited time.Duration
}

func newQueue(room int, usual time.Duration) *queue { return &queue{room: room, usual: usual} }

func (q *queue) usualTime() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.usual
}

func (q *queue) workload() Workload {
	q.mu.Lock()
	defer q.mu.Unlock()
	const third = loadWindow / 3
	var parts [3]int
	for _, arrival := range q.arrivals {
		if age := time.Since(arrival); age < loadWindow {
			parts[age/third]++
		}
	}
	return Workload{
		Rate:          float64(parts[0]+parts[1]+parts[2]) / loadWindow.Seconds(),
		SteadyRate:    float64(slices.Min(parts[:])) / third.Seconds(),
		PerPart:       q.usual / time.Duration(q.room),
		SteadyPerPart: q.steadyTime() / time.Duration(q.room),
		MeanPerPart:   q.meanTime() / time.Duration(q.room),
	}
}

// meanTime leaves out the slowest turn, which a pause of the machine may have hit.
func (q *queue) meanTime() time.Duration {
	if len(q.times) < fewTurns {
		return 0
	}
	var sum time.Duration
	for _, took := range q.times {
		sum += took
	}
	return (sum - slices.Max(q.times)) / time.Duration(len(q.times)-1)
}

// steadyTime returns the time of the fastest recent turn, or the usual time once the model has long failed to catch up.
func (q *queue) steadyTime() time.Duration {
	steady := q.usual
	if !q.overloaded {
		for _, turn := range q.finished {
			steady = min(steady, turn.took)
		}
	}
	return steady
}

// finish records a turn that has just ended.
func (q *queue) finish(took time.Duration) {
	// The cap keeps one slow turn from closing the queue.
	q.usual += (min(took, 2*q.usual+turnNoise) - q.usual) / fewTurns
	q.times = append(q.times[max(0, len(q.times)+1-manyTurns):], took)
	now := time.Now()
	q.finished = append(q.finished, finishedTurn{now, took})
	for len(q.finished) > fewTurns && now.Sub(q.finished[0].ended) > loadWindow {
		q.finished = q.finished[1:]
	}
}

// slowedTo returns the least that the latest turns took, if that is clearly more than usual and they make up over maxBacklog
// of work, or else zero. The usual time needs some twenty turns to follow a model that is suddenly far slower. There must be
// more of them than one slow frame, or one pause of the machine, can hit.
func (q *queue) slowedTo() time.Duration {
	for turns := q.room + 1; turns <= len(q.times); turns++ {
		least := slices.Min(q.times[len(q.times)-turns:])
		if least <= q.usual*4/3+turnNoise {
			break
		}
		if least*time.Duration(turns) > maxBacklog*time.Duration(q.room) {
			return least
		}
	}
	return 0
}

// take does the work in its turn.
func (q *queue) take(ctx context.Context, due time.Time, work func() error) error {
	t, err := q.join(due, 0)
	if err != nil {
		return err
	}
	defer t.leave()
	return t.take(ctx, work)
}

// join books a turn for a part that will be ready after lead. Unless there is an error, the caller must leave.
func (q *queue) join(due time.Time, lead time.Duration) (*ticket, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.arrivals = append(q.arrivals, now)
	q.measure(now)
	t := &ticket{queue: q, turn: make(chan error, 1), due: due, readyAt: now.Add(lead)}
	start := q.startOf(t, now)
	slack := due.Sub(t.readyAt) - q.usual
	if q.overloaded {
		// With less than the time between two parts, the model would fall idle.
		slack = min(slack, max(time.Duration(float64(slack)*overloadSlack), loadWindow/time.Duration(len(q.arrivals))))
	}
	if start.Sub(t.readyAt) > slack {
		t.late = true
		start = q.startOf(t, now)
	}
	idle := len(q.working)+len(q.waiting) < q.room
	// If not even an idle model would be in time, one part may wait, so that the model gives all the verdicts that it can.
	next := len(q.waiting) == 0 && t.readyAt.Add(q.usual).After(due)
	if !idle && (start.Sub(t.readyAt) > maxBacklog || q.overloaded && t.late && !next) {
		return nil, ErrBusy
	}
	q.waiting = append(q.waiting, t)
	return t, nil
}

// startOf returns when a new part will begin, if no other comes.
func (q *queue) startOf(t *ticket, now time.Time) time.Time {
	free, turn := now, max(q.usual, q.slowedTo())
	if len(q.working) == q.room {
		free = later(now, q.working[0].began.Add(turn))
	}
	for _, ahead := range q.waiting {
		if t.late || !ahead.late {
			free = later(free, ahead.readyAt).Add(turn / time.Duration(q.room))
		}
	}
	return later(free, t.readyAt)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// measure finds out whether parts come too fast for the model to catch up.
func (q *queue) measure(now time.Time) {
	for len(q.arrivals) > 0 && now.Sub(q.arrivals[0]) > loadWindow {
		q.arrivals = q.arrivals[1:]
	}
	load := float64(len(q.arrivals)) * float64(q.usual) / float64(q.room) / float64(loadWindow)
	q.overloaded = load >= fullLoad && (q.overloaded || q.busyFor > maxBacklog)
}

// pass gives a free turn to the next part.
func (q *queue) pass() {
	if len(q.working) == q.room {
		return
	}
	now := time.Now()
	q.measure(now)
	next := q.choose(now)
	if next == nil {
		q.busyFor = 0
		return
	}
	share, slowed := q.usual/time.Duration(q.room), q.slowedTo()/time.Duration(q.room)
	ahead := slowed
	q.waiting = slices.DeleteFunc(q.waiting, func(t *ticket) bool {
		t.waited += share
		// A part that was let in at the old speed may now get its turn only after its station has left.
		tooFarBack := slowed > 0 && now.Sub(t.readyAt)+ahead > maxBacklog
		refused := (q.overloaded || tooFarBack) && t.late && t.asked && t != next
		if refused {
			t.turn <- ErrBusy
		} else if t != next {
			ahead += slowed
		}
		return refused || t == next
	})
	q.busyFor += share
	q.working, next.began = append(q.working, next), now
	next.turn <- nil
}

// choose returns the first part that can be in time or has waited long enough, or else the first of all.
func (q *queue) choose(now time.Time) (next *ticket) {
	var first *ticket
	for _, t := range q.waiting {
		// One that only just misses its time is not worth sending to a line mate.
		t.late = t.late || now.Add(q.usual*3/4).After(t.due)
		if t.asked && first == nil {
			first = t
		}
		if t.asked && next == nil && (!t.late || !q.overloaded && t.waited > maxBacklog) {
			next = t
		}
	}
	return cmp.Or(next, first)
}

// take does the work in the ticket's turn.
func (t *ticket) take(ctx context.Context, work func() error) error {
	q := t.queue
	q.mu.Lock()
	t.asked, t.readyAt = true, time.Now()
	q.pass()
	q.mu.Unlock()
	select {
	case err := <-t.turn:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	began := time.Now()
	err := work()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.finish(time.Since(began))
	return err
}

// leave gives up the ticket's place, or ends its turn.
func (t *ticket) leave() {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	is := func(other *ticket) bool { return other == t }
	q.waiting, q.working = slices.DeleteFunc(q.waiting, is), slices.DeleteFunc(q.working, is)
	q.pass()
}
