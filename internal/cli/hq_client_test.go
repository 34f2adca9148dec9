package cli

import (
	"testing"

	"kestrel/internal/plan"
)

func TestExpectEpochTakesAnEpochWithOrWithoutItsMark(t *testing.T) {
	for text, want := range map[string]plan.Mark{"42": 0, "42-7": 7} {
		if epoch, mark, err := parseExpected(text); err != nil || *epoch != 42 || mark != want {
			t.Errorf("%s gives %v, %d and %v", text, epoch, mark, err)
		}
	}
	for _, text := range []string{"", "-1", "42-", "42-0", "42-x", "42-99999999999", "4.2"} {
		if _, _, err := parseExpected(text); err == nil {
			t.Errorf("%q is taken", text)
		}
	}
}
