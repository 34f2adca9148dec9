package linewatch

import (
	"math"
	"time"
)

// cusum is a cumulative sum of the evidence for one sign, in units of what an alarm needs. It never falls below zero, so
// a long sound past does not delay an alarm, and never rises above two, so a long fault does not prolong one.
type cusum struct {
	Level float64 `json:"level,omitempty"`
	// Over is the track's age when the level last reached one.
	Over time.Duration `json:"over,omitempty"`
}

// add reports whether the sign shows now, and has been proven for as long as the delay.
func (c *cusum) add(age, delay time.Duration, evidence float64) (rings bool) {
	if c.Level < 1 {
		c.Over = age
	}
	c.Level = min(2, max(0, c.Level+evidence))
	return c.Level >= 1 && evidence > 0 && age-c.Over >= delay
}

// rate is so many events in so many chances.
type rate struct {
	Events  float64 `json:"events,omitempty"`
	Chances float64 `json:"chances,omitempty"`
}

func (r rate) plus(other rate) rate {
	return rate{max(0, r.Events+other.Events), max(0, r.Chances+other.Chances)}
}

func (r rate) share() float64 { return r.Events / max(1, r.Chances) }

// likely is near the share, and never zero.
func (r rate) likely() float64 { return (r.Events + 0.5) / (r.Chances + 1) }

// least and most allow for the luck in a short history.
func (r rate) least() float64 { return max(0, r.Events-2*math.Sqrt(r.Events)) / (r.Chances + 1) }
func (r rate) most() float64  { return (r.Events + 1 + 2*math.Sqrt(r.Events+1)) / (r.Chances + 1) }

// generous allows for it too, but is zero for what has not happened lately.
func (r rate) generous() float64 {
	events := math.Round(r.Events)
	return (events + math.Sqrt(events)) / max(1, r.Chances)
}

// rateTest compares a rate with its own past.
type rateTest struct {
	cusum
	Usual rate `json:"usual,omitzero"`
	// Suspect is what has come since the level left zero. It joins Usual only once the level is back, or a fault would
	// become usual while it was being proven.
	Suspect rate `json:"suspect,omitzero"`
	// Learnt is the track's age when Usual last changed.
	Learnt time.Duration `json:"learnt,omitempty"`
	// Former is usual again if the trial of an acceptance shows a repair.
	Former rate   `json:"former,omitzero"`
	Trial  *trial `json:"trial,omitempty"`
}

// try takes parts that were judged after the last acceptance.
func (t *rateTest) try(age time.Duration, seen rate) {
	over, repaired := t.Trial.add(age, seen)
	if over {
		t.Trial = nil
	}
	if repaired {
		t.Usual = t.Former
	}
}

func (t *rateTest) add(age, delay time.Duration, seen rate, evidence float64) (rings bool) {
	rings = t.cusum.add(age, delay, evidence)
	t.Suspect = t.Suspect.plus(seen)
	if t.Level == 0 {
		kept := math.Exp(-float64(age-t.Learnt) / float64(memory))
		t.Usual, t.Suspect, t.Learnt = rate{kept * t.Usual.Events, kept * t.Usual.Chances}.plus(t.Suspect), rate{}, age
	}
	return rings
}

// reset drops the evidence. If it is accepted, a rate that has plainly moved becomes the usual one, on trial.
func (t *rateTest) reset(accepted bool) {
	if accepted && t.Level >= 0.5 {
		if t.Trial == nil {
			t.Former = t.Usual
		}
		t.Usual, t.Trial = t.Suspect, &trial{Accepted: t.Suspect.likely(), Repaired: t.Former.likely()}
	}
	t.cusum, t.Suspect = cusum{}, rate{}
}

const (
	// odds is what a bet must win for an alarm.
	odds = 3000
	// further is the factor beyond its limit on which a rate is bet to be.
	further = 3
)

// fallEvidence is a Poisson bet that a rate is under a quarter of the usual. Defect rates drift by nearly that much.
func fallEvidence(usual, seen rate) float64 { return bet(usual.least()/4, 1.0/further, seen) }

func bet(limit, factor float64, seen rate) float64 {
	return (seen.Events*math.Log(factor) - (factor-1)*limit*seen.Chances) / math.Log(odds)
}
