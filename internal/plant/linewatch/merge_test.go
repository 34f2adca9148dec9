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

// One node was off when the alarm ended, and the new agent hears it before or after another.
func TestAnEndedAlarmDoesNotReturnAtANewAgent(t *testing.T) {
	failChallenge := func(b *bench) {
		b.sound(time.Minute, b.camera(plates))
		b.track.Record(Entry{ID: "challenge", Time: time.Unix(1, 0), Checks: []Check{{Part: "A", Defective: true}}})
	}
	passChallenge := func(b *bench) {
		b.track.Record(Entry{ID: "again", Time: time.Unix(2, 0), Checks: []Check{{Part: "A"}}})
	}
	failLamp, accept := func(b *bench) { b.failLamp() }, func(b *bench) { b.accept() }
	for name, c := range map[string]struct{ fail, end func(*bench) }{
		"a repair":              {failLamp, func(b *bench) { b.run(5*time.Minute, b.camera(plates)) }},
		"an acceptance":         {failLamp, accept},
		"a passed challenge":    {failChallenge, passChallenge},
		"an accepted challenge": {failChallenge, accept},
	} {
		b := newBench(t)
		c.fail(b)
		stale := b.track.Guidance()
		c.end(b)
		current := stale.Follow([]Guidance{b.track.Guidance()})
		for i, order := range [][]Guidance{{stale, current}, {current, stale}} {
			heir := &Track{}
			for _, known := range order {
				heir.Inherit(known)
				heir = saved(t, heir)
			}
			if got := heir.Alarms(); len(got) > 0 {
				t.Errorf("after %s, in order %d, the alarms are %v", name, i, got)
			}
		}
	}
}

func TestAnAgentThatMissedTheRepairBringsNoAlarmBackToANewOne(t *testing.T) {
	b := newBench(t)
	b.failLamp()
	off := saved(t, &b.track)
	b.run(5*time.Minute, b.camera(plates))
	known := b.track.Guidance()
	b.track = Track{}
	b.track.Inherit(known)
	for range 2 {
		off.Merge(saved(t, &b.track))
		b.track.Merge(saved(t, off))
	}
	if len(off.Alarms())+len(b.track.Alarms()) > 0 {
		t.Errorf("the alarms are %v and %v", off.Alarms(), b.track.Alarms())
	}
	b.failLamp()
	b.alarmsUntilTheRepair()
}

func TestAnEndedAlarmDoesNotReturnOnALineWithoutLimits(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"a repair":      func(b *bench) { b.run(5*time.Minute, b.camera(plates)) },
		"an acceptance": (*bench).accept,
		"forgetting":    func(b *bench) { b.track.Record(Entry{ID: "forget", Time: time.Unix(1, 0), Forgot: true}) },
	} {
		b := newBench(t)
		b.failLamp()
		alarmed := saved(t, &b.track)
		end(b)
		alarmed.Cameras, b.track.Cameras = nil, nil
		stale, current := alarmed.Guidance(), b.track.Guidance()
		for i, order := range [][]Guidance{{stale, current, stale}, {current, stale}} {
			heir := &Track{}
			for _, known := range order {
				heir.Inherit(known)
				heir = saved(t, heir)
			}
			if got := heir.Alarms(); len(got) > 0 || heir.Summary().ahead(current.Summary) {
				t.Errorf("after %s, in order %d, the alarms are %v, and the summary is %+v", name, i, got, heir.Summary())
			}
		}
	}
}
