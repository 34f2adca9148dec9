package node

import (
	"testing"

	"kestrel/internal/node/runtime"
)

func TestLineMatesCompareScoresOnlyWithinAVariant(t *testing.T) {
	own, other := &slot{version: "v2", variant: "cpu"}, &slot{version: "v2", variant: "orin"}
	wrong := runtime.SampleScores{wrongScore}
	mates := lineMateScores{"p01/l01/n2": {other.scored(): wrong}, "p01/l01/n3": {own.scored(): wrong}}
	if got := mates.votesOn(own.scored(), runtime.SampleScores{rightScore}); got != (votes{differ: 1}) {
		t.Errorf("the votes are %+v", got)
	}
}
