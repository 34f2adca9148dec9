package gate

import "kestrel/internal/health"

// Opinion is what one version said of a part.
type Opinion uint8

// The opinions. A version that did not score the part, or failed to, has none.
const (
	NoOpinion Opinion = iota
	Pass
	Reject
)

// Part is what the gate needs to know of one judged part.
type Part struct {
	// Position is the part's place in its line's order of judging: the next part's is one more. Only small
	// differences matter, so it may start anywhere and need not be exact.
	Position int64
	// Candidate is the newer version's opinion, whichever gave the verdict. After promotion the newer version is still
	// the candidate here.
	Candidate, Incumbent Opinion
	// Late says that the candidate gave the verdict, and gave it after the deadline.
	Late bool
	// Failed says that the candidate was asked and failed to score the part.
	Failed bool
}

// Counter builds the counts of one health.Key. Give it each part once and each part's label at most once, after the
// part, in any order. The zero value is ready, and to resume after a restart it is enough to set Counts.
type Counter struct {
	Counts health.Counts
}

// Judge counts a part. One that the candidate was not asked about counts for nothing.
func (c *Counter) Judge(p Part) {}

// Label counts a part's label.
func (c *Counter) Label(p Part, defective bool) {}
