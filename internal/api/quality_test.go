package api

import (
	"strings"
	"testing"
)

func TestAClassIsNoFormulaInTheQualityCSV(t *testing.T) {
	var out strings.Builder
	if err := WriteQualityCSV(&out, []Quality{{Class: "=1+1"}}); err != nil || !strings.Contains(out.String(), ",'=1+1,") {
		t.Errorf("got %q, %v", out.String(), err)
	}
}
