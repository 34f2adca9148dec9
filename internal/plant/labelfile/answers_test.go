package labelfile

import (
	"strings"
	"testing"
)

// refusesAsOverruled reads a file whose rows are set apart by "|", and have no ids yet.
func refusesAsOverruled(t *testing.T, table string) bool {
	t.Helper()
	rows := strings.Split(table, "|")
	text := "part," + rows[0] + "\n"
	for n, row := range rows[1:] {
		text += strings.Repeat("A", n+1) + "," + row + "\n"
	}
	_, err := readAll(strings.NewReader(text), "l01")
	if err != nil && !strings.Contains(err.Error(), "disagree") {
		t.Errorf("%q: %v", table, err)
	}
	return err != nil
}

func checkOverruled(t *testing.T, wrong, right []string) {
	t.Helper()
	for _, table := range wrong {
		if !refusesAsOverruled(t, table) {
			t.Errorf("%q imports with the camera's result", table)
		}
	}
	for _, table := range right {
		if refusesAsOverruled(t, table) {
			t.Errorf("%q is refused", table)
		}
	}
}

func TestAnAnswerOverrulesTheCameraWithNoSpaceBeforeItsReason(t *testing.T) {
	checkOverruled(t, []string{
		"result,status|OK,OK|OK,NOK-crack", "result,status|OK,OK|OK,NOK/crack", "result,status|OK,NG_crack", "result,finding|OK,not-OK-crack",
		"result,Befund|OK,n.i.O.-Riss", "result,status|OK,fail/crack", "result,status|OK,NOK–crack", "result,status|OK,NOK-crack (deep)",
	}, []string{
		"result,status|NOK,NOK-crack|OK,OK/dust", "result,finding|OK,defect-free", "result,finding|OK,fail-safe tested",
		"result,finding|NOK,pass-through blocked", "result,status|NOK,OK/leaks", "result,Befund|NOK,I/O-Fehler",
		"result,status|OK,NOK/OK", "result,status|OK,NOK->OK", "result,status|OK,NOK-reworked", "result,status|OK,NOK/false call", "result,defect|NOK,no/short thread",
	})
}

func TestAnInspectorsAnswerOverrulesTheCameraAlsoWithAReason(t *testing.T) {
	checkOverruled(t, []string{
		"result,inspector|OK,OK|OK,not OK - crack", "result,inspector|OK,|OK,|OK,NOK/crack", "result,Prüfer|NOK,i.O. (Staub)",
		"result,QC inspector|OK,OK - clean|OK,OK - clean|OK,NG", "result,inspector|OK,NG - crack", "result,inspector|OK,NG-crack",
		"result,inspector|OK,n/a|OK,n/a|OK,NOK - crack", "result,Prüfer|OK,schlecht: Riss",
	}, []string{
		"result,inspector|OK,OK - clean|NOK,not OK - crack", `result,inspector|OK,"Ng, Kim"`, `result,inspector|NOK,"Good, John"`,
		"result,inspector|NOK,Ok-Hee Kim", `result,inspector|OK,"NG, KIM"`, "result,inspector|OK,NG/AB", "result,inspector|OK,Ng (late shift)", "result,inspector|OK,AB/CD|OK,CD/AB|OK,NG/AB", "result,note|OK,NOK - reworked", "result,X-ray|NOK,OK - no pores",
	})
}
