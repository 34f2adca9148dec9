package station

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/oip"
)

// machine is a node behind pipes, so that a test's clock is virtual.
type machine struct {
	conns chan net.Conn
	// cut makes it answer nothing that it is sent meanwhile, and swapping makes it refuse parts.
	cut, swapping atomic.Bool
	// takes is its time for a part, one part at a time, and lag delays every request.
	takes, lag time.Duration
	turn       chan struct{}
	judged     atomic.Int64
	// model, if set, judges in place of turn and takes. refusal, if set, is its answer to every part.
	model   runtime.Model
	refusal atomic.Pointer[error]
	// sees, if set, is shown each part.
	sees func(oip.Part)
}

func (m *machine) Accept() (net.Conn, error) {
	if c, open := <-m.conns; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (m *machine) Close() error              { close(m.conns); return nil }
func (m *machine) Addr() net.Addr            { return &net.TCPAddr{} }
func (m *machine) Refused(int)               {}
func (m *machine) Serving() (string, bool)   { return "v1", true }
func (m *machine) Describe() oip.Description { return oip.Description{Node: "p01/l01/n"} }

func (m *machine) Inspect(_ context.Context, part oip.Part) (oip.Verdict, error) {
	if m.sees != nil {
		m.sees(part)
	}
	if m.swapping.Load() {
		return oip.Verdict{}, net.ErrClosed
	}
	if refusal := m.refusal.Load(); refusal != nil {
		return oip.Verdict{}, *refusal
	}
	if m.model == nil {
		m.turn <- struct{}{}
		time.Sleep(m.takes)
		<-m.turn
	} else if _, err := m.model.Judge(runtime.WithDue(context.Background(), time.Now().Add(75*time.Millisecond)), part.ID, runtime.NewFrame(part.Images...)); err != nil {
		return oip.Verdict{}, err
	}
	m.judged.Add(1)
	return oip.Verdict{Part: part.ID, Version: "v1", Node: "p01/l01/n"}, nil
}

// bench is a station with the default options.
type bench struct {
	line     *Line
	machines []*machine
	// sent counts the requests for verdicts, and probes the others.
	sent, probes atomic.Int64
}

func newBench(t *testing.T, size int, takes, lag time.Duration) *bench {
	return newBenchWith(t, Options{}, size, takes, lag)
}

func newBenchWith(t *testing.T, options Options, size int, takes, lag time.Duration) *bench {
	b := &bench{}
	var urls []string
	for i := range size {
		urls = append(urls, fmt.Sprint("http://n", i))
	}
	options.Line = "p01/l01"
	options.Trace = func(string, string) func(oip.Verdict, error) {
		b.sent.Add(1)
		return func(oip.Verdict, error) {}
	}
	var err error
	b.line, err = New(urls, options)
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range b.line.all {
		m := &machine{conns: make(chan net.Conn), turn: make(chan struct{}, 1), takes: takes, lag: lag}
		port := oip.Port(m)
		server := &http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				b.probes.Add(1)
			}
			if m.cut.Load() {
				<-t.Context().Done()
				return
			}
			time.Sleep(m.lag)
			port.ServeHTTP(w, r)
		})}
		go func() { _ = server.Serve(m) }()
		t.Cleanup(func() { _ = server.Close() })
		n.pool.dial = func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			m.conns <- far
			return near, nil
		}
		b.machines = append(b.machines, m)
	}
	t.Cleanup(func() {
		b.line.Close()
		time.Sleep(time.Hour) // the machines finish their backlogs
	})
	return b
}

func (b *bench) waitLong() {
	b.line.options.Timeout = time.Minute
	for _, n := range b.line.all {
		n.pool.maxWait = time.Minute
	}
}

// send sends trays of parts, and counts the parts that have no verdict by the deadline.
func (b *bench) send(trays, size int, every time.Duration) int64 {
	var late atomic.Int64
	var parts sync.WaitGroup
	for range trays {
		for range size {
			parts.Go(func() {
				began := time.Now()
				_, err := b.line.Judge(context.Background(), "A", oip.Bytes([]byte("x")))
				if err != nil || time.Since(began) > b.line.options.Deadline {
					late.Add(1)
				}
			})
		}
		time.Sleep(every)
	}
	parts.Wait()
	return late.Load()
}

func TestASilentNodeMakesNoPartLateAtAnyPace(t *testing.T) {
	for _, size := range []int{2, 3} {
		for _, pace := range []struct {
			tray  int
			every time.Duration
		}{{1, 25 * time.Millisecond}, {1, time.Second}, {1, 3 * time.Second}, {10, 250 * time.Millisecond}, {40, time.Second}} {
			t.Run(fmt.Sprintf("%d nodes, %d every %v", size, pace.tray, pace.every), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, size, 100*time.Microsecond, 0)
					b.send(2, pace.tray, pace.every)
					b.machines[0].cut.Store(true)
					if late := b.send(60, pace.tray, pace.every); late > 0 {
						t.Errorf("%d of %d parts were late", late, 60*pace.tray)
					}
				})
			})
		}
	}
}

func TestASilentNodeGetsItsShareOnceItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 2, time.Millisecond, 0)
		back := b.machines[0]
		back.cut.Store(true)
		b.send(10, 1, time.Second)
		back.cut.Store(false)
		b.send(3, 1, time.Second)
		before := back.judged.Load()
		b.send(20, 1, time.Second)
		if got := back.judged.Load() - before; got != 10 {
			t.Errorf("it judged %d of 20 parts", got)
		}
	})
}

func TestASilentNodeIsAskedWhenNoOtherAnswers(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, 2, time.Millisecond, 0)
			b.machines[0].cut.Store(true)
			b.send(40, 1, 110*time.Millisecond)
			b.machines[0].cut.Store(false)
			b.machines[1].cut.Store(!refuses)
			b.machines[1].swapping.Store(refuses)
			if late := b.send(40, 1, 110*time.Millisecond); late > 0 {
				t.Errorf("the mate refuses: %v; %d parts were late", refuses, late)
			}
		})
	}
}

func TestTheBudgetHoldsOnALineThatIsOverloadedOrSilentAllOver(t *testing.T) {
	const parts = 400
	for _, size := range []int{2, 3, 5} {
		for name, each := range map[string]struct{ takes, lag time.Duration }{
			"slow models":        {takes: time.Duration(size) * 28 * time.Millisecond},
			"slow at probes too": {lag: 310 * time.Millisecond},
			"stalled":            {lag: 1900 * time.Millisecond},
		} {
			t.Run(fmt.Sprint(size, " nodes, ", name), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, size, each.takes, each.lag)
					b.waitLong() // a part whose node has timed out moves on without a hedge
					b.send(parts, 1, 25*time.Millisecond)
					if sent := b.sent.Load(); sent > parts*4/3 {
						t.Errorf("%d parts took %d requests", parts, sent)
					}
				})
			})
		}
	}
}

func TestTheFirstNodeBackFromAStallDoesNotGetTheWholeBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts = 40
		b := newBench(t, 2, time.Millisecond, 0)
		b.waitLong()
		for _, m := range b.machines {
			m.cut.Store(true)
		}
		var backlog sync.WaitGroup
		backlog.Go(func() { b.send(1, parts, 0) })
		time.Sleep(500 * time.Millisecond)
		b.machines[1].cut.Store(false)
		time.Sleep(time.Second)
		b.line.probeSilent(t.Context())
		time.Sleep(10 * time.Second)
		if sent := b.sent.Load(); sent > parts*5/4 {
			t.Errorf("%d parts took %d requests", parts, sent)
		}
		backlog.Wait()
	})
}

func TestATrayLeavesASilentNodeForAMateThatIsLate(t *testing.T) {
	var waited time.Duration
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 2, 10*time.Millisecond, 0)
		if b.send(2, 40, time.Second) == 0 {
			t.Fatal("the line keeps up with the trays")
		}
		b.machines[0].cut.Store(true)
		began := time.Now()
		b.send(1, 40, 0)
		waited = time.Since(began)
	})
	if waited >= time.Second {
		t.Errorf("a tray that the mate judges in 400 ms took %v", waited)
	}
}

func TestAnOverloadedLineGetsAboutOneProbeAPart(t *testing.T) {
	const parts = 400
	var probes int64
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, 2, 55*time.Millisecond, 0)
		b.waitLong()
		b.send(parts, 1, 25*time.Millisecond)
		probes = b.probes.Load()
	})
	// Each part checks once that its node is alive, before it goes to the last one.
	if probes > parts*3/2 {
		t.Errorf("%d parts took %d probes", parts, probes)
	}
}

// besideAFrozenNode returns a roster of two, of which one has been silent for a minute and has just been probed.
func besideAFrozenNode(now time.Time) (r *roster, live *node) {
	live, frozen := &node{url: "live"}, &node{url: "frozen"}
	r = &roster{deadline: 80 * time.Millisecond, nodes: []*node{frozen, live}}
	r.avoid(frozen, now.Add(-time.Minute), 0)
	r.toProbe(now)
	return r, live
}

func TestANodeThatIsOftenSlowIsProbedEachTime(t *testing.T) {
	now := time.Now()
	r, live := besideAFrozenNode(now)
	for frame := range 3 {
		now = now.Add(100 * time.Millisecond)
		r.avoid(live, now, 0)
		if !slices.Contains(r.toProbe(now), live) {
			t.Fatalf("slow frame %d leaves the node as silent as its frozen mate", frame)
		}
		r.probed(live, now, true)
	}
}

func TestANodeOnASlowFrameComesBeforeOneThatHasLongBeenSilent(t *testing.T) {
	now := time.Now()
	r, live := besideAFrozenNode(now)
	r.avoid(live, now, 0)
	nodes, _ := r.order(now.Add(5 * time.Millisecond))
	if nodes[0] != live {
		t.Errorf("the next part goes to the %s node first", nodes[0].url)
	}
}
