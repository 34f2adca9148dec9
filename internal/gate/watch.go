package gate

import (
	"cmp"
	"fmt"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Alarm is a plant's finding that it must act without HQ.
type Alarm struct {
	// Kind is plan.Tripwire or plan.CountsRollback.
	Kind plan.LocalKind
	// Line is the line whose counts raised the alarm, or empty for the plant as a whole.
	Line fleet.LineID
	// Reason gives the evidence in plain words. It holds only counts.
	Reason string
}

// Watch follows one release against its predecessor in one plant, part by part, for a change that cumulative counts
// would be slow to show. Keep one for each release from its first wave on, and after promotion too, unless the rollout
// turned max_recall_drop off. The zero value is ready. It need not be saved: a new one is only slower to its first alarm.
// It is not safe for concurrent use.
type Watch struct {
	lines map[fleet.LineID]*watchedLine
	plant watched
}

// watched is the state of the watch on a line or on the plant.
type watched struct {
	tripwire
	history
}

type watchedLine struct {
	watched
	// newest is the highest position so far, and starts holds the line's first position in each block of its history.
	newest int64
	starts []int64
}

// Judge takes each part once, roughly in its line's order. It returns a plan.Tripwire alarm when the versions disagree
// too often, and may do so again for as long as they do. The caller ignores that for a version that is not serving as a
// candidate. Parts that both versions passed may be left out, since the positions of the others imply them.
func (w *Watch) Judge(line fleet.LineID, p Part) *Alarm {
	c, scored := p.cell()
	if !scored || c >= neither {
		return nil
	}
	l := w.lines[line]
	if l == nil {
		if w.lines == nil {
			w.lines = map[fleet.LineID]*watchedLine{}
		}
		l = &watchedLine{newest: p.Position - 1}
		w.lines[line] = l
	}
	agreed := max(0, p.Position-l.newest-1)
	l.newest = max(l.newest, p.Position)
	w.turnBlock(l, p.Position)
	own, shared := w.blocksAt(l, p.Position)
	if own != nil {
		l.judge(own, c, agreed)
		w.plant.judge(shared, c, agreed)
	}
	onLine, inPlant := l.step(c, agreed), w.plant.step(c, agreed)
	return alarm(plan.Tripwire, line, onLine, inPlant)
}

// Label takes each part's label once, in any order. It returns a plan.CountsRollback alarm when the labels show that
// the release loses defects.
func (w *Watch) Label(line fleet.LineID, p Part, defective bool) *Alarm {
	c, scored := p.cell()
	l := w.lines[line]
	if !scored || c >= neither || l == nil {
		return nil
	}
	own, shared := w.blocksAt(l, p.Position)
	if own == nil {
		return nil
	}
	var pairs int64
	if defective && c != both {
		pairs = own.defects[c].add(p.Position, watchGap)
	}
	l.label(own, c, defective, pairs)
	w.plant.label(shared, c, defective, pairs)
	if !defective || c != onlyIncumbent {
		return nil
	}
	return alarm(plan.CountsRollback, line, l.loss(), w.plant.loss())
}

// turnBlock starts a new block for the plant when any line has filled its own, and brings the line into that block.
func (w *Watch) turnBlock(l *watchedLine, position int64) {
	current := len(l.blocks) > 0 && l.last().number == w.plant.last().number
	if len(w.plant.blocks) == 0 || current && position-l.starts[len(l.starts)-1] >= blockParts {
		w.plant.begin(w.plant.nextNumber())
	} else if current {
		return
	}
	l.begin(w.plant.last().number)
	l.starts = append(l.starts, position)
	l.starts = l.starts[len(l.starts)-len(l.blocks):]
}

// blocksAt returns the line's and the plant's block of the part at the position, or nil if they are too old to be kept.
func (w *Watch) blocksAt(l *watchedLine, position int64) (own, shared *block) {
	for i := len(l.starts) - 1; i >= 0; i-- {
		if l.starts[i] <= position {
			own = l.blocks[i]
			if at := own.number - w.plant.blocks[0].number; at >= 0 {
				return own, w.plant.blocks[at]
			}
			break
		}
	}
	return nil, nil
}

// alarm returns the alarm for what was found on the line or else in the plant, or nil if nothing was.
func alarm(kind plan.LocalKind, line fleet.LineID, onLine, inPlant string) *Alarm {
	if onLine == "" && inPlant == "" {
		return nil
	}
	where := string(line)
	if onLine == "" {
		where, line = string(line.Plant()), ""
	}
	return &Alarm{Kind: kind, Line: line, Reason: fmt.Sprintf("in %s, the new version %s", where, cmp.Or(onLine, inPlant))}
}
