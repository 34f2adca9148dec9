package linewatch

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"kestrel/internal/platform/knownissue"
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
	b.run(10*time.Minute, b.camera(plates))
	knownissue.Expect(t, len(b.track.Alarms()) == 0, "after the repair the alarms are %v", b.track.Alarms())
}
