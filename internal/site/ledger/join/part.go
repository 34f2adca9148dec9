package join

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/plant/part"
)

// verdict is one view of a part.
type verdict struct {
	judgement
	// judged is its record's time in Unix milliseconds, by which a label names it. at is that time on the plant's clock.
	judged, at int64
	// uptime is how many seconds the run of its node had lasted by then. The run is zero if the record does not say.
	run    part.Run
	uptime int64
}

// verdictOf takes a record of the block. behind is how far the node's clock was behind the plant's.
func verdictOf(r *part.Record, block *part.Header, behind time.Duration) verdict {
	v := verdict{judgement: judgementOf(r), judged: r.Time.UnixMilli(), at: r.Time.Add(behind).UnixMilli()}
	if block.Uptime != 0 {
		v.run, v.uptime = part.Run(block.Boot), int64((block.Uptime-block.Sealed.Sub(r.Time))/time.Second)
	}
	return v
}

// Part is what is known of one part. The zero value is no part.
type Part struct {
	judgement
	// Views counts its verdicts.
	Views    int
	verdicts []verdict
	// at and judged are those of the view that came first. first and last span all views, on the plant's clock.
	at, judged, first, last int64
	// overrun makes it no part, but a stretch in which its id named one after another. Each verdict is then a part that
	// is alone. It is nameless if the id came so often that no inspector could find it.
	overrun, alone, nameless bool
	labels                   []part.Entry
	// dropped counts the replaced corrections that have made room for later ones, and forgotten has their keys.
	dropped   int
	forgotten []uint64
}

// Exists reports whether the part's record has come.
func (p Part) Exists() bool { return p.Views > 0 }

// Judged returns the time of the part's verdict by its node's clock, as a trace shows it.
func (p Part) Judged() time.Time { return time.UnixMilli(p.judged).UTC() }

// Near reports whether a time on the plant's clock is too close to the part for its id to name another.
func (p Part) Near(t time.Time) bool { return p.near(t.UnixMilli()) }

// near reports whether a time on the plant's clock is within Rest of any of the part's views.
func (p *Part) near(at int64) bool { return p.Exists() && at >= p.first-rest && at <= p.last+rest }

// has reports whether one of the part's verdicts has exactly that time.
func (p *Part) has(judged int64) bool {
	return slices.ContainsFunc(p.verdicts, func(v verdict) bool { return v.judged == judged })
}

// nearest returns the time of the verdict that is closest to the given one.
func (p *Part) nearest(judged int64) int64 {
	if p.overrun {
		return min(max(judged, p.judged+p.first-p.at), p.judged+p.last-p.at)
	}
	return slices.MinFunc(p.verdicts, func(a, b verdict) int { return cmp.Compare(apart(a.judged, judged), apart(b.judged, judged)) }).judged
}

func (p *Part) distance(judged int64) int64 { return apart(judged, p.nearest(judged)) }

func apart(a, b int64) int64 { return max(a-b, b-a) }

// onOwnClock returns a verdict as the plant's clock would have dated it, had it not been stepped since the part was judged.
// Uptimes say that exactly, if they can be compared. Otherwise it allows for a step that the agent has just seen.
func (p *Part) onOwnClock(view verdict, timeline Timeline, stepped time.Duration) verdict {
	for _, earlier := range p.verdicts {
		if elapsed, known := timeline.elapsed(earlier, view); known {
			if at := earlier.at + elapsed.Milliseconds(); apart(at, view.at) > clockSlack.Milliseconds() {
				view.at = at
			}
			return view
		}
	}
	step := stepped.Milliseconds()
	// If the node's clock has run on, the two show whether the step lies between. If it was set too, the nearer time wins.
	drift := (view.at - view.judged) - (p.at - p.judged)
	if apart(drift, step) < clockSlack.Milliseconds() || apart(view.at-step, p.at) < apart(view.at, p.at) {
		view.at -= step
	}
	return view
}

// clockSlack is how far two readings of one step of a clock may differ.
const clockSlack = 10 * time.Second

// add gives the part one more view.
func (p *Part) add(view verdict, id string) {
	if !p.Exists() {
		p.judgement, p.at, p.judged, p.first, p.last = view.judgement, view.at, view.judged, view.at, view.at
	} else if !p.overrun {
		p.judgement = p.with(view.judgement, id)
	}
	p.Views++
	p.first, p.last = min(p.first, view.at), max(p.last, view.at)
	if !p.overrun {
		p.verdicts = append(slices.Clip(p.verdicts), view)
	}
}

// counted returns the part as those outside see it. A stretch and a test part are none.
func (p *Part) counted() Part {
	if p.overrun || slices.ContainsFunc(p.labels, func(e part.Entry) bool { return e.Challenge }) {
		return Part{}
	}
	return *p
}
