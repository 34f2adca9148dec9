package labelfile

import (
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"
)

// gives checks a file's labels, or the error that refuses it, once its unknown columns are left out.
func gives(t *testing.T, text string, options Options, want string) {
	t.Helper()
	options.Line = "l01"
	got, err := labelsOf(text, leavingOut(text, options))
	if err != nil {
		got = err.Error()
	}
	if !regexp.MustCompile("^" + want + "$").MatchString(got) {
		t.Errorf("%q gives %q, want %q", text, got, want)
	}
}

func resultIn(column string) Mapping { return Mapping{Columns: map[Field]string{Result: column}} }

func TestNamingTheResultsColumnKeepsItsSavedWords(t *testing.T) {
	for _, c := range []struct{ other, named, want string }{
		{"comment", "status", "A-1 defective"},
		{"comment", "comment", "A-1 good"},
		{"result", "status", ".*give --good and --defective too"},
	} {
		saved := Saved{Header: Header{"part", "status", c.other}, Mapping: Mapping{Defective: []string{"accepted"}}}
		gives(t, "part,status,"+c.other+"\nA-1,accepted,accepted\n", Options{Mapping: resultIn(c.named), Known: Known{Mappings: []Saved{saved}}}, c.want)
	}
}

func TestOneModelsColumnIsNeverSavedForAnother(t *testing.T) {
	for column, model := range map[string]string{"top": "", "top result": "", "outside": "top"} {
		options := Options{Mapping: resultIn(column), Model: "bore", Known: Known{Models: []string{"top", "bore"}}}
		options.ResultModel = model
		gives(t, "part,"+column+"\nA-1,OK\n", options, ".*is about the model top, not bore.*")
		options.Model = "Top"
		gives(t, "part,"+column+"\nA-1,OK\n", options, "A-1 good")
	}
}

func TestASecondHeaderIsNoLabelUnderAnyWord(t *testing.T) {
	options := Options{Mapping: resultIn("review")}
	options.Defective = []string{anyOtherWord}
	for _, header := range []string{"part,review,camera", "camera,review,part", "serial,lab,vision", "Barcode,Befund,Kamera"} {
		gives(t, "part,camera,review\nA-1,OK,OK\n"+header+"\nA-2,crack,OK\n", options, "f.csv:3: .*another header.*")
	}
}

func TestAnIDThatBeginsWithAHashIsNoCommentBesideAnEmptyResult(t *testing.T) {
	const text = "part,defective\n#1040,yes\n# second shift\n#1041,\n"
	gives(t, text, Options{Mapping: Mapping{Good: []string{""}}}, "#1040 defective, #1041 good")
	gives(t, text, Options{}, "f.csv:4: .*is empty.*")
	gives(t, "part,defective\n#1041,\n", Options{Mapping: Mapping{Good: []string{""}, HashRows: asLabels}}, "#1041 good")
	gives(t, "part,defective\n#1041,\n", Options{Mapping: Mapping{Good: []string{""}}}, "f.csv:2: .*a comment or a label")
	gives(t, "part,defective\n#10,yes\n#shift2\n#----,\n#11,no\n", Options{}, "#10 defective, #11 good")
	gives(t, "part,defective\nA-1,yes\n#2026-03-02\n", Options{}, "A-1 defective")
}

func TestCorrectionsThatGiveASharedPartTwoDefectsMustNameTheirModels(t *testing.T) {
	options := Options{Correction: true, Known: Known{Models: []string{"top", "bore"}}}
	gives(t, "part,result,class\nA-1,NOK,crack\nA-1,NOK,burr\n", options, "f.csv:3: .*another class on line 2.*")
	gives(t, "part,result,class\nA-1,NOK,crack\nA-1,NOK,crack\n", options, "A-1 defective")
	gives(t, "part,model,result,class\nA-1,top,NOK,crack\nA-1,bore,NOK,burr\n", options, "A-1 defective, A-1 defective")
}

func TestAFilledInTraceNamesEachVerdictByItsTime(t *testing.T) {
	const text = "part,time,line,node,second_opinion,score,result\n7,2026-03-02T06:00:30.125Z,p01/l01,p01/l01/n1,,0.1,NOK\n"
	f, err := Read("f.csv", strings.NewReader(text), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var judged time.Time
	for row := range f.Rows() {
		judged = row.Judged
	}
	if got := judged.Format(time.RFC3339Nano); got != "2026-03-02T06:00:30.125Z" {
		t.Errorf("the label is for the verdict of %s", got)
	}
}

func TestNumbersUnderIDAreNotTakenForPartsBesideOtherIDs(t *testing.T) {
	for _, rows := range []string{"1,41,NOK\n2,57,OK\n", "7001,K41,NOK\n7005,K57,OK\n", "1,41,NOK\n",
		"1,41,NOK\n2,41,NOK\n3,57,OK\n4,57,OK\n", "1,41,NOK\n2,,OK\n3,57,OK\n", "1,41,NOK\n2,NOREAD,OK\n3,57,OK\n", "1,KA 41,NOK\n2,KA 57,OK\n",
		"1,KAXQ,NOK\n2,KAXR,OK\n"} {
		_, err := labelsOf("ID,Piece,Result\n"+rows, Options{Line: "l01"})
		if q, asks := errors.AsType[*Question](err); !asks || !offers(q, Flag{Part.Flag(), "Piece"}) {
			t.Errorf("%q gives %v", rows, err)
		}
	}
	gives(t, "id,date,score,shift,result\n41,2026-03-02,0.9,1,NOK\n57,2026-03-03,0.2,1,OK\n", Options{}, "41 defective, 57 good")
	gives(t, "id,result,inspector\n100234,NOK,4711\n", Options{}, "100234 defective")
	gives(t, "id,order,result\nA-1,41,NOK\nA-2,57,OK\n", Options{}, "A-1 defective, A-2 good")
}

func TestTwoViewsInATraceMustAgree(t *testing.T) {
	const first = "part,time,node,second_opinion,result\n7,2026-03-02T06:00:30Z,n1,,OK\n"
	gives(t, first+"7,2026-03-02T06:00:31Z,n1,,NOK\n", Options{}, "f.csv:3: .*opposite result on line 2.*")
	gives(t, first+"7,2026-03-02T08:00:31Z,n1,,NOK\n", Options{}, "7 good, 7 defective")
}

func TestATraceWhoseTimesWereRewrittenCanGoWithoutThem(t *testing.T) {
	const text = "part,time,node,second_opinion,result\n7,03/02/2026 06:00,n1,,NOK\n"
	_, err := labelsOf(text, Options{Line: "l01"})
	q, asks := errors.AsType[*Question](err)
	if !asks || len(q.Answers) != 1 {
		t.Fatalf("the file gives %v", err)
	}
	gives(t, text, Options{}.with(q.Answers[0].Flags), "7 defective")
}
