package labelfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// labelsOf says what a file gives, in the order of its rows.
func labelsOf(text string, options Options) (string, error) {
	f, err := Read("f.csv", strings.NewReader(text), options)
	if err != nil {
		return "", err
	}
	var got []string
	for _, row := range slices.SortedFunc(f.Rows(), func(a, b Row) int { return a.At - b.At }) {
		got = append(got, row.Part+" "+row.Result())
	}
	return strings.Join(got, ", "), nil
}

// Each file is right, and has the very bytes of one that means something else.
func TestEveryAnswerImportsTheFileAndOneGivesWhatWasMeant(t *testing.T) {
	const two = "A-1 good, A-2 defective"
	coarse, coarseLabels := "part,result\n", []string{}
	for n := range 200 {
		id := fmt.Sprintf("20260302060%03d%03d", n, n*min(n%3, 1)) // one of three stations has no milliseconds
		coarse, coarseLabels = coarse+id+",OK\n", append(coarseLabels, id+" good")
	}
	for text, want := range map[string]string{
		coarse:                                                                               strings.Join(coarseLabels, ", "),
		"Lot7,PASS\npart,result\nA1,OK\n":                                                    "A1 good",
		"part,ok\nL7 11,NOK\nL7 12,1\n":                                                      "L7 11 defective, L7 12 good",
		"part,result\n1041.0,OK\n":                                                           "1041.0 good",
		"part,result\n10LOT\\x1d21,NOK\n":                                                    `10LOT\x1d21 defective`,
		"part,result\n10LOT\\x1d22,NOK\n":                                                    "10LOT\x1d22 defective",
		"order,part,result\n4711,A-1,OK\n#812,A-2,NOK\n":                                     two,
		"order,part,result\n4711,A-1,OK\n4711,A-2,NOK\n#4711,A-3,OK\n":                       two,
		"Part,Serial,Result,Review\n7731,A-1,NOK,OK\n7732,A-2,NOK,NOK\n":                     two,
		"Workpiece;Call\nA-1;fine\nA-2;broken\n":                                             two,
		"Plant,part,result\np01,A-1,OK\np01,A-2,NOK\np02,A-1,NOK\n":                          two,
		"Werk,part,result\nUlm,A-1,OK\nUlm,A-2,NOK\nGraz,A-3,NOK\n":                          two,
		"Seriennummer;Ergebnis;Nachpr\xfcfung\nA-1;NOK;Pseudofehler\nA-2;NOK;best\xe4tigt\n": two,
		numbered("result,defect|OK,tadellos|NOK,Riss"):                                       two,
		numbered("result,defect|OK,|NOK,0: crack"):                                           two,
		numbered("result,note|OK,oily|NOK,crack"):                                            two,
		numbered("result,class|OK,crack|NOK,crack"):                                          two,
		numbered("result,correction|OK,reground|NOK,"):                                       two,
		numbered("result|P|F|R"):                                                             two + ", A-3 defective",
		numbered("site,result|flange,OK|bore,NOK"):                                           two,
		numbered("result,Pit|OK,0|OK,2"):                                                     two,
		numbered("result,seen|OK,|OK,pit"):                                                   two,
		numbered("Inline camera result|OK|NOK"):                                              two,
		numbered("Failed|P|F"):                                                               two,
		numbered("Failed|F|T"):                                                               two,
		numbered("result|0|1"):                                                               two,
		numbered("result|1|0"):                                                               two,
		numbered("Result,Not OK|OK,|OK,yes"):                                                 two,
		numbered("Status,Defects|OK,0|OK,2|OK,1"):                                            two + ", A-3 defective",
		numbered("verdict,defect|pass,|pass,crack|pass,burr|reject,no thread"):               two + ", A-3 defective, A-4 defective",
	} {
		options := Options{Known: Known{Plant: "p01", Lines: []string{"l01"}, Classes: []string{"pit"}}}
		_, err := labelsOf(text, options)
		q, ok := errors.AsType[*Question](err)
		if !ok || len(q.Answers) > maxAnswers {
			t.Errorf("%.80q: got %v", text, err)
			continue
		}
		var got []string
		for _, a := range q.Answers {
			labels, err := labelsOf(text, options.with(a.Flags))
			if err != nil {
				t.Errorf("%.80q with %q: %v", text, a.Flags, err)
			}
			got = append(got, labels)
		}
		if !slices.Contains(got, want) {
			t.Errorf("%.80q: no answer of %q gives %.80q", text, q.Answers, want)
		}
	}
}

