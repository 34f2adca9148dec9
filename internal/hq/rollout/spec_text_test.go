package rollout

import (
	"reflect"
	"testing"
)

func TestARolloutFileThatIsWrittenAgainSaysTheSame(t *testing.T) {
	for _, text := range []string{
		"version: '7'",
		"version: v2\nwaves: [{on: [p01/l01, p02], require: [p02], shadow: true}, {on: '*', approve: true}]\nexcept: [p03]\nmax_reinspect_share: 0.2",
		"version: v2\nmax_reinspect_share: off\ngate: {scarce_defects: relax, min_soak: off, min_labelled_defects: off, max_recall_drop: off, min_recall: 0.8, max_false_reject_rise: off, max_late_fraction: off}",
		"version: v2\ngate: {min_soak: 90m, confidence: 0.99, min_recall: 0.9, max_false_reject_rate: 0.05, max_false_reject_rise: 0.00001}",
	} {
		want, err := ParseSpec("given.yaml", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		got, err := ParseSpec("written.yaml", []byte(want.text()))
		got.at, want.at = nil, nil
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q is written as %q: %v", text, want.text(), err)
		}
	}
}
