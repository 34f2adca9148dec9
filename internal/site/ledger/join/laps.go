package join

import (
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

// Laps tells a counter that comes round too soon from further cameras, without waiting for an id to outlast Rest.
// Further cameras give each part the same number of views, while new ids keep coming. Once a counter has come round, no
// new id comes, and every id gains views. The zero value is a line that has judged nothing.
type Laps struct {
	// Newest is when the last new part was judged, in Unix milliseconds on the plant's clock.
	Newest int64 `json:"newest,omitempty"`
	// Peak is the most views that a part has had, and PeakID its id. That may be a scanner's word for no read.
	Peak   int    `json:"peak,omitempty"`
	PeakID string `json:"peak_id,omitempty"`
	// Most is the most views that two ids have had, and Usual what that was when the last unknown id came.
	Most  int `json:"most,omitempty"`
	Usual int `json:"usual,omitempty"`
	// Excess counts the views since the last new part that were too many for their part, up to lapped. LastID had the latest.
	Excess int    `json:"excess,omitempty"`
	LastID string `json:"last_id,omitempty"`
}

const (
	// extraViews allows for retries, and for a first tray of parts that passes the cameras one at a time.
	extraViews = 2
	// lapped is the Excess that shows a counter, and not a station that repeats a frame.
	lapped = 30
)

// notePart takes a new part. A counter gives no unknown id after a pause, so it stays known for what it is.
func (l *Laps) notePart(at int64, use Use) {
	l.Newest = at
	l.Most = max(l.Most, 1)
	if use == NewID {
		l.Usual, l.Excess = l.Most, 0
	} else if l.Excess < lapped { // carriers rest and come again between the further views, and a counter's ids do not
		l.Excess = 0
	}
}

// noteView takes a part's further view. stated is the most views that the fleet file gives a part, or zero.
func (l *Laps) noteView(id string, views, stated int, at int64) {
	if l.Excess < lapped && views > max(l.Usual, stated)+extraViews && at > l.Newest+part.Together.Milliseconds() && id != l.LastID {
		l.Excess++
		l.LastID = id
	}
	if l.Excess < lapped {
		if id != l.PeakID {
			l.Most = max(l.Most, min(views, l.Peak))
		}
		if views > l.Peak {
			l.Peak, l.PeakID = views, strings.Clone(id)
		}
	}
}

// tooMany reports whether the line's counter comes round too soon, and so many views must be of several parts.
func (l *Laps) tooMany(views, stated int) bool {
	return l.Excess == lapped && views > max(l.Usual, stated)
}

// hasLaps reports whether a part's verdicts are too many for one. They are not dealt out into runs of so many views: one lost
// or resent frame would shift every later run, and give labels to the wrong parts.
func (l *Line) hasLaps(p *Part) bool {
	if !l.Cameras.IDsComeRound {
		return l.Laps.tooMany(p.mostViews(), l.Cameras.MostViews())
	}
	views := map[fleet.ModelName]int{}
	for _, v := range p.verdicts {
		views[v.model]++
		if views[v.model] > max(1, l.Cameras.ViewsOf(v.model)) {
			return true
		}
	}
	return false
}
