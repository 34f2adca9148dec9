package ledger

import (
	"slices"

	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// step is how many verdicts, or labels, enter a tally at once, so that no two reports differ by one part.
const step = 10

// tallyKey has the candidate too, so that a record counts only for the rollout of the version that scored it.
type tallyKey struct {
	health.Key
	Candidate plan.Version `json:"candidate"`
}

type labelled struct {
	Part      gate.Part `json:"part"`
	Defective bool      `json:"defective"`
}

// tally is counts that may leave the plant, and what has yet to enter them.
type tally struct {
	Key      tallyKey     `json:"key"`
	Counter  gate.Counter `json:"counter"`
	Verdicts []gate.Part  `json:"verdicts,omitempty"`
	// Early labels are for parts in Verdicts. They wait for those, or a cell could have more labels than parts.
	Early  []labelled `json:"early,omitempty"`
	Labels []labelled `json:"labels,omitempty"`
}

func (t *tally) judge(p gate.Part) {
	if t.Verdicts = append(t.Verdicts, p); len(t.Verdicts) < step {
		return
	}
	for _, p := range t.Verdicts {
		t.Counter.Judge(p)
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
	if slices.Contains(t.Verdicts, l.Part) {
		t.Early = append(t.Early, l)
		return
	}
	if t.Labels = append(t.Labels, l); len(t.Labels) < step {
		return
	}
	for _, l := range t.Labels {
		t.Counter.Label(l.Part, l.Defective)
	}
	t.Labels = t.Labels[:0]
}
