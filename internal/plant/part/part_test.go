package part

import (
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"kestrel/internal/fleet"
)

func TestTraceCutShortIsAnError(t *testing.T) {
	var whole bytes.Buffer
	w := TraceWriter{W: &whole}
	_, _, _ = w.Gaps(nil), w.Block(EncodeBlock(Header{}, []Record{{Version: "v2"}})), w.End([]Gap{{Cause: Damaged}})
	for size := range whole.Len() + 1 {
		trace, err := OpenTrace(t.Context(), Query{Version: "v2"}, []string{"agent"}, func(context.Context, string) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(whole.Bytes()[:size])), nil
		})
		var gaps []Gap
		if err == nil {
			err = trace.Each(func(fleet.NodeID, *Record) error { return nil })
			trace.Close()
			gaps = trace.Gaps
		}
		if (err == nil) != (size == whole.Len()) || err == nil && len(gaps) != 1 {
			t.Errorf("%d of %d bytes: %v, %v", size, whole.Len(), gaps, err)
		}
	}
}

func FuzzTraceCSVIsInert(f *testing.F) {
	for _, id := range []string{"A-1", "=1+1", " @x", "-5", "a;=1", "\t=1", "a\n=1", "\x1b[2J", "\xff", `a;"=1`, "é\u202e"} {
		f.Add(id, int64(1_772_431_200_042))
	}
	f.Fuzz(func(t *testing.T, id string, milli int64) {
		var out bytes.Buffer
		table, at := NewTraceCSV(&out), time.UnixMilli(milli)
		_, _ = table.Write("p01/l01/n1", &Record{ID: id, Time: at, Other: "v1", OtherReject: true}), table.Flush()
		rows, err := csv.NewReader(&out).ReadAll()
		if err != nil || len(rows) != 2 || !slices.Equal(rows[1][1:], []string{at.UTC().Format(timeLayout), "p01/l01", "p01/l01/n1", "reject"}) {
			t.Fatalf("got %q, %v", rows, err)
		}
		for cell := range strings.SplitSeq(rows[1][0], ";") {
			if strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 || strings.ContainsFunc(cell, unicode.IsControl) {
				t.Fatalf("%q became %q", id, rows[1][0])
			}
		}
	})
}

var labelFiles = map[string]string{
	"clean":       "part,line,defective\n007,l01,true\nA-2,l01,false\n",
	"spreadsheet": "\ufeffsep=;\r\nAudit, week 10;;\r\n;;\r\nResult;Part ID;Line;Note\r\nNOK;\"=\"\"007\"\"\";l01;\"crack;\r\ndeep\"\r\n;;;\r\n ok ; A-2 ;l01;Pr\xfcfer\r\n",
	"inverted":    "ID\tSerial No.\tLine\tOK?\n1\t007\tl01\tNo\n2\tA-2\tl01\tYES\n",
	"joined":      "part,line,defect\r007,l01,1\r# second shift\rpart,line,defect\rA-2,l01,0\r007,l01,1",
	"no line":     "part|status\n007|Fail\nA-2|Pass\n",
	"utf-16":      "\xff\xfe" + strings.Join(strings.Split("part,nok\n007,y\nA-2,n\n", ""), "\x00") + "\x00",
}

func TestLabelFilesAsPeopleSaveThem(t *testing.T) {
	for name, text := range labelFiles {
		rows, err := ReadLabelCSV("f.csv", strings.NewReader(text), "l01")
		var got []Label
		for _, row := range rows {
			got = append(got, row.Label)
		}
		if want := []Label{{Part: "007", Line: "l01", Defective: true}, {Part: "A-2", Line: "l01", Defective: false}}; err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestApostropheKeepsAnIDThatLooksLikeANumber(t *testing.T) {
	rows, err := ReadLabelCSV("f.csv", strings.NewReader("part,ok\n'1041.0,1\n'=A,1\n"), "l01")
	if err != nil || rows[0].Part != "1041.0" || rows[1].Part != "=A" {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestTheTimeOfTheVerdictTellsRowsWithOneIDApart(t *testing.T) {
	rows, err := ReadLabelCSV("f.csv", strings.NewReader("part,ok,judged at\nA,1,2026-03-02T06:00+01:00\nA,0,2026-03-03T05:00:30.007Z\nB,1,\n"), "l01")
	if err != nil || len(rows) != 3 || !rows[0].Judged.Equal(time.Date(2026, 3, 2, 5, 0, 0, 0, time.UTC)) || !rows[2].Judged.IsZero() {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestBadLabelFilesNameTheCause(t *testing.T) {
	const header = "part,line,defective\n"
	for text, want := range map[string]string{
		"":                                      "f.csv: found no header",
		"A-1,l01,true\n":                        "f.csv: found no header",
		"part,defective\nA,1\n":                 `f.csv:1: the header has no column "line"`,
		"part,line,ok,result\n":                 `f.csv:1: the columns "ok" and "result"`,
		"part,line,result\nA,l01,1\n":           `f.csv:2: "1" in the column "result" could mean`,
		"id,line,ok,judged\nA,l01,1,2026-03-02": `f.csv:2: "2026-03-02" is not the time of a verdict`,
		header + "A,l01,maybe\n":                `f.csv:2: cannot tell whether "maybe"`,
		header + "A,l01,-1\n":                   `f.csv:2: cannot tell whether "-1"`,
		header + "\nA,l01\n":                    `f.csv:3: the column "defective" is empty`,
		header + ",l01,1\n":                     "f.csv:2: the part id is missing",
		header + "A,l01,1,0\n":                  "f.csv:2: the row has 4 cells",
		header + "1.23457E+11,l01,1\n":          "f.csv:2: a spreadsheet seems",
		header + "1041.0,l01,1\n":               "f.csv:2: a spreadsheet seems",
		header + "\"1,041\",l01,1\n":            "f.csv:2: a spreadsheet seems",
		header + "A\xe9,l01,1\n":                "f.csv:2: the part id \"A\\xe9\" is not UTF-8",
		header + "\"A,l01,1\nB,l01,1\n":         `f.csv:2: extraneous or missing "`,
		header + "A,l01,1\nB,l01,1\nA,l01,0\n":  `f.csv:4: part "A" has the opposite result on line 2`,
	} {
		if _, err := ReadLabelCSV("f.csv", strings.NewReader(text), ""); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestHugeLabelFileIsRefused(t *testing.T) {
	if _, err := ReadLabelCSV("f.csv", endless{}, ""); err == nil || !strings.Contains(err.Error(), "larger than") {
		t.Errorf("got %v", err)
	}
}

func FuzzReadLabelCSV(f *testing.F) {
	for _, text := range labelFiles {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := ReadLabelCSV("f.csv", strings.NewReader(text), "l01")
		for _, row := range rows {
			if row.Check() != nil || row.At < 2 {
				t.Fatalf("accepted %+v", row)
			}
		}
	})
}
