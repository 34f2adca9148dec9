package ledger

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// step is how many of a line's verdicts, or labels, enter its counts at once, so that no two reports differ by one part.
const step = 10

// trial is a version in one rollout, or outside any if rollout is zero. A record counts only for the trial of the
// version that scored it.
type trial struct {
	Candidate plan.Version `json:"candidate"`
	Rollout   plan.Epoch   `json:"rollout"`
}

func trialOf(r plan.Release) trial { return trial{r.Version, r.Since} }

type tallyKey struct {
	trial
	Line fleet.LineID `json:"line"`
}

// period is ten minutes of production in a wave.
type period struct {
	Wave   int   `json:"wave"`
	Window int64 `json:"window"`
}

type judged struct {
	period
	Part gate.Part `json:"part"`
}

type labelled struct {
	judged
	Defective bool `json:"defective"`
}

// counter counts a window that is a period doubled Level times. All of a wave's counters have the same level.
type counter struct {
	period
	Level uint8 `json:"level,omitempty"`
	gate.Counter
}

// tally is a line's counts that may leave the plant, and what has yet to enter them. A step may span periods, since a
// slow line would never fill one within ten minutes of production.
type tally struct {
	Key      tallyKey   `json:"key"`
	Counters []*counter `json:"counters"`
	Verdicts []judged   `json:"verdicts,omitempty"`
	// Early labels are for parts in Verdicts. They wait for those, or a cell could have more labels than parts.
	Early  []labelled `json:"early,omitempty"`
	Labels []labelled `json:"labels,omitempty"`
}

func (t *tally) counter(p period) *counter {
	level, inWave := uint8(0), 0
	for _, c := range slices.Backward(t.Counters) {
		if c.Wave != p.Wave {
			continue
		}
		if c.Window == p.Window>>c.Level {
			return c
		}
		level, inWave = c.Level, inWave+1
	}
	if inWave >= windows {
		t.lengthen(p.Wave)
		return t.counter(p)
	}
	c := &counter{period: period{p.Wave, p.Window >> level}, Level: level}
	t.Counters = append(t.Counters, c)
	return c
}

// lengthen doubles a wave's windows. They end up as the shortest that fit its parts, in whatever order those came.
func (t *tally) lengthen(wave int) {
	longer := map[int64]*counter{}
	for _, c := range slices.Backward(t.Counters) { // the newest of a pair keeps its runs, which may yet grow
		if c.Wave != wave {
			continue
		}
		c.Window, c.Level = c.Window>>1, c.Level+1
		if twin := longer[c.Window]; twin != nil {
			twin.Counts.Add(&c.Counts)
		} else {
			longer[c.Window] = c
		}
	}
	t.Counters = slices.DeleteFunc(t.Counters, func(c *counter) bool { return c.Wave == wave && longer[c.Window] != c })
}

func (t *tally) judge(j judged) {
	if t.Verdicts = append(t.Verdicts, j); len(t.Verdicts) < step {
		return
	}
	for _, j := range t.Verdicts {
		t.counter(j.period).Judge(j.Part)
	}
	early := t.Early
	t.Verdicts, t.Early = t.Verdicts[:0], nil
	for _, l := range early {
		t.label(l)
	}
}

func (t *tally) label(l labelled) {
	if l.Part.Failed { // it is in no cell, so it would make a step of nine
		return
	}
	if slices.Contains(t.Verdicts, l.judged) {
		t.Early = append(t.Early, l)
		return
	}
	if t.Labels = append(t.Labels, l); len(t.Labels) < step {
		return
	}
	for _, l := range t.Labels {
		t.counter(l.period).Label(l.Part, l.Defective)
	}
	t.Labels = t.Labels[:0]
}
