package watcher

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
)

const (
	// savePatience is the longest that a change of alarms waits for a disk, which may be full or hang.
	savePatience = 2 * time.Second
	// copyPatience is the longest that a new alarm waits for a second machine. A node of release 5 needs two calls.
	copyPatience = 2*linewatch.CountEvery + savePatience
)

// publicAlarms is what the agent tells others of one track's alarms.
type publicAlarms struct {
	// announced has those that it reports, and differsSince is when others began to stand.
	announced    []linewatch.Alarm
	differsSince time.Duration
	// ended has when it stopped reporting a sign, until HQ has taken that.
	ended map[health.Sign]time.Duration
	// recalled has those that it knows only from HQ.
	recalled []linewatch.Alarm
	// atHQ has the track's alarms in HQ's last answer.
	atHQ []health.Alarm
	// copied has those of the track's Standing that another machine has had.
	copied []string
}

// noteCopies takes the Standing of another machine.
func (t *track) noteCopies(theirs []string) {
	t.copied = slices.DeleteFunc(t.Standing(), func(name string) bool { return !slices.Contains(theirs, name) && !slices.Contains(t.copied, name) })
}

func (t *track) lacksCopy(name string) bool { return !slices.Contains(t.copied, name) }

// announce lets a change of the track's alarms out once this agent's death would not take it back. On a line that runs, a
// new alarm needs a second machine for that. Any other change needs the disk. It needs w.mu.
func (w *Watcher) announce(id fleet.TrackID, now time.Duration) {
	t := w.track(id)
	alarms := t.Alarms()
	saved := linewatch.Stamp(alarms) == t.saved.alarms
	if !saved && t.differsSince == 0 {
		select {
		case w.saveNow <- struct{}{}:
		default:
		}
	}
	if t.differsSince == 0 {
		t.differsSince = now
	}
	safe, patience := saved, savePatience
	if slices.ContainsFunc(alarms, func(a linewatch.Alarm) bool { return !hasSign(t.announced, a.Sign) }) {
		copied := !slices.ContainsFunc(t.Standing(), t.lacksCopy)
		safe = safe || copied
		if w.knows(id.Line, now) {
			safe, patience = copied, copyPatience
		}
	}
	// A track that has never been saved has nothing to fall back to.
	if safe || t.saved == (checkpoint{}) || now-t.differsSince >= patience {
		t.setAnnounced(now, alarms)
		if saved {
			t.differsSince = 0
		}
	}
	w.pruneRecalled(id, now)
}

func hasSign(alarms []linewatch.Alarm, sign health.Sign) bool {
	return slices.ContainsFunc(alarms, func(a linewatch.Alarm) bool { return a.Sign == sign })
}

func (p *publicAlarms) setAnnounced(now time.Duration, alarms []linewatch.Alarm) {
	for _, a := range p.announced {
		p.noteEnd(now, a.Sign)
	}
	maps.DeleteFunc(p.ended, func(sign health.Sign, _ time.Duration) bool { return hasSign(alarms, sign) })
	p.announced = alarms
}

func (p *publicAlarms) noteEnd(now time.Duration, sign health.Sign) {
	if p.ended == nil {
		p.ended = map[health.Sign]time.Duration{}
	}
	p.ended[sign] = now
}

// awaitCopy reports whether a second machine has taken a failed challenge's alarm in time, or that has ended.
func (w *Watcher) awaitCopy(ctx context.Context, id fleet.TrackID, failure string) bool {
	for until := clock.Now() + copyPatience; ; {
		w.mu.Lock()
		t := w.track(id)
		w.announce(id, clock.Now())
		onlyHere := slices.Contains(t.Standing(), failure) && t.lacksCopy(failure)
		w.mu.Unlock()
		if !onlyHere || clock.Now() >= until || !clock.Sleep(ctx, 20*time.Millisecond) {
			return !onlyHere
		}
	}
}

// Report is what an agent knows of its lines' alarms at one moment. It is fit to leave the plant.
type Report struct {
	HasPlan bool
	// Alarms has those that stand, and Own the same without those that it has recalled from HQ.
	Alarms, Own []health.Alarm
	// Unknown has the lines that may have others, and NeverKnown those of them that have been so since the agent's start.
	Unknown, NeverKnown []fleet.LineID
	// Unvouched has the unknown lines, and those on which only silent machines may have an alarm.
	Unvouched []fleet.LineID
	// Ended has the alarms that the agent has seen end, and that HQ may still have.
	Ended []health.EndedAlarm
}

// Report returns the present one.
func (w *Watcher) Report(now time.Duration) Report {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := Report{HasPlan: w.plan != nil, Unknown: w.unknown(now)}
	r.NeverKnown = slices.DeleteFunc(slices.Clone(r.Unknown), func(line fleet.LineID) bool { return w.hearing(line).knownUntil > 0 })
	for _, line := range cmp.Or(w.plan, &plan.Plan{}).Lines {
		if !w.vouches(line.ID, now) {
			r.Unvouched = append(r.Unvouched, line.ID)
		}
	}
	for id, t := range w.tracks {
		if !w.listed(id) {
			continue
		}
		w.announce(id, now)
		for _, a := range t.announced {
			own := health.Alarm{TrackID: id, Sign: a.Sign, Nodes: health.NodesDigest(w.plan.Line(id.Line).Line)}
			failed := t.FailedAt()
			if a.Sign != health.ChallengeFailed || len(failed) == 0 {
				failed = []int64{0}
			}
			for _, own.Failed = range failed {
				r.Own = append(r.Own, own)
			}
		}
		for _, a := range slices.Concat(t.announced, t.recalled) {
			r.Alarms = append(r.Alarms, health.Alarm{TrackID: id, Sign: a.Sign})
		}
		for sign, at := range t.ended {
			r.Ended = append(r.Ended, health.EndedAlarm{Alarm: health.Alarm{TrackID: id, Sign: sign}, Age: max(0, now-at)})
		}
	}
	slices.SortFunc(r.Own, health.Alarm.Compare)
	slices.SortFunc(r.Alarms, health.Alarm.Compare)
	slices.SortFunc(r.Ended, func(a, b health.EndedAlarm) int { return a.Compare(b.Alarm) })
	return r
}
