package supervisor

import (
	"context"
	"fmt"
	"time"
)

const (
	// lookInterval is the time between two looks at a runner that owes an answer.
	lookInterval = 20 * time.Millisecond
	// MinHang is the least of its own time that a runner may spend on one part. A healthy detector can need a hundred times
	// its usual time for one odd frame, and killing it would turn a late part into a node that is out for a whole load.
	MinHang = 5 * time.Second
	// maxStopped is how long a runner may stand stopped while its node runs. It is not slow, and only a person can wake it.
	maxStopped = time.Second
	// maxLooks ends a runner that waits for a disk or a driver for ever. That is a minute in which the node itself ran.
	maxLooks = int(time.Minute / lookInterval)
)

// activity is what the system says of a process.
type activity struct {
	// busy is set if some thread runs, or waits for a processor or a disk.
	busy bool
	// stopped is set if a signal or a debugger has stopped it.
	stopped bool
	cpu     time.Duration
}

// ownTime returns how much of the time between two looks was the runner's own: it computed, slept or stood frozen.
// Waiting for a processor or a disk is the machine's doing, and killing the runner for it would only add a load.
func ownTime(before, after activity) time.Duration {
	if after.busy {
		return min(lookInterval, max(0, after.cpu-before.cpu))
	}
	return lookInterval
}

// Alarm asks to be told when a part holds a runner up.
type Alarm struct {
	// After is how much of its own time the runner may spend first. It may always spend twice its usual time.
	After time.Duration
	// Stuck is called at most once for each Run, and never after that has returned. It must not block.
	// byPart is false if the runner was stopped from outside, which no part can have caused.
	Stuck func(byPart bool)
}

type alarmKey struct{}

// WithAlarm returns a context under which Run sounds the alarm.
func WithAlarm(ctx context.Context, a Alarm) context.Context {
	return context.WithValue(ctx, alarmKey{}, a)
}

// AlarmOf returns the context's alarm, or one that does nothing.
func AlarmOf(ctx context.Context) Alarm {
	if a, ok := ctx.Value(alarmKey{}).(Alarm); ok {
		return a
	}
	return Alarm{Stuck: func(bool) {}}
}

// watch sounds the alarm and later kills the process, unless stop is called first. stop reports whether the process was
// ever seen stopped. The watch counts looks and reads no clock, so a pause of the node or of the whole machine is not
// held against the runner.
func (p *Process) watch(alarm Alarm, usual time.Duration) (stop func() (wasStopped bool)) {
	answered, ended := make(chan struct{}), make(chan struct{})
	began := time.Now()
	var stoppedFor time.Duration
	// Most answers come before the first look, and cost no goroutine.
	timer := time.AfterFunc(lookInterval, func() {
		defer close(ended)
		stuck, hung := max(alarm.After, 2*usual), MinHang+10*usual
		before, sounded := look(p.cmd.Process.Pid), false
		for spent, looks := lookInterval, 0; spent < hung && stoppedFor < maxStopped && looks < maxLooks; looks++ {
			select {
			case <-answered:
				return
			case <-time.After(lookInterval):
			}
			after := look(p.cmd.Process.Pid)
			spent += ownTime(before, after)
			before = after
			if after.stopped {
				stoppedFor += lookInterval
			}
			if spent >= stuck && !sounded {
				sounded = true
				alarm.Stuck(stoppedFor == 0)
			}
		}
		p.kill(fmt.Errorf("%s hung: no answer in %s", p.output.runner, time.Since(began).Round(time.Millisecond)))
	})
	return func() bool {
		if !timer.Stop() {
			close(answered)
			<-ended
		}
		return stoppedFor > 0
	}
}
