package keeper

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"
)

// settleLimit bounds the wait for a signal's effect, which only a stuck disk can hold up.
const settleLimit = time.Minute

// pauseAgain is how long a pause may go without effect before it is repeated.
const pauseAgain = 100 * time.Millisecond

type child struct {
	Program
	Status
	// slept is how long its clocks have stood still so far. suspended is since when they do now, or zero.
	slept, suspended time.Duration
}

// family is the keeper's children. It avoids os/exec, which spends a thread on waiting for each one.
type family struct {
	byName map[string]*child

	mu      sync.Mutex
	byPID   map[int]*child
	changed chan struct{}
	ending  bool
}

func newFamily(programs []Program) *family {
	f := &family{byName: map[string]*child{}, byPID: map[int]*child{}, changed: make(chan struct{})}
	for _, program := range programs {
		f.byName[program.Name] = &child{Program: program, Status: Status{State: Stopped}}
	}
	return f
}

func (f *family) Status() map[string]Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := make(map[string]Status, len(f.byName))
	for name, c := range f.byName {
		all[name] = c.Status
	}
	return all
}

func (f *family) Do(ctx context.Context, order Order) error {
	if order.Action == Suspend || order.Action == SetClock {
		return f.shift(ctx, order)
	}
	before := make(map[*child]Status, len(order.Names))
	for _, name := range order.Names {
		c, known := f.byName[name]
		if !known {
			return fmt.Errorf("no process %q", name)
		}
		var err error
		if before[c], err = f.apply(order.Action, c); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if order.NoWait || order.Action == Start || order.Action == StartConfined {
		return nil
	}
	goal := map[Action]State{Kill: Stopped, Pause: Paused, Resume: Running}[order.Action]
	return f.await(ctx, goal, before)
}

// apply acts on one child, and returns its status from before.
func (f *family) apply(action Action, c *child) (Status, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	sig, isSignal := map[Action]syscall.Signal{Kill: syscall.SIGKILL, Pause: syscall.SIGSTOP, Resume: syscall.SIGCONT}[action]
	switch was := c.Status; {
	case action == Start:
		return was, f.start(c)
	case action == StartConfined:
		return was, confined(func() error { return f.start(c) })
	case !isSignal:
		return was, errors.New("unknown action")
	case c.PID != 0 && action == Resume:
		return was, errors.Join(c.wake(), syscall.Kill(-c.PID, sig))
	case c.PID != 0:
		return was, syscall.Kill(-c.PID, sig) // the whole group, since a machine's fault hits its runners too
	case action != Kill:
		return was, errors.New("it is not running")
	default:
		return was, nil
	}
}

func (f *family) start(c *child) error {
	switch {
	case f.ending:
		return errors.New("the lab is going down")
	case c.State == Paused:
		return errors.New("it is paused: resume it, or kill it first")
	case c.State == Running:
		return nil
	}
	log, err := os.OpenFile(c.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()
	pid, err := syscall.ForkExec(c.Args[0], c.Args, &syscall.ProcAttr{
		Env: append(os.Environ(), c.Env...), Files: []uintptr{null.Fd(), log.Fd(), log.Fd()}, Sys: childAttributes(),
	})
	if err != nil {
		return fmt.Errorf("run %s: %w", c.Args[0], err)
	}
	c.Status, f.byPID[pid] = Status{PID: pid, State: Running}, c
	if c.Nice != 0 {
		_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, c.Nice) // it fails only if the keeper's is lower already
	}
	return nil
}

// watch reaps the children until stop is called.
func (f *family) watch() (stop func()) {
	changes := make(chan os.Signal, 1)
	signal.Notify(changes, syscall.SIGCHLD)
	var reaper sync.WaitGroup
	reaper.Go(func() {
		for range changes {
			f.reap()
		}
	})
	return func() {
		signal.Stop(changes)
		close(changes)
		reaper.Wait()
	}
}

// reap takes note of every child that has ended, stopped or continued, whoever caused it.
func (f *family) reap() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WUNTRACED|syscall.WCONTINUED, nil)
		if err != nil || pid == 0 {
			break
		}
		switch c := f.byPID[pid]; {
		case c == nil:
		case status.Exited():
			f.bury(c, fmt.Sprintf("exit status %d", status.ExitStatus()))
		case status.Signaled():
			f.bury(c, status.Signal().String())
		case status.Continued():
			c.State = Running
		default:
			c.State = Paused
		}
	}
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *family) bury(c *child, how string) {
	delete(f.byPID, c.PID)
	c.Status, c.slept, c.suspended = Status{State: Stopped, Ended: how}, 0, 0
}

// await waits until each of the processes has reached the goal, or is gone.
func (f *family) await(ctx context.Context, goal State, pending map[*child]Status) error {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	for stuck := false; ; {
		f.mu.Lock()
		maps.DeleteFunc(pending, func(c *child, was Status) bool { return c.State == goal || c.PID != was.PID })
		if stuck && goal == Paused {
			// A process that has forked cannot stop before its child has run exec, and the same signal has stopped that child.
			for c := range pending {
				_ = errors.Join(syscall.Kill(-c.PID, syscall.SIGCONT), syscall.Kill(-c.PID, syscall.SIGSTOP)) // it may have ended
			}
		}
		changed := f.changed
		f.mu.Unlock()
		if len(pending) == 0 {
			return nil
		}
		select {
		case <-changed:
			stuck = false
		case <-time.After(pauseAgain):
			stuck = true
		case <-ctx.Done():
			return fmt.Errorf("wait for the signal's effect: %w", ctx.Err())
		}
	}
}

// End kills every child and lets no other start.
func (f *family) End() error {
	f.mu.Lock()
	f.ending = true
	f.mu.Unlock()
	return f.Do(context.Background(), Order{Action: Kill, Names: slices.Collect(maps.Keys(f.byName))})
}
