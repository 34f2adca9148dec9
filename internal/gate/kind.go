package gate

// kind is an index into health.Counts.Cells.
type kind int

const (
	// Both versions scored the first four. A lost part is one that only the old version rejected.
	joint kind = iota
	lost
	gained
	neither
	// Only the new version scored these two, and only the old one the last two.
	rejected
	passed
	keptRejected
	keptPassed
	kinds
)

var kindWords = [kinds]string{
	"both versions rejected", "only the baseline rejected", "only the candidate rejected", "both versions passed",
	"the candidate rejected", "the candidate passed", "the baseline rejected", "the baseline passed",
}

// kindOf is indexed by the candidate's opinion and then the baseline's.
var kindOf = [3][3]kind{
	NoOpinion: {NoOpinion: kinds, Pass: keptPassed, Reject: keptRejected},
	Pass:      {NoOpinion: passed, Pass: neither, Reject: lost},
	Reject:    {NoOpinion: rejected, Pass: gained, Reject: joint},
}

// kind returns the cell that the part is in, if any.
func (o *Observation) kind() (kind, bool) {
	k := kindOf[o.Candidate][o.Baseline]
	return k, k != kinds && !o.Failed
}

// clean reports whether no version rejected such parts.
func (k kind) clean() bool { return k == neither || k == passed || k == keptPassed }

// wantsSecondLook reports whether a version passed such parts, so that one labelled defective speaks against it.
func (k kind) wantsSecondLook() bool { return k == lost || k == gained || k.clean() }

func one(set bool) int64 {
	if set {
		return 1
	}
	return 0
}
