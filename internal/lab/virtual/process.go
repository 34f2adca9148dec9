package virtual

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"runtime/pprof"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
)

// label is the profiler's label that names a goroutine's process. Goroutines inherit it, and stacks show it.
// Only those of time.AfterFunc lack it.
const label = "process"

// startTime is about what a real kestrel needs before it does anything.
const startTime = 50 * time.Millisecond

var labelInStack = regexp.MustCompile(`^goroutine .* labels:\{"` + label + `": "([^"]+)"`)

// process is the goroutines, sockets and log of one run of kestrel.
type process struct {
	stop context.CancelFunc
	// ended is closed once its main function has returned status.
	ended  chan struct{}
	status int

	mu      sync.Mutex
	log     io.Writer
	sockets map[io.Closer]bool
	dead    bool
}

func newProcess(log io.Writer) *process {
	return &process{log: log, sockets: map[io.Closer]bool{}, ended: make(chan struct{})}
}

// own gives the process a socket, unless it is dead.
func (p *process) own(socket io.Closer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.dead {
		p.sockets[socket] = true
	}
	return !p.dead
}

func (p *process) release(socket io.Closer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sockets, socket)
}

// Write adds to the log, unless the process is dead.
func (p *process) Write(line []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dead {
		return len(line), nil
	}
	return p.log.Write(line)
}

// die closes the sockets, as the kernel would, and asks the goroutines to end. Nobody hears of them again.
func (p *process) die() {
	p.mu.Lock()
	sockets := p.sockets
	p.dead, p.sockets = true, nil
	p.mu.Unlock()
	for socket := range sockets {
		_ = socket.Close()
	}
	p.stop()
}

// processes knows each goroutine's process.
type processes struct {
	// test has the goroutines without a label.
	test *process

	mu      sync.Mutex
	byLabel map[string]*process
}

// start runs main as a new process.
func (all *processes) start(name string, log io.Writer, main func(context.Context, *process) int) *process {
	p := newProcess(log)
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	all.mu.Lock()
	defer all.mu.Unlock()
	id := fmt.Sprintf("%s#%d", name, len(all.byLabel)+1)
	all.byLabel[id] = p
	go pprof.Do(ctx, pprof.Labels(label, id), func(ctx context.Context) {
		defer close(p.ended)
		defer p.die()
		if clock.Sleep(ctx, startTime) {
			p.status = main(ctx, p)
		}
	})
	return p
}

func (all *processes) labelled(id string) *process {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.byLabel[id]; p != nil {
		return p
	}
	return all.test
}

// of returns the process that the context stems from, or else the caller's.
func (all *processes) of(ctx context.Context) *process {
	if id, known := pprof.Label(ctx, label); known {
		return all.labelled(id)
	}
	return all.current()
}

// current returns the caller's process. Go tells a goroutine its labels only in the first line of its stack.
func (all *processes) current() *process {
	head := make([]byte, 256)
	if found := labelInStack.FindSubmatch(head[:runtime.Stack(head, false)]); found != nil {
		return all.labelled(string(found[1]))
	}
	return all.test
}

// Write adds a line to the log of the caller's process.
func (all *processes) Write(line []byte) (int, error) { return all.current().Write(line) }
