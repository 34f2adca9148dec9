// Package supervisor starts the child process that runs one model, speaks the runner protocol to it, and ends it.
package supervisor

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"kestrel/runner"
)

const (
	// exitWait bounds the wait for a killed runner, which a hung disk or driver can keep from ending.
	exitWait = 10 * time.Second
	// maxUsual keeps a pause of the machine during the warm-up from passing for the model's speed.
	maxUsual = time.Second
)

// ErrMidPart is in the error of the one Run whose input the process had taken when it crashed or hung.
var ErrMidPart = errors.New("in the middle of this part")

// Process is the node's side: a runner with its model loaded. Only one call of Run may be under way at a time.
type Process struct {
	cmd    *exec.Cmd
	socket net.Conn
	output lastWords
	// gone is closed when the process has ended, and end then says how.
	gone chan struct{}
	end  error
	// usual is a moving average of the time that an answer takes.
	usual time.Duration
	// Loaded is what the runner said of its load, and sent counts the parts since.
	Loaded runner.Loaded
	sent   uint64
	fence  fence

	mu sync.Mutex
	// killed is why the process was killed, if it was.
	killed error
	// groups are the process groups that its workers had then.
	groups []int
	// reaped says that its process id may be another's by now.
	reaped bool
}

// Command is a program to start.
type Command struct {
	Program, Dir string
	// Env is added to the node's environment.
	Env []string
	// Files are inherited, as the descriptors after the socket.
	Files []*os.File
	// OneSize says that all inputs have the same length, by which a runner that takes no numbers is kept in step.
	OneSize bool
	// Expendable is as for SetExpendable, from before the load.
	Expendable bool
}

// Start runs the command, sends it the order as JSON, and returns once it has answered: a runner has then loaded its model.
func Start(ctx context.Context, c Command, order any) (*Process, error) {
	message, err := json.Marshal(order)
	if err != nil {
		return nil, err
	}
	p := &Process{cmd: exec.Command(c.Program), gone: make(chan struct{}), output: lastWords{runner: filepath.Base(c.Program)}}
	p.cmd.Dir, p.cmd.Stdout, p.cmd.Stderr = c.Dir, &p.output, &p.output
	p.cmd.Env = append(p.cmd.Environ(), c.Env...)
	p.cmd.SysProcAttr, p.cmd.WaitDelay = childAttributes(), 100*time.Millisecond
	Preread(c.Program, c.Dir)
	if err := p.start(c.Files); err != nil {
		return nil, fmt.Errorf("start %s: %w", c.Program, err)
	}
	if c.Expendable {
		p.SetExpendable(true)
	}
	reply, _, err := p.exchange(ctx, message)
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	_ = json.Unmarshal(reply, &p.Loaded) // a runner need say nothing
	p.fence.on = c.OneSize && !p.Loaded.Numbered
	return p, nil
}

func (p *Process) start(files []*os.File) error {
	ours, theirs, err := socketPair()
	if err != nil {
		return err
	}
	defer ours.Close()
	defer theirs.Close()
	if p.socket, err = net.FileConn(ours); err != nil {
		return err
	}
	p.cmd.ExtraFiles = append([]*os.File{theirs}, files...)
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that started it ends, so that thread is kept for as long.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.gone)
		err := p.cmd.Start()
		if started <- err; err == nil {
			_ = p.cmd.Wait() // the state says more
			p.endWorkers()
			// A worker that got away may hold the other end. Closing ours would lose a last reply, such as why a load failed.
			p.withSocket(func(fd int) { _ = syscall.Shutdown(fd, syscall.SHUT_RDWR) })
			p.end = fmt.Errorf("%s ended (%s)%s", p.output.runner, ending(p.cmd.ProcessState), p.output.quote())
		}
	}()
	if err = <-started; err != nil {
		_ = p.socket.Close()
	}
	return err
}

// Killed is how a process ends that got SIGKILL from elsewhere. The kernel tells no more than that.
const Killed = "signal: killed, as when memory runs out"

func ending(state *os.ProcessState) string {
	if state != nil && state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL {
		return Killed
	}
	return state.String()
}

// SetExpendable says whether the process is the first to be killed when memory runs out. Otherwise the kernel takes the
// largest, which is the serving model while another is still loading.
func (p *Process) SetExpendable(expendable bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.reaped {
		setExpendable(p.cmd.Process.Pid, expendable)
	}
}

