package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// maxTurns allows for a failure, a refusal and two switches of version while one part is being judged.
const maxTurns = 5

var (
	errNotServing = errors.New("this node has no model that it may use now; try another node of the line")
	// ErrCrashedOnPart is a station's answer when a model has died with its part in hand.
	ErrCrashedOnPart = errors.New("the model crashed or hung on this part; try another node of the line")
)

// job is one part's way through the node.
type job struct {
	oip.Part
	model fleet.ModelName
	// track is the name's from the moment that the part has a duty. It allows nothing once the name has been parked.
	track   *swap.Track
	frame   *runtime.Frame
	arrived time.Duration
	// duty is the one that held when the part arrived.
	duty swap.Duty
	// opinions has one entry for each version that has been asked: first, second, and any that had to stand in.
	opinions      []*opinion
	first, second *opinion
	// given is the opinion that became the verdict, and record is what was known of the part then.
	given  *opinion
	record part.Record
	// repeated says that the node has failed on this very frame before, and a station has tried again.
	repeated bool
	// secondWasLate stands in for a second opinion that the part did not get.
	secondWasLate bool
	overload      overloadCause
	// doubtfulFrame says that the verdict was marked, since the frame may not show the part.
	doubtfulFrame bool
	// trial says that the part is a line mate's copy.
	trial bool
}

func (j *job) opinionOf(v plan.Version) *opinion {
	for _, o := range j.opinions {
		if o.slot.version == v {
			return o
		}
	}
	return nil
}

// size is the memory that the job's images hold.
func (j *job) size() (bytes int) {
	for _, image := range j.Images {
		bytes += len(image.Data)
	}
	return bytes
}

// due is when a verdict must leave in order to reach the station within the deadline.
func (j *job) due() time.Duration { return j.arrived - j.Upload + j.duty.Deadline*15/16 }

// duties needs n.mu. It does not rely on the timer, which may run after the verdict when the process has been paused.
func (n *node) duties() map[fleet.ModelName]swap.Duty {
	if now := clock.Now(); now >= n.orders.Wake {
		n.step(now)
	}
	return n.orders.Duties
}

// duty needs n.mu.
func (n *node) duty(model fleet.ModelName) swap.Duty { return n.duties()[model] }

// judge gives the verdict on a part, and sees to it that the part is recorded.
func (n *node) judge(j *job) (oip.Verdict, error) {
	n.awaitThaw()
	if err := n.begin(j); err != nil {
		return oip.Verdict{}, err
	}
	defer n.finish(j)
	n.score(j, j.first)
	n.awaitSecond(j)
	return n.decide(j)
}

// decide makes a verdict of the job's opinions, and gets any more that this takes.
func (n *node) decide(j *job) (oip.Verdict, error) {
	for range maxTurns {
		n.awaitThaw()
		verdict, next, fresh := n.conclude(j)
		switch {
		case j.given != nil:
			return verdict, nil
		case next == nil:
			return oip.Verdict{}, n.giveUp(j)
		case fresh:
			n.standIn(j, next)
		default:
			<-next.done
		}
	}
	return oip.Verdict{}, n.giveUp(j)
}

// begin fixes the job's duty, and starts its second opinion.
func (n *node) begin(j *job) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	j.duty = n.duty(j.model)
	j.track = n.rules.Track(j.model)
	if j.duty.Version == "" {
		n.unjudged(j.track, "")
		return n.notServing(j.model)
	}
	share := &n.stream(j.model).share
	j.frame = runtime.NewFrame(j.Images...).From(n.cameras())
	j.secondWasLate = share.secondWasLate && j.duty.Second != ""
	j.first = j.ask(n.slots[j.duty.Version])
	n.scoring.gaps.inHand++
	// Behind a reference, a second opinion would be late through no fault of its own.
	if s := n.slots[n.secondFor(j)]; s != nil && s != n.scoring.slot && n.secondBytes+j.size() <= maxSecondBytes && share.admit(j.size()) {
		n.secondBytes += j.size()
		j.second = j.ask(s)
		n.background.Go(func() { n.score(j, j.second) })
	}
	return nil
}

// awaitSecond waits for the second opinion for as long as that leaves the verdict time to reach the station.
func (n *node) awaitSecond(j *job) {
	if j.duty.Second == "" || j.second == nil || j.first.err != nil || j.second.ended() {
		return
	}
	n.mu.Lock()
	hopeful := n.stream(j.model).share.worthWaiting()
	n.mu.Unlock()
	if !hopeful {
		return
	}
	timer := time.NewTimer(j.due() - clock.Now())
	defer timer.Stop()
	select {
	case <-j.second.done:
	case <-timer.C:
	}
}

