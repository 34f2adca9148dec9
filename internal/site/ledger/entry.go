package ledger

import (
	"encoding/binary"
	"strings"

	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// finding is a part's label.
type finding uint8

const (
	unlabelled finding = iota
	good
	defective
	// contested is no label, on a part whose id may have passed to another.
	contested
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
	// trial has no candidate while no judgement counts.
	trial
	judged
	epoch plan.Epoch
	// millis is when the part was judged, on the agent's clock. While only its label is known, it is when that came, or
	// zero if the label gave the window.
	millis int64
	// seen says that the part's record has come, and shared that another part has had its id.
	seen, shared bool
}

// undated reports whether the entry is only a label, which did not say when its part was judged.
func (e entry) undated() bool { return !e.seen && e.millis != 0 }

// keyOf takes a line's full name or its short one. The id's length comes before the id, so that no slot looks like a key.
func keyOf(line, id string) string {
	return line[strings.IndexByte(line, '/')+1:] + "/" + string(rune(len(id))) + id
}

// entryOf returns a record's judgement. It has no candidate if the record bears on none.
func entryOf(r *part.Record) entry {
	e := entry{trial: trial{r.CandidateVersion(), r.Rollout}, epoch: r.Epoch, seen: true}
	// The window comes from the record alone, so every agent finds the same one.
	e.Wave, e.Window = r.Wave, windowOf(r.Time)
	e.Part = opinions{Late: r.Late, Failed: r.Failed, IncumbentLate: r.IncumbentLate || r.IncumbentFailed, Shadow: r.Candidate != part.VerdictSide}
	verdict, second := gate.OpinionOf(r.Reject), gate.NoOpinion
	if r.HasSecond() {
		second = gate.OpinionOf(r.OtherReject)
	}
	switch {
	case r.Failed:
	case r.Candidate == part.VerdictSide:
		e.Part.Candidate, e.Part.Incumbent = verdict, second
	case r.Candidate == part.OtherSide:
		e.Part.Candidate, e.Part.Incumbent = second, verdict
	}
	if e.Part.Candidate == gate.NoOpinion && !r.Failed {
		e.Candidate = ""
	}
	return e
}

// supersedes reports whether e is a judgement of the same part in a later trial than old's, and so counts afresh.
func (e entry) supersedes(old entry) bool {
	sameTrial := e.Candidate == old.Candidate && (e.Rollout == old.Rollout || e.Rollout == 0)
	return e.Candidate != "" && (old.Candidate == "" || !sameTrial && e.epoch >= old.epoch)
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func (e entry) appendTo(buf []byte) []byte {
	p := e.Part
	buf = append(buf, byte(e.label)|byte(p.Candidate)<<2|byte(p.Incumbent)<<4|bit(p.Late)<<6|bit(p.Failed)<<7)
	for _, n := range [...]uint64{uint64(e.epoch), uint64(e.Rollout), uint64(e.Wave), uint64(e.Window), uint64(bit(p.Shadow)<<1 | bit(p.IncumbentLate)), uint64(e.millis), uint64(bit(e.shared)<<1 | bit(e.seen))} {
		buf = binary.AppendUvarint(buf, n)
	}
	return append(buf, e.Candidate...)
}

// decodeEntry returns the zero entry for a value that is too short.
func decodeEntry(value []byte) entry {
	if len(value) == 0 {
		return entry{}
	}
	flags, value := value[0], value[1:]
	var n [7]uint64
	for i := range n {
		size := 0
		if n[i], size = binary.Uvarint(value); size <= 0 {
			return entry{}
		}
		value = value[size:]
	}
	return entry{
		label: finding(flags & 3), epoch: plan.Epoch(n[0]), trial: trial{plan.Version(value), plan.Epoch(n[1])}, millis: int64(n[5]),
		seen: n[6]&1 == 1, shared: n[6] > 1,
		judged: judged{int(n[2]), int64(n[3]), opinions{
			IncumbentLate: n[4]&1 == 1, Shadow: n[4]&2 == 2, Candidate: gate.Opinion(flags >> 2 & 3), Incumbent: gate.Opinion(flags >> 4 & 3),
			Late: flags>>6&1 == 1, Failed: flags>>7 == 1,
		}},
	}
}
