package supervisor

import (
	"fmt"
	"time"
)

// lookInterval is the time between two looks at a runner that owes an answer.
const lookInterval = 20 * time.Millisecond

// patience is how much of its own time a runner may spend on one part before it counts as hung.
func patience(usual time.Duration) time.Duration { return 150*time.Millisecond + 10*usual }

// activity is what the system says of a process.
type activity struct {
	// busy is set if some thread runs, or waits for a processor or a disk.
	busy bool
	cpu  time.Duration
}

// ownTime returns how much of the time between two looks was the runner's own: it computed, slept or stood frozen.
// Waiting for a processor or a disk is the machine's doing, and killing the runner for it would only add a load.
func ownTime(before, after activity) time.Duration {
	if after.busy {
		return min(lookInterval, max(0, after.cpu-before.cpu))
	}
	return lookInterval
}

// watchForHang kills the process when it has had limit of its own time, unless stop is called first.
// It counts looks and reads no clock, so a pause of the node or of the whole machine is not held against the runner.
func (p *Process) watchForHang(limit time.Duration) (stop func()) {
	answered := make(chan struct{})
	// Most answers come before the first look, and cost no goroutine.
	timer := time.AfterFunc(lookInterval, func() {
		before := look(p.cmd.Process.Pid)
		for spent := time.Duration(0); spent < limit; {
			select {
			case <-answered:
				return
			case <-time.After(lookInterval):
			}
			after := look(p.cmd.Process.Pid)
			spent, before = spent+ownTime(before, after), after
		}
		p.kill(fmt.Errorf("%s hung: no answer in %s", p.output.runner, limit.Round(time.Millisecond)))
	})
	return func() {
		timer.Stop()
		close(answered)
	}
}
