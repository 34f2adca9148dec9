package linewatch

import (
	"encoding/json"
	"errors"
	"testing"
	"time"
)

func saved(t *testing.T, track *Track) *Track {
	var read Track
	encoded, err := json.Marshal(track)
	if err := errors.Join(err, json.Unmarshal(encoded, &read)); err != nil {
		t.Fatal(err)
	}
	return &read
}

// failLamp returns the track of an agent that has been off since before the fault.
func (b *bench) failLamp() *Track {
	b.sound(5*time.Minute, b.camera(plates))
	off := saved(b.T, &b.track)
	b.run(2*time.Minute, b.camera(plates, black))
	return off
}

func (b *bench) alarmsUntilTheRepair() {
	b.Helper()
	stands := func(when string) {
		b.Helper()
		if len(b.track.Alarms()) != 1 {
			b.Fatalf("%s the alarms are %v", when, b.track.Alarms())
		}
	}
	stands("on the stopped line")
	broken, pace := b.camera(plates, black), b.pace
	b.pace = 20 * time.Second // too slow to prove the fault anew before an alarm would end
	for range 30 {
		b.judge(broken())
		stands("during the fault")
	}
	b.pace = pace
	b.run(calm+2*CountEvery, b.camera(plates))
	stands("after too few sound parts")
	b.run(5*time.Minute, b.camera(plates))
	b.sound(time.Minute, b.camera(plates))
}

func TestAnAlarmThatAnAgentHasMissedEndsAfterTheRepair(t *testing.T) {
	b := newBench(t)
	off := b.failLamp()
	off.Inherit(b.track.Guidance())
	b.track = *saved(t, off)
	b.alarmsUntilTheRepair()
}

func TestAnAlarmEndsAfterTheRepairAtAnAgentThatHasMissedAnAcceptance(t *testing.T) {
	b := newBench(t)
	b.sound(time.Minute, b.camera(plates))
	off := saved(t, &b.track)
	b.accept()
	b.failLamp()
	off.Inherit(b.track.Guidance())
	b.track = *off
	b.alarmsUntilTheRepair()
}

func TestAnAlarmEndsAfterTheRepairAtANewAgent(t *testing.T) {
	b := newBench(t)
	b.failLamp()
	known := b.track.Guidance()
	b.track = Track{}
	b.track.Inherit(known)
	if unmarked, _ := b.run(10*time.Minute, b.camera(plates, black)); unmarked > 0 {
		t.Errorf("%d black frames have no mark", unmarked)
	}
	b.alarmsUntilTheRepair()
}

func TestAMalformedHistoryFromANodeIsNotTaken(t *testing.T) {
	for _, rest := range []string{`"on_parts":{"sign":"A-1041"}`, `"on_parts":{"sign":"frames_black"},"cameras":{"":null}`, `"surge":{}`} {
		var track Track
		track.Inherit(Guidance{Summary: Summary{Age: time.Hour}, History: []byte(`{"parts":1000,` + rest + `}`)})
		if track.Parts != 0 {
			t.Errorf("the agent takes a history with %s", rest)
		}
	}
}
