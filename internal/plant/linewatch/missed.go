package linewatch

import (
	"slices"
	"strings"

	"kestrel/internal/health"
)

// An agent that was only away when an alarm began still knows what is usual. It takes the sign as proven, and its own tests
// then end the alarm as they would one that they had raised.

// continues reports whether the track's history has the same idea of the usual as the one with that summary.
func (t *Track) continues(other Summary) bool {
	return !t.Learning() && t.Inherited == nil && t.Accepted.Equal(other.Accepted)
}

// addMissed takes those alarms that the track lacks, and reports whether there were any.
func (t *Track) addMissed(alarms []Alarm) (added bool) {
	for _, a := range alarms {
		if slices.ContainsFunc(t.Alarms(), func(own Alarm) bool { return own.Sign == a.Sign }) {
			continue
		}
		for _, sum := range t.sumsOf(a) {
			*sum = cusum{Level: 2, Over: t.Age}
		}
		t.Missed, added = append(t.Missed, a), true
	}
	return added
}

// sumsOf returns the evidence for an alarm in those tests that have learnt what is usual.
func (t *Track) sumsOf(a Alarm) (sums []*cusum) {
	add := func(sign health.Sign, ready bool, sum *cusum) {
		if sign == a.Sign && ready {
			sums = append(sums, sum)
		}
	}
	for input, c := range t.Cameras {
		ready := c.ready() && strings.TrimSuffix(input, preparedMark) == a.Input
		add(health.FramesFrozen, ready, &c.Frozen)
		for f, sign := range blankSigns {
			add(sign, ready, &c.Blank[f])
		}
		for f, signs := range shiftSigns {
			for way, sign := range signs {
				add(sign, ready, &c.Shifts[f][way])
			}
		}
	}
	for _, v := range t.Versions {
		add(health.RejectsFell, v.Rejects.Usual.least() > 0, &v.Rejects.cusum)
		for way := range v.Shifts {
			add(health.ScoresShifted, v.Scores.ready(), &v.Shifts[way])
		}
	}
	add(health.RejectsSurged, t.Surge.Usual.Chances >= surgeHistory, &t.Surge.cusum)
	add(health.RecallFell, t.Audits.Usual.Chances > 0, &t.Audits.cusum)
	add(health.DefectsFell, t.Confirmed.Usual.least() > 0, &t.Confirmed.cusum)
	return sums
}

// adopt makes a missed alarm the track's own if it has a test of what the line now runs, and reports whether it has.
func (t *Track) adopt(a Alarm, c Counts) bool {
	own, shown := &t.OnParts, a.Sign == health.RejectsSurged && t.Surge.Level >= 1
	for name := range c.Verdicts {
		shown = shown || t.Versions[name] != nil && t.Versions[name].shows(a.Sign)
	}
	for input := range c.Frames {
		shown = shown || t.Cameras[input] != nil && t.Cameras[input].shows(a.Sign)
	}
	if t.labelsShow(a.Sign) {
		own, shown = &t.OnLabels, true
	}
	if shown {
		own.update(t.Age, a.Since, findings{Alarm: a}, true)
	}
	return shown
}
