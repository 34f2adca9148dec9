package gate

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// The tripwire's limits: on the share of rejects that the candidate loses, net of those that it gains, and on the net
// share of all parts that it alone rejects.
const (
	lostRejectsLimit  = 0.10
	extraRejectsLimit = 0.02
	tripwireThreshold = 12
)

// Tripwire notices, without labels, a candidate that disagrees with the incumbent in one direction, on a line or in the
// whole of one plant. It trips within seconds, so it need not be saved. The zero value is ready.
type Tripwire struct {
	lines map[fleet.LineID]*lineWire
	plant tripwire
}

type lineWire struct {
	tripwire
	// newest is the highest position so far.
	newest int64
}

// Judge takes each part that the candidate has just given the verdict on, roughly in its line's order. Parts that both
// versions passed may be left out, since the positions of the others imply them. It returns a plan.Tripwire alarm, or nil.
func (t *Tripwire) Judge(line fleet.LineID, p Part) *Alarm {
	c, scored := p.cell()
	if !scored || c >= neither {
		return nil
	}
	l := t.lines[line]
	if l == nil {
		if t.lines == nil {
			t.lines = map[fleet.LineID]*lineWire{}
		}
		l = &lineWire{newest: p.Position - 1}
		t.lines[line] = l
	}
	agreed := max(0, p.Position-l.newest-1)
	l.newest = max(l.newest, p.Position)
	switch onLine, inPlant := l.step(c, agreed), t.plant.step(c, agreed); {
	case onLine != "":
		return lineAlarm(plan.Tripwire, line, onLine)
	case inPlant != "":
		return plantAlarm(plan.Tripwire, line.Plant(), inPlant)
	}
	return nil
}

type tripwire struct{ lost, extra cusum }

// cusum is a bet that starts afresh whenever it is behind, so that a long good past cannot hide a change.
type cusum wealth

func (c *cusum) add(gain wealth, times float64) {
	for i := range c {
		c[i] = max(0, c[i]+times*gain[i])
	}
}

// trips reports whether the bet has reached the threshold, and if so starts it again.
func (c *cusum) trips() bool {
	// The mean wealth is at most the largest, which is far cheaper to find.
	if slices.Max(c[:]) < tripwireThreshold || wealth(*c).lnE() < tripwireThreshold {
		return false
	}
	*c = cusum{}
	return true
}

// gains holds what one part in each paired cell adds to each bet.
type gains [neither + 1]wealth

func gainsOf(m *measure, limit float64) (g gains) {
	for c := range g {
		g[c] = sample{{x: 0, w: 1, n: 1}}.play(limit, above)
	}
	for _, p := range m.paired {
		g[p.cell] = sample{{x: p.x, w: 1, n: 1}}.play(limit, above)
	}
	return g
}

var (
	lostGains  = gainsOf(&lostDefects, lostRejectsLimit)
	extraGains = gainsOf(&extraRejects, extraRejectsLimit)
)

// step takes a part that a version rejected, after so many that both passed. It says what it found, if anything.
func (t *tripwire) step(c cell, agreed int64) string {
	t.lost.add(lostGains[c], 1)
	t.extra.add(extraGains[neither], float64(agreed))
	t.extra.add(extraGains[c], 1)
	switch {
	case t.lost.trips():
		return "passes over " + percent(lostRejectsLimit) + " of the parts that the previous one rejects"
	case t.extra.trips():
		return "rejects over " + percent(extraRejectsLimit) + " more of all parts than the previous one"
	}
	return ""
}
