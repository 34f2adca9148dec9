package hq

import (
	"encoding/json"
	"errors"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
)

func TestAnEntryOfAlarmsAloneApplies(t *testing.T) {
	before := committed{State: &rollout.State{}}
	before.Seq = 7
	data, encodeErr := json.Marshal(&entry{LineAlarms: rollout.LineAlarms{"p01": {{Sign: health.FramesBlack}}}})
	after, err := before.apply(data)
	if err = errors.Join(encodeErr, err); err != nil || len(after.LineAlarms) != 1 {
		t.Errorf("%s gives the alarms %v, %v", data, after.LineAlarms, err)
	}
}
