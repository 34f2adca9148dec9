package gate

import "maps"

// marks is what a line's window needs once its nodes have marked only a sample of their disagreements.
type marks struct {
	// Unmarked counts the parts that the sample left out.
	Unmarked [kinds]struct{ Judged, Labelled int64 }
	// Excess has what the marked parts' labels count for beyond themselves.
	Excess lineWindow
}

// countMarks adds n parts like o, which are of the given kind.
func (l *lineWindow) countMarks(o *Observation, k kind, n int64) {
	labelled := o.Label != Unlabelled
	if !o.Unmarked && (o.Weight <= 1 || !labelled) {
		return
	}
	if l.Marks == nil {
		l.Marks = &marks{}
	}
	if o.Unmarked {
		l.Marks.Unmarked[k].Judged += n
		l.Marks.Unmarked[k].Labelled += n * one(labelled)
		return
	}
	l.Marks.Excess.countLabels(o, k, n, o.Weight-1)
}

// needless returns how often the unmarked parts of a kind have a label, as a share of how often the others have.
func (l *lineWindow) needless(k kind) float64 {
	c, unmarked := &l.Cells[k], l.Marks.Unmarked[k]
	labels := c.Labelled - l.Marks.Excess.Cells[k].Labelled - float64(unmarked.Labelled)
	if unmarked.Judged <= 0 || unmarked.Labelled <= 0 || labels < tiny {
		return 0
	}
	return max(0, min(1, float64(unmarked.Labelled)/float64(unmarked.Judged)*float64(c.Judged-unmarked.Judged)/labels))
}

// weighed returns the window with each mark standing for the unmarked parts only as far as those lack labels of their own.
// Where a lab labels both alike, every label then counts for one. The result must not be changed.
func (l *lineWindow) weighed() *lineWindow {
	if l.Marks == nil {
		return l
	}
	w, excess := *l, &l.Marks.Excess
	var needless [kinds]float64
	for k := range kinds {
		needless[k] = l.needless(k)
		c, e, kept := &w.Cells[k], &excess.Cells[k], 1-needless[k]
		if e.Labelled < tiny {
			continue
		}
		c.Labelled -= needless[k] * e.Labelled
		c.Squares -= 2*needless[k]*e.Labelled + (1-kept*kept)*e.Squares
		c.Found = c.Found.less(e.Found, needless[k])
	}
	w.Missed, w.Classes = maps.Clone(l.Missed), maps.Clone(l.Classes)
	for v, n := range excess.Missed {
		w.Missed[v] -= needless[v.Kind] * max(0, n)
	}
	for name, extra := range excess.Classes {
		found := *l.Classes[name]
		for k := range found {
			found[k] = found[k].less(extra[k], needless[k])
		}
		w.Classes[name] = &found
	}
	return &w
}

// less returns the findings without a share of others. Those are negative after the correction of a label that an earlier
// release counted, which kept no excess.
func (f findings) less(other findings, share float64) findings {
	return findings{f.First - share*max(0, other.First), f.Looked - share*max(0, other.Looked), f.Confirmed - share*max(0, other.Confirmed)}
}