func TestAnUnfilledRowIsNotOfferedAsGood(t *testing.T) {
	for _, table := range []string{"result|OK|NOK|", "result||"} {
		_, err := labelsOf(numbered(table), Options{Line: "l01"})
		if q, ok := errors.AsType[*Question](err); !ok || len(q.Answers) > 0 {
			t.Errorf("%q: got %#v", table, err)
		}
	}
}

func TestAnyOtherWordIsNeitherAnEmptyCellNorANo(t *testing.T) {
	for _, cell := range []string{"", "-", "0", "no"} {
		options := Options{Line: "l01", Mapping: Mapping{Defective: []string{anyOtherWord}}}
		if got, err := labelsOf(numbered("result|crack|"+cell), options); err == nil {
			t.Errorf("%q gives %s", cell, got)
		}
	}
}

func TestASavedMappingReadsOnlyItsOwnHeader(t *testing.T) {
	first := Options{Line: "l01"}.with([]Flag{{Part.Flag(), "Tag"}, {Result.Flag(), "Review"}, {FlagGood, "fine"}, {FlagDefective, "*"}})
	f, err := Read("f.csv", strings.NewReader("Tag,Result,Review\nA-1,NOK,fine\n"), first)
	if err != nil {
		t.Fatal(err)
	}
	change, _ := f.Change()
	saved := Saved{Header: change.Header, Mapping: change.Mapping, By: "quentin"}
	options := Options{Line: "l01", Known: Known{Mappings: []Saved{saved}}}
	const next = "Week 11\nreview;TAG;Result;\nFine;A-1;NOK\ncrack;A-2;OK\n"
	if got, err := labelsOf(next, options); got != "A-1 good, A-2 defective" {
		t.Errorf("got %q, %v", got, err)
	}
	if got, err := labelsOf("Tag,Result,Review,Second review\nA-1,NOK,fine,NOK\n", options); err == nil {
		t.Errorf("another header gives %s", got)
	}
	if got, err := labelsOf("Tag,Result,Review\nA-1,crack,fine\n", options.with([]Flag{{Result.Flag(), "Result"}})); err == nil {
		t.Errorf("the words of another column give %s", got)
	}

	saved.Mapping = Mapping{Columns: map[Field]string{Part: "Tag", Result: "Result"}}
	options.Known.Mappings = append(options.Known.Mappings, saved)
	_, err = labelsOf(next, options)
	if q, ok := errors.AsType[*Question](err); !ok || len(q.Answers) != 2 {
		t.Errorf("with two mappings, got %v", err)
	}
}

func TestOtherPlantsRowsAreLeftOutOnlyOnceThisOneIsNamed(t *testing.T) {
	options := Options{Line: "l01", Known: Known{Plant: "p01"}}
	if got, err := labelsOf(numbered("plant,result|P01,OK|,NOK"), options); got != "A-1 good, A-2 defective" {
		t.Errorf("got %q, %v", got, err)
	}
	options.Plant = "Ulm"
	f, err := Read("f.csv", strings.NewReader(numbered("plant,result|Ulm,OK|p01,OK|Graz,unknown")), options)
	if err != nil || f.otherPlants != 1 || len(slices.Collect(f.Rows())) != 2 {
		t.Fatalf("got %+v, %v", f, err)
	}
	for _, table := range []string{"plant,result|Ulm,OK|Graz,OK|,NOK", "plant,result|Graz,OK"} {
		if got, err := labelsOf(numbered(table), options); err == nil {
			t.Errorf("%q gives %q", table, got)
		}
	}
}

// leavingOut adds the answer that every unknown column is harmless.
func leavingOut(text string, options Options) Options {
	_, err := labelsOf(text, options)
	if q, asks := errors.AsType[*Question](err); asks && len(q.Answers) > 0 && q.Answers[0].Flags[0].Name == FlagIgnore {
		return options.with(slices.DeleteFunc(q.Answers[0].Flags, func(f Flag) bool { return f.Name != FlagIgnore }))
	}
	return options
}
