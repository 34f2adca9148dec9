package labelfile

import (
	"math"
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

// These periods stand for all corrections with a time, and all without.
const dated, undated = math.MinInt32, math.MinInt32 + 1

type firstResult struct {
	at     int32
	judged int64
}

// add returns the line of the file that has the opposite result, or zero. exact says that the row's time names its verdict,
// so that a near one may be another lap's.
func (seen results) add(row Row, exact bool) (opposite int) {
	subject := row.Label
	subject.Line = strings.ToLower(row.Line)
	if !exact {
		subject.Judged = time.Time{}
	}
	rest, judged := part.Rest.Milliseconds(), row.Judged.UnixMilli()
	k := resultKey{keyOf(subject), int32(judged / rest), row.Defective}
	if _, known := seen[k]; !known {
		seen[k] = firstResult{int32(row.At), judged}
	}
	for period := k.period - 1; period <= k.period+1; period++ {
		if other, ok := seen[resultKey{k.part, period, !row.Defective}]; ok && max(other.judged-judged, judged-other.judged) <= rest {
			return int(other.at)
		}
	}
	if !row.Correction {
		return 0
	}
	// A correction without a time may be for the part of any that has one, and would replace it unseen.
	own, other := int32(dated), int32(undated)
	if row.Judged.IsZero() {
		own, other = other, own
	}
	subject.Judged = time.Time{}
	seen[resultKey{keyOf(subject), own, row.Defective}] = firstResult{at: int32(row.At)}
	return int(seen[resultKey{keyOf(subject), other, !row.Defective}].at)
}
