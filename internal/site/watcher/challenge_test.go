package watcher

import (
	"testing"
	"time"

	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
)

func TestAChallengeReadsOnlyAPartsLastRun(t *testing.T) {
	now := time.Now()
	verdict := func(ago, fast time.Duration, reject bool) part.Other {
		return part.Other{Record: part.Record{ID: "RED", Time: now.Add(fast - ago), Reject: reject}, Clock: part.ClockError{Behind: -fast}}
	}
	missed := verdict(0, 0, false)
	for name, c := range map[string]struct {
		reject           part.Other
		challenged, want bool
	}{
		"another camera's view":          {verdict(time.Second, 0, true), false, true},
		"a view at a slow node":          {verdict(-time.Second, -2*time.Hour, true), false, true},
		"a run that had its challenge":   {verdict(time.Second, 0, true), true, false},
		"an earlier run on a fast node":  {verdict(time.Minute, 2*time.Hour, true), false, false},
		"a repeat of simultaneous views": {verdict(0, 0, true), true, true},
	} {
		var log []linewatch.Entry
		if c.challenged {
			log = append(log, linewatch.Entry{Checks: []linewatch.Check{{Part: part.NormalID("RED"), Judged: c.reject.Time}}})
		}
		var check linewatch.Check
		if err := readLastRun(&check, []part.Other{missed, c.reject}, log); err != nil || check.Rejected != c.want {
			t.Errorf("%s: got %+v, %v", name, check, err)
		}
	}
}

func TestAPassIsRepeatedOnlyUnderItsKey(t *testing.T) {
	pass := func(key string) linewatch.Entry {
		e := linewatch.Entry{Checks: []linewatch.Check{{Part: "RED", Defective: true, Rejected: true}}}
		e.ID = challengeID(e, key)
		return e
	}
	for key, repeats := range map[string]bool{"early shift": true, "late shift": false, "": false} {
		if err := unused([]linewatch.Entry{pass("early shift")}, pass(key)); (err == nil) != repeats {
			t.Errorf("the key %q gets %v", key, err)
		}
	}
}
