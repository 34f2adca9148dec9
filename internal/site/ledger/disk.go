package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/site/ledger/archive"
)

const (
	// maxIndex bounds the index's unlabelled parts. It is about half a day of the largest plant's, and what it forgets is
	// restored when a label needs it.
	maxIndex = 4 << 30
	// The ledger leaves modelRoom for the models that rollouts bring. To keep that, it cuts the records and the index to
	// minLog each. Labels and held passes are never cut: labels are refused instead.
	modelRoom = 2 << 30
	minLog    = 256 << 20
	// lastRoom is for plans. It is less than any download leaves, so that none costs a record.
	lastRoom = 24 << 20
	// warnRoom is the least free space that needs no warning.
	warnRoom = 4 << 30
	// warnTime lets the warning out, and the agent give up its spare models, before a disk that fills at once costs records.
	warnTime = 30 * time.Second
)

// limits is what may be kept.
type limits struct {
	retention  time.Duration
	log, index int64
	// free is the room on the disk, or negative if that is unknown.
	free int64
}

func (l *Ledger) limits() limits {
	limits := limits{retention: l.retention(), log: math.MaxInt64, index: maxIndex, free: l.free(l.Dir)}
	if before := l.freeBeforeMerge.Load(); limits.free >= max(before/2, lastRoom) { // a merge gives back what it takes
		limits.free = max(limits.free, before)
	}
	if limits.free < 0 || limits.free >= warnRoom {
		l.roomyAt = l.state.Age
		return limits
	}
	tight := limits.free+incomingBytes(l.plan.Load()) < modelRoom && l.state.Age-l.roomyAt > warnTime
	if !tight && limits.free >= lastRoom {
		return limits
	}
	limits.log, limits.index = minLog, minLog
	return limits
}

// tooFullForLabels reports whether more labels would take the room that a rollback needs for its plan and its model.
func (l *Ledger) tooFullForLabels() bool {
	var fallback int64
	if p := l.plan.Load(); p != nil {
		for v, model := range p.Models {
			if isGood(p, v) {
				fallback = max(fallback, model.Size)
			}
		}
	}
	free := l.free(l.Dir)
	return free >= 0 && free < lastRoom+fallback
}

func isGood(p *plan.Plan, v plan.Version) bool {
	return slices.ContainsFunc(p.Lines, func(line plan.Line) bool {
		return slices.ContainsFunc(line.Good, func(r plan.Release) bool { return r.Version == v })
	})
}

// incomingBytes returns the size of the models that are not yet good on any line. modelRoom is meant for them.
func incomingBytes(p *plan.Plan) (bytes int64) {
	if p == nil {
		return 0
	}
	for v, model := range p.Models {
		if !isGood(p, v) {
			bytes += model.Size
		}
	}
	return bytes
}

// perDay returns the bytes that a log has gained in a day, on average over the last week, so that a weekend counts too.
func (l *Ledger) perDay(name string, files []archive.File) float64 {
	slices.SortFunc(files, func(a, b archive.File) int { return cmp.Compare(l.ageOf(name, a), l.ageOf(name, b)) })
	var span time.Duration
	var within, all int64
	for _, f := range files {
		// Only a file's end is dated, so the oldest files just mark where the span begins.
		if age := l.ageOf(name, f); age > span && span < 7*day {
			span, within = age, all
		}
		all += f.Size
	}
	return float64(within) * float64(day) / float64(max(span, day))
}

// forecast returns for how many hours of production the disk has room, if that is less than the retention, or else zero.
// low says that it is nearly full, or will be within a day.
func (l *Ledger) forecast(limits limits) (low bool, hours int64) {
	if limits.free < 0 {
		return false, 0
	}
	perDay := l.perDay(recordsName, l.records.Files()) + l.perDay(labelsName, l.labelFiles())
	needed := perDay * float64(limits.retention) / float64(day)
	needed += min(maxIndex, 2*needed) // a part takes about twice as much in the index
	room := float64(limits.free - modelRoom + l.records.Size() + l.labels.Size() + l.index.Size())
	if needed <= max(room, minLog) {
		return limits.free < warnRoom, 0
	}
	return limits.free < warnRoom+int64(perDay), max(1, int64(limits.retention.Hours()*room/needed))
}
