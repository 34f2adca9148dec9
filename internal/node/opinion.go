package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

// opinion is what one version makes of a part.
type opinion struct {
	slot *slot
	// holds says that the opinion is one of the slot's users. It is not if the model had died already.
	holds bool
	// stuck says that the part holds the model up. It needs the node's mu.
	stuck bool
	// warnings are the calls that tell line mates of trouble with the frame.
	warnings sync.WaitGroup

	// done is closed once the rest is set.
	done chan struct{}
	runtime.Result
	err error
	at  time.Duration
}

func (o *opinion) ended() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

// crashedOnIt reports whether the model died with this very part in hand.
func (o *opinion) crashedOnIt() bool {
	return errors.Is(o.err, runtime.ErrCrashed) && errors.Is(o.err, runtime.ErrMidPart)
}

// failedOnContent reports whether the model took the frame, and then failed on what it shows.
func (o *opinion) failedOnContent() bool {
	return o.crashedOnIt() || o.err != nil && !o.busy() && !errors.Is(o.err, runtime.ErrBadInput) && !errors.Is(o.err, runtime.ErrCrashed)
}

// busy reports whether the model had no time for the part.
func (o *opinion) busy() bool { return errors.Is(o.err, runtime.ErrBusy) }

// late reports whether the opinion came after the deadline, which runs from the request's first byte, or was refused for want of time.
func (j *job) late(o *opinion) bool { return o.at-j.arrived+j.Upload > j.duty.Deadline || o.busy() }

// ask adds an opinion to the job, which the caller must then get with score or standIn. It needs the node's mu.
func (j *job) ask(s *slot) *opinion {
	o := &opinion{slot: s, holds: s.death == nil, done: make(chan struct{})}
	if o.holds {
		s.users++
	}
	j.opinions = append(j.opinions, o)
	return o
}

// score gets an opinion from its model. It has no time limit of its own: only the model's supervisor can tell a hang from
// a pause of the machine. Nor does a station that hangs up stop it, since a slow candidate must be counted as slow.
func (n *node) score(j *job, o *opinion) {
	defer close(o.done)
	ctx, forVerdict := runtime.WithDue(context.Background(), time.Now().Add(j.due()-clock.Now())), o != j.second
	if forVerdict {
		ctx = supervisor.WithAlarm(ctx, supervisor.Alarm{After: j.duty.Deadline * 3 / 4, Stuck: func(byPart bool) { n.stuck(j, o, byPart) }})
	}
	if o.holds {
		o.Result, o.err = o.slot.model.Judge(ctx, j.ID, j.frame)
	} else {
		o.err = runtime.ErrCrashed
	}
	o.at = clock.Now()

	n.mu.Lock()
	defer n.mu.Unlock()
	n.unstuck(j, o)
	if o.err == nil {
		o.slot.proven = true
	} else if errors.Is(o.err, runtime.ErrCrashed) {
		n.died(o.slot, o.err)
	} else if errors.Is(o.err, runtime.ErrDoubtfulFrame) {
		// The station may get another version's verdict, and then never sees why this one fails.
		o.slot.logVerdictDoubt("a version refuses frames that may not show their parts", o.err)
	}
	// A shadow's death costs the line nothing, so it must not keep the part from the line mates.
	if o.crashedOnIt() && (forVerdict || o.slot.version == j.duty.Fallback) {
		n.warnLineMates(j, o, true)
	}
}

func (j *job) isCandidate(o *opinion) bool {
	return j.duty.Rollout != 0 && j.duty.Newer == o.slot.version
}

// standIn gets the opinion of a version that was not asked at first. If the frame may have crashed the one that was, it
// must not also take the line's last model.
func (n *node) standIn(j *job, o *opinion) {
	j.first.warnings.Wait()
	done, err := n.screen(j.model, j.Part)
	if err != nil {
		o.err, o.at = err, clock.Now()
		close(o.done)
		return
	}
	defer done()
	n.score(j, o)
}

// finish settles the job once every version has answered. A second opinion that missed the verdict is still waited for:
// leaving the slow ones out would bias the comparison.
func (n *node) finish(j *job) {
	if j.second == nil || j.second.ended() {
		n.settle(j, n.journal.Record)
		return
	}
	// A trace that is made once the station has its verdict must not miss the part.
	write := n.journal.Record
	if j.given != nil && !j.trial {
		soFar, _ := j.fullRecord()
		write = n.journal.RecordLater(soFar)
	}
	release := j.Keep()
	n.background.Go(func() {
		defer release()
		<-j.second.done
		n.settle(j, write)
	})
}

func (n *node) settle(j *job, write func(part.Record)) {
	size := j.size()
	j.frame.Close()
	n.count(j)
	j.overload = n.causeOfOverload(j)
	if r, ok := j.fullRecord(); ok && !j.trial {
		write(r)
		if !r.Untrusted {
			n.images.Offer(r, j.Images, j.Keep)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	stream := n.stream(j.model)
	n.scoring.gaps.took.add(clock.Now() - j.arrived)
	if !j.trial {
		stream.impairments.add(clock.Now(), j.late(j.first), j.doubtfulFrame || errors.Is(j.first.err, runtime.ErrDoubtfulFrame))
	}
	n.partLeft()
	if j.second != nil {
		n.secondBytes -= size
		stream.share.done(size, j.late(j.first), !j.second.busy() && j.second.at < j.due())
		stream.share.secondWasLate = j.late(j.second)
		if j.second.slot.version == j.duty.Fallback {
			stream.speeds.triedFallback(j.second.err)
		}
	}
	for _, o := range j.opinions {
		if o.crashedOnIt() {
			o.slot.excused = n.excuse(j, o)
		}
		if o.holds {
			o.slot.users--
		}
	}
	n.clearAway()
}

// excuseEvery is how often a candidate may crash on a frame that no other version has seen, and not count as failed.
const excuseEvery = 10 * time.Minute

// excuse reports whether a crash was the frame's fault rather than the model's. It needs n.mu.
func (n *node) excuse(j *job, crashed *opinion) bool {
	otherScored := false
	for _, other := range j.opinions {
		if other != crashed && other.crashedOnIt() {
			return true
		}
		otherScored = otherScored || other.err == nil
	}
	switch {
	case !crashed.slot.proven:
		return false
	case !j.isCandidate(crashed):
		// A good version has nothing left to prove, and its line needs it back.
		return true
	case otherScored || crashed.at < n.stream(j.model).nextExcuse:
		return false
	}
	n.stream(j.model).nextExcuse = crashed.at + excuseEvery
	return true
}
