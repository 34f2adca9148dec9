package ledger

import (
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

// drift says how a boot's start seemed to differ from its present one at earlier uptimes, as the clocks ran apart. Without it
// a rebuild would date old parts by today's start. Its points are in order, and are joined by straight lines.
type drift []driftPoint

// driftPoint is in milliseconds.
type driftPoint struct {
	Uptime int64 `json:"u"`
	Offset int64 `json:"o"`
}

// maxDriftPoints keeps the history of a large plant small, since each change saves it.
const maxDriftPoints = 64

// moved returns the drift after the start has moved, at some time between two uptimes.
func (d drift) moved(by, from, to time.Duration) drift {
	if len(d) == 0 || d[len(d)-1].Uptime < from.Milliseconds() {
		d = append(d, driftPoint{Uptime: from.Milliseconds()})
	}
	for i := range d {
		d[i].Offset -= by.Milliseconds()
	}
	d = append(d, driftPoint{Uptime: max(to.Milliseconds(), d[len(d)-1].Uptime+1)})
	for len(d) > maxDriftPoints {
		least := 1
		for i := 2; i < len(d)-1; i++ {
			if d.bend(i) < d.bend(least) {
				least = i
			}
		}
		d = slices.Delete(d, least, least+1)
	}
	return d
}

// bend is the area by which the curve would change without a point.
func (d drift) bend(i int) float64 {
	return math.Abs(d[i-1].towards(d[i+1], d[i].Uptime)-float64(d[i].Offset)) * float64(d[i+1].Uptime-d[i-1].Uptime)
}

func (p driftPoint) towards(next driftPoint, uptime int64) float64 {
	return float64(p.Offset) + float64(next.Offset-p.Offset)*float64(uptime-p.Uptime)/float64(next.Uptime-p.Uptime)
}

// at returns what to add to the present start for an uptime.
func (d drift) at(uptime time.Duration) time.Duration {
	ms := uptime.Milliseconds()
	switch i := slices.IndexFunc(d, func(p driftPoint) bool { return p.Uptime >= ms }); i {
	case -1:
		return 0
	case 0:
		return time.Duration(d[0].Offset) * time.Millisecond
	default:
		return time.Duration(d[i-1].towards(d[i], ms)) * time.Millisecond
	}
}

// moveStart dates a running boot anew, but for the blocks that have been counted. It needs the turn.
func (l *Ledger) moveStart(node fleet.NodeID, s part.Shipment, start time.Time) {
	h := l.history
	if boot, old := l.state.Stored.Boot(node, s.Boot), h.Starts[s.Boot]; boot != nil && len(boot.Runs) > 0 && !old.IsZero() {
		by := start.Truncate(time.Millisecond).Sub(old.Truncate(time.Millisecond)) // so that no rounding adds up
		h.Drifts[s.Boot] = h.Drifts[s.Boot].moved(by, boot.Runs[len(boot.Runs)-1].Last.Uptime, s.Uptime)
	}
	set(h, h.Starts, s.Boot, start)
}
