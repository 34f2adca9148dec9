// Package serials is what HQ knows of how far each agent's record of totals has come. An agent on an old disk learns from
// that number that it has told more, and so does not work the same totals out again, which could show single labels.
//
// The leader has the numbers in memory, since they rise with every few labels. The log gets an agent's number when the agent
// falls silent, and loses it again before the leader takes a later total. So a new leader has the exact number, or none.
package serials

import (
	"maps"
	"time"
)

// silence is over two of an agent's longest pauses.
const silence = 7 * time.Second

// Last is the log's word on one agent.
type Last struct {
	Boot   uint64 `json:"boot,omitempty"`
	Serial uint64 `json:"serial"`
	// Final says that no leader has taken a total with a higher number.
	Final bool `json:"final,omitempty"`
}

// Saved has those by the agent's name. It is never changed in place.
type Saved map[string]Last

// With keeps the higher number of each agent, so that two entries may be committed in either order.
func (s Saved) With(news Saved) Saved {
	next := Saved{}
	maps.Copy(next, s)
	for name, last := range news {
		if last.Serial >= s[name].Serial {
			next[name] = last
		}
	}
	return next
}

// Report is what one exchange says of the agent's totals.
type Report struct {
	Boot, TotalsSerial uint64
	TotalsChecked      bool
}

// Heard is what one leader has heard, by the agent's name.
type Heard map[string]*agent

type agent struct {
	boot, serial uint64
	at           time.Duration
	// earlier is the highest number of the other boots, or nil if none is known.
	earlier *uint64
	// proposed is the last number that this leader has asked the log to keep as final.
	proposed uint64
}

// Take returns what must be committed before the leader may take the report. If that is nil, it has taken the report's
// number, and earlier is the answer to it.
func (h Heard) Take(saved Saved, name string, report Report, now time.Duration) (earlier *uint64, first Saved) {
	last, a := saved[name], h[name]
	switch {
	case a != nil:
	case last.Final:
		a = &agent{boot: last.Boot, serial: last.Serial, at: now}
	case report.TotalsChecked || report.TotalsSerial == 0: // release 5 gives neither
		a = &agent{boot: report.Boot, at: now}
	default:
		return nil, nil
	}
	h[name] = a
	if a.proposed > 0 && a.proposed >= last.Serial {
		last = Last{Serial: a.proposed, Final: true}
	}
	if last.Final && report.TotalsSerial > last.Serial {
		return nil, Saved{name: {Serial: last.Serial + 1}}
	}
	if report.Boot != a.boot {
		a.earlier = new(a.serial)
	}
	a.boot, a.serial, a.at = report.Boot, max(a.serial, report.TotalsSerial), now
	return a.earlier, nil
}

// Unsaved returns the numbers of silent agents that the log lacks. The caller must try to commit them.
func (h Heard) Unsaved(saved Saved, now time.Duration) Saved {
	news := Saved{}
	for name, a := range h {
		last := Last{Boot: a.boot, Serial: a.serial, Final: true}
		if now-a.at >= silence && a.serial > 0 && a.serial >= saved[name].Serial && last != saved[name] {
			news[name], a.proposed = last, a.serial
		}
	}
	return news
}
