package labelfile

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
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
		"a review in Windows-1252":    {"Seriennummer;Ergebnis;Nachpr\xfcfung\nA;NOK;Pseudofehler\nB;NOK;best\xe4tigt\n", `f.csv:1: .* could each be the result.*CSV UTF-8`},
		"a review in a DOS encoding":  {"Seriennummer;Ergebnis;Nachpr\x81fung\nA;NOK;Pseudofehler\n", `f.csv:1: .* could each be the result`},
		"a review and a hard space":   {"Serial;Result;Review\xa0\nA;NOK;false call\n", `f.csv:1: .* could each be the result`},
		"a class in Windows-1252":     {"part;result;class\nA;NOK;Ri\xdf\n", `f.csv:2: the class .*CSV UTF-8`},
		"rows above the header":       {"Audit\nknuckle-1,NOK\npart,result\nshaft-1,NOK\n", `f.csv:2: .*above the header`},
		"the header last":             {"A,1\nB,0\npart,ok\n", `f.csv:1: .*above the header`},
		"a row behind #":              {"date,part,result\n2026-03-02,A,NOK\n# 2026-03-02,B,OK\n", `f.csv:3: .*begins with #`},
		"a numbered row behind #":     {"no,part,result\n1,A,NOK\n#2,B,OK\n", `f.csv:3: .*begins with #`},
		"a part behind #":             {"part,result\nA,NOK\n# B,OK\n", `f.csv:3: .*begins with #`},
		"another table below":         {"part,defective\nA,1\npart,good\nB,1\n", `f.csv:3: .*another header`},
		"the inspector names defects": {"part,Result,Finding\nA,NOK,crack\nB,NOK,burr\nC,NOK,OK\n", `f.csv:4: .*"Finding".*--result-column`},
		"a note of a false call":      {"part,Ergebnis,Notiz\nA,NOK,Riss\nB,NOK,Pseudofehler\n", `f.csv:3: .*"Notiz".*--result-column`},
		"views with both results":     {"part,result,judged\nA,OK,2026-03-02 06:09:59\nA,NOK,2026-03-02 06:10:01\n", `f.csv:3: .*opposite result on line 2`},
		"a line in two spellings":     {"part,line,result\nA,l01,OK\nA,L01,NOK\n", `f.csv:3: .*opposite result on line 2`},
		"ticks for defects":           {"part,verdict,defective\nA,pass,\nB,pass,x\n", `f.csv:3: .*"defective".*--result-column`},
		"no tick for a reject":        {"part,verdict,defective\nA,reject,x\nB,reject,\n", `f.csv:3: .*"defective".*--result-column`},
		"ticks for good parts":        {"part,status,OK\nA,pass,x\nB,pass,\n", `f.csv:3: .*"OK".*--result-column`},
		"defects under NOK":           {"part,status,NOK\nA,pass,crack\n", `f.csv:2: .*"NOK".*--result-column`},
		"a defect on a good part":     {"part,result,defect\nA,OK,crack\n", `f.csv:2: .*"defect".*--result-column`},
		"defects on some good parts":  {"part,result,defect\nA,OK,crack\nB,OK,crack\nC,OK,\nD,OK,\nE,NOK,burr\n", `f.csv:2: .*"defect".*--result-column`},
		"ticks on all good parts":     {"part,verdict,defective\nA,pass,x\nB,pass,x\nC,reject,xx\n", `f.csv:2: .*"defective".*--result-column`},
		"scrap that passed":           {"part,Ergebnis,Ausschuss\nA,OK,x\nB,OK,\n", `f.csv:2: .*"Ausschuss".*--result-column`},
		"a finding of no defect":      {"part,Result,Finding\nA,NOK,crack\nB,NOK,no defect\n", `f.csv:3: .*"Finding".*--result-column`},
		"a note of no defect":         {"part,Ergebnis,Bemerkung\nA,NOK,kein Fehler\n", `f.csv:2: .*"Bemerkung".*--result-column`},
		"a date right behind #":       {"date,part,result\n2026-03-02,A,NOK\n#2026-03-03,B,OK\n", `f.csv:3: .*begins with #`},
		"a longer number behind #":    {"no,part,result\n9,A,NOK\n#10,B,OK\n", `f.csv:3: .*begins with #`},
		"an unusual name behind #":    {"inspector,part,result\nSmith,A,NOK\n#McKay,B,OK\n", `f.csv:3: .*begins with #`},
		"a table of unknown ids":      {"part,NOK\nA-1,1\nWorkpiece,OK\nA-2,1\n", `f.csv:3: .*another header`},
		"a result in doubt":           {"part,result\nA,OK\nB,OK?\n", `f.csv:3: cannot tell`},
		"a doubt in brackets":         {"part,result\nA,OK (?)\n", `f.csv:2: cannot tell`},
		"the inspector has doubts":    {"part,result,finding\nA,OK,\nB,NOK,crack\nC,OK,NOK?\n", `f.csv:4: .*disagree`},
		"a finding and its reason":    {"part,result,finding\nA,NOK,crack\nB,OK,NOK - crack\n", `f.csv:3: .*disagree`},
		"not passed, and why":         {"part,result,passed\nA,OK,x\nB,NOK,\nC,OK,no - crack\n", `f.csv:4: .*disagree`},
		"a defect under passed":       {"part,result,passed\nA,OK,x\nB,NOK,\nC,OK,kein Gewinde\n", `f.csv:4: .*disagree`},
		"not defective, and why":      {"part,result,defective\nA,NOK,crack\nB,OK,\nC,NOK,no - only dust\n", `f.csv:4: .*disagree`},
		"a reason after a full stop":  {"part,result,defective\nA,NOK,crack\nB,NOK,No. Only dust\n", `f.csv:3: .*disagree`},
		"a doubt about no defect":     {"part,result,defect\nA,OK,\nB,NOK,crack\nC,OK,no? scratch\n", `f.csv:4: .*disagree`},
		"no defect, as code 0":        {"part,result,defect\nA,OK,\nB,NOK,2: burr\nC,NOK,0: tadellos\n", `f.csv:4: .*disagree`},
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
		"a defect called empty":       {"part,result,defect\nA,OK,\nB,NOK,crack\nC,OK,empty\n", `f.csv:4: .*disagree`},
		"initials behind #":           {"inspector,part,result\nAB,A,OK\n#NB,B,NOK\n", `f.csv:3: .*begins with #`},
		"a result behind #":           {"result,part\nOK,A\n#NG,B\n", `f.csv:3: .*begins with #`},
		"a loud result behind #":      {"result,part\nOK,A\n#NOK!,B\n", `f.csv:3: `},
		"the only remark behind #":    {"remark,part,result\n,A,OK\n#retest,B,NOK\n", `f.csv:3: .*begins with #`},
		"a header with a digit":       {"part,NOK\nA-1,1\n2D code,OK\nA-2,1\n", `f.csv:3: .*another header`},
		"a header among spaced ids":   {"part,NOK\nL7 11,1\nWorkpiece,OK\nL7 12,1\n", `f.csv:3: .*another header`},
		"one that is like those ids":  {"part,NOK\nL7 11,1\n2D code,OK\nL7 12,1\n", `f.csv:3: .*another header`},
		"some ids rounded":            {"part,ok\n" + rounded.String(), `seems to have rounded`},
	} {
		if _, err := readAll(strings.NewReader(c.text), "l01"); err == nil || !regexp.MustCompile(c.want).MatchString(err.Error()) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestFilesThatOnlyLookOddGiveEveryLabel(t *testing.T) {
	for name, text := range map[string]string{
		"joined exports":         "\ufeff\"Serial\",Result,Class\r\nA,NOK,crack\r\n\ufeff\"Serial\",Result,Class\r\nB,OK,\r\n",
		"CR, and a note with LF": "part,result,class,note\rA,NOK,crack,\"deep\nand long\"\rB,OK,,\r",
		"a scanner's CR":         "part,result,class\nA\r,NOK,crack\nB\r,OK,\n",
		"CR CR LF":               "part,result,class\r\r\nA,NOK,crack\r\r\nB,OK,\r\r\n",
		"numbers with #":         "ticket,part,result,class\n#1,A,NOK,crack\n,B,OK,\n",
		"titles":                 "Audit,,\nInspector,Dana,late\n# C,OK,\npart,result,class\nA,NOK,crack\nB,OK,\n",
		"findings that agree":    "part,result,class,finding\nA,NOK,crack,deep\nB,OK,,OK\n",
		"ticks that agree":       "part,result,class,NOK,defect\nA,NOK,crack,x,\nB,OK,,,none\n",
		"words and numbers":      "part,NOK,class\nA,NOK,crack\nB,0,\n",
		"a corrected class":      "part,result,class,correction\nA,NOK,burr,yes\nB,OK,,\nA,NOK,crack,yes\n",
		"the class comes later":  "part,result,class\nA,NOK,\nB,OK,\nA,NOK,crack\n",
		"Windows-1252":           "Werkst\xfccknr;Pr\xfcfstatus;Fehlerklasse;Pr\xfcfer\nA;NOK;crack;M\xfcller\nB;OK;;\n",
	} {
		rows, err := readAll(strings.NewReader(text), "l01")
		var got []string
		for _, row := range rows {
			got = append(got, row.Part+" "+row.Result()+" "+row.Class)
		}
		if slices.Sort(got); err != nil || !slices.Equal(got, []string{"A defective crack", "B good "}) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestFilesThatRelease2ReadRightlyStillImport(t *testing.T) {
	const want = "A-1 good, A-2 defective, A-3 good"
	defects := func(none string) string {
		return fmt.Sprintf("part,result,defect\nA-1,OK,%s\nA-2,NOK,crack\nA-3,OK,%[1]s\n", none)
	}
	titled := func(title string) string {
		return "Audit\n" + title + "\npart,defective\nA-1,no\nA-2,yes\nA-3,no\n"
	}
	beside := func(name, first, second, third string) string {
		return fmt.Sprintf("%s,part,result\n%s,A-1,OK\n%s,A-2,NOK\n%s,A-3,OK\n", name, first, second, third)
	}
	for _, text := range []string{
		defects("NULL"), defects("\u2013"), defects("no defects"), defects("ohne"), defects("rien"), defects("brak"),
		defects("No issues found"), defects("NoError"), defects("keine Mängel"), defects("sin defecto"), defects("(blank)"), defects("conforming"),
		beside("defect", "rien", "", ""), beside("OK", "conforming", "", "x"), beside("NOK", "", "no thread", ""),
		beside("X-ray", "", "no defect found", ""),
		beside("defect", "NULL", "", ""), beside("defect", "\u2014", "", "No defects"), beside("defect", "000", "017", ""),
		beside("predicted_class", "crack", "no_defect", ""), beside("cnn", "crack", "no_defect", ""), beside("Röntgen", "", "ohne Befund", ""),
		beside("Ausschuss", "", "", "") + "x,A-2,NOK\n",
		titled("Shift,1"), titled("Lot result,PASS"), titled("Lot 4711,PASS"),
		beside("Order", "4711", "#N/A", "4712"), beside("Order", "4711", "####", ""), beside("Inspector", "Meier", "#NV", "#REF!"),
		beside("class", "crack", "", ""),
		beside("defect", "", "no thread", ""), beside("defect", "", "no-fill", "<empty>"), beside("finding", "OK - checked twice", "NOK (crack)", "OK?"),
		beside("defect", "", "n. a.", ""), beside("defect", "", "No. 3", ""),
		beside("Ticket", "", "#812", ""), "part,result\nA-1,? OK\nA-2,? NOK\nA-3,? OK\n",
		beside("Ticket", "# 1", "# 2", "# 3"),
		beside("passed", "x", "no - crack", "x"), beside("passed", "x", "0 - crack", "x"), beside("passed", "x", "kein Gewinde", "x"),
		beside("defective", "no - only dust", "crack", ""), beside("defect", "", `"0,5 mm"`, ""), beside("defect", "", "0 - 2 mm", ""),
		beside("note", "", "no defect - but it leaks", ""), beside("note", "", "\"deep, long,\nand wide\"", ""),
		"part,note,result\nA-1,\"cleaned, ok\nremeasured, in spec\",OK\nA-2,,NOK\nA-3,,OK\n",
		"part,note,defective\nA-1,,no\nA-2,\"burr 0,1\ndepth 0,3\",yes\nA-3,,no\n", beside("note", "\"cleaned, measured, ok\nMeier\"", "", ""),
		"part,note,result\nA-1,\"\ncleaned,\",OK\nA-2,\"\nM8,\",NOK\nA-3,\"\nA-2, but clean\",OK\n",
		"part,note,result\nA-1,\"like\nA-3,\",OK\nA-2,\"\n\",NOK\nA-3,\"\nA-1\",OK\n",
		"part,note,result\nA-1,\"looked twice, OK\nMeier\",OK\nA-2,\"deep,\nlong, wide\",NOK\nA-3,,OK\n",
	} {
		rows, err := readAll(strings.NewReader(text), "l01")
		var got []string
		for _, row := range rows {
			got = append(got, row.Part+" "+row.Result())
		}
		if err != nil || strings.Join(got, ", ") != want {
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
		"f.csv:5502: no; nothing was saved":                    func(l part.Label) bool { return l.Class == "crak" },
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

func TestAFewRoundedIDsOf16DigitsAreRefused(t *testing.T) {
	text := "part,ok\n"
	for n := range int64(200) {
		id := 4120260302000001 + n*7919
		if n >= 195 {
			id -= id % 10
		}
		text += fmt.Sprintf("%d,1\n", id)
	}
	rows, err := readAll(strings.NewReader(text), "l01")
	knownissue.Expect(t, err != nil, "%d rows import", len(rows))
}

// Release 2 read these rightly. The same bytes could be a file that it misread.
func TestRightFilesThatLookJustLikeMisreadOnesImport(t *testing.T) {
	coarse := "part,result\n"
	for n := range 200 {
		coarse += fmt.Sprintf("20260302060%03d%03d,OK\n", n, n*min(n%3, 1)) // one of three stations has no milliseconds
	}
	var refused []error
	for _, text := range []string{
		coarse,
		"Lot7,PASS\npart,result\nA1,OK\n",
		"part,ok\nL7 11,NOK\nL7 12,1\n",
		"order,part,result\n4711,A1,OK\n#4712,A2,OK\n",
		"order,part,result\n4711,A1,OK\n#812,A2,OK\n",
		"part,note,result\nA1,\"cleaned,ok\nM8,in spec\",OK\n",
		"part,result,defect\nA1,OK,tadellos\nA2,NOK,Riss\n",
		"part,result,defect\nA1,OK,\nA2,NOK,0: crack\n",
	} {
		if _, err := readAll(strings.NewReader(text), "l01"); err != nil {
			refused = append(refused, err)
		}
	}
	knownissue.Expect(t, len(refused) == 0, "%d files are refused: %v", len(refused), refused)
}

func TestFilesInWhichAnInspectorOverrulesTheCameraAreRefused(t *testing.T) {
	file := func(header string, groups ...[]string) io.Reader {
		text := "part," + header + "\n"
		for n, row := range slices.Concat(groups...) {
			text += fmt.Sprintf("A-%d,%s\n", 1000+n, row)
		}
		return strings.NewReader(text)
	}
	rows := func(n int, row string) []string { return slices.Repeat([]string{row}, n) }
	good, dents := rows(20, "OK,"), rows(3, "NOK,dent")
	for name, r := range map[string]io.Reader{
		"scratch":                  file("result,defect", good, rows(3, "OK,scratch"), dents),
		"no fault found":           file("result,teardown", dents, rows(20, "NOK,No fault found")),
		"no thread":                file("result,defect", good, rows(3, "OK,no thread"), dents),
		"no_washer":                file("result,defect", good, rows(3, "OK,no_washer"), dents),
		"kein Gewinde":             file("Ergebnis,Defekt", rows(20, "i.O.,"), rows(3, "i.O.,kein Gewinde"), rows(3, "n.i.O.,Delle")),
		"all escapes of one kind":  file("result,defect", rows(12, "OK,crack"), dents, rows(4, "NOK,burr")),
		"most escapes of one kind": file("result,defect", rows(12, "OK,crack"), rows(8, "OK,"), dents),
		"no defect found":          file("result,analysis", dents, rows(20, "NOK,no defect found")),
	} {
		if _, err := readAll(r, "l01"); err == nil || !strings.Contains(err.Error(), "disagree") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// These would be right files with "oily" in the place of "crack", and "X-ray" in that of "lab". A class may be what
// the camera suspected of a false reject. The last three are built like "NOK at first", "fail-safe" and "OK/leaks".
func TestFilesInWhichFreeTextOverrulesTheCameraAreRefused(t *testing.T) {
	var imported []string
	for _, text := range []string{
		"part,result,finding\nA1,OK,\nA2,OK,crack\n",
		"part,result,note\nA1,OK,\nA2,OK,crack\n",
		"part,result,class\nA1,OK,\nA2,OK,crack\n",
		"part,result,lab\nA1,NOK,crack\nA2,NOK,no defect\n",
		"part,result,note\nA1,NOK,crack\nA2,NOK,no defect - only dust\n",
		"part,result,status\nA1,OK,OK\nA2,OK,NOK crack\n",
		"part,result,status\nA1,OK,OK\nA2,OK,fail-crack\n",
		"part,result,status\nA1,OK,OK\nA2,NOK,OK/dust\n",
	} {
		if _, err := readAll(strings.NewReader(text), "l01"); err == nil {
			imported = append(imported, text)
		}
	}
	knownissue.Expect(t, len(imported) == 0, "these files import with the camera's verdicts: %q", imported)
}

func TestAnAnswerOfSeveralWordsOverrulesTheCameraAlsoWithAReason(t *testing.T) {
	var taken []string
	for _, c := range []struct{ column, result, answer, reason string }{
		{"Befund", "OK", "n.i.O.", "?"}, {"finding", "OK", "not OK", " - crack"},
		{"passed", "OK", "0", " - crack"}, {"finding", "NOK", "false call", " - dust"},
		{"Befund", "OK", "n. i. O.", " - Riss"}, {"finding", "NOK", "no defect", " (dust)"}, {"finding", "OK", "NOK", ". 3 cracks"},
	} {
		file := fmt.Sprintf("part,result,%s\nA-1,%s,%s", c.column, c.result, c.answer)
		if _, err := readAll(strings.NewReader(file+"\n"), "l01"); err == nil {
			t.Fatalf("the bare %q overrules nothing", c.answer)
		}
		if _, err := readAll(strings.NewReader(file+c.reason+"\n"), "l01"); err == nil {
			taken = append(taken, c.answer+c.reason)
		}
	}
	if len(taken) > 0 {
		t.Errorf("the camera's result is taken beside %q", taken)
	}
}

// With "remeasured" in the place of the second id, this would be one row with a note of two lines.
func TestJoinedRowsWithUnlikeIDsAreRefused(t *testing.T) {
	_, err := readAll(strings.NewReader("part,note,result\nA-1,\"cleaned,OK\nMASTER,scratch 2\",NOK\n"), "l01")
	_, short := readAll(strings.NewReader("part,note,result\nA-1,\"\nMASTER,\",NOK\n"), "l01")
	knownissue.Expect(t, err != nil && short != nil, "the first part gets the second's result")
}

// Some scanners spell a separator out, just as a trace does for an id that has the separator itself.
func TestAnIDThatLooksSpelledOutIsLabelledAsTheStationSentIt(t *testing.T) {
	const id = `10LOT\x1d21`
	read := func(cell string) string {
		rows, err := readAll(strings.NewReader("part,result\n"+cell+",NOK\n"), "l01")
		if err != nil || len(rows) != 1 {
			t.Fatalf("got %v, %v", rows, err)
		}
		return rows[0].Part
	}
	if got := read(part.IDCell(id)); got != id {
		t.Fatalf("as a trace gives it, the id is %q", got)
	}
	knownissue.Expect(t, read(id) == id, "the label is for %q", read(id))
}