// endWorkers kills whatever the runner had started, and waits until its memory is free.
func (p *Process) endWorkers() {
	p.mu.Lock()
	groups := append(p.groups, p.cmd.Process.Pid)
	p.reaped = true
	p.mu.Unlock()
	for _, group := range groups {
		for began := time.Now(); syscall.Kill(-group, syscall.SIGKILL) == nil && holdsMemory(group) && time.Since(began) < exitWait; {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func socketPair() (ours, theirs *os.File, err error) {
	// Another runner that started between these calls would inherit the sockets.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(pair[0])
	syscall.CloseOnExec(pair[1])
	return os.NewFile(uintptr(pair[0]), "socket"), os.NewFile(uintptr(pair[1]), "socket"), nil
}

// WarmUp runs the model without watching for a hang, since a first run may take any time.
func (p *Process) WarmUp(ctx context.Context, input ...[]byte) ([]byte, error) {
	began := time.Now()
	p.fence.probing = p.fence.on
	reply, _, err := p.exchange(ctx, input...)
	p.fence.probing = false
	p.usual = min(time.Since(began), maxUsual)
	return reply, err
}

// Run sends the input as one frame, and returns the body of the reply. After any error but a Refusal, the process is dead or dying.
func (p *Process) Run(ctx context.Context, input ...[]byte) ([]byte, error) {
	began := time.Now()
	stop := p.watch(AlarmOf(ctx), p.usual)
	reply, diedOnIt, err := p.exchange(ctx, input...)
	if wasStopped := stop(); diedOnIt && !wasStopped {
		err = fmt.Errorf("%w, %w", err, ErrMidPart)
	}
	// The cap keeps one slow part from hiding the next.
	took := min(time.Since(began), 2*p.usual+lookInterval)
	p.usual += (took - p.usual) / 8
	return reply, err
}

// Kill ends a process that lives and is of no more use, because of what it did. It returns the error that Wait will.
func (p *Process) Kill(did error) error {
	p.kill(fmt.Errorf("%s %w", p.output.runner, did))
	return p.cause()
}

// exchange also reports whether the process took the message, and then died without an answer.
func (p *Process) exchange(ctx context.Context, message ...[]byte) (reply []byte, diedOnIt bool, err error) {
	// An answer that nobody reads would be taken for that of the next part.
	defer context.AfterFunc(ctx, func() { p.kill(ctx.Err()) })()
	var number []byte
	if p.Loaded.Numbered {
		p.sent++
		number = binary.LittleEndian.AppendUint64(nil, p.sent)
	}
	if err := p.send(append(net.Buffers{number}, message...)); err != nil {
		return nil, false, p.explain(err)
	}
	if p.fence.probing {
		p.probeReadAhead()
	}
	reply, err = runner.ReadReplyTo(p.socket, number)
	if _, refused := errors.AsType[runner.Refusal](err); err == nil || refused {
		if extra := p.checkNoOtherReply(); extra != nil {
			return nil, true, p.explain(extra)
		}
		return reply, false, err
	}
	// A socket that is closed with a message unread resets its peer.
	return nil, !errors.Is(err, syscall.ECONNRESET), p.explain(err)
}

// explain makes sure that a process whose socket has failed ends, and returns the best account of why.
func (p *Process) explain(err error) error {
	if errors.Is(err, runner.ErrOutOfStep) {
		return p.Kill(err)
	}
	if _, broken := errors.AsType[*net.OpError](err); p.cause() == nil && (broken || errors.Is(err, io.EOF)) {
		// It is on its way out, and how it ends says more than the socket does.
		select {
		case <-p.gone:
		case <-time.After(20 * time.Millisecond):
		}
	}
	select {
	case <-p.gone:
		return p.Wait()
	default:
		p.kill(fmt.Errorf("%s stopped answering: %w%s", p.output.runner, err, p.output.quote()))
		return p.cause()
	}
}

func (p *Process) cause() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.killed
}

func (p *Process) kill(why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.killed == nil {
		p.killed = why
		if !p.reaped {
			p.groups = groupsBelow(p.cmd.Process.Pid)
		}
		_ = p.cmd.Process.Kill() // fails only if it has ended
		_ = p.socket.Close()
	}
}

// ErrClosed is why a process ends that did nothing wrong.
var ErrClosed = errors.New("the model has been unloaded")

// Wait waits until the process has ended, or has been killed and does not end, and says why.
func (p *Process) Wait() error {
	for tick := time.Tick(exitWait); ; {
		select {
		case <-p.gone:
			return cmp.Or(p.cause(), p.end)
		case <-tick:
			if err := p.cause(); err != nil {
				return err
			}
		}
	}
}

// Close kills the process and its workers, and returns once their memory is free.
func (p *Process) Close() error {
	p.kill(ErrClosed)
	select {
	case <-p.gone:
		return nil
	case <-time.After(exitWait):
		return fmt.Errorf("%s (process %d) has not ended %s after it was killed", p.output.runner, p.cmd.Process.Pid, exitWait)
	}
}
