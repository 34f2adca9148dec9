package labelfile

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plant/part"
)

func offers(q *Question, flag Flag) bool {
	return slices.ContainsFunc(q.Answers, func(a Answer) bool { return slices.Contains(a.Flags, flag) })
}

// meanings returns what a refused file gives under each answer.
func meanings(t *testing.T, text string, options Options) (all []string) {
	t.Helper()
	got, err := labelsOf(text, options)
	q, asks := errors.AsType[*Question](err)
	if !asks {
		t.Errorf("%q is not asked about, and gives %q, %v", text, got, err)
		return nil
	}
	for _, a := range q.Answers {
		got, _ := labelsOf(text, options.with(a.Flags))
		all = append(all, got)
	}
	return all
}

func TestAColumnInAnyLanguageIsAskedAbout(t *testing.T) {
	for text, want := range map[string]string{
		"part,result,Kontrola\nA-1,OK,wadliwy\n":              "A-1 defective",
		"part,result,Přezkoušení\nA-1,OK,vadný\nA-2,OK,dobrý": "A-1 defective, A-2 good",
		"part,result,复检\nA-1,OK,\nA-2,OK,不合格\n":               "A-1 good, A-2 defective",
		"part,result,\nA-1,OK,\nA-2,OK,wadliwy\n":             "A-1 good, A-2 defective",
		"part,result,?\nA-1,OK,wadliwy\n":                     "A-1 defective",
		"Protokół;;\nCzęść;Wynik\nA-1;dobry\nA-2;wadliwy\n":   "A-1 good, A-2 defective",
		"id,piece,result\n1,Anton,NOK\n2,Bertrand,OK\n":       "Anton defective, Bertrand good",
	} {
		if got := meanings(t, text, Options{Line: "l01"}); !slices.Contains(got, want) {
			t.Errorf("%q: the answers give %q", text, got)
		}
	}
}

func TestATraceThatHasLostItsOtherColumnsIsAskedAbout(t *testing.T) {
	_, err := labelsOf("part,time,line,result\n17,2026-03-02T06:00:30.007Z,l01,NOK\n", Options{})
	if q, asks := errors.AsType[*Question](err); !asks || !offers(q, Flag{Judged.Flag(), "time"}) {
		t.Errorf("got %v", err)
	}
}

func TestOneAnswerSettlesAllUnknownColumnsOfOneHeader(t *testing.T) {
	const text = "Date,part,Shift,result,Review,Note,Note,\n2026-03-02,A-1,1,NOK,,,,\n"
	options := Options{Line: "l01"}
	_, err := labelsOf(text, options)
	if err == nil || !strings.Contains(err.Error(), `"Date" (with "2026-03-02"), "Shift" (with "1"), "Review", "Note", "Note", which`) {
		t.Fatalf("got %v", err)
	}
	f, err := Read("f.csv", strings.NewReader(text), leavingOut(text, options))
	if err != nil {
		t.Fatal(err)
	}
	sent, _ := f.Send("f.csv", func(part.Batch) (part.Saved, error) { return part.Saved{Saved: 1}, nil })
	if !slices.Contains(sent.Summary(), "Columns left out: Date, Shift, Review, Note, Note.") {
		t.Errorf("the answer is %q", sent.Summary())
	}
	change, _ := f.Change()
	options.Known.Mappings = []Saved{{Header: change.Header, Mapping: change.Mapping}}
	if got, err := labelsOf(text, options); got != "A-1 defective" {
		t.Errorf("with the mapping: got %q, %v", got, err)
	}
	// Somebody has typed a finding into the column without a name.
	if _, err := labelsOf(text+"2026-03-02,A-2,1,OK,,,,wadliwy\n", options); err == nil || !strings.Contains(err.Error(), `"column 8"`) {
		t.Errorf("got %v", err)
	}
}

func TestAColumnThatIsNamedIsReadAlthoughItIsAlsoIgnored(t *testing.T) {
	options := Options{Line: "l01"}.with([]Flag{{Result.Flag(), "Review"}, {FlagIgnore, "Review"}})
	if got, err := labelsOf("part,result,Review\nA-1,OK,NOK\n", options); got != "A-1 defective" {
		t.Errorf("got %q, %v", got, err)
	}
}

// Release 5 found these columns by their names, so its mappings do not name them.
func TestAMappingOfRelease5MisreadsNoFile(t *testing.T) {
	for _, c := range []struct {
		text    string
		mapping Mapping
		want    []string
	}{
		{"part,Befund\nA-1,accepted\n", Mapping{Defective: []string{"accepted"}}, []string{"A-1 defective"}},
		{"part,Passed\nA-1,yes\n", Mapping{Columns: map[Field]string{Result: "Passed"}, Defective: []string{"*"}}, []string{"A-1 good", "A-1 defective"}},
		{"Standort,part,result\nUlm,A-1,OK\nGraz,A-2,OK\n", Mapping{Plant: "Ulm"}, []string{"A-1 good", "A-1 good, A-2 good"}},
	} {
		header, _, _ := strings.Cut(c.text, "\n")
		known := Known{Mappings: []Saved{{Header: strings.Split(header, ","), Mapping: c.mapping}}}
		if got := meanings(t, c.text, Options{Line: "l01", Known: known}); len(got) < len(c.want) || !slices.Equal(got[:len(c.want)], c.want) {
			t.Errorf("%q: the answers give %q", c.text, got)
		}
	}
}

func TestKestrelsOwnFilesNeedNoMapping(t *testing.T) {
	for _, newTrace := range []func(*strings.Builder) *part.TraceCSV{
		func(b *strings.Builder) *part.TraceCSV { return part.NewTraceCSV(b) },
		func(b *strings.Builder) *part.TraceCSV { return part.NewScoredTraceCSV(b) },
	} {
		var trace strings.Builder
		w := newTrace(&trace)
		if err := errors.Join(w.Write("p01/l01/n1", &part.Record{ID: "A-1", Time: time.Unix(1e9, 0)}), w.Flush()); err != nil {
			t.Fatal(err)
		}
		header, row, _ := strings.Cut(strings.TrimSpace(trace.String()), "\n")
		if got, err := labelsOf(header+",result\n"+row+",NOK\n", Options{}); got != "A-1 defective" {
			t.Errorf("%s: got %q, %v", header, got, err)
		}
	}
	const queue = "part,line,model,judged,second_look,result,class\nA-1,l01,top,2026-03-02T06:00:30Z,no,NOK,crack\n"
	if got, err := labelsOf(queue, Options{}); got != "A-1 defective" {
		t.Errorf("a queue: got %q, %v", got, err)
	}
}

func TestAHeaderWithNoKnownNameIsSettledInOneStep(t *testing.T) {
	const text = "Data,Część,Linia,Wynik,Kontrola,Głębokość\n2026-03-02,A-1,l01,OK,wadliwy,1.5\n2026-03-02,A-2,l01,OK,dobry,0.25\n2026-03-13,A-3,l01,NOK,dobry,0\n"
	if got := meanings(t, text, Options{Known: Known{Lines: []string{"l01"}}}); !slices.Contains(got, "A-1 defective, A-2 good, A-3 good") {
		t.Errorf("the answers give %q", got)
	}
}
