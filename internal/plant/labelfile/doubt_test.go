package labelfile

import (
	"errors"
	"slices"
	"testing"
)

// A plant saves --defective '*' on a file with OK, crack and dent, and it then reads every later one.
func TestAnyOtherWordMakesNoDefectOfAGoodOrUnseenPart(t *testing.T) {
	options := Options{Line: "l01", Mapping: Mapping{Defective: []string{anyOtherWord}}}
	for _, word := range []string{"OK - dust only", "i.O. (Staub)", "OK?", "crack?", "#N/A", "#NV", "n/a", "NULL", "none", "yes", "1"} {
		got, err := labelsOf("part,result\nA-1,OK\nA-2,crack\nA-3,"+word+"\n", options)
		if q, asks := errors.AsType[*Question](err); !asks || len(q.Answers) != 2 {
			t.Errorf("%q: got %q, %v", word, got, err)
		}
	}
	const want = "A-1 defective, A-2 defective, A-3 defective"
	if got, err := labelsOf("part,result\nA-1,NOK - crack\nA-2,no thread\nA-3,#7 burr\n", options); got != want {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAColumnOfPlantsIsOfferedUnderAnyName(t *testing.T) {
	const text = "location,part,result\np01,A-1,OK\np02,A-2,NOK\n"
	if got := meanings(t, text, Options{Line: "l01", Known: Known{Plant: "p01"}}); !slices.Contains(got, "A-1 good") || !slices.Contains(got, "A-1 good, A-2 defective") {
		t.Errorf("the answers give %q", got)
	}
}

// On a line whose counter comes round within ten minutes, the queue lists one id for several parts.
func TestAFilledInQueueMayGiveTwoLapsOppositeResults(t *testing.T) {
	const first = "part,line,judged,second_look,result\n17,l01,2026-03-02T06:00:30.007Z,no,OK\n"
	const nextLap = "17,l01,2026-03-02T06:02:30.307Z,no,NOK\n"
	if got, err := labelsOf(first+nextLap, Options{}); got != "17 good, 17 defective" {
		t.Errorf("got %q, %v", got, err)
	}
	if got, err := labelsOf(first+"17,l01,2026-03-02T06:00:30.007Z,no,NOK\n", Options{}); err == nil {
		t.Errorf("one verdict with both results: got %q", got)
	}
	if got, err := labelsOf(first+nextLap, Options{Correction: true}); err == nil {
		t.Errorf("opposite corrections, perhaps of two views: got %q", got)
	}
}

func TestAColumnWithThePlantsNamesIsOfferedInAnySpelling(t *testing.T) {
	options := Options{Line: "l01", Known: Known{Plant: "p01", Lines: []string{"l01", "l02", "2"}, Models: []string{"hub"}}}
	for cell, field := range map[string]Field{"P01": Plant, `="p01"`: Plant, "L02": Line, "p01/l02": Line, `="Hub"`: Model} {
		_, err := labelsOf("part,place,result\nA-1,"+cell+",NOK\n", options)
		if q, asks := errors.AsType[*Question](err); !asks || !offers(q, Flag{field.Flag(), "place"}) {
			t.Errorf("%s gives %v", cell, err)
		}
	}
}

func TestARowThatASeparatorHasShiftedIsRefusedAlsoIfItsLastCellIsEmpty(t *testing.T) {
	const header = "part,depth,defective,class\n"
	gives(t, header+"A-1,3,0,\nA-2,2,0,1,\n", Options{}, "f.csv:3: the row has 5 cells.*")
	gives(t, header+"A-1,3,0,,\nA-2,2,1,crack,\n", Options{}, "A-1 good, A-2 defective.*")
	gives(t, header+"A-1,3,0\nA-2,2,1,,\n", Options{}, "A-1 good, A-2 defective")
	gives(t, "part,defective,class\nA-1,0\nA-2,1,crack,\n", Options{}, "A-1 good, A-2 defective.*")
}

func TestAFileWhoseEveryRowMayBeShiftedToAnotherResultIsRefused(t *testing.T) {
	const header = "part,depth,defective,inspector\n"
	gives(t, header+"A-1,2,0,1,\nA-2,3,0,1,\n", Options{}, "f.csv:2: the row has 5 cells.*")
	gives(t, header+"A-1,2,0,Ann,\nA-2,3,1,Ann,\n", Options{}, "A-1 good.*, A-2 defective.*")
	gives(t, header+"A-1,2,0,1,,\n", Options{}, "f.csv:2: the row has 6 cells.*")

	const unusual = "part,depth,result,inspector\n"
	gives(t, unusual+"A-1,2,0,1,\n", Options{Mapping: Mapping{Good: []string{"0"}, Defective: []string{"1"}}}, "f.csv:2: the row has 5 cells.*")
	gives(t, unusual+"A-1,2,OK,Ann,\n", Options{Mapping: Mapping{Defective: []string{anyOtherWord}}}, "A-1 good.*")
}

func TestTheAdviceOnASeparatorAtTheEndOfEachRowGetsASoundFileRead(t *testing.T) {
	for header, rows := range map[string]string{
		"part,inspector,defective,second_look": "\nA-1,Ann,yes,no,\n",
		"part;date;defective;shift":            "\nA-1;2027-01-09;1;0;\n",
	} {
		gives(t, header+rows, Options{}, ".*end the header with as many separators as the rows")
		gives(t, header+header[4:5]+rows, Options{}, "A-1 defective.*")
	}
}

func TestACorrectionOrSecondLookWithAClassFollowsItsLabel(t *testing.T) {
	for _, column := range []string{"correction", "second look"} {
		gives(t, "part,result,class,"+column+"\nA-1,OK,,\nA-2,OK,,\nA-2,NOK,pit,yes\n", Options{}, "A-1 good, A-2 good, A-2 defective.*")
	}
}

func TestOppositeCorrectionsClashIfOnlyOneHasATime(t *testing.T) {
	const header, with, without = "part,judged,result\n", "17,2026-03-02T06:00:30Z,OK\n", "17,,NOK\n"
	for _, rows := range []string{with + without, without + with} {
		gives(t, header+rows, Options{Correction: true}, ".*opposite result on line 2.*")
	}
}
