package labelfile

import (
	"slices"
	"strings"
	"testing"
)

func TestBothDefectsOfAPartAreSentWhereLinesListModels(t *testing.T) {
	const text = "part,line,result,class\nA,l01,NOK,burr\nA,l01,NOK,crack\nA,l01,NOK,burr\n"
	for want, models := range map[int][]string{1: nil, 2: {"top", "bore"}} {
		f, err := Read("labels.csv", strings.NewReader(text), Options{Known: Known{Models: models}})
		if err != nil {
			t.Fatal(err)
		}
		if rows := slices.Collect(f.Rows()); len(rows) != want {
			t.Errorf("with the models %v the rows are %+v", models, rows)
		}
	}
}
