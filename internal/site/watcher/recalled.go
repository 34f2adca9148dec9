package watcher

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
)

// An alarm is sure to be only on the agent that raised it and on one more machine. While the other agent and a node are both
// silent, they may be those two. The agent then cannot vouch for the line: HQ keeps the line's alarms, and the agent recalls
// them from HQ, so that the plant sees them and can end them. It never reports them back, or each would keep the other's alive.

// vouches reports whether the agent has lately heard a copy of any alarm that the line may have. It needs w.mu.
func (w *Watcher) vouches(id fleet.LineID, now time.Duration) bool {
	if !w.knows(id, now) || w.plan == nil || w.plan.Line(id) == nil {
		return false
	}
	silent := func(n fleet.Node) bool { return now >= w.hearing(id).toldUntil[n.ID] }
	return now < w.sharedUntil || !slices.ContainsFunc(w.plan.Line(id).Nodes, silent)
}

// Recall takes the alarms that HQ has saved, from its answer to a report that began at that time.
func (w *Watcher) Recall(reported time.Duration, saved []health.Alarm) {
	w.mu.Lock()
	defer w.mu.Unlock()
	signs, atHQ := map[fleet.TrackID][]health.Sign{}, map[fleet.TrackID][]health.Alarm{}
	for _, a := range saved {
		if w.listed(a.TrackID) && a.Sign.Rank() >= 0 {
			signs[a.TrackID] = append(signs[a.TrackID], a.Sign)
			atHQ[a.TrackID] = append(atHQ[a.TrackID], a)
			w.track(a.TrackID)
		}
	}
	for id, t := range w.tracks {
		t.atHQ = atHQ[id]
		// Once HQ has taken an end, that must not end a later alarm.
		maps.DeleteFunc(t.ended, func(sign health.Sign, at time.Duration) bool {
			return at < reported && !slices.Contains(signs[id], sign)
		})
		t.recalled = slices.DeleteFunc(t.recalled, func(a linewatch.Alarm) bool { return !slices.Contains(signs[id], a.Sign) })
		for _, sign := range signs[id] {
			if !hasSign(t.recalled, sign) {
				t.recalled = append(t.recalled, linewatch.Alarm{Sign: sign, Since: time.Now().UTC()})
			}
		}
		w.pruneRecalled(id, clock.Now())
	}
}

// pruneRecalled drops what the agent knows better than HQ. It needs w.mu.
func (w *Watcher) pruneRecalled(id fleet.TrackID, now time.Duration) {
	t := w.track(id)
	t.recalled = slices.DeleteFunc(t.recalled, func(a linewatch.Alarm) bool {
		_, ended := t.ended[a.Sign]
		if ended || hasSign(t.announced, a.Sign) {
			return true
		}
		return w.vouches(id.Line, now) && !slices.ContainsFunc(t.atHQ, func(saved health.Alarm) bool {
			return saved.Sign == a.Sign && saved.NodesChanged(w.plan.Line(id.Line).Line)
		})
	})
}

// shown returns the track's own alarms, and then the recalled ones.
func (t *track) shown() []linewatch.Alarm {
	own := t.Alarms()
	return append(own, slices.DeleteFunc(slices.Clone(t.recalled), func(a linewatch.Alarm) bool { return hasSign(own, a.Sign) })...)
}

// guidance has the recalled alarms on frames too, so that the nodes mark their passes. No agent takes an alarm from that list.
func (t *track) guidance() linewatch.Guidance {
	g := t.Guidance()
	for _, a := range t.recalled {
		if a.Sign.OfFrames() && !hasSign(g.Alarms, a.Sign) {
			g.Alarms = append(g.Alarms, a)
		}
	}
	return g
}

// endRecalled ends those that a new entry would end if they were the track's own, and names them in an acceptance.
// The entry follows the failed challenges that HQ has, so that they stay ended when the machines that had them return.
func (t *track) endRecalled(now time.Duration, e *linewatch.Entry) {
	for _, a := range t.atHQ {
		if a.Failed != 0 && hasSign(t.shown(), a.Sign) && !slices.Contains(t.FailedAt(), a.Failed) {
			e.Follows = append(e.Follows, linewatch.FailureName(a.Failed))
		}
	}
	t.recalled = slices.DeleteFunc(t.recalled, func(a linewatch.Alarm) bool {
		if e.IsChallenge() && (e.Failed() || a.Sign != health.ChallengeFailed) {
			return false
		}
		if !e.IsChallenge() && !hasSign(t.Alarms(), a.Sign) {
			e.Signs = append(e.Signs, a.Sign)
		}
		t.noteEnd(now, a.Sign)
		return true
	})
}
