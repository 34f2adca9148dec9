package gate

import (
	"math/bits"
	"time"

	"kestrel/internal/health"
)

// windowLength is the stretch of production within which a line's labels stand in for its unlabelled parts. The defect
// rate and the share labelled both change with time.
const windowLength = 10 * time.Minute

func windowAt(t time.Time) int64 { return t.UnixMilli() / windowLength.Milliseconds() }

// kind is an index into health.Counts.Cells.
type kind int

const (
	both kind = iota
	onlyIncumbent
	onlyCandidate
	neither
	rejected
	passed
	keptRejected
	keptPassed
	kinds
)

var kindWords = [kinds]string{
	"both versions rejected", "only the incumbent rejected", "only the candidate rejected", "both versions passed",
	"the candidate rejected", "the candidate passed", "the incumbent rejected", "the incumbent passed",
}

// kindOf is indexed by the candidate's opinion and then the incumbent's.
var kindOf = [3][3]kind{
	NoOpinion: {NoOpinion: kinds, Pass: keptPassed, Reject: keptRejected},
	Pass:      {NoOpinion: passed, Pass: neither, Reject: onlyIncumbent},
	Reject:    {NoOpinion: rejected, Pass: onlyCandidate, Reject: both},
}

// kind returns the cell that the part is in, if any.
func (o *Observation) kind() (kind, bool) {
	k := kindOf[o.Candidate][o.Incumbent]
	return k, k != kinds && !o.Failed
}

// defective reports whether the part is labelled defective, and no second look has found it good.
func (o *Observation) defective() bool { return o.Label == Defective && o.SecondLook != Good }

// clean reports whether no version rejected such parts.
func (k kind) clean() bool { return k == neither || k == passed || k == keptPassed }

// window holds a plant's parts of one stretch of production in one wave.
type window struct {
	Number int64
	Wave   int
	// Lines is indexed like Watch.Lines. A line with no parts has an empty entry.
	Lines []lineWindow
	// age counts the windows that have begun since this one last changed.
	age int
	// The fields below are derived: what the window adds to the plant's totals, and where it leaves the detectors.
	sums    health.Sums
	classes map[string]health.Balance
	after   progress
}

// lineWindow is one line's share of a window.
type lineWindow struct {
	Cells [kinds]cell
	// Classes has each class's defects in the three cells of parts that both versions scored and one rejected.
	Classes map[string]*[neither]findings
	// Shadowed counts those of the parts that only the incumbent rejected on which it also gave the verdict.
	Shadowed int64
	// Compared counts the labelled parts that both versions scored and one or both rejected. It is not weighted.
	Compared int64
	// Parts came from First to Last, in Unix milliseconds, and have had so many Views.
	Parts, First, Last, Views int64
	// Busy has a bit for each sixtieth of the window in which a part came.
	Busy uint64
	// Missed counts the labelled defects that a version passed.
	Missed map[viewed]float64
	// Marks is nil while every disagreement has been marked. The counts above have each mark's full weight.
	Marks *marks

	recent *recent
	sums   health.Sums
}

// viewed is the parts of one kind that have had so many views.
type viewed struct {
	Kind  kind
	Views int
}

// recent is what a window needs only while it changes. Losing it cuts a run, or a late second, in two.
type recent struct {
	defects, goods [kinds]runs
	lateSeconds    map[int64]bool
}

// cell counts the parts of one kind. Its labels are weighted by Observation.Weight.
type cell struct {
	Judged int64
	// Labelled is the sum of the labels' weights, and Squares that of their squares.
	Labelled, Squares float64
	Found             findings
	// DefectPairs counts the pairs of labelled defects that came in one run, and GoodPairs those of parts labelled good.
	DefectPairs, GoodPairs int64
}

// findings counts the parts that were labelled defective, those of them with a second look, and those that it confirmed.
type findings struct{ First, Looked, Confirmed float64 }

