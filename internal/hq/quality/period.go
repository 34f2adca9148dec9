package quality

import (
	"maps"
	"math"
	"time"

	"kestrel/internal/fleet"
)

// Period has the parts that were judged in a stretch of time.
type Period struct {
	From   time.Time                 `json:"from"`
	To     time.Time                 `json:"to"`
	Plants map[fleet.PlantID]Figures `json:"plants"`
}

// Figures is what one plant, or several, counted in a period.
type Figures struct {
	All Counts `json:"all"`
	// Classes has the first three of the Counts for each class of defect.
	Classes map[string][3]float64 `json:"classes,omitempty"`
}

// Counts is a list, and not an object, because a log has very many. In a gain, as all of release 3's are, a correction can have made any of them negative.
type Counts [numCounts]float64

// The places in Counts, which are part of the format. All but parts and labels are at one rate of labelling.
const (
	// Of the parts that both versions scored: the defects that either rejected, that only the old one did, and that only the new one did.
	defects = iota
	lost
	gained
	parts
	labels
	// Of the parts that both versions scored: the good ones, and those of them that each rejected.
	goods
	newRejects
	oldRejects
	// Of all that the new version scored: the good parts, and those that it rejected.
	allGoods
	allRejects
	// Where passed parts are audited: all defects, and those that the new version missed.
	audited
	missed
	numCounts
)

func round(x float64) float64 { return math.Round(100*x) / 100 }

func (f *Figures) addClass(name string, counts [3]float64) {
	if counts == [3]float64{} {
		return
	}
	if f.Classes == nil {
		f.Classes = map[string][3]float64{}
	}
	for i, n := range f.Classes[name] {
		counts[i] = round(counts[i] + n)
	}
	f.Classes[name] = counts
}

func (f Figures) plus(other Figures) Figures {
	for i, n := range other.All {
		f.All[i] = round(f.All[i] + n)
	}
	f.Classes = maps.Clone(f.Classes)
	for name, counts := range other.Classes {
		f.addClass(name, counts)
	}
	return f
}

func (f Figures) negated() (minus Figures) {
	for i, n := range f.All {
		minus.All[i] = -n
	}
	for name, c := range f.Classes {
		minus.addClass(name, [3]float64{-c[0], -c[1], -c[2]})
	}
	return minus
}

func (p Period) plus(other Period) Period {
	if other.From.Before(p.From) {
		p.From = other.From
	}
	if other.To.After(p.To) {
		p.To = other.To
	}
	p.Plants = maps.Clone(p.Plants)
	for id, figures := range other.Plants {
		p.Plants[id] = p.Plants[id].plus(figures)
	}
	return p
}

// whole is the step that joins all periods.
const whole time.Duration = math.MaxInt64

// join makes one period of those that begin in the same step of the clock. Days begin at midnight, UTC.
func join(periods []Period, step time.Duration) (joined []Period) {
	for _, p := range periods {
		last := len(joined) - 1
		if last >= 0 && sameStep(joined[last], p, step) {
			joined[last] = joined[last].plus(p)
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}

func sameStep(a, b Period, step time.Duration) bool {
	return step == whole || a.From.Truncate(step).Equal(b.From.Truncate(step))
}

// stepFor returns the shortest round step that joins the periods into at most so many.
func stepFor(periods []Period, most int) time.Duration {
	const day = 24 * time.Hour
	fits := func(step time.Duration) bool {
		n := min(1, len(periods))
		for i := 1; i < len(periods); i++ {
			if !sameStep(periods[i-1], periods[i], step) {
				n++
			}
		}
		return n <= most
	}
	// Each step is a multiple of the one before, so that a period never has to be split.
	for _, step := range []time.Duration{time.Minute, 5 * time.Minute, 15 * time.Minute, 30 * time.Minute, time.Hour, 3 * time.Hour, 6 * time.Hour, day / 2} {
		if fits(step) {
			return step
		}
	}
	for step := day; step < whole/2; step *= 2 {
		if fits(step) {
			return step
		}
	}
	return whole
}

func thin(periods []Period) []Period {
	old := periods[:max(0, len(periods)-newPeriods)]
	return append(join(old, evenStep(old)), periods[len(old):]...)
}

// evenStep returns the shortest round step that makes the periods equally long, and few enough.
func evenStep(periods []Period) time.Duration {
	step := stepFor(periods, oldPeriods)
	for _, p := range periods {
		step = max(step, stepAround(p))
	}
	return step
}

// stepAround returns the shortest round step that holds the whole period.
func stepAround(p Period) time.Duration {
	return stepFor([]Period{p, {From: p.To.Add(-time.Second)}}, 1)
}
