package ledger

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
)

// windowLength is the stretch of time by which the index tells apart the parts that share an id.
const windowLength = 10 * time.Minute

func windowOf(t time.Time) int64 { return int64(uint64(t.Unix()) / uint64(windowLength/time.Second)) }

// judged is what the index keeps of a part's judgement.
type judged struct {
	Wave   int
	Window int64
	Part   opinions
}

type opinions struct {
	Candidate, Incumbent gate.Opinion
	Late, Failed         bool
	IncumbentLate        bool
	Shadow               bool
}

// observation returns the part without its label.
func (e entry) observation(line fleet.LineID) gate.Observation {
	p := e.Part
	return gate.Observation{
		Line: line, Wave: e.Wave, At: time.UnixMilli(e.millis), Shadow: p.Shadow,
		Candidate: p.Candidate, Incumbent: p.Incumbent, Late: p.Late, Failed: p.Failed, IncumbentLate: p.IncumbentLate,
	}
}
