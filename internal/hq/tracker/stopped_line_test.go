package tracker

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
)

func TestALineThatIsOffKeepsItsAlarmWhenAnotherAgentTakesOver(t *testing.T) {
	const line = "p01/l01"
	stands := func(stillWaits bool) bool {
		h := newWorks(t)
		h.s = h.s.WithLineAlarms(rollout.LineAlarms{"p01": {{TrackID: fleet.TrackID{Line: line, Model: "a"}, Sign: health.ChallengeFailed}}})
		at, arrival := h.s.Plan("p01").Point(), Arrival{Plant: "p01", Agent: 1}
		arrival.Report.Agent = health.Agent{
			Beacon: h.tracker.Exchange(h.s, arrival, h.now).Beacon, Epoch: at.Epoch, Mark: at.Mark, Run: at.Run,
			Unwatched: []fleet.LineID{line}, AlarmsUnknown: stillWaits,
		}
		h.tracker.Exchange(h.s, arrival, h.now)
		alarms, heard := h.tracker.LineAlarms(h.s, "p01", h.now)
		if !heard {
			t.Fatal("HQ has not heard the agent")
		}
		return len(alarms) == 1
	}
	if !stands(true) {
		t.Fatal("the alarm ends while the agent still waits for the line")
	}
	if !stands(false) {
		t.Error("the alarm ends by the word of an agent that has never heard the line")
	}
}

func TestAnAlarmEndsWithItsModelsPlaceOnALineThatIsOff(t *testing.T) {
	h := newWorks(t)
	h.s = h.s.WithLineAlarms(rollout.LineAlarms{"p01": {{TrackID: fleet.TrackID{Line: "p01/l01", Model: "retired"}, Sign: health.ChallengeFailed}}})
	if alarms, _ := h.tracker.LineAlarms(h.s, "p01", h.now); len(alarms) > 0 {
		t.Errorf("nobody can accept the alarms %v", alarms)
	}
}

func TestTheAlarmOfALineThatIsOffEndsOnlyByWhatCameAfterIt(t *testing.T) {
	off := []fleet.LineID{"p01/l01"}
	failed := health.Alarm{TrackID: fleet.TrackID{Line: off[0], Model: "a"}, Sign: health.ChallengeFailed}
	alarmed := health.Agent{Alarms: []health.Alarm{failed}}
	ended := func(ago time.Duration) health.Agent {
		return health.Agent{Unwatched: off, Ended: []health.EndedAlarm{{Alarm: failed, Age: ago}}}
	}
	for name, c := range map[string]struct {
		// The first agent dies after its report, and the second reports so much later.
		first, second health.Agent
		later         time.Duration
		want          int
	}{
		"a person has accepted it since":           {alarmed, ended(time.Second), time.Minute, 0},
		"the second saw only an earlier one end":   {alarmed, ended(time.Hour), time.Minute, 1},
		"it began just after the first agent died": {health.Agent{}, health.Agent{Alarms: alarmed.Alarms, Unwatched: off}, 8 * time.Second, 1},
	} {
		h := newWorks(t)
		h.s = h.s.WithLineAlarms(rollout.LineAlarms{"p01": {failed}})
		for i, g := range []health.Agent{c.first, c.second} {
			h.now += time.Duration(i) * c.later
			at, arrival := h.s.Plan("p01").Point(), Arrival{Plant: "p01", Agent: i + 1}
			g.Beacon, g.Epoch, g.Mark, g.Run = h.tracker.Exchange(h.s, arrival, h.now).Beacon, at.Epoch, at.Mark, at.Run
			arrival.Report.Agent = g
			h.tracker.Exchange(h.s, arrival, h.now)
		}
		if alarms, _ := h.tracker.LineAlarms(h.s, "p01", h.now); len(alarms) != c.want {
			t.Errorf("if %s, the alarms are %v", name, alarms)
		}
	}
}
