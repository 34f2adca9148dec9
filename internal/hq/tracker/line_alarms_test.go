package tracker_test

import (
	"io"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
)

func TestTheAlarmOfAnAgentThatDoesNotHearTheLineStandsOnlyIfNoAgentDoes(t *testing.T) {
	const line = "p01/l01"
	unheard := []fleet.LineID{line}
	black := []health.Alarm{{TrackID: fleet.TrackID{Line: line}, Sign: health.FramesBlack}}
	for name, c := range map[string]struct {
		agents [2]health.Agent
		want   int
	}{
		"it is cut from its plant": {[2]health.Agent{{Alarms: black, Unwatched: unheard}, {}}, 0},
		"the other is":             {[2]health.Agent{{Alarms: black}, {Unwatched: unheard}}, 1},
		"the line is switched off": {[2]health.Agent{{Alarms: black, Unwatched: unheard}, {Unwatched: unheard}}, 1},
		"both hear it":             {[2]health.Agent{{}, {Alarms: black}}, 1},
	} {
		s := &script{world: newWorld(), out: io.Discard}
		if err := s.found(); err != nil {
			t.Fatal(err)
		}
		s.play(t, "sim run 3s")
		p := s.plants["p01"]
		for i, g := range c.agents {
			g.Beacon, g.Epoch, g.Mark, g.Run = p.confirmed.Beacon, p.plan.Epoch, p.plan.Point().Mark, p.plan.Run
			s.tracker.Exchange(s.state, tracker.Arrival{Plant: "p01", Agent: i + 1, Wall: s.wall, Report: health.Report{Agent: g}}, s.now)
		}
		if got, heard := s.tracker.LineAlarms(s.state, "p01", s.now); len(got) != c.want || !heard {
			t.Errorf("if %s, the alarms are %v", name, got)
		}
	}
}

func TestAnAlarmStandsUntilANewAgentKnowsWhichDo(t *testing.T) {
	for unknown, want := range map[bool]int{true: 1, false: 0} {
		s := &script{world: newWorld(), out: io.Discard}
		if err := s.found(); err != nil {
			t.Fatal(err)
		}
		s.play(t, "sim run 3s")
		p := s.plants["p01"]
		g := health.Agent{AlarmsUnknown: unknown}
		g.Beacon, g.Epoch, g.Mark, g.Run = p.confirmed.Beacon, p.plan.Epoch, p.plan.Point().Mark, p.plan.Run
		for i := range 2 {
			s.tracker.Exchange(s.state, tracker.Arrival{Plant: "p01", Agent: i + 1, Wall: s.wall, Report: health.Report{Agent: g}}, s.now)
		}
		state := s.state.WithLineAlarms(rollout.LineAlarms{"p01": {{TrackID: fleet.TrackID{Line: "p01/l01"}, Sign: health.FramesBlack}}})
		if got, _ := s.tracker.LineAlarms(state, "p01", s.now); len(got) != want {
			t.Errorf("with AlarmsUnknown %v, the alarms are %v", unknown, got)
		}
	}
}