func (f *findings) add(o *Observation, weight float64) {
	f.First += weight
	if o.SecondLook != Unlabelled {
		f.Looked += weight
	}
	if o.SecondLook == Defective {
		f.Confirmed += weight
	}
}

// count adds n parts like o, or takes them out if n is negative.
func (l *lineWindow) count(o *Observation, n int64) {
	k, scored := o.kind()
	if !scored {
		return
	}
	at := o.At.UnixMilli()
	if l.Parts == 0 {
		l.First, l.Last = at, at
	}
	l.Parts, l.First, l.Last = l.Parts+n, min(l.First, at), max(l.Last, at)
	l.Views += n * int64(o.Views)
	l.Cells[k].Judged += n
	l.countMarks(o, k, n)
	if k == onlyIncumbent && o.Shadow {
		l.Shadowed += n
	}
	if o.Label == Unlabelled {
		return
	}
	l.Compared += n * one(k < neither)
	l.countLabels(o, k, n, max(1, o.Weight))
}

// countLabels adds the labels of n parts like o, each with the given weight.
func (l *lineWindow) countLabels(o *Observation, k kind, n int64, each float64) {
	c, weight := &l.Cells[k], each*float64(n)
	c.Labelled += weight
	c.Squares += weight * each
	if o.Label != Defective {
		return
	}
	c.Found.add(o, weight)
	if o.Views > 0 && (o.Candidate == Pass || o.Incumbent == Pass) {
		if l.Missed == nil {
			l.Missed = map[viewed]float64{}
		}
		l.Missed[viewed{k, o.Views}] += weight
	}
	if o.Class == "" || k >= neither {
		return
	}
	if l.Classes[o.Class] == nil {
		if l.Classes == nil {
			l.Classes = map[string]*[neither]findings{}
		}
		l.Classes[o.Class] = &[neither]findings{}
	}
	l.Classes[o.Class][k].add(o, weight)
}

// compared reports whether labels compare the versions in the window. It needs the derived sums.
func (l *lineWindow) compared() bool {
	return l.sums.Rise != (health.Balance{}) || l.sums.Recall != (health.Balance{})
}

func (l *lineWindow) lately() *recent {
	if l.recent == nil {
		l.recent = &recent{lateSeconds: map[int64]bool{}}
	}
	return l.recent
}

// sixtieth is in milliseconds.
const sixtieth = int64(windowLength/time.Millisecond) / 60

// worked returns the milliseconds from the first part to the last, without breaks. On a slow line no gap is a break.
func (l *lineWindow) worked() int64 {
	const fewParts = 4
	span, busy := l.Last-l.First, int64(bits.OnesCount64(l.Busy))
	if busy == 0 || l.Parts < fewParts*busy {
		return span
	}
	return min(span, busy*sixtieth)
}

// chain notes a newly labelled part in the runs of its cell, and returns how many more pairs of parts share a run. The
// window's own pace says how long the gap of a run is.
func (l *lineWindow) chain(o *Observation) (pairs int64) {
	k, scored := o.kind()
	at, gap := o.At.UnixMilli(), gapParts*l.worked()/max(1, l.Parts-1)
	switch {
	case !scored:
	case o.Label == Defective:
		pairs = l.lately().defects[k].add(at, gap)
	case o.Label == Good && !k.clean():
		pairs = l.lately().goods[k].add(at, gap)
	}
	return pairs
}

// pair adds pairs of parts like o that came in one run.
func (l *lineWindow) pair(o *Observation, pairs int64) {
	switch k, scored := o.kind(); {
	case !scored:
	case o.Label == Defective:
		l.Cells[k].DefectPairs += pairs
	case o.Label == Good:
		l.Cells[k].GoodPairs += pairs
	}
}

// firstLateIn reports whether no other late part has come in the same second.
func (l *lineWindow) firstLateIn(at time.Time) bool {
	seconds := l.lately().lateSeconds
	known := seconds[at.Unix()]
	seconds[at.Unix()] = true
	return !known
}
