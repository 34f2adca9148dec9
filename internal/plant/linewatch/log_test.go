package linewatch

import (
	"fmt"
	"testing"
	"time"
)

func challenge(id string, at int64, rejected bool) Entry {
	return Entry{ID: id, Time: time.Unix(at, 0), Checks: []Check{{Part: "R1", Defective: true, Rejected: rejected}}}
}

func TestTheLastChallengeDecidesAlthoughItsAgentsClockIsSlow(t *testing.T) {
	var first, second Track
	first.Record(challenge("a", 5000, true))
	second.Merge(&first)
	second.Record(challenge("b", 1000, false))
	first.Merge(&second)
	if len(first.Alarms()) != 1 || first.Summary() != second.Summary() {
		t.Errorf("the alarms are %v, and the log %v", first.Alarms(), first.Log)
	}
}

func TestChallengesPushNoAcceptanceOutOfTheLog(t *testing.T) {
	var track Track
	track.Record(Entry{ID: "accepted"})
	for i := range keptEntries + 5 {
		track.Record(challenge(fmt.Sprint(i), int64(i), true))
	}
	if len(track.Log) != keptEntries+1 || track.Log[0].ID != "accepted" || track.Log[1].ID != "5" {
		t.Errorf("the log has %d entries, from %v", len(track.Log), track.Log[:2])
	}
}

func TestAChallengesPartsLeaveTheUsualRateOfRejects(t *testing.T) {
	b := newBench(t)
	b.run(time.Minute, func() Look {
		b.reject = b.parts == 100
		return Look{}
	})
	version := b.track.Versions["v1"]
	if b.track.Surge.Usual.Events == 0 || version.Rejects.Usual.Events == 0 {
		t.Fatal("the reject was not counted")
	}
	b.track.Record(challenge("a", 60, true))
	if b.track.Surge.Usual.Events > 0 || version.Rejects.Usual.Events > 0 {
		t.Errorf("the usual rates are still %v and %v", b.track.Surge.Usual, version.Rejects.Usual)
	}
}

func TestAFailedChallengeIsEndedByNothingThatWasRecordedWithoutKnowingOfIt(t *testing.T) {
	var fast, other Track
	fast.Record(challenge("a", 5000, true))
	other.Record(challenge("b", 1000, false))
	fast.Merge(&other)
	if len(fast.Alarms()) != 1 {
		t.Errorf("an earlier pass at a fast agent leaves the alarms %v", fast.Alarms())
	}
	fast.Record(challenge("c", 6000, true))
	other.Merge(&fast)
	if len(other.Alarms()) != 0 {
		t.Errorf("a later pass leaves the alarms %v", other.Alarms())
	}
}
