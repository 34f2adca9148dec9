package gate

import (
	"reflect"
	"strings"
	"testing"

	"kestrel/internal/health"
)

func TestPartsCountOnceWhenWindowsLengthen(t *testing.T) {
	at := func(window int64, level uint8, caught int64) health.Tally {
		n := tally("p01/l01", 1, health.Counts{Both: cellOf(caught, caught, caught)})
		n.Window, n.Level = window, level
		return n
	}
	held := []health.Tally{at(8, 0, 10), at(9, 0, 10), at(10, 0, 30), at(11, 0, 30), at(4, 1, 25), at(5, 1, 40), at(6, 1, 5)}
	want := []health.Tally{at(4, 1, 25), at(5, 1, 60), at(6, 1, 5)}
	decide := func(tallies []health.Tally) Decision {
		return Decide(with(canary(sound), func(in *Input) { in.Tallies = tallies }))
	}
	if got := distinct(held); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(decide(held), decide(want)) {
		t.Errorf("got %+v, want %+v and the same decision", got, want)
	}
}

func TestOneMissingDefectIsSingular(t *testing.T) {
	for caught := range int64(600) {
		if reason := Decide(canary(compared(caught, 0, 0))).Reason; strings.Contains(reason, "about 1 more labelled defect to") {
			return
		}
	}
	t.Error("no count of defects leaves one missing")
}
