package labelfile

import (
	"errors"
	"slices"
	"testing"
)

func TestAColumnOrWordThatMayMeanTheOppositeIsAskedAbout(t *testing.T) {
	options := Options{Line: "l01", Mapping: Mapping{Defective: []string{anyOtherWord}}}
	for _, text := range []string{
		"Part Number,Piece,Result\n7731,A-1,OK\n7731,A-2,OK\n7732,A-3,NOK\n",
		"part,time,node,result\n17,2026-03-02T06:00:30.007Z,n1,NOK\n",
		"S/N,Workpiece,Result\n1,W-7,NOK\n2,W-9,NOK\n",
		"part,result,Revisión\nA-1,OK,defectuoso\nA-2,OK,\n",
		"part,result,Contrôle\nA-1,OK,Défaut\nA-2,OK,\n",
		"part,result\nA-1,✓ OK\nA-2,crack\n",
		"part,result\nA-1,✔\nA-2,crack\n",
	} {
		got, err := labelsOf(text, options)
		if _, asks := errors.AsType[*Question](err); !asks {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
	for _, text := range []string{
		"Serial Number,Row,Result\nA-1,1,OK\nA-1,2,OK\nA-2,3,NOK\n",
		"part,result\nA-1,OK\nA-2,✗ crack\n",
		"part,result\nA-1,OK\nA-2,✗\n",
	} {
		if got, err := labelsOf(text, leavingOut(text, options)); got != "A-1 good, A-2 defective" {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

func TestATraceOfReusedIDsIsReadOnceItsSenderSaysSo(t *testing.T) {
	const text = "part,time,line,node,second_opinion,result\n17,2026-03-02T06:00:30.007Z,l01,n1,,OK\n17,2026-03-02T06:02:30.307Z,l01,n1,,NOK\n"
	_, err := labelsOf(text, Options{})
	q, asks := errors.AsType[*Question](err)
	if !asks {
		t.Fatalf("got %v", err)
	}
	if got, err := labelsOf(text, Options{}.with(q.Answers[0].Flags)); got != "17 good, 17 defective" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestATraceIsNoticedByAnyOfItsOwnColumns(t *testing.T) {
	for _, column := range []string{"node", "second_opinion", "score"} {
		_, err := labelsOf("part,time,"+column+",result\n17,2026-03-02T06:00:30.007Z,,NOK\n", Options{Line: "l01"})
		if q, asks := errors.AsType[*Question](err); !asks || !offers(q, Flag{Judged.Flag(), "time"}) {
			t.Errorf("beside %s: got %v", column, err)
		}
	}
}

func TestALabsOwnTimeIsNotTakenForATraces(t *testing.T) {
	rows, err := readOthersLeftOut("Serial,Node,Time,Result\n17,n1,2026-03-02T06:00:30.007Z,NOK\n")
	if !slices.ContainsFunc(rows, func(row Row) bool { return row.Judged.IsZero() }) {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestAColumnThatMentionsOneModelIsNotSavedForAnother(t *testing.T) {
	const text = "part,hub audit result,shaft audit result\nA-1,OK,NOK\n"
	for model, want := range map[string]bool{"hub": true, "shaft": false} {
		options := Options{Line: "l01", Model: model, Known: Known{Models: []string{"hub", "shaft"}}, Mapping: Mapping{Columns: map[Field]string{Result: "hub audit result"}}}
		if got, err := labelsOf(text, leavingOut(text, options)); (err == nil) != want {
			t.Errorf("for %s: got %q, %v", model, got, err)
		}
	}
}
