package labelfile

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func TestFilesThatCouldBeMisreadAreRefused(t *testing.T) {
	var rounded strings.Builder
	for n := range int64(200) {
		id := 412026030200000001 + n*7919
		if n >= 140 {
			id -= id % 1000
		}
		fmt.Fprintf(&rounded, "%d,1\n", id)
	}
	for name, c := range map[string]struct{ text, want string }{
		"a review in Windows-1252":    {"Seriennummer;Ergebnis;Nachpr\xfcfung\nA;NOK;Pseudofehler\nB;NOK;best\xe4tigt\n", `f.csv:1: kestrel does not know.*CSV UTF-8`},
		"a review in a DOS encoding":  {"Seriennummer;Ergebnis;Nachpr\x81fung\nA;NOK;Pseudofehler\n", `f.csv:1: kestrel does not know the column`},
		"a review and a hard space":   {"Serial;Result;Review\xa0\nA;NOK;false call\n", `f.csv:1: kestrel does not know the column`},
		"a class in Windows-1252":     {"part;result;class\nA;NOK;Ri\xdf\n", `f.csv:2: the class .*CSV UTF-8`},
		"rows above the header":       {"Audit\nknuckle-1,NOK\npart,result\nshaft-1,NOK\n", `f.csv:2: .*above the header`},
		"the header last":             {"A,1\nB,0\npart,ok\n", `f.csv:1: .*above the header`},
		"a row behind #":              {"date,part,result\n2026-03-02,A,NOK\n# 2026-03-02,B,OK\n", `f.csv:3: .*begins with #`},
		"a numbered row behind #":     {"no,part,result\n1,A,NOK\n#2,B,OK\n", `f.csv:3: .*begins with #`},
		"a part behind #":             {"part,result\nA,NOK\n# B,OK\n", `f.csv:3: .*begins with #`},
		"another table below":         {"part,defective\nA,1\npart,good\nB,1\n", `f.csv:3: .*another header`},
		"the inspector names defects": {"part,Result,Finding\nA,NOK,crack\nB,NOK,burr\nC,NOK,OK\n", `f.csv:1: kestrel does not know the column "Finding"`},
		"a note of a false call":      {"part,Ergebnis,Notiz\nA,NOK,Riss\nB,NOK,Pseudofehler\n", `f.csv:1: kestrel does not know the column "Notiz"`},
		"views with both results":     {"part,result,judged\nA,OK,2026-03-02 06:09:59\nA,NOK,2026-03-02 06:10:01\n", `f.csv:3: .*opposite result on line 2`},
		"a line in two spellings":     {"part,line,result\nA,l01,OK\nA,L01,NOK\n", `f.csv:3: .*opposite result on line 2`},
		"ticks for defects":           {"part,verdict,defective\nA,pass,\nB,pass,x\n", `f.csv:1: kestrel does not know the column "verdict"`},
		"no tick for a reject":        {"part,verdict,defective\nA,reject,x\nB,reject,\n", `f.csv:1: kestrel does not know the column "verdict"`},
		"ticks for good parts":        {"part,status,OK\nA,pass,x\nB,pass,\n", `f.csv:1: .*"OK".* could each be the result`},
		"defects under NOK":           {"part,status,NOK\nA,pass,crack\n", `f.csv:1: .*"NOK".* could each be the result`},
		"a defect on a good part":     {"part,result,defect\nA,OK,crack\n", `f.csv:1: kestrel does not know the column "defect"`},
		"defects on some good parts":  {"part,result,defect\nA,OK,crack\nB,OK,crack\nC,OK,\nD,OK,\nE,NOK,burr\n", `f.csv:1: kestrel does not know the column "defect"`},
		"ticks on all good parts":     {"part,verdict,defective\nA,pass,x\nB,pass,x\nC,reject,xx\n", `f.csv:1: kestrel does not know the column "verdict"`},
		"scrap that passed":           {"part,Ergebnis,Ausschuss\nA,OK,x\nB,OK,\n", `f.csv:1: kestrel does not know the column "Ausschuss"`},
		"a finding of no defect":      {"part,Result,Finding\nA,NOK,crack\nB,NOK,no defect\n", `f.csv:1: kestrel does not know the column "Finding"`},
		"a note of no defect":         {"part,Ergebnis,Bemerkung\nA,NOK,kein Fehler\n", `f.csv:1: kestrel does not know the column "Bemerkung"`},
		"a date right behind #":       {"date,part,result\n2026-03-02,A,NOK\n#2026-03-03,B,OK\n", `f.csv:3: .*begins with #`},
		"a longer number behind #":    {"no,part,result\n9,A,NOK\n#10,B,OK\n", `f.csv:3: .*begins with #`},
		"an unusual name behind #":    {"inspector,part,result\nSmith,A,NOK\n#McKay,B,OK\n", `f.csv:3: .*begins with #`},
		"a table of unknown ids":      {"part,NOK\nA-1,1\nWorkpiece,OK\nA-2,1\n", `f.csv:3: .*another header`},
		"a result in doubt":           {"part,result\nA,OK\nB,OK?\n", `f.csv:3: cannot tell`},
		"a doubt in brackets":         {"part,result\nA,OK (?)\n", `f.csv:2: cannot tell`},
		"the inspector has doubts":    {"part,result,finding\nA,OK,\nB,NOK,crack\nC,OK,NOK?\n", `f.csv:1: kestrel does not know the column`},
		"a finding and its reason":    {"part,result,finding\nA,NOK,crack\nB,OK,NOK - crack\n", `f.csv:1: kestrel does not know the column`},
		"not passed, and why":         {"part,result,passed\nA,OK,x\nB,NOK,\nC,OK,no - crack\n", `f.csv:1: kestrel does not know the column`},
		"a defect under passed":       {"part,result,passed\nA,OK,x\nB,NOK,\nC,OK,kein Gewinde\n", `f.csv:1: kestrel does not know the column`},
		"not defective, and why":      {"part,result,defective\nA,NOK,crack\nB,OK,\nC,NOK,no - only dust\n", `f.csv:1: .* could each be the result`},
		"a reason after a full stop":  {"part,result,defective\nA,NOK,crack\nB,NOK,No. Only dust\n", `f.csv:1: .* could each be the result`},
		"a doubt about no defect":     {"part,result,defect\nA,OK,\nB,NOK,crack\nC,OK,no? scratch\n", `f.csv:1: kestrel does not know the column`},
		"no defect, as code 0":        {"part,result,defect\nA,OK,\nB,NOK,2: burr\nC,NOK,0: tadellos\n", `f.csv:1: kestrel does not know the column`},
		"ditto marks":                 {"part,line,note,result\nA,l01,Meier,OK\nB,l01,\",OK\nC,l01,\",NOK\n", `f.csv:3: .*take in the rows below`},
		"a quote and an inch mark":    {"part,note,result\r\nA,\"burr? see photo,OK\r\nB,scratch 2\",NOK\r\n", `f.csv:2: .*take in the rows below`},
		"ditto marks in front":        {"by,part,result\nMeier,A,OK\n\",B,OK\n\",C,NOK\n", `f.csv:3: .*take in the rows below`},
		"ditto, and no result":        {"part,note,result\nA,\",\nB,\",NOK\n", `f.csv:2: .*take in the rows below`},
		"a row that ends at a ditto":  {"part,note,result\nF-1,\"\nF-2,\",NOK\n", `f.csv:2: .*take in the rows below`},
		"the same, with more columns": {"part;line;note;result\r\nF-9;l01;\"\r\nF-10;l01;\";NOK\r\n", `f.csv:2: .*take in the rows below`},
		"an open note with a comma":   {"part,note,result\nA-1,\"burr, see photo,OK\nA-2,scratch 2\",NOK\n", `f.csv:2: .*take in the rows below`},
		"one in front of the id":      {"note,part,result\n\"burr, see photo,A-1,OK\nscratch 2\",A-2,NOK\n", `f.csv:2: .*take in the rows below`},
		"ditto, and random ids":       {"part,note,result\nM7RDVC4A,\",OK\nKXQWZPHT,\",NOK\n", `f.csv:2: .*take in the rows below`},
		"stray quotes in the ids":     {"part,result\n\"B-1,OK\nB-2\",NOK\n", `f.csv:2: .*take in the rows below`},
		"a defect called empty":       {"part,result,defect\nA,OK,\nB,NOK,crack\nC,OK,empty\n", `f.csv:1: kestrel does not know the column`},
		"initials behind #":           {"inspector,part,result\nAB,A,OK\n#NB,B,NOK\n", `f.csv:3: .*begins with #`},
		"a result behind #":           {"result,part\nOK,A\n#NG,B\n", `f.csv:3: .*begins with #`},
		"a loud result behind #":      {"result,part\nOK,A\n#NOK!,B\n", `f.csv:3: `},
		"the only remark behind #":    {"step,part,result\n,A,OK\n#retest,B,NOK\n", `f.csv:3: .*begins with #`},
		"a header with a digit":       {"part,NOK\nA-1,1\n2D code,OK\nA-2,1\n", `f.csv:3: .*another header`},
		"a header among spaced ids":   {"part,NOK\nL7 11,1\nWorkpiece,OK\nL7 12,1\n", `f.csv:3: .*another header`},
		"one that is like those ids":  {"part,NOK\nL7 11,1\n2D code,OK\nL7 12,1\n", `f.csv:3: .*another header`},
		"F under NOK":                 {"part,NOK\nA,F\n", `f.csv:2: cannot tell whether "F"`},
		"not OK beside OK":            {"part,Result,Not OK\nA,OK,yes\nB,OK,\n", `f.csv:1: kestrel does not know the column`},
		"a count of defects":          {"part,Status,Defects\nA,OK,2\n", `f.csv:1: kestrel does not know the column`},
		"ticks under a defect's name": {"part,result,Riss\nA,OK,x\nB,OK,\n", `f.csv:1: kestrel does not know the column`},
		"another plant":               {"plant,part,result\np02,A,OK\n", `f.csv:2: the row is of the plant "p02"`},
		"a quote that never closes":   {"part,result,size\nA,NOK,\"deep\nB,OK,\n", `f.csv:2: .*take in the rows below`},
		"joined rows with unlike ids": {"part,size,result\nA-1,\"cleaned,OK\nMASTER,scratch 2\",NOK\n", `f.csv:2: .*take in the rows below`},
		"the same, and one is short":  {"part,size,result\nA-1,\"\nMASTER,\",NOK\n", `f.csv:2: .*take in the rows below`},
		"some ids rounded":            {"part,ok\n" + rounded.String(), `seems to have rounded`},
	} {
		_, err := readAll(strings.NewReader(c.text), "l01")
		if !strings.Contains(c.want, "does not know") {
			_, err = readOthersLeftOut(c.text)
		}
		if err == nil || !regexp.MustCompile(c.want).MatchString(err.Error()) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestFilesThatOnlyLookOddGiveEveryLabel(t *testing.T) {
	for name, text := range map[string]string{
		"joined exports":         "\ufeff\"Serial\",Result,Class\r\nA,NOK,crack\r\n\ufeff\"Serial\",Result,Class\r\nB,OK,\r\n",
		"CR, and a note with LF": "part,result,class,place\rA,NOK,crack,\"deep\nand long\"\rB,OK,,\r",
		"a scanner's CR":         "part,result,class\nA\r,NOK,crack\nB\r,OK,\n",
		"CR CR LF":               "part,result,class\r\r\nA,NOK,crack\r\r\nB,OK,\r\r\n",
		"numbers with #":         "ticket,part,result,class\n#1,A,NOK,crack\n#2,B,OK,\n",
		"titles":                 "Audit,,\nInspector,Dana,late\n# C,OK,\npart,result,class\nA,NOK,crack\nB,OK,\n",
		"words and numbers":      "part,NOK,class\nA,NOK,crack\nB,0,\n",
		"a corrected class":      "part,result,class,correction\nA,NOK,burr,yes\nB,OK,,\nA,NOK,crack,yes\n",
		"the class comes later":  "part,result,class\nA,NOK,\nB,OK,\nA,NOK,crack\n",
		"Windows-1252":           "Seriennummer;Status;Fehlerklasse;Pr\xfcfer\nA;NOK;crack;M\xfcller\nB;OK;;\n",
	} {
		rows, err := readOthersLeftOut(text)
		var got []string
		for _, row := range rows {
			got = append(got, row.Part+" "+row.Result()+" "+row.Class)
		}
		if slices.Sort(got); err != nil || !slices.Equal(got, []string{"A defective crack", "B good "}) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestTitlesAndColumnsThatAreLeftOutChangeNoLabel(t *testing.T) {
	const want = "A-1 good, A-2 defective, A-3 good"
	titled := func(title string) string {
		return "Audit\n" + title + "\npart,defective\nA-1,no\nA-2,yes\nA-3,no\n"
	}
	beside := func(name, first, second, third string) string {
		return fmt.Sprintf("%s,part,result\n%s,A-1,OK\n%s,A-2,NOK\n%s,A-3,OK\n", name, first, second, third)
	}
	for _, text := range []string{
		titled("Shift,1"), titled("Lot result,PASS"), titled("Lot 4711,PASS"), titled(`"Week 10,`),
		beside("Order", "4711", "#N/A", "4712"), beside("Order", "4711", "####", ""), beside("Inspector", "Meier", "#NV", "#REF!"),
		beside("Ticket", "# 1", "# 2", "# 3"), beside("class", "OK", "crack", "-"), beside("Note", "", "", "-"), beside("Shift", "1", "2", "3"),
		beside("Place", "\"left\nflange\"", "", ""), beside("\"Drawing\nnumber\"", "7731", "7731", "7731"),
		numbered("defective,class|false,crack|true,crack|false,"), numbered("judged,second_look,result,class|,no,OK,crack|,no,NOK,|,no,OK,"),
		"part,result\nA-1,? OK\nA-2,? NOK\nA-3,? OK\n", "part,result\nA-1,false call\nA-2,NOK\nA-3,no defect found\n", "part,good\nA-1,T\nA-2,F\nA-3,T\n",
	} {
		if got, err := labelsOf(text, leavingOut(text, Options{Line: "l01"})); err != nil || got != want {
			t.Errorf("%q: got %q, %v", text, got, err)
		}
	}
}

// If the first row were a header, the second would still mean the same.
func TestIDsWithASpaceImportWhereNoHeaderCouldTurnTheirResultsRound(t *testing.T) {
	rows, err := readAll(strings.NewReader("part,ok\nL7 11,OK\nL7 12,0\n"), "l01")
	if err != nil || len(rows) != 2 || rows[0].Defective || !rows[1].Defective {
		t.Errorf("got %v, %v", rows, err)
	}
}

func TestLongIDsThatOftenEndInZerosByTheirFormImport(t *testing.T) {
	for name, id := range map[string]func(n int) string{
		"times in steps of 10 ms": func(n int) string { return fmt.Sprint(20260302060001000 + 30*n) },
		"a cavity from 00 to 03":  func(n int) string { return fmt.Sprintf("4711%012d%02d", n, n%4) },
		"a station from 0 to 2":   func(n int) string { return fmt.Sprintf("4711%011d%d", n, n%3) },
	} {
		text := "part,result\n"
		for n := range 200 {
			text += id(n) + ",OK\n"
		}
		if rows, err := readAll(strings.NewReader(text), "l01"); len(rows) != 200 {
			t.Errorf("%s: got %d rows, %v", name, len(rows), err)
		}
	}
}

func TestAFailedSendingSaysWhatWasSaved(t *testing.T) {
	text := "part,result,class\n"
	for n := range BatchSize + 1000 {
		text += fmt.Sprintf("A-%d,NOK,%s\n", n, map[bool]string{false: "crack", true: "crak"}[n == BatchSize+500])
	}
	f, err := Read("f.csv", strings.NewReader(text), Options{Line: "l01"})
	if err != nil {
		t.Fatal(err)
	}
	for want, refuses := range map[string]func(part.Label) bool{
		"f.csv:502: no; nothing was saved":                     func(l part.Label) bool { return l.Part == "A-500" },
		"f.csv:5502: no; 5000 earlier labels were saved first": func(l part.Label) bool { return l.Class == "crak" },
		"f.csv:5902: no; 5000 earlier labels were saved first": func(l part.Label) bool { return l.Part == "A-5900" },
	} {
		sent, err := f.Send("f.csv", func(batch part.Batch) (part.Saved, error) {
			if i := slices.IndexFunc(batch.Labels, refuses); i >= 0 {
				return part.Saved{}, rpc.Errorf(http.StatusBadRequest, "label %d: no; nothing was saved", i+1)
			}
			return part.Saved{Saved: len(batch.Labels)}, nil
		})
		if rpc.StatusOf(err) != http.StatusBadRequest || err.Error() != want || strings.Contains(want, "nothing") != (sent.Saved == 0) {
			t.Errorf("got %v with %d saved, want %s", err, sent.Saved, want)
		}
	}
}

// The rounded ids are those of neighbours, and a lab that had inspected the neighbours would have written the same file.
func TestAFewRoundedIDsOf16DigitsAreTakenAsTheyStand(t *testing.T) {
	text, want := "part,ok\n", []string{}
	for n := range int64(200) {
		id := 4120260302000001 + n*7919
		if n >= 195 {
			id -= id % 10
		}
		text, want = text+fmt.Sprintf("%d,1\n", id), append(want, fmt.Sprintf("%d good", id))
	}
	if got, err := labelsOf(text, Options{Line: "l01"}); err != nil || got != strings.Join(want, ", ") {
		t.Errorf("got %.80s, %v", got, err)
	}
}

func TestFilesInWhichAnotherColumnMayOverruleTheCameraAreRefused(t *testing.T) {
	for _, table := range []string{
		"result,finding|OK,|OK,crack", "result,note|OK,|OK,crack", "result,class|OK,|OK,crack", "result,class|NOK,crack|NOK,no defect",
		"result,lab|NOK,crack|NOK,no defect", "result,note|NOK,crack|NOK,no defect - only dust", "result,X-ray|NOK,no defect found",
		"result,status|OK,OK|OK,NOK crack", "result,status|OK,OK|OK,fail-crack", "result,status|OK,OK|NOK,OK/dust",
		"result,defect|OK,|OK,no thread|NOK,dent", "Ergebnis,Defekt|i.O.,|i.O.,kein Gewinde", "result,teardown|NOK,dent|NOK,No fault found",
		"result,analysis|NOK,dent|NOK,no defect found", "result,Befund|OK,n. i. O. - Riss", "result,passed|OK,0 - crack",
		"result,inspector|OK,OK|OK,not OK - crack", "result,inspector|OK,|OK,|OK,NOK/crack", "result,Prüfer|NOK,i.O. (Staub)",
		"result,QC inspector|OK,Meier|OK,Meier|OK,NG", "result,inspector|OK,NG-crack", "result,inspector|OK,n/a|OK,n/a|OK,NOK - crack",
		"result,Prüfer|OK,schlecht: Riss", "result,cnn|NOK,crack|NOK,Pseudofehler",
	} {
		_, err := readAll(strings.NewReader(numbered(table)), "l01")
		if q, ok := errors.AsType[*Question](err); !ok || len(q.Answers) == 0 || !slices.Contains([]string{Result.Flag(), FlagIgnore}, q.Answers[0].Flags[0].Name) {
			t.Errorf("%q: got %v", table, err)
		}
	}
}

// numbered makes a file of rows that are set apart by "|", and have no ids yet.
func numbered(table string) string {
	rows := strings.Split(table, "|")
	text := "part," + rows[0] + "\n"
	for n, row := range rows[1:] {
		text += fmt.Sprintf("A-%d,%s\n", n+1, row)
	}
	return text
}
