package scoring

import (
	"cmp"
	"maps"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// SheetID names a Sheet. A model's thresholds can differ by line, so no line uses another's answers.
type SheetID struct {
	Line  fleet.LineID `json:"line"`
	Model plan.Digest  `json:"model"`
}

// Sheet is what one model has made of a line's references. It outlasts the rollout, so that a promoted candidate need not
// score them again as the next baseline. Sheets merge, so one may be lost, repeated or late.
type Sheet struct {
	SheetID
	Answers map[reference.Key]reference.Answer `json:"answers"`
	// Failures says where each answer of Fails or Crashes was last given.
	Failures map[reference.Key]Failure `json:"failures,omitempty"`
}

// Failure is a try in which a model could not score an image, or died on it.
type Failure struct {
	// Try counts them. Of two, the later stands.
	Try int `json:"try"`
	// Epoch is that of the agent's plan then, and Boot that of the node.
	Epoch plan.Epoch `json:"epoch"`
	Boot  uint64     `json:"boot"`
	// Lost counts the tries in a row that were lost with their node since an answer of Fails, which no lesser answer replaces.
	Lost int `json:"lost,omitempty"`
}

type sheet struct {
	entries map[reference.Key]entry
	// changed is the number of its last change.
	changed uint64
}

type entry struct {
	answer  reference.Answer
	failure Failure
	changed uint64
}

// answer may be called on a nil sheet.
func (s *sheet) answer(key reference.Key) reference.Answer {
	if s == nil {
		return reference.Unscored
	}
	return s.entries[key].answer
}

// failure may be called on a nil sheet.
func (s *sheet) failure(key reference.Key) Failure {
	if s == nil {
		return Failure{}
	}
	return s.entries[key].failure
}

// Merge takes answers from a node, another agent or the disk.
func (b *Board) Merge(from Sheet) {
	for key, answer := range from.Answers {
		b.note(from.SheetID, key, answer)
	}
	for key, f := range from.Failures {
		b.noteFailure(from.SheetID, key, f)
	}
}

func (b *Board) noteFailure(id SheetID, key reference.Key, f Failure) {
	s := b.sheets[id]
	answer := s.answer(key)
	if answer != reference.Fails && answer != reference.Crashes {
		return
	}
	if old := s.failure(key); cmp.Or(cmp.Compare(f.Try, old.Try), cmp.Compare(f.Epoch, old.Epoch), cmp.Compare(f.Boot, old.Boot), f.Lost-old.Lost) > 0 {
		b.changes++
		s.entries[key], s.changed = entry{answer, f, b.changes}, b.changes
	}
}

func (b *Board) note(id SheetID, key reference.Key, answer reference.Answer) {
	if answer <= b.sheets[id].answer(key) || answer > reference.Rejects {
		return
	}
	if b.sheets[id] == nil {
		b.sheets[id] = &sheet{entries: map[reference.Key]entry{}}
	}
	b.changes++
	b.sheets[id].entries[key], b.sheets[id].changed = entry{answer: answer, changed: b.changes}, b.changes
}

// Since returns the answers that came after the numbered change, and the number of the last one.
func (b *Board) Since(change uint64) (news []Sheet, last uint64) {
	for id, s := range b.sheets {
		if s.changed > change {
			news = append(news, s.since(id, change))
		}
	}
	return news, b.changes
}

// ChangedSince is like Since, but returns each sheet that has changed in full.
func (b *Board) ChangedSince(change uint64) (whole []Sheet, last uint64) {
	for id, s := range b.sheets {
		if s.changed > change {
			whole = append(whole, s.since(id, 0))
		}
	}
	return whole, b.changes
}

func (s *sheet) since(id SheetID, change uint64) Sheet {
	part := Sheet{SheetID: id, Answers: map[reference.Key]reference.Answer{}, Failures: map[reference.Key]Failure{}}
	for key, e := range s.entries {
		if e.changed > change {
			part.Answers[key] = e.answer
		}
		if e.changed > change && e.failure.Try > 0 {
			part.Failures[key] = e.failure
		}
	}
	return part
}

// Prune drops the sheets whose line the plan no longer has, or whose model no line stocks, and returns their names.
func (b *Board) Prune(p *plan.Plan) (dropped []SheetID) {
	listed := map[plan.Digest]bool{}
	list := func(v plan.Version) {
		for _, model := range p.Stored(v) {
			listed[model.Digest] = true
		}
	}
	for _, line := range p.Lines {
		for _, t := range line.AllTracks() {
			for _, r := range t.Releases().Stocked() {
				list(r.Version)
			}
			if t.Candidate != nil {
				list(t.Candidate.Version)
			}
			list(t.Prefetch)
		}
	}
	for id := range b.sheets {
		if !listed[id.Model] || p.Line(id.Line) == nil {
			delete(b.sheets, id)
			delete(b.leases, id)
			dropped = append(dropped, id)
		}
	}
	maps.DeleteFunc(b.outgoing, func(id fleet.TrackID, _ *outgoing) bool { return p.Line(id.Line) == nil })
	maps.DeleteFunc(b.runs, func(id runID, _ *run) bool {
		l := p.Line(id.track.Line)
		if l == nil {
			return true
		}
		offer := l.Track(id.track.Model).Candidate
		return offer == nil || offer.Since != id.rollout
	})
	return dropped
}
