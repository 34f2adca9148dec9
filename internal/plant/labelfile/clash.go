package labelfile

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel/internal/plant/part"
)

// results finds the rows that give one part both results. As for an agent, times that are near each other name one part.
type results map[resultKey]firstResult

type resultKey struct {
	part      key
	period    int32
	defective bool
}

type firstResult struct {
	at     int32
	judged int64
}

// add returns the line of the file that has the opposite result, or zero.
func (seen results) add(row Row) (opposite int) {
	untimed := row.Label
	untimed.Line, untimed.Judged = strings.ToLower(row.Line), time.Time{}
	rest, judged := part.Rest.Milliseconds(), row.Judged.UnixMilli()
	k := resultKey{keyOf(untimed), int32(judged / rest), row.Defective}
	if _, known := seen[k]; !known {
		seen[k] = firstResult{int32(row.At), judged}
	}
	for period := k.period - 1; period <= k.period+1; period++ {
		if other, ok := seen[resultKey{k.part, period, !row.Defective}]; ok && max(other.judged-judged, judged-other.judged) <= rest {
			return int(other.at)
		}
	}
	return 0
}

// checkOverruled refuses a row on which another column says the opposite of the one that was taken for the result. That one
// may then be the camera's, beside an inspector's that has ticks, or the names of defects.
func (f *File) checkOverruled(cells []string, defective bool) error {
	if _, chosen := f.options.Columns[Result]; chosen {
		return nil
	}
	const longestWord = 32
	for i := range f.header {
		var cell string
		if i < len(cells) {
			cell = cells[i]
		}
		if i == f.columns[Result] || i == f.columns[Part] {
			continue
		}
		opposed := defective && len(cell) <= longestWord && slices.Contains(falseCallWords, squash(cell))
		if slices.Contains(f.alsoResults, i) {
			says, ok := suggests(f.header[i], strings.TrimSpace(cell))
			opposed = opposed || ok && says != defective
		}
		if opposed {
			return fmt.Errorf("the columns %s disagree, and could each be the result: name the right one with --%s", f.quote([]int{f.columns[Result], i}), Result.Flag())
		}
	}
	return nil
}

// suggests is readResult for a column that has other values too. Under a name such as "defective" or "OK", any of those is a tick.
func suggests(column, value string) (defective, ok bool) {
	if defective, err := readResult(column, value); err == nil {
		return defective, true
	}
	name, word := squash(column), squash(value)
	ticked := word != "" && !slices.Contains(noneWords, word) && !slices.Contains(falseCallWords, word)
	switch {
	case name == "defect" || name == "defekt": // it may have the kind of defect only where that is known
		return true, ticked
	case slices.Contains(defectNames, name):
		return ticked, true
	case slices.Contains(goodNames, name):
		return !ticked, true
	}
	return false, false
}
