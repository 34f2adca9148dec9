package join

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// verdict is one view of a part.
type verdict struct {
	judgement
	model fleet.ModelName
	// machine is zero if release 5 has stored the verdict.
	machine gate.Machine
	// judged is its record's time in Unix milliseconds, by which a label names it. at is that time on the steady clock,
	// and stepped how far the plant's clock was ahead of that when the record came.
	judged, at, stepped int64
	// uptime is how many seconds the run of its node had lasted by then. The run is zero if the record does not say.
	run    part.Run
	uptime int64
}

// verdictOf takes a record of the block. behind is how far the node's clock was behind the plant's.
func (l *Line) verdictOf(r *part.Record, behind time.Duration) verdict {
	v := verdict{judgement: judgementOf(r), model: r.Model, judged: r.Time.UnixMilli(), stepped: l.Stepped.Milliseconds()}
	if v.hasMachine() {
		v.machine = gate.Machine{Node: l.Block.Node, Variant: r.CandidateVariant()}
	}
	v.at = r.Time.Add(behind).UnixMilli() - v.stepped
	if block := &l.Block; block.Uptime != 0 {
		v.run, v.uptime = part.Run(block.Boot), int64((block.Uptime-block.Sealed.Sub(r.Time))/time.Second)
	}
	return v
}

func (v verdict) byPlant() int64 { return v.at + v.stepped }

// Part is what is known of one part. The zero value is no part.
type Part struct {
	judgement
	// Views counts its verdicts.
	Views    int
	verdicts []verdict
	// at, judged and stepped are those of the view that came first. first and last span all views, on the steady clock.
	at, judged, stepped, first, last int64
	// overrun makes it no part, but a stretch in which its id named one after another. Each verdict is then a part that
	// is alone. It is nameless if the id came so often that no inspector could find it.
	overrun, alone, nameless bool
	labels                   []part.Entry
	// These are only for one model's share of a part, and are as in part.Finding.
	unattributed, rejectedElsewhere bool
	viewsElsewhere                  int
	// dropped counts the replaced corrections that have made room for later ones, and forgotten has their keys.
	dropped   int
	forgotten []uint64
}

// Exists reports whether the part's record has come.
func (p Part) Exists() bool { return p.Views > 0 }

// Judged returns the time of the part's verdict by its node's clock, as a trace shows it.
func (p Part) Judged() time.Time { return time.UnixMilli(p.judged).UTC() }

// Near reports whether a time on the plant's clock is too close to the part for its id to name another.
func (p Part) Near(t time.Time) bool { return p.near(t.UnixMilli() - p.stepped) }

// byPlant returns the part's time on the plant's clock.
func (p *Part) byPlant() int64 { return p.at + p.stepped }

// near reports whether a time on the steady clock is within Rest of any of the part's views.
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

// byUptime dates a verdict from one of the part's, if their uptimes can be compared. That is right even if one of the two
// came before the agent knew that its clock had been set while it was off.
func (p *Part) byUptime(view verdict, timeline Timeline) verdict {
	for _, earlier := range p.verdicts {
		if elapsed, known := timeline.elapsed(earlier, view); known {
			if at := earlier.at + elapsed.Milliseconds(); apart(at, view.at) > timelineSlack.Milliseconds() {
				view.at, view.stepped = at, view.byPlant()-at
			}
			break
		}
	}
	return view
}

// add gives the part one more view.
func (p *Part) add(view verdict, id string) {
	if !p.Exists() {
		p.judgement, p.judged, p.stepped = view.judgement, view.judged, view.stepped
		p.at, p.first, p.last = view.at, view.at, view.at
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
