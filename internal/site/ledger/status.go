package ledger

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// notableError is how far a node's clock may be off before status says so.
const notableError = 10 * time.Second

// Status returns what a person should know of the ledger, fit to leave the plant. It never waits for the disk.
func (l *Ledger) Status() health.Ledger {
	s := *l.status.Load()
	s.Copying = s.Copying || l.freshness.isCopying()
	return s
}

// updateStatus needs the turn. Every name in the result is one of the plan's.
func (l *Ledger) updateStatus(p *plan.Plan, limits limits) {
	if p == nil {
		return
	}
	s := health.Ledger{
		Copying: l.OthersCopied != nil && !l.OthersCopied(), Counting: l.state.Uncounted != nil, Full: l.tooFullForLabels(),
		Unmatched: max(0, l.unmatched()-l.lostInCrashes()) / health.Batch * health.Batch,
	}
	s.DiskLow, s.RoomHours = l.forecast(limits)
	if s.DiskLow {
		s.FreeMB = limits.free / 1e8 * 100
	}
	if c := l.state.Cut; c != nil && l.state.Age-c.At <= day {
		s.Cuts = []health.Cut{{What: health.KeptRecords, Hours: int64(c.Kept.Hours())}}
	}
	for _, line := range p.Lines {
		state := l.state.line(line.ID)
		if l.state.Age < state.Overruns.Until {
			s.Overrun = append(s.Overrun, line.ID)
		}
		if l.state.Age < state.Undated.Until {
			s.Undated = append(s.Undated, line.ID)
		}
		s.Clocks = append(s.Clocks, l.wrongClocks(line.Nodes)...)
	}
	l.status.Store(&s)
}

func (l *Ledger) wrongClocks(nodes []fleet.Node) (wrong []health.Clock) {
	for _, node := range nodes {
		if behind := l.reported[node.ID].behind; behind.Abs() >= notableError {
			wrong = append(wrong, health.Clock{Node: node.ID, Ahead: -int64(behind.Round(time.Second).Seconds())})
		}
	}
	return wrong
}

// unmatched counts the last day's labels that fit no part. It leaves out the newest, whose records may be on their way.
func (l *Ledger) unmatched() (n int) {
	now := l.Now()
	for minute, count := range l.state.Unmatched {
		switch {
		case minute < minuteOf(now.Add(-day)) || minute > minuteOf(now.Add(day)):
			delete(l.state.Unmatched, minute)
		case minute < minuteOf(now.Add(-flushTimeout)):
			n += count
		}
	}
	return n
}

// lostInCrashes bounds the recent parts whose records were still in a node's memory when it crashed. Their labels have the
// right ids, and fit no part all the same.
func (l *Ledger) lostInCrashes() (parts int) {
	const (
		perCrash = 400 // ten seconds of a whole line at 40 parts a second
		labelled = 2 * day
	)
	for _, boots := range l.state.Stored {
		for _, b := range boots[:max(0, len(boots)-1)] {
			if !b.Closed && len(b.Runs) > 0 && l.Now().Sub(b.Runs[len(b.Runs)-1].Last.Sealed) < labelled {
				parts += perCrash
			}
		}
	}
	return parts
}
