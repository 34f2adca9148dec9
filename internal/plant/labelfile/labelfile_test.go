package labelfile

import (
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plant/part"
)

func readAll(r io.Reader, line string) ([]Row, error) {
	f, err := Read("f.csv", r, Options{Line: line})
	if err != nil {
		return nil, err
	}
	return slices.Collect(f.Rows()), nil
}

// readOthersLeftOut is readAll for a sender who has said that the unknown columns are harmless.
func readOthersLeftOut(text string) ([]Row, error) {
	f, err := Read("f.csv", strings.NewReader(text), leavingOut(text, Options{Line: "l01"}))
	if err != nil {
		return nil, err
	}
	return slices.Collect(f.Rows()), nil
}

var labelFiles = map[string]string{
	"clean":         "part,line,defective\n007,l01,true\nA-2,l01,false\n",
	"spreadsheet":   "\ufeffsep=;\r\nAudit, week 10;;\r\n;;\r\nResult;Part;Line;Place\r\nNOK;\"=\"\"007\"\"\";l01;\"crack,\r\ndeep\"\r\n;;;\r\n ok ; A-2 ;l01;Pr\xfcfer\r\n",
	"inverted":      "No.\tSerial number\tLine\tOK?\n1\t007\tl01\tNo\n2\tA-2\tl01\tYES\n",
	"joined":        "part,line,defective\r007,l01,1\r# second shift\rpart,line,defective\rA-2,l01,0\r007,l01,1",
	"german":        "Seriennummer;Linie;Ergebnis;Pr\xfcfer\r\n007;l01;n.i.O.;M\xfcller\r\nA-2;l01;i.O.;\r\n",
	"inch marks":    "part,size,line,result\n007,5\" scratch,l01,NOK\nA-2,\"fine\" he said,l01,OK\n",
	"all quoted":    "\"part\",\"line\",\"ok\",\"size\",\"by\"\r\n\"007\",\"l01\",0,\"a 5\" scratch, deep\",\"y. z.\"\r\n\"A-2\",\"l01\",1,\"fine\" he said,\"y. z.\"\r\n",
	"mixed quotes":  "part,size,more,line,result\n007,5\" long,\"a, b\",l01,NOK\nA-2,,,l01,OK\n",
	"other columns": "Serial,Line,Shift,Result,Result Date,Inspector,Note,Depth\n007,l01,1,NOK,2026-03-02,Meier,,0\nA-2,l01,1,OK,2026-03-02,Okafor,-,0.3\n",
	"traced":        "part,time,line,node,second_opinion,result\n007,,l01,n1,pass,NOK\nA-2,,l01,n1,reject,OK\n",
	"padded":        "part,line,result\n007\x00,l01\x00,NOK\x00\nA-2,l01,OK\n",
	"no line":       "part|status\n007|Fail\nA-2|Pass\n",
	"utf-16":        "\xff\xfe" + strings.Join(strings.Split("part,nok\n007,y\nA-2,n\n", ""), "\x00") + "\x00",
}

