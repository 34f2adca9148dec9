package plan

import (
	"encoding/json"
	"testing"
)

// The texts are what release 5 writes. Replicas of both releases must sign the same bytes for one epoch.
func TestEachStageIsSpelledAsInRelease5(t *testing.T) {
	for stage, flags := range map[Stage]string{
		Taken:      ``,
		Chosen:     `"chosen":true,`,
		Passed:     `"passed_over":true,"missed":true,`,
		Parked:     `"passed_over":true,"missed":true,"untried":true,`,
		Unrecorded: `"missed":true,`,
	} {
		want := `{"version":"v2","since":3,"loss_accepted":true,` + flags + `"lifted":4,"wave":1}`
		c := Candidate{Release: Release{Version: "v2", Since: 3, LossAccepted: true, Lifted: 4}.At(stage), Wave: 1}
		if got, err := json.Marshal(c); string(got) != want {
			t.Errorf("stage %d gives %s, want %s: %v", stage, got, want, err)
		}
		var read Candidate
		if err := json.Unmarshal([]byte(want), &read); err != nil || read.Release != c.Release || read.Stage() != stage {
			t.Errorf("%s reads as %+v: %v", want, read, err)
		}
	}
}
