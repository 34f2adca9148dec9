package linewatch

import (
	"math"
	"slices"
	"time"
)

// Haze or glare can blind every version while each frame stays within its band. It then shows in two ways, and neither is
// enough for an alarm: rejects fall, as they do with a good lot, and the frames' mean moves, as it does with another lamp.
// So the alarm takes both, and measures the move by how far the line's own lots have moved that mean.

const (
	// A period lasts at least periodLasts and has at least periodFrames. A window is the latest windowPeriods.
	periodLasts, periodFrames = 15 * time.Second, 50
	windowPeriods             = 9
	// leastWindows is how much history it takes to know how a line's lots differ.
	leastWindows = 7
	// movedBy is how many deviations a window must lie from the usual. leastDeviation, in octaves, keeps that above 13%.
	movedBy, leastDeviation = 4.5, 0.04
	// keptLights is how many other means a camera remembers as harmless.
	keptLights = 8
)

// lightFeatures leaves out Headroom, which only mirrors the brightness.
var lightFeatures = [...]Feature{Brightness, Contrast, SharpAcross, SharpDown}

// point has the mean of each of the lightFeatures, in octaves.
type point [len(lightFeatures)]float64

type matrix [len(point{})]point

// light follows the mean of one input's frames.
type light struct {
	// Periods has the latest two windows. Only the older is learnt, so that a fault is not usual before it is proven.
	Periods []point `json:"periods,omitempty"`
	// OfPeriods and OfWindows are how the means of those have varied, until the track's age was Learnt.
	OfPeriods moments       `json:"of_periods,omitzero"`
	OfWindows moments       `json:"of_windows,omitzero"`
	Learnt    time.Duration `json:"learnt,omitempty"`
	// Harmless has the means that a person has accepted, or under which the rejects stayed as usual.
	Harmless []point `json:"harmless,omitempty"`
	// Moved says that the latest window is unusual, and Fall is the evidence for a fall in rejects since.
	Moved bool    `json:"moved,omitempty"`
	Fall  float64 `json:"fall,omitempty"`
	// Blamed says that the move has raised an alarm. Accepted makes the next window harmless: only what comes after an
	// acceptance can tell a new product from a repair.
	Blamed   bool `json:"blamed,omitempty"`
	Accepted bool `json:"accepted,omitempty"`

	// sum and frames are of the period that began at the track's age began.
	sum    point
	frames float64
	began  time.Duration
}

// fall is what one node's counts say of a fall in rejects.
type fall struct {
	evidence float64
	proven   bool
}

// add reports whether the frames have moved and the rejects have fallen.
func (l *light) add(age time.Duration, counts *FrameCounts, rejects fall, alarmed bool) (rings bool) {
	for i, f := range lightFeatures {
		for bin, n := range counts.Passed[f] {
			l.sum[i] += n * float64(bin) / binsPerOctave
		}
	}
	l.frames += counts.Passed[Contrast].total()
	if l.frames >= periodFrames && age-l.began >= periodLasts {
		l.endPeriod(age, alarmed)
	}
	if !l.Moved {
		l.Fall, l.Blamed = 0, false
		return false
	}
	// Otherwise a harmless change would wait for the day on which rejects fall by chance.
	if l.Fall += rejects.evidence; l.Fall <= -1 && !alarmed {
		l.forgive()
		return false
	}
	l.Blamed = l.Blamed || rejects.proven
	return rejects.proven
}

func (l *light) endPeriod(age time.Duration, alarmed bool) {
	for i := range l.sum {
		l.sum[i] /= l.frames
	}
	l.Periods = append(l.Periods[max(0, len(l.Periods)+1-2*windowPeriods):], l.sum)
	l.sum, l.frames, l.began = point{}, 0, age
	if len(l.Periods) == 2*windowPeriods && !alarmed {
		kept := math.Exp(-float64(age-l.Learnt) / float64(memory))
		l.OfPeriods.add(kept, l.Periods[0])
		l.OfWindows.add(kept, meanOf(l.Periods[:windowPeriods]))
		l.Learnt = age
	}
	if len(l.Periods) < windowPeriods {
		return
	}
	if l.Moved = l.isUnusual(l.window()); l.Moved && l.Accepted {
		l.forgive()
	}
	l.Accepted = false
}