// conclude stamps a verdict if some opinion may be one. Otherwise it returns the opinion to wait for, which the caller
// must get if it is fresh, or nil if there is no hope.
//
// The fence is checked here, last, because a plan may have arrived while the part was being scored. No version scores a
// part twice, and none starts over on a part that another has scored and may still stamp.
func (n *node) conclude(j *job) (verdict oip.Verdict, next *opinion, fresh bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	duty := n.duty(j.model)
	if j.first.err == nil && duty.Version != j.duty.Version && n.slots != nil {
		if epoch := j.track.EpochFor(j.duty.Version); epoch != 0 {
			// The verdict is still the old duty's, and so are its marks.
			begun := j.duty
			begun.Epoch = epoch
			return n.stamp(j, j.first, begun), nil, false
		}
	}
	for _, v := range []plan.Version{duty.Version, duty.Fallback} {
		switch o := j.opinionOf(v); {
		case v == "" || v != duty.Version && j.track.EpochFor(v) == 0:
		case o == nil:
			return verdict, j.ask(n.slots[v]), true
		case !o.ended(), j.late(o) && n.giveUpIfTooSlow(j, o):
			return verdict, o, false
		case o.err == nil:
			return n.stamp(j, o, duty), nil, false
		case o.busy():
			// The version can read the frame, so an older one must not judge in its place. A line mate may have time.
			return verdict, nil, false
		}
	}
	return verdict, nil, false
}

// stamp makes a verdict of an opinion. It needs n.mu.
func (n *node) stamp(j *job, given *opinion, duty swap.Duty) oip.Verdict {
	j.given = given
	j.record = part.Record{
		ID: j.ID, Time: time.Now(), Epoch: duty.Epoch, Version: given.slot.version,
		Reject: given.Reject, Score: given.Score, Scored: true,
	}
	n.mark(j, given, duty)
	failed, due := j.unreadBy(), false
	if errors.Is(j.first.err, runtime.ErrDoubtfulFrame) && !j.track.Untried(failed) {
		failed, due = "", j.track.RefusedDoubtfulFrame(failed)
	}
	if now := clock.Now(); j.track.Judged(now, given.slot.version, failed) || due {
		n.step(now)
	}
	n.tryLineMates(j)
	n.keepSafeFrame(j)
	return oip.Verdict{
		Part: j.ID, Version: string(j.record.Version), Epoch: uint64(duty.Epoch), Node: string(n.id),
		Reject: given.Reject, Reinspect: j.record.Reinspect, Score: given.Score, Class: given.Class, Scored: true,
	}.WithOutputs(given.Outputs...)
}

// trusted reports whether a verdict may go without a mark: the version on duty has given it, under an unmarked duty, and not
// in the place of one that failed on the part. An older version may be blind to just what that one failed on. It needs n.mu.
func (n *node) trusted(j *job, given *opinion, duty swap.Duty) bool {
	standsIn := given.slot.version != duty.Version || j.unreadBy() != "" || j.first.crashedOnIt()
	// No rollback reaches a revoked node. It goes on judging, since it may be its line's only one.
	return !standsIn && !duty.Reinspect && !given.slot.objected && !given.slot.moved && !given.slot.votes.outvoted() && !n.Revoked()
}

// unreadBy returns the serving version if it works and has made nothing of the frame, or "".
func (j *job) unreadBy() plan.Version {
	if err := j.first.err; err == nil || errors.Is(err, runtime.ErrCrashed) || errors.Is(err, runtime.ErrBusy) {
		return ""
	}
	return j.duty.Version
}

// giveUp returns why the part has no verdict.
func (n *node) giveUp(j *job) error {
	// The station will now turn to a line mate, which must know by then what the frame has done here.
	for _, o := range j.opinions {
		if o.ended() {
			o.warnings.Wait()
		}
	}
	var digest string
	if j.unreadBy() != "" {
		digest = digestOf(j.Part)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if digest != "" {
		j.track.SentOn()
		_, j.repeated = n.stream(j.model).unread.find(clock.Now(), j.ID, digest)
		n.stream(j.model).unread.add(clock.Now(), hazard{Part: j.ID, Digest: digest})
	}
	version, alone := j.duty.Version, len(j.opinions) == 1
	// A candidate in shadow has the slot of the older version, which a line mate may have loaded.
	olderUnasked := alone || j.duty.Second == j.duty.Newer && !errors.Is(j.first.err, runtime.ErrDamagedFrame)
	mateMayRead := j.track.Lags() || alone && (j.duty.Newer == version || j.track.Untried(version)) || olderUnasked && j.track.LineMateMayRead()
	switch {
	case j.repeated:
	case !alone:
		n.unjudged(j.track, "")
	case errors.Is(j.first.err, runtime.ErrDamagedFrame):
		n.unjudged(j.track, "")
		if now := clock.Now(); j.track.Undecoded(now, version) {
			n.step(now)
		}
	default:
		n.unjudged(j.track, j.unreadBy())
	}
	switch err := j.first.err; {
	case slices.ContainsFunc(j.opinions, func(o *opinion) bool { return o.ended() && o.crashedOnIt() }):
		return ErrCrashedOnPart
	case err == nil || errors.Is(err, runtime.ErrCrashed):
		return errNotServing
	case !errors.Is(err, runtime.ErrBadInput):
		return err
	case mateMayRead:
		return fmt.Errorf("%w than %s, so try one: %w", oip.ErrLineMateMayRead, version, err)
	default:
		return fmt.Errorf("%w: %w", oip.ErrBadInput, err)
	}
}

// unjudged tells the rules of a part without a verdict. It needs n.mu.
func (n *node) unjudged(t *swap.Track, failed plan.Version) {
	if now := clock.Now(); t != nil && t.Unjudged(now, failed) {
		n.step(now)
	}
}
