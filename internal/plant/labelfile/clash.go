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
// may then be the camera's, beside an inspector's whose other values are the names of defects.
func (f *File) checkOverruled(cells []string, defective bool) error {
	if _, chosen := f.options.Columns[Result]; chosen {
		return nil
	}
	const longestWord = 32
	for i, cell := range cells[:min(len(cells), len(f.header))] {
		if i == f.columns[Result] || i == f.columns[Part] || cell == "" || len(cell) > longestWord {
			continue
		}
		opposed := defective && slices.Contains(falseCallWords, squash(cell))
		if slices.Contains(f.alsoResults, i) {
			says, ok := finding(cell)
			opposed = opposed || ok && says != defective
		}
		if opposed {
			return fmt.Errorf("the columns %s disagree, and could each be the result: name the right one with --%s", f.quote([]int{f.columns[Result], i}), Result.Flag())
		}
	}
	return nil
}
