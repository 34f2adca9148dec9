package gate

import (
	"slices"
	"testing"
)

func overturned(o Observation) Observation {
	o.SecondLook = Good
	return o
}

// checkedShift is ten sound minutes of a line whose lab gives second looks, and whose versions disagree on so many defects each way.
func checkedShift(each int64) []lot {
	return []lot{
		{100 - each, caughtDefect}, {each, confirmed(lostDefect)}, {each, confirmed(gainedDefect)}, {1, overturned(lostDefect)}, {1, overturned(gainedDefect)},
		{50, jointReject}, {50, droppedReject}, {50, addedReject}, {24000, cleanPass},
	}
}

func TestWhatTheLabelAlarmHolds(t *testing.T) {
	after := func(lots ...lot) []lot {
		return append(lots, lot{100, caughtDefect}, lot{50, droppedReject}, lot{50, addedReject}, lot{24000, cleanPass})
	}
	for name, c := range map[string]struct {
		usual []lot
		lots  []lot
		want  []string
	}{
		"first labels, before any second look": {checkedShift(1), after(lot{9, lostDefect}, lot{1, gainedDefect}), []string{"hold p01"}},
		"the same, once overturned":            {checkedShift(1), after(lot{9, overturned(lostDefect)}, lot{1, gainedDefect}), nil},
		"a careless shift":                     {checkedShift(1), after(lot{6, lostDefect}, lot{6, gainedDefect}), nil},
		"harder parts, lost and gained alike":  {checkedShift(1), after(lot{12, confirmed(lostDefect)}, lot{12, confirmed(gainedDefect)}), nil},
		"a better version that loses more":     {checkedShift(1), after(lot{12, confirmed(lostDefect)}, lot{60, confirmed(gainedDefect)}), nil},
		"more lost and fewer gained":           {checkedShift(11), after(lot{17, confirmed(lostDefect)}, lot{4, confirmed(gainedDefect)}), []string{"hold p01"}},
	} {
		s := newSite(8)
		s.run(72, 8, c.usual...)
		if s.run(1, 8, c.lots...); !slices.Equal(s.story, c.want) {
			t.Errorf("%s: got %q, want %q", name, s.story, c.want)
		}
	}
}

// The second line has fewer than half of the first's defects.
func TestAHeldLinesLossCountsTowardsItsPlantsAlarm(t *testing.T) {
	slow := func(lost int64) []lot {
		return []lot{{40 - lost, caughtDefect}, {lost, confirmed(lostDefect)}, {24000, cleanPass}}
	}
	for name, c := range map[string]struct {
		first, second []lot
		want          []string
	}{
		"only the slow line loses": {checkedShift(1), slow(4), nil},
		"both lose":                {append([]lot{{12, confirmed(lostDefect)}}, checkedShift(1)...), slow(4), []string{"hold p01"}},
		"only the busy line loses": {append([]lot{{12, confirmed(lostDefect)}}, checkedShift(1)...), slow(0), []string{"hold p01/l01"}},
	} {
		s := newSite(2)
		s.run(72, 2, checkedShift(1)...)
		s.lines[0].shift(c.first...)
		s.lines[1].shift(c.second...)
		if s.obey(s.verdict(isPromoted)); !slices.Equal(s.story, c.want) {
			t.Errorf("%s: got %q, want %q", name, s.story, c.want)
		}
	}
}
