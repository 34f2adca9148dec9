package labelfile

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestOneModelsResultIsNeverTakenForTheWholePartsUnasked(t *testing.T) {
	options := Options{Line: "l01", Known: Known{Models: []string{"top", "bore", "shaft-end", "surface-defect"}}}
	// want has the label's model under each answer.
	for text, want := range map[string][]string{
		"part,camera,result\nA-1,Top,OK\n":      {"", "top"},
		"part,top,bore\nA-1,OK,NOK\n":           {"top", "bore"},
		"part,model,result\nA-1,retired,OK\n":   {"", "retired"},
		"part,top result\nA-1,OK\n":             {"top", ""},
		"part,ResultTop\nA-1,OK\n":              {"top", ""},
		"part,Ergebnis (end)\nA-1,OK\n":         {"shaft-end", ""},
		"part,Top result,bore_ok\nA-1,OK,NOK\n": {"top", "", "bore", ""},
	} {
		_, err := Read("f.csv", strings.NewReader(text), options)
		question, asks := errors.AsType[*Question](err)
		if !asks {
			t.Errorf("%q gives %v", text, err)
			continue
		}
		var got []string
		for _, answer := range question.Answers {
			f, err := Read("f.csv", strings.NewReader(text), options.with(answer.Flags))
			if err != nil {
				t.Fatal(err)
			}
			for row := range f.Rows() {
				got = append(got, row.Model)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q gives labels for %q", text, got)
		}
	}
}

func TestAResultsModelIsAskedForOnlyWhileItIsInDoubt(t *testing.T) {
	known := Known{Models: []string{"top", "surface-defect"}}
	chosen := Mapping{Columns: map[Field]string{Result: "top result"}}
	for _, c := range []struct {
		column  string
		options Options
		asks    bool
	}{
		{"top result", Options{Mapping: chosen}, true},
		{"top result", Options{Mapping: chosen, Model: "Top"}, false},
		{"lab result", Options{Mapping: resultIn("lab result")}, false},
		{"stop result", Options{Mapping: resultIn("stop result")}, false},
		{"defective", Options{}, false},
	} {
		c.options.Line, c.options.Known = "l01", known
		_, err := Read("f.csv", strings.NewReader("part,"+c.column+"\nA-1,OK\n"), c.options)
		if _, asks := errors.AsType[*Question](err); asks != c.asks || !asks && err != nil {
			t.Errorf("%q with %v gives %v", c.column, c.options, err)
		}
	}
}

func TestAPartsCorrectionsAreSentInTheOrderOfTheirRows(t *testing.T) {
	const text = "part,model,result,class\nA-1,top,OK,\nA-2,-,OK,\nA-2,top,NOK,crack\n"
	f, err := Read("f.csv", strings.NewReader(text), Options{Line: "l01", Correction: true, Known: Known{Models: []string{"top"}}})
	if err != nil {
		t.Fatal(err)
	}
	if rows := slices.Collect(f.Rows()); len(rows) != 3 || rows[1].Model != "" || rows[2].Class != "crack" {
		t.Errorf("got %+v", rows)
	}
}
