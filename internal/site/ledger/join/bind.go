package join

import (
	"slices"
	"time"

	"kestrel/internal/plant/part"
)

// bare is a label that gave no time, and whose part might still have been on a node when it was taken. It is for the
// one part of its id that had been judged by then.
type bare struct {
	part.Entry
	// fit is the time of a verdict from before the label, or zero. several says that another part has one too.
	fit     int64
	several bool
}

// provisional reports whether the label was a bare id, which records that are still to come may show to be ambiguous.
func provisional(e *part.Entry) bool {
	return len(e.Taken) > 0 || e.Legacy() && e.Original().Judged == 0
}

func (v *view) watched(e part.Entry) int {
	return slices.IndexFunc(v.head.bare, func(b bare) bool { return e.SameLabel(&b.Entry) })
}

// watch has each further verdict of the id weighed against the label.
func (v *view) watch(e part.Entry) {
	var b bare
	if i := v.watched(e); i >= 0 {
		b = v.head.bare[i] // what was learnt of its earlier form stays
	}
	v.unwatch(e)
	b.Entry = e
	parts := slices.Clone(v.head.parts)
	for _, first := range v.head.earliest {
		parts = append(parts, v.around(first.judged)...)
	}
	for _, p := range parts {
		for _, view := range p.verdicts {
			v.weigh(&b, p, view)
		}
	}
	v.head.bare = append(v.head.bare[max(0, len(v.head.bare)+1-maxWaiting):], b)
	if e.Judged.IsZero() {
		v.countUnmatched(&e, 1)
	}
}

func (v *view) unwatch(e part.Entry) {
	i := v.watched(e)
	if i < 0 {
		return
	}
	if old := &v.head.bare[i].Entry; old.Judged.IsZero() {
		v.countUnmatched(old, -1)
	}
	v.head.bare = slices.Delete(v.head.bare, i, i+1)
}

// weigh takes one of the part's verdicts.
func (v *view) weigh(b *bare, p *Part, view verdict) {
	before := v.Timeline.before(view.run, view.uptime, b.Taken) || v.Timeline.beforeByWallClock(view, &b.Entry)
	if b.Legacy() {
		before = judgedBeforeLegacy(view, &b.Entry)
	}
	switch {
	case !before:
	case b.fit == 0:
		b.fit = view.judged
	case !p.has(b.fit):
		b.several = true
	}
}

// notePending names the slots in which a label may be ready for a binding. The head counts as period zero.
func (v *view) notePending() {
	if v.latest() == nil {
		return
	}
	open := func(b bare) bool {
		return b.Match == part.Unbound || b.Match == part.Inferred && b.several || v.head.reused && movable(&b.Entry)
	}
	if slices.ContainsFunc(v.head.bare, open) {
		v.Pending(v.id, 0)
	}
	for period, s := range v.periods {
		if slices.ContainsFunc(s.waiting, func(e part.Entry) bool { return e.Match == part.Unbound }) {
			v.Pending(v.id, period)
		}
	}
}

// Bindings returns the entries that should be stored for labels that came before their records, still without IDs.
// origin is the caller's own. again says that there will be more once the line is not Behind. It changes nothing.
func (l *Line) Bindings(id string, period int64, origin uint64) (bindings []part.Entry, again bool, _ error) {
	v := l.open(id)
	if period == 0 {
		for _, b := range v.head.bare {
			if b.Match == part.Inferred && b.several {
				bindings = append(bindings, b.Binding(0))
			} else if movable(&b.Entry) {
				if binding, ok := v.moved(b.Entry); ok && v.head.reused {
					bindings = append(bindings, binding)
				}
			} else if p := v.onlyFit(b); b.Match == part.Unbound && p != nil && !p.overrun {
				bindings = append(bindings, b.Binding(p.judged))
			}
		}
		return bindings, false, v.err
	}
	for _, e := range v.period(period).waiting {
		if e.Match != part.Unbound {
			continue
		}
		judged := e.JudgedMilli()
		p, doubt, byPlant := v.nearTo(judged)
		if e.Legacy() {
			p, doubt, byPlant = v.legacyFit(&e), 0, false
		}
		switch own := part.Run(e.ID.Origin) == part.Run(origin); {
		case p == nil || p.overrun || doubt != 0:
		case !byPlant || own && !l.Behind:
			bindings = append(bindings, e.Binding(p.nearest(judged)))
		case own: // only the run that took it knows which nodes were silent then
			again = true
		}
	}
	return bindings, again, v.err
}

// onlyFit returns the one part that a bare id can mean, or nil.
func (v *view) onlyFit(b bare) *Part {
	switch {
	case b.Legacy() && (b.Clocks[0] != onlyPart || !v.head.reused):
		return v.legacyFit(&b.Entry)
	case b.fit == 0 || b.several || b.Legacy() && b.fit > latestTaken(&b.Entry):
		return nil
	}
	if p := v.find(b.fit); p != nil && !p.alone {
		return p
	}
	return nil
}

// Timeline places the runs of a plant's machines on the clock of one agent that cannot be set.
type Timeline struct {
	// Began has the start of each run that the agent has heard from.
	Began map[part.Run]time.Duration
	// Ended has a time by which a run was over, for those that only a later run of their node has told of.
	Ended map[part.Run]time.Duration
	// Dated has the runs whose start an agent has measured by its wall clock, which Now reads.
	Dated map[part.Run]bool
	Now   func() time.Time
}

// beforeByWallClock orders a verdict and a label that no uptime does, since the machines have restarted in between. A label
// whose time has yet to come was taken on a wrong clock.
func (t Timeline) beforeByWallClock(view verdict, label *part.Entry) bool {
	_, heard := t.Began[view.run]
	for run := range label.Taken {
		if _, placed := t.Began[run]; run == view.run || heard && placed {
			return false
		}
	}
	return t.Dated[view.run] && view.byPlant() <= label.Received && label.Received <= t.Now().UnixMilli()
}

// timelineSlack is the most by which a start may be late in a Timeline, since a message's time on the way counts into it.
const timelineSlack = 10 * time.Second

// before reports whether a run's uptime is known to have been reached by the moment.
func (t Timeline) before(run part.Run, uptime int64, moment part.Moment) bool {
	if then, ok := moment[run]; ok && time.Duration(uptime-then)*time.Second <= timelineSlack {
		return true
	}
	// The moment has too little of the run if the agent knew that only from a late message.
	at, placed := t.Ended[run]
	if began, ok := t.Began[run]; ok {
		at, placed = began+time.Duration(uptime)*time.Second, true
	}
	for other, then := range moment {
		if began, ok := t.Began[other]; ok && placed && at <= began+time.Duration(then)*time.Second+timelineSlack {
			return true
		}
	}
	return false
}

// elapsed returns the time from one verdict to another, if they are of one run or of two that the agent has heard.
func (t Timeline) elapsed(from, to verdict) (_ time.Duration, known bool) {
	first, heardFirst := t.Began[from.run]
	second, heardSecond := t.Began[to.run]
	return second - first + time.Duration(to.uptime-from.uptime)*time.Second, from.run != 0 && from.run == to.run || heardFirst && heardSecond
}

// between returns the time between two moments, if one run lasted through both.
func between(a, b part.Moment) (_ time.Duration, known bool) {
	for run, uptime := range a {
		if other, ok := b[run]; ok {
			return time.Duration(apart(uptime, other)) * time.Second, true
		}
	}
	return 0, false
}