func (l *light) window() point { return meanOf(l.Periods[len(l.Periods)-windowPeriods:]) }

func (l *light) forgive() {
	l.Harmless = append(l.Harmless[max(0, len(l.Harmless)+1-keptLights):], l.window())
	l.Moved, l.Blamed = false, false
}

func (l *light) isUnusual(window point) bool {
	if l.OfWindows.N < leastWindows*windowPeriods {
		return false
	}
	spread := l.spread()
	near := func(usual point) bool { return spread.deviations(window, usual) <= movedBy }
	return !near(l.OfWindows.Mean) && !slices.ContainsFunc(l.Harmless, near)
}

// spread returns the covariance to expect of a window's mean. A short history understates that, so the periods' own, which
// is never less, counts as a few windows. And the longer the lots last, the fewer of them the history has seen.
func (l *light) spread() (m matrix) {
	const priorWindows, caution = 4, 8
	windows := l.OfWindows.N / windowPeriods
	lasting := min(0.99, l.OfWindows.Covariance.trace()/max(zeroBelow, l.OfPeriods.Covariance.trace()))
	widened := 1 + caution/(windows*(1-lasting)*(1-lasting))
	for i := range m {
		for j := range m {
			m[i][j] = widened * (priorWindows*l.OfPeriods.Covariance[i][j] + windows*l.OfWindows.Covariance[i][j]) / (priorWindows + windows)
		}
		m[i][i] += leastDeviation * leastDeviation
	}
	return m
}

// reset drops the periods, which may show a fault.
func (l *light) reset() {
	l.Periods, l.sum, l.frames, l.Moved, l.Fall, l.Blamed = nil, point{}, 0, false, 0, false
}

// moments has the mean and covariance of N points.
type moments struct {
	N          float64 `json:"n"`
	Mean       point   `json:"mean"`
	Covariance matrix  `json:"covariance"`
}

// add first weighs the earlier points by kept.
func (m *moments) add(kept float64, p point) {
	m.N = kept*m.N + 1
	for i := range p {
		p[i] -= m.Mean[i]
		m.Mean[i] += p[i] / m.N
	}
	for i := range p {
		for j := range p {
			m.Covariance[i][j] = (1 - 1/m.N) * (m.Covariance[i][j] + p[i]*p[j]/m.N)
		}
	}
}

func meanOf(points []point) (mean point) {
	for _, p := range points {
		for i := range p {
			mean[i] += p[i] / float64(len(points))
		}
	}
	return mean
}

func (m matrix) trace() (sum float64) {
	for i := range m {
		sum += m[i][i]
	}
	return sum
}

// deviations returns the Mahalanobis distance of two points, by taking each feature out of the later ones in turn.
func (m matrix) deviations(a, b point) float64 {
	var squares float64
	for i := range m {
		apart := a[i] - b[i]
		squares += apart * apart / m[i][i]
		for j := i + 1; j < len(m); j++ {
			slope := m[j][i] / m[i][i]
			a[j] -= slope * apart
			for k := range m {
				m[j][k] -= slope * m[i][k]
			}
		}
	}
	return math.Sqrt(squares)
}

// thirdEvidence is a bet that rejects come a third as often as usual. A stretch has one or none, and the usual share of
// those that have one is bounded, so that no single stretch proves much.
func thirdEvidence(usual, stretch rate) float64 {
	without := 1 - min(0.95, usual.least()*stretch.Chances)
	switch fewer := math.Cbrt(without); {
	case without == 1:
		return 0
	case stretch.Events == 0:
		return math.Log(fewer/without) / math.Log(odds)
	default:
		return math.Log((1-fewer)/(1-without)) / math.Log(odds)
	}
}
