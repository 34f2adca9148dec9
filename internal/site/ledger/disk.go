package ledger

import (
	"slices"
	"time"

	"kestrel/internal/plan"
)

const (
	// Whatever the retention, the records are cut to maxLog, and the index to maxIndex, a twentieth of which wants to be
	// in memory. Labels and held passes are never cut: labels are refused instead.
	maxLog   = 64 << 30
	maxIndex = 20 << 30
	// The ledger leaves modelRoom for the models that rollouts bring. To keep that, it cuts both to minLog.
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
	limits := limits{retention: l.retention(), log: maxLog, index: maxIndex, free: l.free(l.Dir)}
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
	return free >= 0 && free < lastRoom+fallback || l.labels.Size() >= maxLog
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

// diskLow reports whether the disk is nearly full, or will be within a day because nothing is old enough to expire.
func (l *Ledger) diskLow(limits limits) bool {
	var growth int64
	if oldest, _ := l.records.Oldest(); l.ageOf(recordsName, oldest) < limits.retention*9/10 && l.records.Size() < maxLog*9/10 {
		for _, s := range slices.Backward(l.records.Segments()) {
			if l.ageOf(recordsName, s) > day {
				break
			}
			growth += 2 * s.End.Offset // the index grows by about as much
		}
	}
	return limits.free >= 0 && limits.free < warnRoom+growth
}
