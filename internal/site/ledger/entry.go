package ledger

import (
	"encoding/binary"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/part"
	"kestrel/internal/plan"
)

// A part's window comes from the time in its record alone, so every agent finds the same one. The numbers wrap
// round, which bounds a wave's tallies however long it lasts and whatever a clock says.
const (
	windowLength = 10 * time.Minute
	windows      = 48
)

// finding is a part's label.
type finding uint8

const (
	unlabelled finding = iota
	good
	defective
)

func findingOf(l part.Label) finding {
	if l.Defective {
		return defective
	}
	return good
}

// entry is what the index knows of a part: its label, the judgement that counts, or both.
type entry struct {
	label finding
	// candidate is empty while no judgement counts.
	candidate      plan.Version
	epoch, rollout plan.Epoch
	wave           int
	window         int64
	part           gate.Part
}

// keyOf takes a line's full name or its short one.
func keyOf(line, id string) string { return line[strings.IndexByte(line, '/')+1:] + "/" + id }

func opinion(reject bool) gate.Opinion {
	if reject {
		return gate.Reject
	}
	return gate.Pass
}

// entryOf returns a record's judgement. Its candidate is empty if the record bears on no candidate.
func entryOf(r *part.Record) entry {
	e := entry{
		candidate: r.CandidateVersion(), epoch: r.Epoch, rollout: r.Rollout, wave: r.Wave,
		window: int64(uint64(r.Time.Unix()) / uint64(windowLength/time.Second) % windows),
		part:   gate.Part{Late: r.Late, Failed: r.Failed},
	}
	verdict, second := opinion(r.Reject), gate.NoOpinion
	if r.HasSecond() {
		second = opinion(r.OtherReject)
	}
	switch {
	case r.Failed:
	case r.Candidate == part.VerdictSide:
		e.part.Candidate, e.part.Incumbent = verdict, second
	case r.Candidate == part.OtherSide:
		e.part.Candidate, e.part.Incumbent = second, verdict
	}
	// After promotion only the comparison of recall goes on, and it has no use for the parts that both versions pass.
	// That keeps nearly all of a plant's parts out of the index.
	compared := r.HasSecond() && (r.Reject || r.OtherReject)
	if r.Rollout == 0 && !compared || e.part.Candidate == gate.NoOpinion && !r.Failed {
		e.candidate = ""
	}
	return e
}

// supersedes reports whether e is a judgement of the same part in a later trial than old's, and so counts afresh.
func (e entry) supersedes(old entry) bool {
	sameTrial := e.candidate == old.candidate && (e.rollout == old.rollout || e.rollout == 0)
	return old.candidate == "" || !sameTrial && e.epoch >= old.epoch
}

func (e entry) tallyKey(line fleet.LineID) tallyKey {
	key := tallyKey{Candidate: e.candidate}
	key.Line, key.Rollout, key.Wave, key.Window = line, e.rollout, e.wave, e.window
	return key
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func (e entry) encode() []byte {
	buf := make([]byte, 1, 16+len(e.candidate))
	buf[0] = byte(e.label) | byte(e.part.Candidate)<<2 | byte(e.part.Incumbent)<<4 | bit(e.part.Late)<<6 | bit(e.part.Failed)<<7
	for _, n := range [...]uint64{uint64(e.epoch), uint64(e.rollout), uint64(e.wave), uint64(e.window), uint64(e.part.Position)} {
		buf = binary.AppendUvarint(buf, n)
	}
	return append(buf, e.candidate...)
}

// decodeEntry returns the zero entry for a value that is too short.
func decodeEntry(value []byte) entry {
	if len(value) == 0 {
		return entry{}
	}
	flags, value := value[0], value[1:]
	var n [5]uint64
	for i := range n {
		size := 0
		if n[i], size = binary.Uvarint(value); size <= 0 {
			return entry{}
		}
		value = value[size:]
	}
	return entry{
		label: finding(flags & 3), candidate: plan.Version(value),
		epoch: plan.Epoch(n[0]), rollout: plan.Epoch(n[1]), wave: int(n[2]), window: int64(n[3]),
		part: gate.Part{
			Position: int64(n[4]), Candidate: gate.Opinion(flags >> 2 & 3), Incumbent: gate.Opinion(flags >> 4 & 3),
			Late: flags>>6&1 == 1, Failed: flags>>7 == 1,
		},
	}
}
