package hq

import (
	"encoding/json"
	"errors"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
)

func TestAnEntryOfAlarmsAlsoAppliesWhereItsAlarmsAreNotUnderstood(t *testing.T) {
	sent := alarmsEntry(rollout.LineAlarms{"p01": {{Sign: health.FramesBlack}}})
	inRelease4 := *sent
	inRelease4.LineAlarms = nil
	for _, e := range []*entry{sent, &inRelease4} {
		before := committed{State: &rollout.State{}}
		before.Seq = 7
		data, encodeErr := json.Marshal(e)
		after, err := before.apply(data)
		if err = errors.Join(encodeErr, err); err != nil || len(after.LineAlarms) != len(e.LineAlarms) {
			t.Errorf("%s gives the alarms %v, %v", data, after.LineAlarms, err)
		}
	}
}
