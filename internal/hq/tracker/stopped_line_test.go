package tracker

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/knownissue"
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
	kept := stands(false)
	knownissue.Expect(t, kept, "the alarm stands against an agent that has never heard the line: %t", kept)
}
