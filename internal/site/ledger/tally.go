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

type judged struct {
	gate.Period
	Part gate.Part `json:"part"`
}

type labelled struct {
	judged
	Defective bool `json:"defective"`
}

// tally is a line's counts that may leave the plant, and what has yet to enter them. A step may span periods, since a
// slow line would never fill one within ten minutes of production.
type tally struct {
	Key      tallyKey     `json:"key"`
	Counters gate.Windows `json:"counters"`
	Verdicts []judged     `json:"verdicts,omitempty"`
	// Early labels are for parts in Verdicts. They wait for those, or a cell could have more labels than parts.
	Early  []labelled `json:"early,omitempty"`
	Labels []labelled `json:"labels,omitempty"`
}

func (t *tally) judge(j judged) {
	if t.Verdicts = append(t.Verdicts, j); len(t.Verdicts) < step {
		return
	}
	for _, j := range t.Verdicts {
		t.Counters.At(j.Period).Judge(j.Part)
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
		t.Counters.At(l.Period).Label(l.Part, l.Defective)
	}
	t.Labels = t.Labels[:0]
}
