package linewatch

import (
	"testing"
	"time"
)

func TestAHistoryFromBeforeAnInheritedAlarmDoesNotEndIt(t *testing.T) {
	for replacements := range 2 {
		b := newBench(t)
		off := b.failLamp()
		for range 1 + replacements {
			known := b.track.Guidance()
			b.track = Track{}
			b.track.Inherit(known)
		}
		for range 2 {
			b.track.Merge(saved(t, off))
			off.Merge(saved(t, &b.track))
		}
		if len(off.Alarms()) != 1 || off.Summary() != b.track.Summary() {
			t.Errorf("the returning agent has the alarms %v, and the summary %+v", off.Alarms(), off.Summary())
		}
		b.alarmsUntilTheRepair()
	}
}

func TestAHistoryWithTheRepairOrAnAcceptanceEndsAnInheritedAlarm(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"repair":     func(b *bench) { b.run(5*time.Minute, b.camera(plates)) },
		"acceptance": func(b *bench) { b.track.Record(Entry{ID: "forget", Time: time.Unix(1, 0), Forgot: true}) },
	} {
		b := newBench(t)
		b.failLamp()
		var heir Track
		heir.Inherit(b.track.Guidance())
		end(b)
		heir.Merge(&b.track)
		if got := heir.Alarms(); len(got) > 0 {
			t.Errorf("after the %s the alarms are %v", name, got)
		}
	}
}

func TestAnAgentTakesAnAlarmThatBeganInAShortAbsence(t *testing.T) {
	b := newBench(t)
	b.sound(5*time.Minute, b.camera(plates))
	off := saved(t, &b.track)
	b.run(28*time.Second, b.camera(plates, black))
	off.Inherit(b.track.Guidance())
	if len(off.Alarms()) != 1 {
		t.Errorf("it has the alarms %v, and the other agent %v", off.Alarms(), b.track.Alarms())
	}
}

func TestAReturningAgentTakesTheAlarmThatANewOneHasRaised(t *testing.T) {
	b := newBench(t)
	b.failLamp()
	stale := b.track.Guidance()
	b.run(5*time.Minute, b.camera(plates))
	b.track.Inherit(stale)
	b.sound(time.Minute, b.camera(plates))
	off := saved(t, &b.track)
	b.track = Track{}
	b.track.Inherit(off.Guidance())
	b.failLamp()
	b.track.Merge(saved(t, off))
	off.Merge(saved(t, &b.track))
	if len(off.Alarms()) != 1 {
		t.Errorf("the returning agent has the alarms %v", off.Alarms())
	}
	b.alarmsUntilTheRepair()
}

func TestAnAcceptanceOnASlowClockFollowsOneThatTheAgentKnowsOnlyFromTheNodes(t *testing.T) {
	b := newBench(t)
	b.track.Record(Entry{ID: "first", Time: time.Unix(7200, 0), Forgot: true})
	b.failLamp()
	var heir Track
	heir.Inherit(b.track.Guidance())
	heir.Record(Entry{ID: "second", Time: time.Unix(3600, 0)})
	heir.Inherit(b.track.Guidance())
	if got := heir.Alarms(); len(got) > 0 {
		t.Errorf("the alarms are %v", got)
	}
}
