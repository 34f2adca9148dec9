package part

import (
	"time"

	"kestrel/internal/plan"
)

// PathTune is where a site agent takes a posted Tuning, with a bearer token, and gives Tuned.
const PathTune = "/v1/tune"

// Tuning asks what another threshold would have made of the scores that a version gave.
type Tuning struct {
	Version     plan.Version `json:"version"`
	Line        string       `json:"line,omitempty" doc:"Only this production line"`
	RejectAbove *float32     `json:"reject_above,omitempty" doc:"Give this or reject_below. A score equal to it rejects"`
	RejectBelow *float32     `json:"reject_below,omitempty"`
	From        time.Time    `json:"from,omitzero"`
	To          time.Time    `json:"to,omitzero"`
}

// Rejects reports whether the threshold would reject the score.
func (t *Tuning) Rejects(score float32) bool {
	if t.RejectAbove != nil {
		return score >= *t.RejectAbove
	}
	return score <= *t.RejectBelow
}

// Tuned answers a Tuning.
type Tuned struct {
	Lines []TunedLine `json:"lines"`
	Gaps  []Gap       `json:"gaps" doc:"Where records may be missing"`
}

// TunedLine counts the rejects of one line, as they were and as they would have been.
type TunedLine struct {
	Line      string  `json:"line"`
	Verdicts  Rejects `json:"verdicts" doc:"All of the version's verdicts, labelled or not"`
	Defective Rejects `json:"defective" doc:"The parts with a defect of this model's"`
	Good      Rejects `json:"good" doc:"The parts that are labelled good"`
	Stopped   Rejects `json:"stopped" doc:"The defective parts that any model of the line rejects. The others escape"`
	Unlike    bool    `json:"unlike,omitempty" doc:"No one threshold of this kind gives the line's verdicts, as when each class has its own"`
}

// Rejects counts those among Total: Before with the version's own threshold, and After with the other.
type Rejects struct {
	Total  int64 `json:"total"`
	Before int64 `json:"before"`
	After  int64 `json:"after"`
}

// Count adds one.
func (r *Rejects) Count(before, after bool) {
	r.Total++
	if before {
		r.Before++
	}
	if after {
		r.After++
	}
}
