package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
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

func alarmsOf(models ...fleet.ModelName) Sight {
	var said []health.Alarm
	for _, model := range models {
		said = append(said, health.Alarm{TrackID: model.On("p01/l01"), Sign: health.FramesBlack})
	}
	return Sight{Heard: []fleet.Scope{"p01"}, Alarms: account.LineAlarms(said)}
}

func TestEachModelsAlarmOnALineIsTold(t *testing.T) {
	a := newAudience(t)
	a.sees(alarmsOf("top"), time.Minute, "line.alarm 1")
	a.sees(alarmsOf("top", ""), time.Minute, "line.alarm 1")
	a.sees(alarmsOf(""), time.Minute, "line.alarm_ended 1")
	a.sees(alarmsOf(), time.Minute, "line.alarm_ended 1")

	// Release 4 stored no model.
	if err := json.Unmarshal([]byte(`{"warned": [{"scope": "p01/l01", "kind": "frames_black"}]}`), &a.feed); err != nil {
		t.Fatal(err)
	}
	a.sees(alarmsOf("top"), time.Minute, "line.alarm 1")
	a.sees(alarmsOf(), time.Minute, "line.alarm_ended 1", "line.alarm_ended 1")
}

func TestALinesAlarmThatEndsWhileTheReceiverIsDownIsStillTold(t *testing.T) {
	state, c := newAudience(t).state, &courier{Dispatcher: &Dispatcher{}}
	c.couriers = map[string]*courier{"pager": c}
	var w watch
	for _, sight := range []Sight{alarmsOf("top"), alarmsOf("top"), alarmsOf()} {
		c.note(w.update(sight, time.Minute, 0))
	}
	if got := staged(c, Feed{}, state); !slices.Equal(got, []string{"line.alarm top", "line.alarm_ended top"}) {
		t.Errorf("the receiver was told %q", got)
	}
}

func TestANewLeaderTellsOfAnAlarmThatEndedWhileTheReceiverWasDown(t *testing.T) {
	hook := receiver(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	state := newAudience(t).state
	state.Webhooks = map[string]trust.Webhook{"pager": hook}
	feeds := Feeds{"pager": {Webhook: hook.Since, Pending: &Message{ID: "earlier"}}}
	tenure, end := context.WithTimeout(t.Context(), time.Minute)
	defer end()
	c := &courier{Dispatcher: &Dispatcher{}, name: "pager", hook: hook, untold: alarmsOf("top").Alarms, hq: HQ{
		Read: func() (*rollout.State, Feeds) { return state, feeds },
		Commit: func(_ context.Context, u Update) (err error) {
			end()
			feeds, err = feeds.Apply(u)
			return err
		},
	}}
	c.run(tenure)
	if got := staged(&courier{Dispatcher: &Dispatcher{}}, feeds["pager"], state); !slices.Equal(got, []string{"line.alarm top", "line.alarm_ended top"}) {
		t.Errorf("the receiver was told %q", got)
	}
}

// staged returns the events that follow the feed's pending one.
func staged(c *courier, feed Feed, state *rollout.State) (events []string) {
	for range 9 {
		feed.Pending = nil
		if feed = c.stage(feed, state); feed.Pending != nil {
			events = append(events, fmt.Sprint(feed.Pending.Event.Type, " ", feed.Pending.Event.Data.Model))
		}
	}
	return events
}
