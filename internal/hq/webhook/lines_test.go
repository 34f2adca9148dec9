package webhook

import (
	"testing"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

func TestALinesAlarmIsToldOnceAndEndsOnlyOnItsPlantsWordOrWithTheLine(t *testing.T) {
	a := newAudience(t)
	var err error
	if a.state.Fleet, err = fleet.Parse("fleet.yaml", []byte("plants: [{id: p01, lines: [{id: l01, nodes: 2}]}]")); err != nil {
		t.Fatal(err)
	}
	heard := func(signs ...health.Sign) Sight {
		var said []health.Alarm
		for _, sign := range signs {
			said = append(said, health.Alarm{TrackID: fleet.TrackID{Line: "p01/l01"}, Sign: sign})
		}
		return Sight{Heard: []fleet.Scope{"p01", "p01/site/1"}, Alarms: account.LineAlarms(said)}
	}
	a.sees(heard(health.FramesFaded, health.FramesFaded), time.Hour, "line.alarm 1")
	a.sees(Sight{}, time.Hour) // a new leader, which has yet to hear the plant
	a.sees(heard(health.FramesBlack), time.Hour, "line.alarm 1", "line.alarm_ended 1")
	a.sees(heard(), time.Hour, "line.alarm_ended 1")
	a.sees(heard(health.FramesBlack), time.Hour, "line.alarm 1")
	a.state.Fleet = &fleet.File{}
	a.sees(Sight{}, time.Hour, "line.alarm_ended 1")
}