func TestLabelFilesAsPeopleSaveThem(t *testing.T) {
	for name, text := range labelFiles {
		rows, err := readOthersLeftOut(text)
		var got []part.Label
		for _, row := range rows {
			row.Inspector = ""
			got = append(got, row.Label)
		}
		if want := []part.Label{{Part: "007", Line: "l01", Defective: true}, {Part: "A-2", Line: "l01", Defective: false}}; err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestApostropheKeepsAnIDThatLooksLikeANumber(t *testing.T) {
	rows, err := readAll(strings.NewReader("part,ok\n'1041.0,1\n'=A,1\n"), "l01")
	if err != nil || rows[0].Part != "1041.0" || rows[1].Part != "=A" {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestTheTimeOfTheVerdictTellsRowsWithOneIDApart(t *testing.T) {
	rows, err := readAll(strings.NewReader("part,ok,judged\nA,1,2026-03-02T06:00+01:00\nA,1,2026-03-02T06:00+0100\nA,0,2026-03-03T05:00:30.007Z\nB,1,\n"), "l01")
	if err != nil || len(rows) != 3 || !rows[0].Judged.Equal(time.Date(2026, 3, 2, 5, 0, 0, 0, time.UTC)) || !rows[2].Judged.IsZero() {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestBadLabelFilesNameTheCause(t *testing.T) {
	const header = "part,line,defective\n"
	for text, want := range map[string]string{
		"": "f.csv: found no header",
		"Part,Serial Number,Line,Result\n7731,A,l01,NOK":                `f.csv:1: the columns "Part" and "Serial Number" could each be the part`,
		"ID,Serial,Line,Result\n17,A,l01,NOK":                           `f.csv:1: the columns "ID" and "Serial"`,
		"Teilenummer;Seriennummer;Linie;Ergebnis\n":                     `f.csv:1: kestrel does not know the column "Teilenummer"`,
		"Serial,Line,Result,Review Result\nA,l01,NG,OK":                 `f.csv:1: kestrel does not know the column "Review Result"`,
		"Serial,Line,Result,Review Result\nA,l01,NG,":                   `f.csv:1: kestrel does not know the column "Review Result"`,
		"Serial,Line,Result,Inspector\nA,l01,NG,OK":                     `f.csv:1: the columns "Result" and "Inspector"`,
		"Serial,Line,Result,Defect confirmed\nA,l01,NG,no":              `f.csv:1: kestrel does not know the column "Defect confirmed"`,
		"Serial,Line,Result,Review Result\nA,l01,NG,false call":         `f.csv:1: kestrel does not know the column "Review Result"`,
		"Serial;Line;Status;Entscheidung\nA;l01;NOK;Pseudofehler":       `f.csv:1: kestrel does not know the column "Entscheidung"`,
		"Serial,Line,Result,False Call\nA,l01,NG,x":                     `f.csv:1: kestrel does not know the column "False Call"`,
		"Part,Line,Result\n" + strings.Repeat("7731,l01,OK\n", 20):      `f.csv:1: the column "Part" has 1 id in 20 rows`,
		"Serial,Line,AI Result\nA,l01,NG":                               `f.csv:1: no column is called "result", and kestrel does not know "AI Result"`,
		"part,line,ok,note\nA,l01,1,\"deep\nB,l01,0,\nC,l01,0,5\"\n":    `f.csv:2: a " opens a cell`,
		"part,line,ok,correction\nA,l01,1,reground":                     `f.csv:2: write yes or no`,
		"part,line,ok,judged\nA,l01,1,03/02/2026 06:00":                 `f.csv:2: "03/02/2026 06:00" is not the time`,
		header + "340123450000001000,l01,1\n340123450000001000,l01,0\n": "f.csv:2: a spreadsheet seems to have rounded",
		header + "3401234500000010,l01,1\n":                             "f.csv:2: a spreadsheet seems to have rounded",
		header + strings.Repeat(",", 1<<20):                             "f.csv:2: the row is longer",
		header + strings.Repeat("\n", MaxRows):                          "f.csv: the file has more than",
		"A-1,l01,true\n":                                                "f.csv: found no header",
		"part,defective\nA,1\n":                                         `f.csv:1: the file does not say under "line"`,
		"part,line,ok,result\n":                                         `f.csv:1: the columns "ok" and "result"`,
		"part,line,result\nA,l01,1\n":                                   `f.csv:2: cannot tell whether "1" in the column "result"`,
		"id,line,ok,judged\nA,l01,1,2026-03-02":                         `f.csv:2: "2026-03-02" is not the time of a verdict`,
		header + "A,l01,maybe\n":                                        `f.csv:2: cannot tell whether "maybe"`,
		header + "A,l01,-1\n":                                           `f.csv:2: cannot tell whether "-1"`,
		header + "\nA,l01\n":                                            `f.csv:3: the column "defective" is empty`,
		header + ",l01,1\n":                                             "f.csv:2: the part id is missing",
		header + "A,l01,1,0\n":                                          "f.csv:2: the row has 4 cells",
		header + "1.23457E+11,l01,1\n":                                  "f.csv:2: a spreadsheet seems",
		header + "1041.0,l01,1\n":                                       "f.csv:2: a spreadsheet seems",
		header + "\"1,041\",l01,1\n":                                    "f.csv:2: a spreadsheet seems",
		header + "A\xe9,l01,1\n":                                        "f.csv:2: the part id \"A\\xe9\" is not UTF-8",
		header + "\"A,l01,1\nB,l01,1\n":                                 `f.csv:2: a " opens a cell`,
		header + "A,l01,1\nB,l01,1\nA,l01,0\n":                          `f.csv:4: part "A" has the opposite result on line 2`,
	} {
		if _, err := readAll(strings.NewReader(text), ""); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.200q: got %v, want %s", text, err, want)
		}
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestHugeLabelFileIsRefused(t *testing.T) {
	if _, err := readAll(endless{}, ""); err == nil || !strings.Contains(err.Error(), "larger than") {
		t.Errorf("got %v", err)
	}
}

func FuzzRead(f *testing.F) {
	for _, text := range labelFiles {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := readOthersLeftOut(text)
		for _, row := range rows {
			if row.Check() != nil || row.At < 2 {
				t.Fatalf("accepted %+v", row)
			}
		}
	})
}

func TestOptionsChooseAmongColumns(t *testing.T) {
	const text = "Part,Tag,Result,Review,Kind,Class\n7731,A,OK,NOK,crack,B\n7731,B,NOK,OK,none,B\n"
	f, err := Read("f.csv", strings.NewReader(text), Options{Line: "l01", SecondLook: true, Mapping: Mapping{Columns: map[Field]string{Part: "tag", Result: "Review", Class: "Kind"}}})
	if err != nil {
		t.Fatal(err)
	}
	want := []Row{
		{Label: part.Label{Part: "A", Line: "l01", Defective: true, Class: "crack", SecondLook: true}, At: 2},
		{Label: part.Label{Part: "B", Line: "l01", SecondLook: true}, At: 3},
	}
	if got := slices.Collect(f.Rows()); !slices.Equal(got, want) || !maps.Equal(f.Columns(), map[Field]string{Part: "Tag", Result: "Review", Class: "Kind"}) {
		t.Errorf("got %v from %v", got, f.Columns())
	}
}

func TestIDsComeBackAsTheStationSentThem(t *testing.T) {
	for cell, want := range map[string]string{
		"A;'-5": "A;-5", "10LOT\x1d21": "10LOT\x1d21", `ASM\frame`: `ASM\frame`, `"AX-1   "`: "AX-1",
		"'340123450000001000": "340123450000001000", "034012345000000100": "034012345000000100", `="3401234500000010"`: "3401234500000010",
	} {
		if rows, err := readAll(strings.NewReader("part,ok\n"+cell+",1\n"), "l01"); err != nil || rows[0].Part != want {
			t.Errorf("%q: got %v, %v", cell, rows, err)
		}
	}
}

func TestLongIDsOfWhichAFewEndInZerosAreTaken(t *testing.T) {
	text := "part,ok\n"
	for i := range 100 {
		text += fmt.Sprintf("%d,1\n", 3401234500000000+i)
	}
	if rows, err := readAll(strings.NewReader(text), "l01"); err != nil || len(rows) != 100 {
		t.Errorf("got %d rows, %v", len(rows), err)
	}
}

func TestMarksAndGermanTimes(t *testing.T) {
	rows, err := readAll(strings.NewReader("part;ok;judged;second_look;correction\nA;1;2.3.2026 06:00;;\nA;0;2.3.2026 06:00;yes;\nA;0;2.3.2026 06:00;no;yes\n"), "l01")
	if err != nil || len(rows) != 3 || !rows[1].SecondLook || !rows[2].Correction || !rows[0].Judged.Equal(time.Date(2026, 3, 2, 6, 0, 0, 0, time.Local)) {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestAnIDsOwnApostropheComesBackFromATraceOrAQueue(t *testing.T) {
	for _, id := range []string{"'123", "'1041.0", "'1.2E+11", "''123", "'A1", "'=A", "'1;=A", "'", `\u0027123`} {
		rows, err := readAll(strings.NewReader("part,judged,second_look,ok\n"+part.IDCell(id)+",,no,1\n"), "l01")
		if err != nil || rows[0].Part != id {
			t.Errorf("%s is written as %s, and read as %v, %v", id, part.IDCell(id), rows, err)
		}
	}
}

func TestAnInspectorsNameIsKeptAndTheirFindingIsNoName(t *testing.T) {
	for cell, want := range map[string]string{"Okafor": "Okafor", "M\xfcller": "M\ufffdller", "NOK - crack": ""} {
		f, err := Read("f.csv", strings.NewReader("part,result,Inspector\nA,NOK,"+cell), Options{Line: "l01"}.with([]Flag{{Result.Flag(), "result"}}))
		if err != nil || slices.Collect(f.Rows())[0].Inspector != want {
			t.Errorf("%q: got %v, %v", cell, f, err)
		}
	}
}
