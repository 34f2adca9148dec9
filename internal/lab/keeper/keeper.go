// Package keeper is the parent of a lab's processes. It starts, signals and reaps them, and restarts nothing by itself.
//
// A pid cannot be reused until its parent has reaped it. The keeper reaps and signals under one lock,
// so it never signals a stranger, and it leaves no zombie.
package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"kestrel/internal/lab/control"
	"kestrel/internal/rpc"
)

// Program is a process that the keeper can start.
type Program struct {
	Name string
	// Args begins with the path of the executable.
	Args []string
	// Env is added to the keeper's own environment, which takes precedence.
	Env []string
	// Nice lowers the process's priority.
	Nice int
	// Log is the file to which the output is appended.
	Log string
}

// Action is something done to a process. Doing it twice is the same as doing it once.
type Action string

// The actions.
const (
	Start  Action = "start"
	Kill   Action = "kill"
	Pause  Action = "pause"
	Resume Action = "resume"
	// StartConfined is a Start after which files' permissions bind the process, even if it is root's.
	StartConfined Action = "start confined"
	// Suspend is a Pause during which the process's clocks stand still.
	Suspend Action = "suspend"
	// SetClock steps the process's wall clock.
	SetClock Action = "set the clock"
)

// State is what a process is doing.
type State string

// The states.
const (
	Stopped State = "stopped"
	Running State = "running"
	Paused  State = "paused"
)

// Status is a program's state. PID is zero while it is stopped.
type Status struct {
	PID   int   `json:"pid"`
	State State `json:"state"`
	// Ended says how its last process ended.
	Ended string `json:"ended,omitempty"`
	// Clock is how far its wall clock is ahead of the machine's.
	Clock time.Duration `json:"clock_ahead_ns,omitempty"`
}

// Order applies an action to processes, all at nearly the same moment.
type Order struct {
	Action Action   `json:"action"`
	Names  []string `json:"names"`
	// NoWait returns once the signals are sent, without waiting for their effect.
	NoWait bool `json:"no_wait,omitempty"`
	// Ahead is for SetClock.
	Ahead time.Duration `json:"ahead,omitempty"`
}

const (
	pathStatus = "/status"
	pathOrder  = "/order"
	pathQuit   = "/quit"
)

// Client steers a running keeper.
type Client control.Endpoint

// Status returns every program's status by name.
func (c Client) Status(ctx context.Context) (map[string]Status, error) {
	return control.Call[map[string]Status](ctx, control.Endpoint(c), pathStatus, struct{}{})
}

// Do carries out the order.
func (c Client) Do(ctx context.Context, order Order) error {
	_, err := control.Call[struct{}](ctx, control.Endpoint(c), pathOrder, order)
	return err
}

// Quit makes the keeper kill every process and exit. It may exit before it has answered, so an error proves nothing.
func (c Client) Quit(ctx context.Context) error {
	_, err := control.Call[struct{}](ctx, control.Endpoint(c), pathQuit, struct{}{})
	return err
}

// Family is the programs of a lab, and their processes.
type Family interface {
	// Status returns every program's status by name.
	Status() map[string]Status
	Do(context.Context, Order) error
	// End kills every process.
	End() error
}

// Serve keeps the programs until ctx ends, a client says Quit or the leash drops, and then kills them all.
// It reaps every child of this process, so it needs a process of its own.
//
// The leash is a pipe from the lab's owner. The kernel closes it however the owner ends.
// An owner that writes a byte to it first lets the lab live on.
func Serve(ctx context.Context, listener net.Listener, e control.Endpoint, programs []Program, leash io.Reader) error {
	f := newFamily(programs)
	defer f.watch()()
	return ServeFamily(ctx, listener, e, f, leash)
}

// ServeFamily is Serve for processes that need not be the operating system's.
func ServeFamily(ctx context.Context, listener net.Listener, e control.Endpoint, f Family, leash io.Reader) error {
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	go func() { // ends with the process at the latest: a read from an inherited pipe cannot be interrupted
		if n, _ := leash.Read(make([]byte, 1)); n == 0 {
			quit()
		}
	}()

	mux := http.NewServeMux()
	mux.Handle(pathStatus, control.Handle(e, func(context.Context, struct{}) (map[string]Status, error) {
		return f.Status(), nil
	}))
	mux.Handle(pathOrder, control.Handle(e, func(ctx context.Context, order Order) (struct{}, error) {
		if err := f.Do(ctx, order); err != nil {
			return struct{}{}, rpc.Errorf(http.StatusConflict, "%s: %v", order.Action, err)
		}
		return struct{}{}, nil
	}))
	mux.Handle(pathQuit, control.Handle(e, func(context.Context, struct{}) (struct{}, error) {
		quit()
		return struct{}{}, nil
	}))
	if err := errors.Join(rpc.Serve(ctx, listener, nil, mux), f.End()); err != nil {
		return fmt.Errorf("keeper: %w", err)
	}
	return nil
}
